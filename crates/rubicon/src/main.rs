//! The `rubicon` command line.

// The standard macros panic on a closed pipe; see `output`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod batch;
mod chain_pins;
mod checkpoint_file;
mod client_arguments;
mod commands;
mod interruption;
mod journal;
mod json_log;
mod member_sites;
mod money_arguments;
mod output;
mod parquet_export;
mod payment_record;
mod roles;
mod send_arguments;
mod sender_state;
mod spreadsheet;
mod state_directory;

use std::process::ExitCode;

use anstream::eprintln;
use clap::Parser;
use rubicon_deploy::RoleKind;
use rubicon_ledger::Action;

/// Rubicon Pay: a sharded payment chain.
#[derive(Parser)]
#[command(name = "rubicon", version)]
enum Command {
    /// Run a local chain with funded accounts.
    Devnet(commands::devnet::Arguments),
    /// Create a deployment's files from a host list.
    Genesis(commands::genesis::Arguments),
    /// Create a process's key and print its public keys.
    NodeKey(commands::node_key::Arguments),
    /// Add the first or second copy of the archive to a deployment.
    AddArchiver(commands::add_archiver::Arguments),
    /// Add the objects of a backup to the archive.
    RestoreArchive(commands::restore_archive::Arguments),
    /// Create the keys and files of a host that joins a running chain.
    Join(commands::join::Arguments),
    /// Run and supervise all of one host's processes.
    Host(commands::host::Arguments),
    /// Confirm that a host's validators have their newest data and the right time.
    ConfirmStart(commands::confirm_start::Arguments),
    /// Confirm that a host's clock is right, after the chain was stopped for over an hour.
    ConfirmClock(commands::confirm_start::Arguments),
    /// Change a running chain's members, fee, limits or monetary settings, with the approval of a quorum of validators.
    Reconfigure(Box<commands::reconfigure::Arguments>),
    /// Resume a halted or forked chain, or revive a lost shard, in a new epoch.
    Recover(rubicon_recovery::RecoverCommand),
    /// Move a stopped chain of an earlier release to protocol version 5, keeping every final block.
    Upgrade(rubicon_recovery::UpgradeCommand),
    /// Create an account key.
    Keygen(commands::keygen::Arguments),
    /// Print a key file's address.
    Address(commands::address::Arguments),
    /// Pay one recipient or every row of a CSV file, and wait until settled.
    Pay(commands::pay::Arguments),
    /// Reserve an amount for a payee, who can then capture it.
    Authorize(commands::holds::AuthorizeArguments),
    /// Take up to the amount of a hold, and release the rest. Only its payee may.
    Capture(commands::holds::CaptureArguments),
    /// Release a hold. Only its payee may.
    Void(commands::holds::VoidArguments),
    /// Return money of an earlier payment, whose trace then shows it.
    Refund(commands::refund::Arguments),
    /// Let another key pay from an account, up to a limit per period.
    Grant(commands::grants::GrantArguments),
    /// End a key's grant.
    Revoke(commands::grants::RevokeArguments),
    /// Stop an account's debits. Only the chain's controllers may.
    Freeze(commands::controls::OrderArguments),
    /// End a freeze. Only the chain's controllers may.
    Unfreeze(commands::controls::OrderArguments),
    /// Move money from a frozen account. Only the chain's controllers may.
    Seize(commands::controls::SeizeArguments),
    /// List the payments of commands that were interrupted, failed or had an idempotency key.
    Sent(commands::sent::Arguments),
    /// Print a signed payment without sending it. With --chain-id and an amount in smallest units,
    /// it needs no network.
    Sign(commands::sign::Arguments),
    /// Print an account's final balance.
    Balance(commands::balance::Arguments),
    /// Show every shard, or one payment by id.
    Status(commands::status::Arguments),
    /// Follow a payment through every credit, forward and bounce.
    Trace(commands::trace::Arguments),
    /// List an account's debits and credits.
    Statement(commands::statement::Arguments),
    /// Deliver the entries of many accounts as signed webhooks and as PostgreSQL rows.
    Relay(commands::relay::Arguments),
    /// Sign a token for reading some accounts of a deployment with private statements.
    Token(commands::token::Arguments),
    /// Print the proof of a payment's result.
    Receipt(commands::receipt::Arguments),
    /// Check a receipt or balance proof offline against the genesis.
    Verify(commands::verify::Arguments),
    /// Print the chain's epochs, for the --checkpoint flag of other commands.
    Checkpoint(commands::checkpoint::Arguments),
    /// Send a share of each later credit on to another account.
    Forward(commands::forward::Arguments),
    /// Close an account for good, so that later credits bounce.
    Close(commands::close::Arguments),
    /// Create money in an account. Only the chain's issuer may.
    Mint(commands::mint::Arguments),
    /// Destroy money in the issuer's account.
    Burn(commands::burn::Arguments),
    /// Print how much money exists.
    Supply(commands::supply::Arguments),
    /// Move every shard's fees to the chain's fee account. Any account may.
    CollectFees(commands::collect_fees::Arguments),
    /// Replace the keys that control an account, which keeps its address, and revoke its grants.
    SetKeys(commands::set_keys::Arguments),
    /// Sign a payment that a command printed with --prepare. It needs no network.
    Cosign(commands::cosign::Arguments),
    /// Send a signed payment, and wait until settled.
    Submit(commands::submit::Arguments),
    /// Print a shard's final blocks as JSON Lines, or write the archive's messages as Parquet.
    Export(commands::export::Arguments),
    /// Run a workload against a cluster, audit it and report.
    Bench(commands::bench::Arguments),
    /// Combine the partial reports of a benchmark that was split over machines.
    BenchMerge(commands::bench_merge::Arguments),
    /// Rebuild a stored block from its parent state and inputs, and compare the bytes.
    Replay(commands::replay::Arguments),
    /// Run a collator from its configuration file.
    Collator(commands::node::Arguments),
    /// Run a verifier from its configuration file.
    Verifier(commands::node::Arguments),
    /// Run a gateway from its configuration file.
    Gateway(commands::node::Arguments),
    /// Run an indexer from its configuration file.
    Indexer(commands::node::Arguments),
    /// Run an archiver from its configuration file.
    Archiver(commands::node::Arguments),
    /// Check a benchmark's record against the chain's promises.
    Audit(commands::audit::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Devnet(arguments) => commands::devnet::run(arguments),
        Command::Genesis(arguments) => commands::genesis::run(arguments),
        Command::NodeKey(arguments) => commands::node_key::run(arguments),
        Command::AddArchiver(arguments) => commands::add_archiver::run(arguments),
        Command::RestoreArchive(arguments) => commands::restore_archive::run(arguments),
        Command::Join(arguments) => commands::join::run(arguments),
        Command::Host(arguments) => commands::host::run(arguments),
        Command::ConfirmStart(arguments) => commands::confirm_start::confirm_start(arguments),
        Command::ConfirmClock(arguments) => commands::confirm_start::confirm_clock(arguments),
        Command::Reconfigure(arguments) => commands::reconfigure::run(*arguments),
        Command::Recover(command) => command.run(&rubicon_ledger::PaymentsApplication),
        Command::Upgrade(command) => command.run(&rubicon_ledger::PaymentsApplication),
        Command::Keygen(arguments) => commands::keygen::run(arguments),
        Command::Address(arguments) => commands::address::run(arguments),
        Command::Pay(arguments) => commands::pay::run(arguments),
        Command::Authorize(arguments) => commands::holds::authorize(arguments),
        Command::Capture(arguments) => commands::holds::capture(arguments),
        Command::Void(arguments) => commands::holds::void(arguments),
        Command::Refund(arguments) => commands::refund::run(arguments),
        Command::Grant(arguments) => commands::grants::grant(arguments),
        Command::Revoke(arguments) => commands::grants::revoke(arguments),
        Command::Freeze(arguments) => commands::controls::send_order(arguments, Action::Freeze),
        Command::Unfreeze(arguments) => commands::controls::send_order(arguments, Action::Unfreeze),
        Command::Seize(arguments) => commands::controls::seize(arguments),
        Command::Sent(arguments) => commands::sent::run(arguments),
        Command::Sign(arguments) => commands::sign::run(arguments),
        Command::Balance(arguments) => commands::balance::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Trace(arguments) => commands::trace::run(arguments),
        Command::Statement(arguments) => commands::statement::run(arguments),
        Command::Relay(arguments) => commands::relay::run(arguments),
        Command::Token(arguments) => commands::token::run(arguments),
        Command::Receipt(arguments) => commands::receipt::run(arguments),
        Command::Verify(arguments) => commands::verify::run(arguments),
        Command::Checkpoint(arguments) => commands::checkpoint::run(arguments),
        Command::Forward(arguments) => commands::forward::run(arguments),
        Command::Close(arguments) => commands::close::run(arguments),
        Command::Mint(arguments) => commands::mint::run(arguments),
        Command::Burn(arguments) => commands::burn::run(arguments),
        Command::Supply(arguments) => commands::supply::run(arguments),
        Command::CollectFees(arguments) => commands::collect_fees::run(arguments),
        Command::SetKeys(arguments) => commands::set_keys::run(arguments),
        Command::Cosign(arguments) => commands::cosign::run(arguments),
        Command::Submit(arguments) => commands::submit::run(arguments),
        Command::Export(arguments) => commands::export::run(arguments),
        Command::Bench(arguments) => commands::bench::run(arguments),
        Command::BenchMerge(arguments) => commands::bench_merge::run(arguments),
        Command::Replay(arguments) => commands::replay::run(arguments),
        Command::Collator(arguments) => commands::node::run(arguments, RoleKind::Collator),
        Command::Verifier(arguments) => commands::node::run(arguments, RoleKind::Verifier),
        Command::Gateway(arguments) => commands::node::run(arguments, RoleKind::Gateway),
        Command::Indexer(arguments) => commands::node::run(arguments, RoleKind::Indexer),
        Command::Archiver(arguments) => commands::node::run(arguments, RoleKind::Archiver),
        Command::Audit(arguments) => commands::audit::run(arguments),
    }
}

fn main() -> ExitCode {
    allocator::disable_purging();
    let command = Command::parse();
    // A node holds connections to hundreds of peers, more than the usual soft limit of 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        eprintln!("warning: cannot raise the open-file limit: {error}");
    }
    match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
