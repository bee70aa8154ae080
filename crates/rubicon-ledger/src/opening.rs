//! The amount that opens an account, which bounds the number of accounts in a shard.

/// The minimum doubles this many times while a shard grows by `free_account_count` accounts.
const DOUBLINGS_PER_FREE_COUNT: u64 = 8;

/// Decides whether a credit creates its missing recipient or bounces.
///
/// A constant minimum would bound nothing, because each new account can pay the same money on to
/// the next. This one doubles until it exceeds the supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpeningRule {
    /// While a shard has fewer accounts, any credit opens one.
    pub free_account_count: u64,
    /// The smallest credit that opens an account at `free_account_count`. 0 disables the rule.
    pub min_opening_amount: u64,
}

impl OpeningRule {
    /// The rule under which every credit opens an account.
    pub const UNLIMITED: Self = Self {
        free_account_count: u64::MAX,
        min_opening_amount: 0,
    };

    /// Whether a credit of `amount` opens an account in a shard with `account_count` accounts.
    pub fn can_open_account(&self, account_count: u64, amount: u64) -> bool {
        let Some(excess_count) = account_count.checked_sub(self.free_account_count) else {
            return true;
        };
        let doubling_count =
            excess_count / (self.free_account_count / DOUBLINGS_PER_FREE_COUNT).max(1);
        u128::from(amount) >= u128::from(self.min_opening_amount) << doubling_count.min(64)
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::EpochConfig;

    use super::*;

    #[test]
    fn default_rule_opens_a_billion_accounts_on_64_shards_and_then_closes() {
        let config = EpochConfig::new(64);
        let rule = OpeningRule {
            free_account_count: config.free_account_count,
            min_opening_amount: config.min_opening_amount,
        };
        // A chain of a billion accounts still grows.
        assert!(rule.can_open_account(1_250_000_000 / 64, 1));
        assert!(rule.can_open_account(147_499_999, u64::MAX));
        assert!(!rule.can_open_account(147_500_000, u64::MAX));
    }
}
