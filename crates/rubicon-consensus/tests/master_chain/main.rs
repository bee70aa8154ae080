//! The master chain service in the deterministic simulator. Every test also checks that all
//! processes agree on each height, and that no validator casts conflicting votes.

mod cluster;
mod durability;
mod faulty_peers;
mod finality;
mod following;
mod forks;
mod forks_across_epochs;
mod recovery;
mod revisions;
mod slow_links;
mod tick_votes;
mod witnesses;
