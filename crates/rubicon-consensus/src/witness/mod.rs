//! Witnesses: processes that do not vote, but may know final blocks that restored validators lack.
//!
//! | Module | Job |
//! |---|---|
//! | `gate` | A starting validator asks the witnesses before it votes |
//! | `rules` | What it concludes from their reports |
//! | `observer` | The part of an archiver or indexer |
//! | `service` | The parts of collators and validators |

mod gate;
mod message;
mod observer;
mod rules;
mod service;

pub(crate) use gate::StartGate;
pub(crate) use message::{Comparison, WitnessReport};
pub use observer::Witness;
pub(crate) use rules::Decision;
pub(crate) use service::{start_comparing, start_reporting};
