//! An executor that overwrites accounts, and the state root as `docs/reference/block-format.md` defines it.

use rand::{RngExt, rngs::StdRng};
use rubicon_engine::{
    AccountParts, AccountState, Block, BlockInputs, BuildError, Cost, Engine, Executor, Extension,
    ExtensionEntry, Extensions, InboundQueue, Outbox, PlainAccount, ShardState, SizeBounds,
    SlotContext, StateSnapshot, derive_size_bounds,
};
use rubicon_types::{Address, DecodeError, EpochConfig, Hash, ShardId, absence::compute_key};

pub type State = ShardState<Overwriter>;
/// The accounts in order of creation.
pub type AccountList = Vec<(Address, Account)>;

const COST: Cost = Cost {
    work: 10,
    max_emitted: 0,
};
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Label(u8);

impl Extension for Label {
    const TAG: u8 = 1;
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Account(PlainAccount, Extensions);

impl Account {
    /// One value in eight gives an extension, and 0 gives the default account.
    pub fn new(value: u8) -> Self {
        let mut extensions = Extensions::default();
        extensions.set((value % 8 == 1).then_some(Label(value)));
        let plain = PlainAccount {
            balance: value.into(),
            next_sequence: u64::from(value) << 40,
        };
        Self(plain, extensions)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_to(&mut bytes);
        bytes
    }
}

impl AccountParts for Account {
    fn from_parts(plain: PlainAccount, extensions: Extensions) -> Self {
        Self(plain, extensions)
    }

    fn as_parts(&self) -> (PlainAccount, &Extensions) {
        (self.0, &self.1)
    }

    fn check_extension(entry: ExtensionEntry<'_>) -> Result<(), DecodeError> {
        entry.decode_only_value::<Label>().map(drop)
    }
}

/// An external is an address and a value, and sets that account to [`Account::new`] of the value.
pub struct Overwriter;

impl Executor for Overwriter {
    type External = Vec<u8>;
    type Account = Account;

    fn get_sender(external: &Vec<u8>) -> Address {
        Address(*external.first_chunk().unwrap())
    }

    fn get_id(external: &Vec<u8>) -> Hash {
        Hash::of(external)
    }

    fn declare_external(&self, _external: &Vec<u8>) -> Cost {
        COST
    }

    fn declare_internal(&self, _payload: &[u8]) -> Cost {
        COST
    }

    fn get_size_bounds(&self) -> SizeBounds {
        derive_size_bounds(40, 0, COST, COST)
    }

    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, Account>,
        external: &Vec<u8>,
        _: &mut Outbox,
    ) -> u8 {
        *slot.get_or_create_account() = Account::new(external[32]);
        0
    }

    fn execute_internal(&self, _: &mut SlotContext<'_, Account>, _: &[u8], _: &mut Outbox) -> u8 {
        unreachable!("no message is emitted")
    }
}

pub fn create_engine() -> Engine<Overwriter> {
    Engine::new(Overwriter, ShardId(0), &EpochConfig::new(1))
}

pub fn create_external(address: Address, value: u8) -> Vec<u8> {
    [&address.0[..], &[value]].concat()
}

pub fn build_block(
    state: &mut State,
    externals: Vec<Vec<u8>>,
) -> Result<Block<Overwriter>, BuildError> {
    let inputs = BlockInputs::new(state.tip_header().chain_time_ms + 1, 0, externals);
    create_engine().build_block(state, &inputs, &InboundQueue::new(), None)
}

fn mix_word(state: u64, word: &[u8; 8]) -> u64 {
    let product = (state ^ u64::from_le_bytes(*word)).wrapping_mul(MULTIPLIER);
    product ^ (product >> 32)
}

/// A random address whose key depends only on `group`, as an attacker would choose it.
pub fn draw_colliding_address(random: &mut StdRng, group: u64) -> Address {
    let mut address = Address(random.random());
    let state = (address.0[..24].as_chunks().0.iter()).fold(MULTIPLIER, mix_word);
    address.0[24..].copy_from_slice(&(state ^ group).to_le_bytes());
    address
}

/// A random address. One in ten has one of three keys.
pub fn draw_address(random: &mut StdRng) -> Address {
    match random.random_range(0..30) {
        group @ 0..3 => draw_colliding_address(random, group),
        _ => Address(random.random()),
    }
}

pub fn draw_accounts(random: &mut StdRng, account_count: usize) -> AccountList {
    let draw_account = |_| (draw_address(random), Account::new(random.random()));
    (0..account_count).map(draw_account).collect()
}

/// Draws externals that update and create accounts, and applies them to `accounts`.
pub fn draw_externals(
    random: &mut StdRng,
    accounts: &mut AccountList,
    count: usize,
) -> Vec<Vec<u8>> {
    let creation_share = [0.0, 0.1, 0.9][random.random_range(0..3)];
    let draw_external = |_| {
        let mut index = accounts.len();
        match accounts.is_empty() || random.random_bool(creation_share) {
            true => accounts.push((draw_address(random), Account::default())),
            false => index = random.random_range(0..index),
        }
        let value = random.random_range(0..20);
        accounts[index].1 = Account::new(value);
        create_external(accounts[index].0, value)
    };
    (0..count).map(draw_external).collect()
}

pub fn encode_snapshot(snapshot: &StateSnapshot<Overwriter>) -> Vec<u8> {
    let mut bytes = Vec::new();
    snapshot.write_to(&mut bytes).unwrap();
    bytes
}

fn compute_column_root(leaves: impl Iterator<Item = [u8; 32]>, chunk_level: usize) -> [u8; 32] {
    let (mut nodes, mut level) = (Vec::from_iter(leaves.flatten()), 0);
    while nodes.len() > 32 || level < chunk_level {
        nodes.resize(nodes.len().next_multiple_of(128), 0);
        nodes = nodes
            .chunks(128)
            .flat_map(|children| Hash::of(children).0)
            .collect();
        level += 1;
    }
    nodes.try_into().unwrap_or_default()
}

/// Uses neither SIMD nor incremental updates.
pub fn compute_state_root(accounts: &AccountList) -> Hash {
    let hash_leaf = |accounts: &[(Address, Account)]| {
        let mut input = vec![0; 768];
        for (offset, (_, Account(plain, extensions))) in accounts.iter().enumerate() {
            input[16 * offset..][..8].copy_from_slice(&plain.balance.to_le_bytes());
            input[16 * offset + 8..][..8].copy_from_slice(&plain.next_sequence.to_le_bytes());
            if !extensions.is_empty() {
                input[256 + 32 * offset..][..32]
                    .copy_from_slice(&Hash::of(extensions.as_bytes()).0);
            }
        }
        Hash::of(&input[..if input[256..] == [0; 512] { 256 } else { 768 }]).0
    };
    let mut buckets = vec![Vec::new(); accounts.len().div_ceil(64)];
    let create_entry =
        |(index, (address, _)): (u32, &(Address, _))| (compute_key(address), *address, index);
    let mut entries = Vec::from_iter((0..).zip(accounts).map(create_entry));
    entries.sort();
    for (key, _, index) in entries {
        let mut modulus = buckets.len().next_power_of_two();
        if key as usize % modulus >= buckets.len() {
            modulus /= 2;
        }
        buckets[key as usize % modulus].extend([index, key].map(u32::to_le_bytes).concat());
    }
    let roots = [
        compute_column_root(accounts.chunks(16).map(hash_leaf), 5),
        compute_column_root(accounts.iter().map(|(address, _)| address.0), 7),
        compute_column_root(buckets.iter().map(|bucket| Hash::of(bucket).0), 4),
    ];
    Hash::of(roots.as_flattened())
}
