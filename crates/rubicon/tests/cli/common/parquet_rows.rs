//! Runs `rubicon export --parquet`, and reads its file.

use std::{fs::File, path::Path};

use parquet::{file::reader::SerializedFileReader, record::Field};

use super::create_command;

/// Returns `columns` of each row, separated by spaces; or `None` if the export fails.
pub fn export_rows(directory: &Path, flags: &str, columns: &[&str]) -> Option<Vec<String>> {
    let arguments = format!(
        "export --parquet rows.parquet --config chain/nodes/archiver-0/config.toml {flags}"
    );
    let output = create_command(directory, &arguments).output().unwrap();
    if !output.status.success() {
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        return None;
    }
    let file = File::open(directory.join("rows.parquet")).unwrap();
    let rows = SerializedFileReader::new(file)
        .unwrap()
        .into_iter()
        .map(|row| {
            let fields = row.unwrap().into_columns();
            let cells = columns.iter().map(|column| {
                match &fields.iter().find(|(name, _)| name == column).unwrap().1 {
                    Field::Str(text) => text.clone(),
                    other => other.to_string(),
                }
            });
            Vec::from_iter(cells).join(" ")
        });
    Some(rows.collect())
}
