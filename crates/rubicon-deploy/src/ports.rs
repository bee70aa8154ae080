//! Port numbers: consecutive on a listed host, and any free ones in a local cluster.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::RangeInclusive,
};

use anyhow::{Context, Result};
use rubicon_types::NodeEntry;

use crate::{Host, RoleKind};

const DEFAULT_FIRST_PORT: u16 = 7700;

const LOCAL_PORTS: RangeInclusive<u16> = 10_000..=u16::MAX;
/// Covers the defaults of Linux, macOS and Windows.
const DEFAULT_EPHEMERAL_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;

/// The ports of one process.
#[derive(Clone, Copy)]
pub(crate) struct NodePorts {
    pub peer: u16,
    pub admin: u16,
    pub api: Option<u16>,
}

impl NodePorts {
    /// Takes ports from `next_port`. A gateway takes `gateway_port` instead, if that is still set.
    pub(crate) fn allocate(
        role: RoleKind,
        gateway_port: &mut Option<u16>,
        mut next_port: impl FnMut() -> Option<u16>,
    ) -> Option<Self> {
        let api = match role {
            RoleKind::Verifier | RoleKind::Archiver => None,
            RoleKind::Gateway => Some(gateway_port.take().or_else(&mut next_port)?),
            RoleKind::Collator | RoleKind::Indexer => Some(next_port()?),
        };
        Some(Self {
            api,
            peer: next_port()?,
            admin: next_port()?,
        })
    }

    /// Sets the addresses of `entry` to these ports on `host`.
    pub(crate) fn advertise(&self, host: &Host, entry: &mut NodeEntry) {
        entry.peer_address = host.format_address(self.peer);
        entry.admin_address = host.format_address(self.admin);
        entry.api_url = self.format_api_url(host);
    }

    pub(crate) fn format_api_url(&self, host: &Host) -> Option<String> {
        (self.api).map(|port| format!("http://{}", host.format_address(port)))
    }
}

/// Allocates one host's ports. The first is for a gateway's API.
pub(crate) struct SequentialPorts {
    gateway_port: Option<u16>,
    last_port: u16,
}

impl SequentialPorts {
    pub(crate) fn new(first_port: Option<u16>) -> Self {
        let first_port = first_port.unwrap_or(DEFAULT_FIRST_PORT);
        Self {
            gateway_port: Some(first_port),
            last_port: first_port,
        }
    }

    pub(crate) fn allocate(&mut self, role: RoleKind) -> Option<NodePorts> {
        NodePorts::allocate(role, &mut self.gateway_port, || {
            self.last_port = self.last_port.checked_add(1)?;
            Some(self.last_port)
        })
    }
}

/// Keeps loopback TCP ports away from other local clusters, even while a process is down.
///
/// The lock on a TCP port is the UDP port of the same number, which the kernel releases on exit.
pub struct PortReservations {
    locks: Vec<UdpSocket>,
    candidates: std::vec::IntoIter<u16>,
}

impl PortReservations {
    pub(crate) fn new() -> Self {
        let ephemeral_ports = read_ephemeral_ports().unwrap_or(DEFAULT_EPHEMERAL_PORTS);
        Self {
            locks: Vec::new(),
            candidates: list_candidate_ports(ephemeral_ports).into_iter(),
        }
    }

    /// Reserves `port_count` consecutive ports, and returns the first with the reservation.
    pub fn reserve_range(port_count: u16) -> Option<(u16, Self)> {
        Self::new().into_range(port_count)
    }

    fn into_range(mut self, port_count: u16) -> Option<(u16, Self)> {
        loop {
            let first_port = self.reserve_free_port()?;
            let mut ports = (1..port_count).map(|offset| first_port.checked_add(offset));
            if ports.all(|port| port.is_some_and(|port| self.reserve_port(port).is_ok())) {
                return Some((first_port, self));
            }
            self.locks.clear();
        }
    }

    pub(crate) fn reserve_port(&mut self, port: u16) -> Result<()> {
        let address = (Ipv4Addr::LOCALHOST, port);
        let lock =
            UdpSocket::bind(address).and_then(|lock| TcpListener::bind(address).map(|_| lock));
        self.locks
            .push(lock.with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?);
        Ok(())
    }

    pub(crate) fn reserve_free_port(&mut self) -> Option<u16> {
        loop {
            let port = self.candidates.next()?;
            if self.reserve_port(port).is_ok() {
                return Some(port);
            }
        }
    }
}

/// The range from which Linux takes the source ports of outgoing connections.
fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once(char::is_whitespace)?;
    Some(first.parse().ok()?..=last.trim().parse().ok()?)
}

/// Lists [`LOCAL_PORTS`] from a random start. `ephemeral_ports` come last, because an outgoing
/// connection can take such a port while its process is not listening.
fn list_candidate_ports(ephemeral_ports: RangeInclusive<u16>) -> Vec<u16> {
    let mut ports = Vec::from_iter(LOCAL_PORTS);
    ports.sort_by_key(|port| ephemeral_ports.contains(port));
    let preferred_count = ports.partition_point(|port| !ephemeral_ports.contains(port));
    ports[..preferred_count].rotate_left(rand::random_range(0..=preferred_count));
    ports
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ephemeral_ports_are_the_last_candidates() {
        let ports = list_candidate_ports(16_384..=32_767);
        assert!(ports.ends_with(&Vec::from_iter(16_384..=32_767)));
        assert_eq!(ports.len(), LOCAL_PORTS.len());
        assert_eq!(list_candidate_ports(1024..=u16::MAX).len(), ports.len());
    }

    #[test]
    fn range_does_not_pass_the_highest_port() {
        let reservations = PortReservations {
            locks: Vec::new(),
            candidates: vec![u16::MAX].into_iter(),
        };
        assert!(reservations.into_range(2).is_none());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn ephemeral_range_contains_a_port_that_the_kernel_assigns() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let port = listener.local_addr().unwrap().port();
        assert!(read_ephemeral_ports().unwrap().contains(&port));
    }
}
