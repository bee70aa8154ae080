//! The rules of `docs/internals/consensus.md`, one module per section. A test plays the peers, the engine and
//! the disk. The leader's choice of a proposal's time and content is tested in `rubicon-master`.

mod early_proposals;
mod epoch_changes;
mod fixture;
mod followers;
mod late_blocks;
mod leader_changes;
mod leader_schedule;
mod one_block;
mod optimistic_proposals;
mod restarts;
mod sites;
