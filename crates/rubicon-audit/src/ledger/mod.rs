//! A serial implementation of the payment rules, written from their specification.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

mod payments;
mod transfers;

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use foldhash::HashMap;
use rubicon_ledger::{Issuance, KeySet, Transfer, get_fee_pool};
use rubicon_types::{Address, Charge, Genesis, Hash, MoneyConfig, Revision, Revisions, ShardId};

use crate::account_table::{Account, AccountTable};
use crate::delegation::{Delegations, encode_keys};
use crate::state_root::compute_state_root;

const CLOSED_TAG: u8 = 1;
const FORWARDING_TAG: u8 = 2;
const ISSUANCE_TAG: u8 = 4;
const KEYS_TAG: u8 = 5;
const KEY_COUNTER_TAG: u8 = 6;

/// Whether the y coordinate of `address`, modulo 2^255 - 19, is that of a point of small order.
fn has_small_order(address: &Address) -> bool {
    static ENCODINGS: LazyLock<[[u8; 32]; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    let mut coordinate = address.0;
    coordinate[31] &= 0x7f;
    if coordinate[0] >= 0xed && coordinate[1..31] == [0xff; 30] && coordinate[31] == 0x7f {
        coordinate[0] -= 0xed;
        coordinate[1..].fill(0);
    }
    ENCODINGS.contains(&coordinate)
}

/// How an account treats credits. Few accounts have a rule, so rules are in a separate map.
#[derive(Clone, Copy, Default)]
struct CreditRule {
    is_closed: bool,
    target: Address,
    share_basis_points: u16,
}

/// One shard's accounts.
pub(crate) struct Ledger {
    accounts: AccountTable,
    rules: HashMap<Address, CreditRule>,
    key_sets: HashMap<Address, KeySet>,
    /// By account: its next key sequence number, and its `next_sequence` when it used the last one.
    key_changes: HashMap<Address, [u64; 2]>,
    delegations: HashMap<Address, Delegations>,
    /// The next number of each named counter that has been used, by its address.
    named_sequences: HashMap<Address, u64>,
    /// The totals of the issuer and the fee pool, if they are not zeros.
    issuances: HashMap<Address, Issuance>,
    money: MoneyConfig,
    fee_pool: Address,
    /// What the fee pool would pay out, without the fees of the current block.
    pub uncollected_fees: u64,
    fee: u64,
    /// Each earlier fee, and the time of the revision that replaced it.
    old_fees: Vec<(u64, u64)>,
    max_payment_lifetime_ms: u64,
    free_account_count: u64,
    min_opening_amount: u64,
    /// The smallest credit that opens an account in the current block.
    opening_amount: u128,
    /// What the latest message was charged.
    pub charge: Charge,
    /// The fees collected since the caller last reset this field.
    pub fees: u64,
    /// The destinations and payloads that the latest message emitted.
    pub emitted: Vec<(Address, Transfer)>,
}

impl Ledger {
    pub fn new(genesis: &Genesis, shard: ShardId) -> Self {
        Self {
            accounts: AccountTable::default(),
            rules: HashMap::default(),
            key_sets: HashMap::default(),
            key_changes: HashMap::default(),
            delegations: HashMap::default(),
            named_sequences: HashMap::default(),
            issuances: HashMap::default(),
            money: genesis.config.money.clone(),
            fee_pool: get_fee_pool(shard),
            uncollected_fees: 0,
            fee: genesis.config.fee,
            old_fees: Vec::new(),
            max_payment_lifetime_ms: genesis.config.max_payment_lifetime_ms,
            free_account_count: genesis.config.free_account_count,
            min_opening_amount: genesis.config.min_opening_amount,
            opening_amount: 0,
            charge: Charge::default(),
            fees: 0,
            emitted: Vec::new(),
        }
    }

    /// Applies those of `revisions` up to `master_height` that are new.
    pub fn apply_revisions(&mut self, revisions: &Revisions, master_height: u64) {
        while let Some(revision) = (revisions.get_revision(self.old_fees.len() as u32 + 1))
            .filter(|revision| revision.master_height <= master_height)
        {
            self.apply_revision(revision);
        }
    }

    fn apply_revision(&mut self, revision: &Revision) {
        self.old_fees.push((self.fee, revision.time_ms));
        (self.fee, self.money) = (revision.fee, revision.money.clone());
        if let Some(rule) = revision.opening_rule {
            (self.free_account_count, self.min_opening_amount) = rule;
        }
    }

    /// Computes the opening amount of the next block.
    pub fn start_block(&mut self) {
        self.opening_amount = 0;
        if self.count_accounts() >= self.free_account_count {
            let doubling_count = (self.count_accounts() - self.free_account_count)
                / (self.free_account_count / 8).max(1);
            self.opening_amount =
                u128::from(self.min_opening_amount) * 2u128.pow(doubling_count.min(64) as u32);
        }
    }

    /// Returns false, and changes nothing, if the account exists.
    pub fn create_account(&mut self, address: Address, balance: u64) -> bool {
        let is_new = !self.accounts.contains(&address);
        if is_new {
            self.accounts.get_or_create(address).balance = balance;
        }
        is_new
    }

    /// Returns an empty account for an unknown address.
    pub fn get_account(&self, address: &Address) -> Account {
        self.accounts.get(address).unwrap_or_default()
    }

    /// The next number of the counter that `owner` names.
    pub fn get_next_sequence(&self, owner: &Address) -> u64 {
        (self.named_sequences.get(owner).copied())
            .unwrap_or_else(|| self.get_account(owner).next_sequence)
    }

    pub fn count_accounts(&self) -> u64 {
        self.accounts.len() as u64
    }

    pub fn sum_balances(&self) -> u128 {
        self.accounts
            .iter_accounts()
            .map(|account| u128::from(account.balance))
            .sum()
    }

    /// The sums of what all accounts have minted, and of what they have burned.
    pub fn sum_issuances(&self) -> Issuance {
        Issuance {
            minted: self.issuances.values().map(|totals| totals.minted).sum(),
            burned: self.issuances.values().map(|totals| totals.burned).sum(),
        }
    }

    fn add_issuance(&mut self, address: Address, minted: u64, burned: u64) {
        if minted > 0 || burned > 0 {
            let totals = self.issuances.entry(address).or_default();
            totals.minted += u128::from(minted);
            totals.burned += u128::from(burned);
        }
    }

    /// Makes ascending address order the order of creation. It holds every address meanwhile.
    pub fn sort_accounts(&mut self) {
        let unsorted = std::mem::take(&mut self.accounts);
        let chunks = unsorted.iter_chunks();
        let mut accounts = Vec::from_iter(
            chunks.flat_map(|(addresses, values)| addresses.into_iter().zip(values)),
        );
        accounts.sort_unstable_by_key(|(address, _)| *address);
        for (address, account) in accounts {
            *self.accounts.get_or_create(address) = *account;
        }
    }

    /// Returns the state root, assuming that no account has an execution digest.
    pub fn compute_state_root(&self) -> Hash {
        let addresses = (self.rules.keys().chain(self.issuances.keys()))
            .chain(self.key_sets.keys().chain(self.key_changes.keys()))
            .chain(self.delegations.keys());
        let extensions = addresses.filter_map(|address| {
            Some((
                self.accounts.find_index(address)?,
                self.encode_extensions(address),
            ))
        });
        compute_state_root(&self.accounts, &extensions.collect())
    }

    fn encode_extensions(&self, address: &Address) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut add_entry = |tag: u8, id: u64, fields: &[&[u8]]| {
            let value = fields.concat();
            bytes.push(tag);
            bytes.extend(id.to_le_bytes());
            bytes.extend((value.len() as u16).to_le_bytes());
            bytes.extend(value);
        };
        let rule = self.rules.get(address).copied().unwrap_or_default();
        if rule.is_closed {
            add_entry(CLOSED_TAG, 0, &[]);
        }
        if rule.share_basis_points > 0 {
            add_entry(
                FORWARDING_TAG,
                0,
                &[&rule.target.0, &rule.share_basis_points.to_le_bytes()],
            );
        }
        if let Some(totals) = self.issuances.get(address) {
            add_entry(
                ISSUANCE_TAG,
                0,
                &[&totals.minted.to_le_bytes(), &totals.burned.to_le_bytes()],
            );
        }
        if let Some(KeySet { threshold, keys }) = self.key_sets.get(address) {
            add_entry(KEYS_TAG, 0, &[&encode_keys(*threshold, keys)]);
        }
        if let Some(counters) = self.key_changes.get(address) {
            add_entry(
                KEY_COUNTER_TAG,
                0,
                &[counters.map(u64::to_le_bytes).as_flattened()],
            );
        }
        self.get_delegations(address).encode_extensions(add_entry);
        bytes
    }

    fn get_delegations(&self, address: &Address) -> &Delegations {
        self.delegations.get(address).unwrap_or(Delegations::NONE)
    }
}
