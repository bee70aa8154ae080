//! The directory in which the client commands record what they have sent.

use std::{fs::DirBuilder, os::unix::fs::DirBuilderExt, path::PathBuf};

use anyhow::{Context, Result};
use clap::{Arg, ArgMatches, Command, value_parser};

const ARGUMENT_ID: &str = "state_dir";

/// Where sent payments, paid batches and pinned chains are recorded.
pub struct StateDirectory {
    state_dir: Option<PathBuf>,
}

/// Unlike the derived implementation, this lets several parts of one command flatten the argument.
impl clap::Args for StateDirectory {
    fn augment_args(command: Command) -> Command {
        if (command.get_arguments()).any(|argument| argument.get_id() == ARGUMENT_ID) {
            return command;
        }
        let help = "Where sent payments, paid batches and pinned chains are recorded \
                    [default: ~/.local/state/rubicon]";
        let argument = Arg::new(ARGUMENT_ID)
            .long("state-dir")
            .value_name("DIR")
            .env("RUBICON_STATE_DIR");
        command.arg(argument.value_parser(value_parser!(PathBuf)).help(help))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for StateDirectory {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self::new(matches.get_one(ARGUMENT_ID).cloned()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|directory| *self = directory)
    }
}

impl StateDirectory {
    /// Uses `state_dir`, or else the user's default.
    pub fn new(state_dir: Option<PathBuf>) -> Self {
        Self { state_dir }
    }

    /// The path of the subdirectory `name`, which may not exist.
    pub fn get_subdirectory(&self, name: &str) -> Result<PathBuf> {
        let root = (self.state_dir.clone())
            .or_else(|| Some(dirs::state_dir()?.join("rubicon")))
            .context("the user has no home directory; set --state-dir")?;
        Ok(root.join(name))
    }

    /// Creates the subdirectory `name`, for this user only, if it is missing.
    pub fn create_subdirectory(&self, name: &str) -> Result<PathBuf> {
        let path = self.get_subdirectory(name)?;
        let missing_count = (path.ancestors().take_while(|path| !path.is_dir())).count();
        // A journal is durable only if its directory is.
        (DirBuilder::new().recursive(true).mode(0o700).create(&path))
            .and_then(|()| {
                (path.ancestors().take(missing_count))
                    .filter(|path| !path.as_os_str().is_empty())
                    .try_for_each(rubicon_api::sync_parent_directory)
            })
            .with_context(|| format!("cannot create {}; set --state-dir", path.display()))?;
        Ok(path)
    }
}
