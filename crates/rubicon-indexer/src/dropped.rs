//! Saves the payments that a recovery has dropped, since the index may be their last record.

use std::{
    collections::BTreeSet,
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use rubicon_api::AtomicFile;
use rubicon_archive::OtherRecovery;
use rubicon_types::{Header, SourceBlock, StartReason};
use serde_json::json;

use crate::{History, database::Database, error::Result, reader::Reader, rows::StoredPayment};

const EXTENSION: &str = "jsonl";

fn get_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("dropped")
}

/// The number of files of dropped payments that an operator has not yet moved away.
pub(crate) fn count_dropped_files(data_directory: &Path) -> usize {
    let entries = fs::read_dir(get_directory(data_directory)).into_iter();
    (entries.flatten().flatten())
        .filter(|entry| {
            entry
                .path()
                .extension()
                .is_some_and(|name| name == EXTENSION)
        })
        .count()
}

/// Durably writes the payments of the indexed blocks that a recovery has dropped to
/// `dropped/epoch-E.jsonl`, and those of the blocks that the recovered chain has lost, which may
/// be dropped too, to `dropped/epoch-E-uncompared.jsonl`.
pub(crate) async fn save_dropped_payments(
    database: &Arc<Database>,
    history: &History,
    data_directory: &Path,
) -> Result<()> {
    let (tip, verifier) = (database.get_tip(), history.verifier());
    let tip_epoch = tip.get_summary().map_or(0, |summary| summary.epoch);
    let recovery = (verifier.iter_starts_after(tip_epoch))
        .find(|approved| approved.start.reason == StartReason::Recovery);
    if recovery.is_none() && !database.is_dropped() {
        return Ok(());
    }
    let epoch = recovery.map_or(tip_epoch + 1, |approved| approved.start.config.epoch);
    // An epoch start need not list every abandoned block, so each is compared with the chain's.
    let (mut dropped, mut uncompared, mut height) = (Vec::new(), Vec::new(), u64::MAX);
    while let Some(block) =
        (database.run_job(move |reader| reader.find_master_block(height))).await?
    {
        let summary = block.proven.summary;
        height = summary.height;
        let is_dropped = match verifier.is_dropped(&summary) {
            true => Some(true),
            false => {
                (history.wait_for_master_block(height).await).map(|kept| kept.summary != summary)
            }
        };
        if is_dropped == Some(false) {
            break;
        }
        uncompared.extend(block.headers.into_iter().rev());
        if is_dropped.is_some() {
            dropped.append(&mut uncompared);
        }
    }
    for (suffix, mut headers) in [("", dropped), ("-uncompared", uncompared)] {
        let path = get_directory(data_directory).join(format!("epoch-{epoch}{suffix}.{EXTENSION}"));
        headers.reverse();
        (database.run_job(move |reader| reader.append_payments(&path, &headers))).await?;
    }
    Ok(())
}

/// Like [`save_dropped_payments`], for a `recovery` whose blocks this process cannot verify.
pub(crate) async fn save_replaced_payments(
    database: &Arc<Database>,
    recovery: &OtherRecovery,
    data_directory: &Path,
) -> Result<()> {
    let (epoch, verifier) = (recovery.first_epoch, recovery.verifier.clone());
    let path = get_directory(data_directory).join(format!("epoch-{epoch}.{EXTENSION}"));
    let save = move |reader: &mut Reader<'_>| {
        let (mut headers, mut height) = (Vec::new(), u64::MAX);
        while let Some(block) = reader.find_master_block(height)?
            && (block.proven.summary.epoch >= epoch || verifier.is_dropped(&block.proven.summary))
        {
            height = block.proven.summary.height;
            headers.extend(block.headers.into_iter().rev());
        }
        headers.reverse();
        reader.append_payments(&path, &headers)
    };
    database.run_job(save).await
}

impl Reader<'_> {
    /// Adds the payments of the blocks with `headers` to the file at `path`, unless it has them.
    fn append_payments(&mut self, path: &Path, headers: &[Header]) -> Result<()> {
        let saved_text = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            result => String::from_utf8_lossy(&result?).into_owned(),
        };
        let saved_lines = BTreeSet::from_iter(saved_text.lines());
        let (mut writer, mut payment_count) = (AtomicFile::create(path)?, 0);
        writer.write_all(saved_text.as_bytes())?;
        for header in headers {
            let block = self.get_block(header.shard, header.height)?.id;
            for payment in self.read_block_payments(header)? {
                let line = self
                    .describe_payment(block, header.chain_time_ms, &payment)?
                    .to_string();
                if payment.outcome.consumes_sequence() && !saved_lines.contains(&*line) {
                    writeln!(writer, "{line}")?;
                    payment_count += 1u64;
                }
            }
        }
        if payment_count > 0 {
            writer.commit()?;
            tracing::error!(payment_count, path = %path.display(), "a recovery has undone final payments");
        }
        Ok(())
    }

    fn describe_payment(
        &self,
        block: SourceBlock,
        chain_time_ms: u64,
        row: &StoredPayment<'_>,
    ) -> Result<serde_json::Value> {
        let payment = self.decode_payment(row)?;
        let transfers = (payment.recipients()).map(
            |recipient| json!({"to": recipient.address, "amount": recipient.amount.to_string()}),
        );
        Ok(json!({
            "block": {"master_height": block.master_height, "shard": block.shard, "height": block.height},
            "chain_time_ms": chain_time_ms,
            "id": payment.id(),
            "from": payment.sender(),
            "transfers": Vec::from_iter(transfers),
            "reference": String::from_utf8_lossy(payment.reference()),
            "outcome": row.outcome,
            "signed_payment": hex::encode(&row.bytes),
        }))
    }
}
