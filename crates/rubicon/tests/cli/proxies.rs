//! A gateway behind nginx with its default settings.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::Path,
    process::{Child, Command, Output},
};

use rustix::net::{self, AddressFamily, SocketType};
use tempfile::{TempDir, tempdir};

use crate::common::{Devnet, TIMEOUT, create_address, create_command, wait_until};

/// Their payments have about 2 MiB, and nginx allows a request body of 1 MiB.
const ROW_COUNT: usize = 10_000;

struct Nginx {
    process: Child,
    address: SocketAddr,
}

impl Nginx {
    /// Starts one `server` block with `directives`, in which `GATEWAY` stands for the gateway's address.
    fn start(devnet: &Devnet, listen_options: &str, directives: &str) -> (Self, TempDir) {
        let directory = tempdir().unwrap();
        let address = (TcpListener::bind("127.0.0.1:0").unwrap().local_addr()).unwrap();
        let gateway_url = devnet.deployment.get_gateway_url().unwrap();
        let directives = directives.replace("GATEWAY", gateway_url.trim_start_matches("http://"));
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path {name};"))
            .concat();
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; events {{ worker_connections 1024; }}
             http {{ access_log off; {temporary_paths}
                     server {{ listen {address} {listen_options}; {directives} }} }}"
        );
        fs::write(directory.path().join("nginx.conf"), config).unwrap();
        let search_path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin";
        let process = (Command::new("nginx").env("PATH", search_path))
            .args(["-e", "error.log", "-c", "nginx.conf", "-p"])
            .arg(directory.path())
            .spawn()
            .expect("nginx is installed; see .ci/install-packages");
        wait_until("nginx listens", || TcpStream::connect(address).is_ok());
        (Self { process, address }, directory)
    }

    fn run_client(&self, directory: &Path, arguments: &str) -> Output {
        let arguments = format!("{arguments} --api http://{}", self.address);
        create_command(directory, &arguments).output().unwrap()
    }

    /// Returns the lines of the response to a GET of `path` from the address `client_ip`.
    fn open_response(
        &self,
        client_ip: [u8; 4],
        path: &str,
    ) -> impl Iterator<Item = String> + use<> {
        let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        net::bind(&socket, &SocketAddr::from((client_ip, 0))).unwrap();
        net::connect(&socket, &self.address).unwrap();
        let mut stream = TcpStream::from(socket);
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        // The header is the client's own claim, which must not count.
        let request = format!("GET {path} HTTP/1.0\r\nx-forwarded-for: 127.0.0.3\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        BufReader::new(stream).lines().map_while(Result::ok)
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn write_batch(directory: &Path, name: &str) -> String {
    let recipient = create_address(1);
    let rows = (0..ROW_COUNT).map(|index| format!("{recipient},1000,{name}-{index}\n"));
    let text = format!(
        "to,amount (smallest units),reference\n{}",
        String::from_iter(rows)
    );
    fs::write(directory.join(format!("{name}.csv")), text).unwrap();
    format!("pay --from chain/accounts/0.key --batch {name}.csv")
}

#[test]
fn commands_work_through_a_default_grpc_proxy() {
    let directory = tempdir().unwrap();
    let devnet = Devnet::start(directory.path(), "--shards 2");
    let (nginx, _files) = Nginx::start(&devnet, "http2", "location / { grpc_pass GATEWAY; }");
    let recipient = create_address(1);
    for arguments in [
        format!("pay --from chain/accounts/0.key --to {recipient} --amount 1000"),
        write_batch(directory.path(), "payouts"),
        format!("balance {recipient}"),
        format!("statement {recipient}"),
        "export --shard 0 --from 1".to_owned(),
        "status".to_owned(),
    ] {
        let output = nginx.run_client(directory.path(), &arguments);
        let error_text = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{arguments}: {error_text}");
    }
    let expected = (ROW_COUNT + 1) * 1000;
    assert_eq!(devnet.get_balance(&recipient), expected.to_string());
}

#[test]
fn unusable_proxy_is_named_as_the_cause() {
    let directory = tempdir().unwrap();
    let devnet = Devnet::start(directory.path(), "--shards 1");
    let deny_streams = "location = /rubicon.v1.Rubicon/Submit { deny all; }";
    for (index, (listen_options, directives, expected)) in [
        ("", "location / { proxy_pass http://GATEWAY; }", "grpc_pass"),
        ("http2", "location / { return 404; }", "HTTP 404 Not Found"),
        (
            "http2",
            &format!("{deny_streams} location / {{ grpc_pass GATEWAY; }}"),
            "HTTP 403 Forbidden",
        ),
        (
            "http2",
            "client_max_body_size 1k; location / { grpc_pass GATEWAY; }",
            "Too Large",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let (nginx, _files) = Nginx::start(&devnet, listen_options, directives);
        let arguments = write_batch(directory.path(), &format!("payouts-{index}"));
        let output = nginx.run_client(directory.path(), &arguments);
        let error_text = String::from_utf8_lossy(&output.stderr).to_lowercase();
        assert!(
            !output.status.success() && error_text.contains(&expected.to_lowercase()),
            "{directives}: {error_text}"
        );
    }
}

#[test]
fn clients_of_a_local_proxy_have_separate_limits() {
    let directory = tempdir().unwrap();
    let devnet = Devnet::start(directory.path(), "--shards 1");
    let directives = "location / { proxy_pass http://GATEWAY;
                      proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; }";
    let (nginx, _files) = Nginx::start(&devnet, "", directives);
    // Returns the response once it has delivered a block.
    let open_export = |client_ip| {
        let path = "/v1/shards/0/blocks?from=1&follow=true";
        let mut lines = nginx.open_response(client_ip, path);
        (lines.any(|line| line.contains("\"groups\""))).then_some(lines)
    };
    // A collator allows each client of a gateway 64 exports.
    let exports = Vec::from_iter((0..200).map_while(|_| open_export([127, 0, 0, 2])));
    assert!((1..200).contains(&exports.len()), "{}", exports.len());
    assert!(open_export([127, 0, 0, 3]).is_some());
}
