//! Writes the archive's executed messages as a Parquet file. `docs/operations/archive.md` describes the columns.

use std::{collections::BTreeMap, ops::RangeInclusive, path::Path, sync::Arc};

use anstream::println;
use anyhow::{Context, Result, ensure};
use parquet::{
    basic::Compression,
    data_type::{ByteArray, ByteArrayType, DataType, Int64Type},
    file::{
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::parser::parse_message_type,
};
use rubicon_api::AtomicFile;
use rubicon_archive::{Archive, ArchiveReader};
use rubicon_client::json::format_reference;
use rubicon_indexer::{ArchiveScanner, BlockMessages, MessageRow};
use rubicon_ledger::PaymentsApplication;
use rubicon_node::{NodeConfig, read_genesis};
use rubicon_recovery::read_applied_starts;
use rubicon_types::{Hash, Header, ShardId, ShardSet};

use crate::output::format_time;

/// A row group ends with the master block that brings it to this size.
const MIN_GROUP_ROW_COUNT: usize = 100_000;

/// Computes a column's value. Parquet stores an unsigned integer as the `i64` with the same bits.
enum Column {
    Integer(fn(&Header, &MessageRow) -> u64),
    Timestamp(fn(&Header, &MessageRow) -> u64),
    Text(fn(&MessageRow) -> Option<String>),
}

const COLUMNS: [(&str, Column); 12] = [
    ("time", Column::Timestamp(|header, _| header.chain_time_ms)),
    ("shard", Column::Integer(|header, _| header.shard.0.into())),
    ("height", Column::Integer(|header, _| header.height)),
    (
        "payment_id",
        Column::Text(|row| Some(row.payment_id.to_string())),
    ),
    ("kind", Column::Text(|row| Some(row.kind.to_owned()))),
    (
        "outcome",
        Column::Text(|row| serde_json::json!(row.outcome).as_str().map(str::to_owned)),
    ),
    ("sender", Column::Text(|row| Some(row.sender.to_string()))),
    (
        "recipient",
        Column::Text(|row| Some(row.recipient?.to_string())),
    ),
    ("amount", Column::Integer(|_, row| row.amount)),
    ("fee", Column::Integer(|_, row| row.fee)),
    (
        "reference",
        Column::Text(|row| format_reference(&row.reference).0),
    ),
    (
        "reference_hex",
        Column::Text(|row| format_reference(&row.reference).1),
    ),
];

/// Exports the blocks at `heights` of `shard`, or of every shard, from the archive that the node
/// configuration at `config_path` names. Fails after writing the file if rows are missing.
#[tokio::main]
pub async fn export_archive(
    config_path: &Path,
    expected_chain_id: Option<Hash>,
    shard: Option<u8>,
    heights: RangeInclusive<u64>,
    output_path: &Path,
) -> Result<()> {
    let mut scanner = open_scanner(config_path, expected_chain_id, shard, heights).await?;
    let describe_output = || format!("cannot write {}", output_path.display());
    let mut file = AtomicFile::create(output_path).with_context(describe_output)?;
    let (row_count, end_time_ms) = write_rows(&mut scanner, &mut file).await?;
    file.commit().with_context(describe_output)?;
    let end_time = end_time_ms.map(|time_ms| format!(", up to {}", format_time(time_ms)));
    println!(
        "wrote {row_count} rows to {}{}; the archive ends at master height {}",
        output_path.display(),
        end_time.unwrap_or_default(),
        scanner.get_last_master_height()
    );
    let gaps = Vec::from_iter(scanner.list_gaps().map(|(shard, heights)| {
        let (shard, first_height) = (shard.0, heights.start());
        match *heights.end() {
            u64::MAX => format!("heights from {first_height} of shard {shard}"),
            last_height => format!("heights {first_height} to {last_height} of shard {shard}"),
        }
    }));
    ensure!(
        gaps.is_empty(),
        "the archive lacks blocks, so rows may be missing at {}",
        gaps.join(", ")
    );
    Ok(())
}

async fn open_scanner(
    config_path: &Path,
    expected_chain_id: Option<Hash>,
    shard: Option<u8>,
    heights: RangeInclusive<u64>,
) -> Result<ArchiveScanner> {
    let config = NodeConfig::load(config_path)?;
    let genesis = read_genesis(&config.genesis_file)?;
    let (chain_id, shard_count) = (genesis.compute_chain_id(), genesis.shard_count());
    ensure!(
        expected_chain_id.is_none_or(|expected| expected == chain_id),
        "--config belongs to chain {chain_id}, which differs from --chain-id"
    );
    let shards = match shard {
        Some(shard) => {
            ensure!(
                shard < shard_count,
                "--shard is {shard}; expected less than {shard_count}"
            );
            ShardSet::from_iter([ShardId(shard)])
        }
        None => ShardSet::all(shard_count),
    };
    let archive_config = (config.archive)
        .context("--config has no [archive] table; expected an archiver's config.toml")?;
    let archive = Archive::open(&archive_config, chain_id)?;
    let reader = ArchiveReader::new(PaymentsApplication, archive, Arc::new(genesis));
    let scanner = ArchiveScanner::open(reader.clone(), shards, heights).await?;
    let archived_starts = reader.verifier().list_epoch_starts();
    for applied in read_applied_starts(&config.genesis_file.with_file_name(""))? {
        ensure!(
            (archived_starts.iter()).any(|archived| archived.start == applied.start),
            "the archive lacks the start of epoch {}, which `recover` has applied on this machine, so it may hold dropped blocks; \
             start an archiver, and wait until it is ready. If the chain has not taken that start, delete approvals/applied_starts.json",
            applied.start.config.epoch
        );
    }
    ensure!(
        scanner.get_last_master_height() > 0,
        "the archive of chain {chain_id} has no progress marker for a selected shard"
    );
    Ok(scanner)
}

/// Returns the row count, and the chain time that every scanned shard has reached.
async fn write_rows(
    scanner: &mut ArchiveScanner,
    file: &mut AtomicFile,
) -> Result<(i64, Option<u64>)> {
    let fields = COLUMNS.map(|(name, column)| match column {
        Column::Integer(_) => format!("optional int64 {name} (INTEGER(64, false));"),
        Column::Timestamp(_) => format!("optional int64 {name} (TIMESTAMP(MILLIS, true));"),
        Column::Text(_) => format!("optional binary {name} (STRING);"),
    });
    let schema = parse_message_type(&format!("message messages {{ {} }}", fields.concat()))?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
    let mut writer = SerializedFileWriter::new(file, schema.into(), properties.build().into())?;
    let mut times_ms_by_shard = BTreeMap::new();
    loop {
        let (mut blocks, mut row_count) = (Vec::new(), 0);
        while row_count < MIN_GROUP_ROW_COUNT
            && let Some(next) = scanner.read_blocks().await?
        {
            row_count += next.iter().map(|block| block.rows.len()).sum::<usize>();
            let headers = next.iter().map(|block| &block.header);
            times_ms_by_shard.extend(headers.map(|header| (header.shard, header.chain_time_ms)));
            blocks.extend(next.into_iter().filter(|block| !block.rows.is_empty()));
        }
        if blocks.is_empty() {
            let row_count = writer.close()?.file_metadata().num_rows();
            return Ok((row_count, times_ms_by_shard.into_values().min()));
        }
        write_row_group(writer.next_row_group()?, &blocks)?;
    }
}

fn write_row_group(
    mut group: SerializedRowGroupWriter<'_, &mut AtomicFile>,
    blocks: &[BlockMessages],
) -> Result<()> {
    for (_, column) in COLUMNS {
        let rows = blocks
            .iter()
            .flat_map(|block| block.rows.iter().map(|row| (&block.header, row)));
        match column {
            Column::Integer(get_value) | Column::Timestamp(get_value) => {
                let values = rows.map(|(header, row)| Some(get_value(header, row).cast_signed()));
                write_column::<Int64Type>(&mut group, values)?;
            }
            Column::Text(get_value) => {
                let values =
                    rows.map(|(_, row)| Some(ByteArray::from(get_value(row)?.into_bytes())));
                write_column::<ByteArrayType>(&mut group, values)?;
            }
        }
    }
    group.close()?;
    Ok(())
}

fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<'_, &mut AtomicFile>,
    values: impl Iterator<Item = Option<T::T>>,
) -> Result<()> {
    let (mut definition_levels, mut present_values) = (Vec::new(), Vec::new());
    for value in values {
        definition_levels.push(i16::from(value.is_some()));
        present_values.extend(value);
    }
    let mut column = group
        .next_column()?
        .expect("the schema is built from COLUMNS");
    column
        .typed::<T>()
        .write_batch(&present_values, Some(&definition_levels), None)?;
    Ok(column.close()?)
}
