//! `rubicon restore-archive`: adds the objects of a backup to the archive.

use std::path::PathBuf;

use anstream::{eprintln, println};
use anyhow::{Context, ensure};
use rubicon_archive::{Archive, ArchiveConfig};
use rubicon_node::{NodeConfig, read_genesis};
use rubicon_recovery::read_applied_starts;

/// The arguments of `rubicon restore-archive`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A copy of the archive's directory or bucket. It is only read.
    #[arg(value_name = "BACKUP")]
    backup_directory: PathBuf,
    /// The `config.toml` of an archiver, which names the archive.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Copies every intact object that the archive lacks. Fails afterwards if the backup has damaged ones.
#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let chain_id = read_genesis(&config.genesis_file)?.compute_chain_id();
    let archive_config = (config.archive)
        .context("--config has no [archive] table; expected an archiver's config.toml")?;
    let directory = arguments.backup_directory;
    ensure!(
        directory.join(chain_id.to_string()).is_dir(),
        "{} has no directory {chain_id}; expected a backup of this chain's archive",
        directory.display()
    );
    let backup = Archive::open(&ArchiveConfig::Directory(directory), chain_id)?;
    let archive = Archive::open(&archive_config, chain_id)?;
    let applied_starts = read_applied_starts(&config.genesis_file.with_file_name(""))?;
    let report = archive.restore_backup(&backup, &applied_starts).await?;
    println!(
        "Added {} objects; the archive already had {}. Restart an archiver to check it.",
        report.added_count, report.existing_count
    );
    for error in &report.damage {
        eprintln!("{error}");
    }
    ensure!(
        report.damage.is_empty(),
        "skipped {} damaged objects of the backup",
        report.damage.len()
    );
    Ok(())
}
