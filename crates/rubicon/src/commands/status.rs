//! `rubicon status`: the state of the chain, or of one payment.

use anyhow::ensure;
use rubicon_client::{
    Client,
    json::{ChainStatusJson, ResultJson},
    proto::{PaymentLocator, PaymentResult},
};
use rubicon_master::MasterState;
use rubicon_types::Hash;

use crate::client_arguments::ApiArguments;
use crate::member_sites::{CriticalSite, MemberSites};
use crate::output::{OutputArguments, format_table};
use crate::{
    commands::{
        reconfigure::{difference::list_differences, member_list::get_member_name},
        sent::get_stored_result,
    },
    payment_record::list_stored_payments,
    state_directory::StateDirectory,
};

/// The arguments of `rubicon status`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A payment. Without it, every shard, indexer and archiver is shown, and the exit code is 1 if
    /// one is stalled, behind or failing
    payment_id: Option<Hash>,
    #[command(flatten)]
    state: StateDirectory,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(serde::Serialize)]
struct StatusReport<'a> {
    #[serde(flatten)]
    chain: &'a ChainStatusJson,
    critical_sites: Vec<CriticalSite>,
}

/// Prints the status.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        if let Some(id) = &arguments.payment_id {
            let result = find_result(&client, id, &arguments.state).await?;
            return arguments
                .output
                .print_value(&(&result).into(), format_result);
        }
        for reason in client.fetch_stall_reasons().await {
            anstream::eprintln!("reported by a collator: {reason}");
        }
        let indexers = client.get_indexer_statuses().await?;
        let now_ms = client.estimate_time_ms().await;
        let summary = client.get_summary().await?;
        let status = ChainStatusJson::new(&client, &summary, &indexers, now_ms);
        let state = client.get_state().await?;
        let collator_names: Vec<_> = (state.config.collators.iter())
            .map(|key| get_member_name(client.genesis(), &state, key))
            .collect();
        let pending_change = describe_pending_change(&state)?;
        let (sites, members) = (MemberSites::from_chain(&client, &state)?, (&*state.config).into());
        let report = StatusReport {
            chain: &status,
            critical_sites: sites.list_critical_sites(&members),
        };
        let printed = arguments.output.print_value(&report, |report| {
            let site_lines = sites.describe_critical_sites(&members).join("\n");
            let separator = if site_lines.is_empty() { "" } else { "\n\n" };
            format_chain(report.chain, &collator_names) + separator + &site_lines + &pending_change
        });
        for shard in &status.shards {
            ensure!(
                shard.state != "stalled",
                "shard {} is stalled: its newest final block is {} ms old, and the newest master block {} ms",
                shard.shard,
                shard.age_ms,
                now_ms.saturating_sub(status.time_ms)
            );
        }
        for indexer in &status.indexers {
            ensure!(
                indexer.state == "ok",
                "the indexer at {} is {}",
                indexer.url,
                indexer.state
            );
        }
        for archiver in &status.archivers {
            ensure!(archiver.state == "ok", "{} is {}; see its log", archiver.name, archiver.state);
        }
        printed
    })
}

/// The approved change of members that is not in force yet. Empty if there is none.
fn describe_pending_change(state: &MasterState) -> anyhow::Result<String> {
    let Some(pending) = &state.handover.pending else {
        return Ok(String::new());
    };
    let processes = Vec::from_iter(
        state
            .handover
            .joined
            .iter()
            .map(|(_, process)| process.clone()),
    );
    let lines = list_differences(&state.config.to_unrevised_config(), pending, &processes)?;
    Ok(format!(
        "\n\npending until its members have synced:\n  {}",
        lines.join("\n  ")
    ))
}

/// An id alone cannot show that a payment expired or was superseded, but a stored copy of it can.
async fn find_result(
    client: &Client,
    id: &Hash,
    state: &StateDirectory,
) -> anyhow::Result<PaymentResult> {
    let result = client.get_status(&PaymentLocator::from_id(id, None)).await;
    if !result
        .as_ref()
        .is_ok_and(|result| result.status().is_final())
    {
        let stored_payments = list_stored_payments(state, client.chain_id())?;
        if let Some(stored) = stored_payments
            .iter()
            .find(|stored| stored.payment.id == Some(*id))
        {
            return get_stored_result(client, stored).await;
        }
    }
    Ok(result?)
}

/// Describes a result in one line.
pub fn format_result(result: &ResultJson) -> String {
    let ResultJson {
        status,
        message,
        height,
        shard,
        ..
    } = result;
    match result.is_debited {
        Some(_) => format!("{status}: {message} (block {height} of shard {shard})"),
        None => format!(
            "{status}: {message} (master block {})",
            result.master_height
        ),
    }
}

fn format_chain(status: &ChainStatusJson, collator_names: &[String]) -> String {
    let header = [
        "SHARD",
        "STATE",
        "HEIGHT",
        "AGE_MS",
        "OWNER",
        "PAYMENTS",
        "BACKLOG",
        "OPEN_RANGES",
    ];
    let rows = status.shards.iter().map(|shard| {
        [
            shard.shard.to_string(),
            shard.state.to_owned(),
            shard.height.to_string(),
            shard.age_ms.to_string(),
            // An epoch with fewer collators may have started since `status` was read.
            (collator_names.get(shard.owner as usize).cloned())
                .unwrap_or_else(|| shard.owner.to_string()),
            shard.payment_count.to_string(),
            shard.backlog_count.to_string(),
            shard.open_range_count.to_string(),
        ]
    });
    let indexers = status.indexers.iter().map(|indexer| {
        [
            indexer.url.clone(),
            indexer.state.clone(),
            indexer.shards.len().to_string(),
            indexer.master_height.to_string(),
            indexer.lag_ms.to_string(),
        ]
    });
    let archivers = status.archivers.iter().map(|archiver| {
        [
            archiver.name.clone(),
            archiver.state.clone(),
            archiver.master_height.to_string(),
            archiver.incomplete_height_count.to_string(),
        ]
    });
    format!(
        "chain {} ({})\nepoch {} ({})\nmaster height {}, {} validators\n\n{}\n\n{}\n\n{}",
        status.name,
        status.chain_id,
        status.epoch,
        status.epoch_id,
        status.master_height,
        status.validator_count,
        format_table(header, rows),
        format_table(
            ["INDEXER", "STATE", "SHARDS", "MASTER_HEIGHT", "LAG_MS"],
            indexers
        ),
        format_table(
            ["ARCHIVER", "STATE", "MASTER_HEIGHT", "INCOMPLETE_HEIGHTS"],
            archivers
        )
    )
}
