//! Clients with different addresses behind one gateway.

use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpStream},
};

use crate::common::{TIMEOUT, create_local_options};
use rubicon_deploy::{ChainSpec, LocalCluster};
use rubicon_types::derive_account_key;
use rustix::net::{self, AddressFamily, SocketType};
use tempfile::tempdir;

#[test]
fn exports_of_one_client_leave_room_for_another() {
    let directory = tempdir().unwrap();
    let spec = ChainSpec {
        opening_balances: [(derive_account_key(1, 0).address(), 1)].into(),
        indexer_count: 0,
        archiver_count: 0,
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let cluster = LocalCluster::create(&spec, directory.path(), create_local_options()).unwrap();
    cluster.supervisor.start_all().unwrap();
    cluster.supervisor.wait_until_ready(TIMEOUT).unwrap();
    let url = cluster.supervisor.deployment().get_gateway_url().unwrap();
    let address: SocketAddr = url.trim_start_matches("http://").parse().unwrap();
    // Returns the connection once it has delivered a block.
    let open_export = |client_ip: [u8; 4]| {
        let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        net::bind(&socket, &SocketAddr::from((client_ip, 0))).unwrap();
        net::connect(&socket, &address).unwrap();
        let mut stream = TcpStream::from(socket);
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        (stream.write_all(b"GET /v1/shards/0/blocks?from=1&follow=true HTTP/1.0\r\n\r\n")).unwrap();
        let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
        (lines.any(|line| line.contains("\"groups\""))).then_some(stream)
    };
    assert!(open_export([127, 0, 0, 2]).is_some());
    // The gateway's own limit is 256.
    let exports = Vec::from_iter((0..200).map_while(|_| open_export([127, 0, 0, 1])));
    let is_served = open_export([127, 0, 0, 2]).is_some();
    drop(cluster);
    assert!(
        is_served,
        "one client's exports deny another client's, from {} on",
        exports.len()
    );
}
