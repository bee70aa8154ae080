//! The subcommands `recover` and `upgrade`, for the command line of any application.

mod epoch_plan;
mod recover;
mod upgrade;

pub use recover::RecoverCommand;
pub use upgrade::UpgradeCommand;
