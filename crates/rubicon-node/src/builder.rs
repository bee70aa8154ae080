//! The entry point of a process.

use anyhow::{Result, bail};
use rubicon_engine::Application;
use rubicon_runtime::Runtime;

use crate::{
    MembershipFetcher, NodeSetup, RoleKind, Service,
    archiver::start_archiver,
    process::{run_process, start_node},
};

/// Assembles a process around the application `A`.
///
/// Launching takes over the process: it installs the logger, the metrics recorder and the signal
/// handlers, and runs the same command line again after a migration or a recovery.
#[derive(Debug)]
pub struct NodeBuilder<A = ()> {
    setup: NodeSetup,
    application: A,
    fetch_membership: Option<MembershipFetcher>,
}

impl NodeBuilder {
    /// Starts to assemble the process that `setup` describes.
    pub fn new(setup: NodeSetup) -> Self {
        Self {
            setup,
            application: (),
            fetch_membership: None,
        }
    }

    /// Lets a collator or verifier learn of new members, or of its own retirement, while it reaches no peer.
    #[must_use]
    pub fn with_membership_fetcher(mut self, fetch_membership: MembershipFetcher) -> Self {
        self.fetch_membership = Some(fetch_membership);
        self
    }

    /// Selects the application. Every process of a chain must run the same one.
    pub fn with_application<A: Application>(self, application: A) -> NodeBuilder<A> {
        NodeBuilder {
            setup: self.setup,
            application,
            fetch_membership: self.fetch_membership,
        }
    }

    /// Runs a gateway or indexer, which an application implements itself, until SIGINT or SIGTERM.
    pub fn launch_service(
        self,
        start_service: impl FnOnce(&Runtime, &NodeSetup) -> Result<Service>,
    ) -> Result<()> {
        run_process(self.setup, async |runtime, setup, _| {
            start_service(runtime, setup)
        })
    }
}

impl<A: Application> NodeBuilder<A> {
    /// Runs a collator, verifier or archiver until SIGINT or SIGTERM.
    pub fn launch(self) -> Result<()> {
        let Self {
            setup,
            application,
            fetch_membership,
        } = self;
        match setup.config.role {
            RoleKind::Collator | RoleKind::Verifier => {
                run_process(setup, async |runtime, setup, disk_monitor| {
                    start_node(&application, runtime, setup, disk_monitor, fetch_membership).await
                })
            }
            RoleKind::Archiver => run_process(setup, async |runtime, setup, _| {
                start_archiver(application, runtime, setup)
            }),
            role @ (RoleKind::Gateway | RoleKind::Indexer) => {
                bail!("role is {role}; expected collator, verifier or archiver")
            }
        }
    }
}
