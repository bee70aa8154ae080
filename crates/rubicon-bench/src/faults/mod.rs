//! The `[[fault]]` schedule: its format, the choice of processes, and the injection.

mod definition;
mod injector;
mod targets;

pub(crate) use definition::list_shards;
pub use definition::{Action, Fault, Role, Selection, read_faults_file};
pub(crate) use injector::Injector;
