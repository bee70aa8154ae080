//! Draws senders, given their shard, and receivers from a workload's distributions.

use anyhow::{Result, bail, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::Zipf;
use rubicon_ledger::AddressTable;
use rubicon_types::{Address, ShardId};

use super::population::{Account, Population};
use super::{Random, ranking::Ranking, zipf_ranks::ZipfRanks};
use crate::workload::Distribution;

/// Unfunded senders have key indexes above those of all funded accounts.
const FIRST_FRESH_INDEX: u64 = 1 << 32;
const FRESH_BATCH_LENGTH: u64 = 256;

/// Ordinary accounts that are drawn ahead, because deriving addresses is far cheaper in batches.
#[derive(Default)]
pub(super) struct DrawnAccounts(Vec<Account>);

impl DrawnAccounts {
    fn take_next(&mut self, population: &Population, draw_index: impl FnMut() -> u32) -> Account {
        if self.0.is_empty() {
            let indexes = std::iter::repeat_with(draw_index).take(AddressTable::BATCH_LENGTH);
            self.0.extend(population.iter_accounts(indexes));
            self.0.reverse();
        }
        self.0.pop().expect("the batch was refilled")
    }
}

/// A sender distribution conditioned on one shard.
pub(super) enum SenderSampler {
    Uniform(DrawnAccounts),
    /// Draws the rank of one of the shard's ordinary accounts.
    Zipf(ZipfRanks, Ranking, DrawnAccounts),
    OneOf(Vec<Account>),
    /// The index of the last drawn ordinary account.
    RoundRobin(usize, DrawnAccounts),
    /// The unused senders of the last derived batch, with their key indexes.
    Fresh(Vec<(u64, Address)>),
}

impl SenderSampler {
    /// Returns the sampler, and the probability that `distribution` draws an account of `shard`.
    /// If that is zero, the sampler must not be used.
    pub fn new(
        distribution: &Distribution,
        population: &Population,
        seed: u64,
        shard: ShardId,
    ) -> Result<(Self, f64)> {
        check_not_empty(distribution, population, shard)?;
        let (shard_count, total_count) = (population.shard_count, population.get_ordinary_count());
        let indexes = &population.ordinary[shard.index()];
        let (drawn, uniform_share) = (
            DrawnAccounts::default(),
            indexes.len() as f64 / f64::from(total_count),
        );
        Ok(match distribution {
            Distribution::Zipf { exponent, set } if !indexes.is_empty() => {
                let ranking = Ranking::new(seed, set, total_count);
                let get_rank = |index: &u32| ranking.get_rank(population.get_position(*index));
                let ranks = ZipfRanks::new(indexes.iter().map(get_rank).collect(), *exponent)?;
                let share = ranks.sum_weights() / sum_zipf_weights(total_count, *exponent);
                (Self::Zipf(ranks, ranking, drawn), share)
            }
            Distribution::Uniform | Distribution::Zipf { .. } | Distribution::SameShard => {
                (Self::Uniform(drawn), uniform_share)
            }
            Distribution::RoundRobin => (Self::RoundRobin(0, drawn), uniform_share),
            Distribution::Hot { n, set, .. } => {
                let mut accounts = population.hot_sets[set][..*n as usize].to_vec();
                accounts.retain(|account| account.address.shard(shard_count) == shard);
                let share = accounts.len() as f64 / f64::from(*n);
                (Self::OneOf(accounts), share)
            }
            Distribution::OneShard { shard: only_shard } => {
                (Self::Uniform(drawn), f64::from(*only_shard == shard.0))
            }
            Distribution::Fresh => (Self::Fresh(Vec::new()), 1.0 / f64::from(shard_count)),
        })
    }

    /// Returns a sender's key index and address.
    pub fn draw(
        &mut self,
        population: &Population,
        shard: ShardId,
        random: &mut Random,
    ) -> (u64, Address) {
        let ordinary = &population.ordinary[shard.index()];
        let account = match self {
            Self::Uniform(drawn) => drawn.take_next(population, || draw_uniform(ordinary, random)),
            Self::Zipf(ranks, ranking, drawn) => drawn.take_next(population, || {
                population.get_index(ranking.get_position(ranks.draw_rank(random)))
            }),
            Self::OneOf(accounts) => draw_uniform(accounts, random),
            Self::RoundRobin(index, drawn) => drawn.take_next(population, || {
                *index = (*index + 1) % ordinary.len();
                ordinary[*index]
            }),
            Self::Fresh(unused) => return draw_fresh_sender(unused, population, shard, random),
        };
        (account.index.into(), account.address)
    }
}

/// A receiver distribution.
pub(super) enum ReceiverSampler {
    Uniform(DrawnAccounts),
    Zipf(Zipf<f64>, Ranking, DrawnAccounts),
    OneOf(Vec<Account>),
    OneShard(ShardId, DrawnAccounts),
    Fresh,
}

impl ReceiverSampler {
    pub fn new(
        distribution: &Distribution,
        population: &Population,
        seed: u64,
        sender_shard: ShardId,
    ) -> Result<Self> {
        check_not_empty(distribution, population, sender_shard)?;
        let (total_count, drawn) = (population.get_ordinary_count(), DrawnAccounts::default());
        Ok(match distribution {
            Distribution::Uniform => Self::Uniform(drawn),
            Distribution::Zipf { exponent, set } => Self::Zipf(
                Zipf::new(total_count.into(), *exponent)?,
                Ranking::new(seed, set, total_count),
                drawn,
            ),
            Distribution::Hot { n, set, .. } => {
                Self::OneOf(population.hot_sets[set][..*n as usize].to_vec())
            }
            Distribution::OneShard { shard } => Self::OneShard(ShardId(*shard), drawn),
            Distribution::SameShard => Self::OneShard(sender_shard, drawn),
            Distribution::RoundRobin => bail!("dist \"round_robin\" is valid only for the sender"),
            Distribution::Fresh => Self::Fresh,
        })
    }

    pub fn draw(&mut self, population: &Population, random: &mut Random) -> Address {
        self.draw_account(population, random).address
    }

    /// A fresh account has no key, and the index `u32::MAX`.
    pub fn draw_account(&mut self, population: &Population, random: &mut Random) -> Account {
        let total_count = population.get_ordinary_count();
        match self {
            Self::Uniform(drawn) => drawn.take_next(population, || {
                population.get_index(random.random_range(0..total_count))
            }),
            Self::Zipf(zipf, ranking, drawn) => drawn.take_next(population, || {
                let rank = (random.sample(*zipf) as u32).clamp(1, total_count) - 1;
                population.get_index(ranking.get_position(rank))
            }),
            Self::OneOf(accounts) => draw_uniform(accounts, random),
            Self::OneShard(shard, drawn) => drawn.take_next(population, || {
                draw_uniform(&population.ordinary[shard.index()], random)
            }),
            Self::Fresh => Account {
                index: u32::MAX,
                address: rubicon_ledger::find_public_key(Address(random.random())),
            },
        }
    }
}

fn check_not_empty(
    distribution: &Distribution,
    population: &Population,
    sender_shard: ShardId,
) -> Result<()> {
    let has_accounts = match distribution {
        Distribution::Uniform | Distribution::Zipf { .. } | Distribution::RoundRobin => {
            population.get_ordinary_count() > 0
        }
        Distribution::OneShard { shard } => !population.ordinary[usize::from(*shard)].is_empty(),
        Distribution::SameShard => !population.ordinary[sender_shard.index()].is_empty(),
        Distribution::Hot { .. } | Distribution::Fresh => true,
    };
    ensure!(
        has_accounts,
        "{distribution:?} has no ordinary account to draw; raise accounts"
    );
    Ok(())
}

fn draw_uniform<T: Copy>(accounts: &[T], random: &mut Random) -> T {
    *accounts
        .choose(random)
        .expect("a sampler in use has accounts")
}

fn draw_fresh_sender(
    unused: &mut Vec<(u64, Address)>,
    population: &Population,
    shard: ShardId,
    random: &mut Random,
) -> (u64, Address) {
    loop {
        if let Some(sender) = unused.pop() {
            return sender;
        }
        let start = random.random_range(FIRST_FRESH_INDEX..u64::MAX / 2);
        let addresses = population
            .keys
            .derive_addresses(start..start + FRESH_BATCH_LENGTH);
        let shard_count = population.shard_count;
        unused.extend(
            (start..)
                .zip(addresses)
                .filter(|(_, address)| address.shard(shard_count) == shard),
        );
    }
}

/// Sums `rank^-exponent` over `1..=count`, with the midpoint rule for the long, flat tail.
pub(super) fn sum_zipf_weights(count: u32, exponent: f64) -> f64 {
    let exact_count = count.min(10_000);
    let head: f64 = (1..=exact_count)
        .map(|rank| f64::from(rank).powf(-exponent))
        .sum();
    let (start, end) = (f64::from(exact_count) + 0.5, f64::from(count) + 0.5);
    let power = 1.0 - exponent;
    match power.abs() < 1e-9 {
        true => head + (end / start).ln(),
        false => head + (end.powf(power) - start.powf(power)) / power,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_normalizer_matches_the_exact_sum() {
        for exponent in [0.0, 0.6, 0.99, 1.0, 2.0] {
            let exact: f64 = (1..=200_000)
                .map(|rank| f64::from(rank).powf(-exponent))
                .sum();
            assert!((sum_zipf_weights(200_000, exponent) / exact - 1.0).abs() < 1e-8);
        }
    }
}
