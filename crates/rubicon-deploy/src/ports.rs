//! Port numbers: consecutive on a listed host, and any free ones in a local cluster.

use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};
use rubicon_types::NodeEntry;

use crate::{Host, RoleKind};

const DEFAULT_FIRST_PORT: u16 = 7700;

/// Below the ephemeral range, so that no outgoing connection takes a stopped process's port.
const LOCAL_PORTS: Range<u16> = 10_000..32_000;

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
        entry.api_url = self
            .api
            .map(|port| format!("http://{}", host.format_address(port)));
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
pub(crate) struct PortReservations {
    locks: Vec<UdpSocket>,
    candidates: Box<dyn Iterator<Item = u16> + Send + Sync>,
}

impl PortReservations {
    pub(crate) fn new() -> Self {
        let start = rand::random_range(LOCAL_PORTS);
        Self {
            locks: Vec::new(),
            candidates: Box::new((start..LOCAL_PORTS.end).chain(LOCAL_PORTS.start..start)),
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
