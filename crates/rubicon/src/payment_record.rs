//! The payments that were signed under one idempotency key.
//!
//! Each is durable before it is sent, and each but the last has a proved result that rules out its
//! execution. A command that finds one resends it, and so learns its result.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rubicon_client::json::PaymentJson;
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::{json_log::JsonLog, state_directory::StateDirectory};

const FORMAT_VERSION: u32 = 1;
const SUBDIRECTORY: &str = "payments";

/// One line of a record.
#[derive(Serialize, Deserialize)]
pub struct StoredPayment {
    format_version: u32,
    pub idempotency_key: String,
    pub payment: PaymentJson,
}

/// The locked record of one chain, sender and idempotency key.
pub struct PaymentRecord {
    path: PathBuf,
    log: JsonLog<StoredPayment>,
    chain_id: Hash,
    idempotency_key: String,
    last_payment: Option<SignedPayment>,
}

impl PaymentRecord {
    /// Opens or creates the record.
    pub fn open(
        directory: &StateDirectory,
        chain_id: &Hash,
        sender: &Address,
        idempotency_key: &str,
    ) -> Result<Self> {
        let name = Hash::of_value(
            "rubicon/idempotency-key",
            &(chain_id, sender, idempotency_key),
        );
        let path = directory
            .create_subdirectory(SUBDIRECTORY)?
            .join(format!("{name}.jsonl"));
        let open = || {
            let (log, entries) = JsonLog::open(&path)?;
            let last_payment = select_last(entries)?.map(|stored| stored.payment.to_payment());
            anyhow::Ok((log, last_payment.transpose()?))
        };
        let (log, last_payment) = open().with_context(|| path.display().to_string())?;
        Ok(Self {
            path,
            log,
            chain_id: *chain_id,
            idempotency_key: idempotency_key.to_owned(),
            last_payment,
        })
    }

    /// The only payment of this record that may execute or have executed.
    pub fn last_payment(&self) -> Option<&SignedPayment> {
        self.last_payment.as_ref()
    }

    /// Durably adds `payment`. Call it before sending.
    pub fn store_payment(&mut self, payment: &SignedPayment) -> io::Result<()> {
        self.log.append(&StoredPayment {
            format_version: FORMAT_VERSION,
            idempotency_key: self.idempotency_key.clone(),
            payment: PaymentJson::new(&self.chain_id, payment),
        })?;
        self.last_payment = Some(payment.clone());
        self.log.sync()
    }

    /// Deletes a record whose key nobody will use again. One that remains is harmless.
    pub fn delete(self) {
        let _ = std::fs::remove_file(self.path);
    }
}

/// The last payment of every record of `chain_id`, in order of expiry.
pub fn list_stored_payments(
    directory: &StateDirectory,
    chain_id: &Hash,
) -> Result<Vec<StoredPayment>> {
    let files = match std::fs::read_dir(directory.get_subdirectory(SUBDIRECTORY)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        files => files?,
    };
    let read_last = |path: &Path| select_last(JsonLog::read_entries(path)?);
    let mut payments = Vec::new();
    for file in files {
        let path = file?.path();
        let last = read_last(&path).with_context(|| path.display().to_string())?;
        payments.extend(last.filter(|stored| stored.payment.chain_id == *chain_id));
    }
    payments.sort_by_key(|stored| stored.payment.expires_at_ms);
    Ok(payments)
}

fn select_last(mut entries: Vec<StoredPayment>) -> Result<Option<StoredPayment>> {
    for StoredPayment { format_version, .. } in &entries {
        ensure!(
            *format_version == FORMAT_VERSION,
            "format_version is {format_version}; expected {FORMAT_VERSION}"
        );
    }
    Ok(entries.pop())
}
