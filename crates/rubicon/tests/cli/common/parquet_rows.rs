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
    Some(read_rows(&directory.join("rows.parquet"), columns))
}

/// Returns `columns` of each row of the file at `path`, separated by spaces.
pub fn read_rows(path: &Path, columns: &[&str]) -> Vec<String> {
    let file = File::open(path).unwrap();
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
    rows.collect()
}
