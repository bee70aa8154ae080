//! The arguments and output that the commands which call the API share.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use rubicon_client::{Client, DEFAULT_API_URL, is_key_file_exposed, read_key_file};
use rubicon_types::SecretKey;
use serde::Serialize;

/// Where the API is.
#[derive(clap::Args)]
pub struct ApiArguments {
    /// The gateway's URL
    #[arg(long, value_name = "URL", default_value = DEFAULT_API_URL)]
    api: String,
}

impl ApiArguments {
    /// Connects, and runs `command` to its end on a new runtime.
    pub fn run_command(&self, command: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let outcome = runtime.block_on(async { command(Client::connect(&self.api).await?).await });
        // A reader such as `head` may close the pipe once it has enough.
        outcome.or_else(|error| match error.downcast_ref::<io::Error>() {
            Some(cause) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            _ => Err(error),
        })
    }
}

/// The paying account.
#[derive(clap::Args)]
pub struct KeyArguments {
    /// The account's key file
    #[arg(long, value_name = "KEY_FILE")]
    from: PathBuf,
}

impl KeyArguments {
    /// Reads the key.
    pub fn read_key(&self) -> Result<SecretKey> {
        let key = read_key_file(&self.from)?;
        if is_key_file_exposed(&self.from) {
            let path = self.from.display();
            eprintln!("warning: other users can access the key file; run: chmod 600 {path}");
        }
        Ok(key)
    }
}

/// The output format.
#[derive(clap::Args)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

impl OutputArguments {
    /// Prints `value` as one line of JSON, or else the text that `format_text` makes of it.
    pub fn print_value<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        match self.json {
            true => print_json(value),
            false => Ok(writeln!(io::stdout(), "{}", format_text(value).trim_end())?),
        }
    }
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    Ok(io::stdout().write_all(&line)?)
}

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = comfy_table::Table::new();
    table
        .load_preset(comfy_table::presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}
