//! The committed chain as the tasks of one epoch see it.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use crate::{committed::CommittedChain, node::Node, schedule::Schedule};

/// Adds one epoch's members, mailbox and task scope to the [`CommittedChain`].
pub(crate) struct Chain {
    pub node: Arc<Node>,
    committed: Arc<CommittedChain>,
    is_voting: AtomicBool,
}

impl Deref for Chain {
    type Target = CommittedChain;

    fn deref(&self) -> &CommittedChain {
        &self.committed
    }
}

impl Chain {
    pub fn new(node: Node, committed: Arc<CommittedChain>) -> Self {
        Self {
            node: Arc::new(node),
            committed,
            is_voting: AtomicBool::new(false),
        }
    }

    /// The leaders according to the head.
    pub fn get_schedule(&self) -> Schedule {
        self.node.members.get_schedule(&self.get_head().state)
    }

    /// The leader of the view after the head's.
    pub fn get_leader(&self) -> u16 {
        self.get_schedule().get_leader(self.get_head().view + 1)
    }

    /// Whether this process is a validator that has started voting.
    pub fn is_voting(&self) -> bool {
        self.is_voting.load(Ordering::Acquire)
    }

    pub fn mark_voting(&self) {
        self.is_voting.store(true, Ordering::Release);
    }
}
