//! The accounts that a feed covers.

use std::sync::Arc;

use rubicon_types::{Address, ShardSet};

use crate::{ClientError, Code};

/// The most accounts that a feed can list.
pub const MAX_FEED_ACCOUNTS: usize = 1 << 20;

/// Some accounts, or all. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountSet(Option<Arc<Vec<Address>>>);

impl AccountSet {
    /// Every account, present and future.
    pub const ALL: Self = Self(None);

    /// Fails unless there are 1 to [`MAX_FEED_ACCOUNTS`] `addresses`. Repeats are ignored.
    pub fn new(mut addresses: Vec<Address>) -> Result<Self, ClientError> {
        addresses.sort_unstable();
        addresses.dedup();
        Self::check_count(addresses.len())?;
        addresses.shrink_to_fit();
        Ok(Self(Some(Arc::new(addresses))))
    }

    /// Parses one address per line. Blank lines are skipped.
    pub fn parse_lines(text: &str) -> Result<Vec<Address>, ClientError> {
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
        let parse_line = |(number, line): (u64, &str)| {
            (line.parse()).map_err(|error| {
                ClientError::new(Code::InvalidArgument, format!("line {number}: {error}"))
            })
        };
        (lines.filter(|(_, line)| !line.is_empty()).map(parse_line)).collect()
    }

    /// Fails unless a set can have `account_count` accounts.
    pub fn check_count(account_count: usize) -> Result<(), ClientError> {
        if (1..=MAX_FEED_ACCOUNTS).contains(&account_count) {
            return Ok(());
        }
        let message =
            format!("accounts has {account_count} addresses; expected 1 to {MAX_FEED_ACCOUNTS}");
        Err(ClientError::new(Code::InvalidArgument, message))
    }

    /// The addresses in ascending order, or `None` for all accounts.
    pub fn addresses(&self) -> Option<&[Address]> {
        self.0.as_deref().map(Vec::as_slice)
    }

    /// Whether the set has `address`.
    pub fn contains(&self, address: &Address) -> bool {
        (self.addresses()).is_none_or(|addresses| addresses.binary_search(address).is_ok())
    }

    pub(super) fn list_shards(&self, shard_count: u8) -> ShardSet {
        let get_shard = |address: &Address| address.shard(shard_count);
        (self.addresses()).map_or(ShardSet::all(shard_count), |addresses| {
            addresses.iter().map(get_shard).collect()
        })
    }
}
