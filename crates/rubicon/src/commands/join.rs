//! `rubicon join`, and the wait of a new process for the change that admits it.

use std::{
    net::IpAddr,
    num::{NonZeroU64, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

use anstream::{eprintln, println};
use anyhow::{Result, bail};
use futures::{StreamExt, stream};
use rubicon_client::Client;
use rubicon_deploy::{Deployment, Host, JoinSpec, NodeConfig};
use rubicon_node::{MembersFile, open_waiting_admin_port, read_genesis, read_topology};
use rubicon_types::{Hash, Membership, PublicKey};
use tokio::time::{sleep, timeout};

/// A server that sends no master state for this long is replaced by the next.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The collators that are being replaced may be silent.
const WATCHED_SERVER_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The arguments of `rubicon join`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A directory with the chain's genesis.json and topology.json
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The new host's name, which `rubicon host` takes
    #[arg(long, value_name = "HOST")]
    name: String,
    /// The DNS name or IP address that peers and clients dial [default: the name]
    #[arg(long)]
    address: Option<String>,
    /// The host's failure domain, such as a data centre. Required if the chain's hosts have sites
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// Run one validator, as this many verifier processes
    #[arg(long, value_name = "N", required_unless_present = "collators", value_parser = clap::value_parser!(u8).range(1..=64))]
    verifiers: Option<u8>,
    /// Run this many collators
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=128))]
    collators: Option<u8>,
    /// The processes' ports follow this one [default: 7700]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    /// Where the peer and API ports listen [default: the address if it is an IP address, else 0.0.0.0]
    #[arg(long, value_name = "IP")]
    listen_ip: Option<IpAddr>,
    /// Where the admin ports listen [default: 127.0.0.1]
    #[arg(long, value_name = "IP")]
    admin_listen_ip: Option<IpAddr>,
    /// The cores to divide among the thread pools
    #[arg(long, value_name = "N")]
    cores: Option<NonZeroUsize>,
    /// Each process's log budget
    #[arg(long, value_name = "N")]
    disk_budget_mib: Option<NonZeroU64>,
    /// A gateway or collator from which the processes learn of their admission. Repeats [default: those in the directory]
    #[arg(long = "api", value_name = "URL")]
    api_urls: Vec<String>,
}

/// Writes the host's files. It needs no network.
pub fn run(arguments: Arguments) -> Result<()> {
    let spec = JoinSpec {
        host: Host {
            name: arguments.name,
            address: arguments.address,
            site: arguments.site,
            listen_ip: arguments.listen_ip,
            admin_listen_ip: arguments.admin_listen_ip,
            first_port: arguments.first_port,
            cores: arguments.cores,
            disk_budget_mib: arguments.disk_budget_mib,
            ..Host::default()
        },
        verifier_count: arguments.verifiers.unwrap_or(0),
        collator_count: arguments.collators.unwrap_or(0),
        api_urls: arguments.api_urls,
    };
    let request_path = Deployment::open(&arguments.directory)?.add_joining_host(&spec)?;
    println!(
        "Start the host, which waits for its admission:\n  rubicon host {} --name {}\nSend its public keys to whoever proposes the change:\n  rubicon reconfigure --add {}",
        arguments.directory.display(),
        spec.host.name,
        request_path.display()
    );
    Ok(())
}

/// If the process with `config_path` is joining and has never run, waits until a final master state
/// lists it, and writes that state's membership to `members.json`. Meanwhile it serves the admin
/// ports of `waiting_paths`, which include `config_path`.
pub fn wait_for_admission(config_path: &Path, waiting_paths: &[PathBuf]) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    let has_data = (config.data_directory.read_dir())
        .is_ok_and(|entries| entries.flatten().any(|entry| entry.path().is_file()));
    if config.join_api_urls.is_empty() || has_data {
        return Ok(());
    }
    let genesis = read_genesis(&config.genesis_file)?;
    if read_topology(&config.topology_file, &genesis)?
        .find_named_node(&config.name)
        .is_some()
    {
        return Ok(());
    }
    let key = rubicon_client::read_key_file(&config.key_file)?.public_key();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let (chain_id, _context) = (genesis.compute_chain_id(), runtime.enter());
    for path in waiting_paths {
        let config = NodeConfig::load(path)?;
        if let Some(address) = config.admin_listen_address {
            runtime.spawn(open_waiting_admin_port(address, config.name, chain_id)?);
        }
    }
    eprintln!("{} waits for a change that adds it", config.name);
    let membership = runtime.block_on(poll_servers(&config.join_api_urls, chain_id, key));
    let file = MembersFile::new(&config.topology_file, &genesis);
    retry_on_full_disk(|| file.write_membership(&membership))
}

fn retry_on_full_disk(mut write: impl FnMut() -> Result<()>) -> Result<()> {
    let mut has_warned = false;
    loop {
        match write() {
            Err(error)
                if error.downcast_ref().map(std::io::Error::kind)
                    == Some(std::io::ErrorKind::StorageFull) =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    crate::output::print_warning(format_args!("waiting for disk space: {error:#}"));
                }
                std::thread::sleep(std::time::Duration::from_secs(1));
            }
            outcome => return outcome,
        }
    }
}

async fn poll_servers(urls: &[String], chain_id: Hash, key: PublicKey) -> Membership {
    let mut attempts = stream::iter(urls.iter().cycle())
        .map(|url| watch_server(url, chain_id, key))
        .buffer_unordered(WATCHED_SERVER_COUNT.min(urls.len()));
    let mut failure_count = 0;
    loop {
        match attempts.next().await.expect("urls is not empty") {
            Ok(membership) => return membership,
            Err(error) if failure_count == urls.len() => {
                eprintln!("retrying join_api_urls: {error:#}")
            }
            Err(_) => {}
        }
        failure_count += 1;
        sleep(RETRY_DELAY).await;
    }
}

async fn watch_server(url: &str, chain_id: Hash, key: PublicKey) -> Result<Membership> {
    let client = Client::connect(url).await?.pin_chain(&chain_id)?;
    let mut summaries = client.watch_routing();
    while let Ok(Ok(())) = timeout(SILENCE_TIMEOUT, summaries.changed()).await {
        let membership = client.get_state().await?.get_membership();
        if membership
            .joined
            .iter()
            .any(|(_, process)| process.public_key == key)
        {
            return Ok(membership);
        }
    }
    bail!("no master block within {SILENCE_TIMEOUT:?}")
}

#[cfg(test)]
mod tests {
    use std::io::{Error, ErrorKind};

    use anyhow::Context;

    #[test]
    fn only_a_full_disk_is_retried() {
        for (kind, is_retried) in [
            (ErrorKind::StorageFull, true),
            (ErrorKind::PermissionDenied, false),
        ] {
            let mut outcomes = vec![Ok(()), Err(Error::from(kind)).context("cannot write")];
            let outcome = super::retry_on_full_disk(|| outcomes.pop().unwrap());
            assert_eq!(outcome.is_ok(), is_retried);
        }
    }
}
