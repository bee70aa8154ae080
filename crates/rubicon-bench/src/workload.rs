//! The workload file: the chain's size, traffic classes, phases and faults.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::path::Path;

use anstream::eprintln;
use anyhow::{Context, Result, bail, ensure};
use rubicon_types::{EpochConfig, MAX_SHARDS, check_site_name};
use serde::{Deserialize, Deserializer, Serialize};

use crate::faults::Fault;

/// A parsed and validated workload file. `docs/reference/benchmarking.md` describes the format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Shown in the report.
    pub name: String,
    /// Determines every key, ranking, arrival time and amount.
    pub seed: u64,
    /// The number of shards, 1 to 64.
    pub shards: u8,
    /// The number of accounts funded in the genesis.
    pub accounts: u32,
    /// The number of validators.
    pub validators: u16,
    /// The signers of one shard; all validators if absent.
    pub committee_size: Option<u16>,
    /// The number of processes among which each validator divides its shards.
    #[serde(default = "default_verifiers_per_validator")]
    pub verifiers_per_validator: u8,
    /// Chained hash calls per message, which stand in for a contract VM.
    #[serde(default)]
    pub execution_rounds: u32,
    /// A local cluster delays every message between two servers by half of this.
    #[serde(default)]
    pub round_trip_ms: u16,
    /// The sites' names. Validator N and collator N are in site N modulo their number.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<String>,
    /// The round trips between `sites`, with a row and a column for each. A local cluster applies
    /// them like `round_trip_ms`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub site_round_trips_ms: Vec<Vec<u16>>,
    /// The run fails unless some shard has had this many open ranges.
    #[serde(default)]
    pub min_open_ranges: u32,
    /// The kinds of traffic.
    #[serde(rename = "class")]
    pub classes: Vec<Class>,
    /// The forwarding rules, which are set before the first phase.
    #[serde(rename = "forwarding", default, skip_serializing_if = "Vec::is_empty")]
    pub forwarding_rules: Vec<Forwarding>,
    /// The phases, in the order in which they run.
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    /// The fault schedule.
    #[serde(rename = "fault", default)]
    pub faults: Vec<Fault>,
}

/// One kind of traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Class {
    /// The name that phase weights and the report use.
    pub name: String,
    /// How the sender is drawn.
    pub sender: Distribution,
    /// How each recipient is drawn.
    pub receiver: Distribution,
    /// The inclusive range of transfers under one signature.
    #[serde(default = "default_recipients")]
    pub recipients: [u8; 2],
    /// The number of consecutive transfers that go to one drawn recipient.
    #[serde(default = "default_transfers_per_recipient")]
    pub transfers_per_recipient: NonZeroU8,
    /// Expiry after the scheduled send time; negative means already expired.
    #[serde(default = "default_ttl_s")]
    pub ttl_s: f64,
    /// The share that resends an earlier payment on another connection.
    #[serde(default)]
    pub duplicates: f64,
    /// The share with a wrong key, an altered amount or a flipped bit.
    #[serde(default)]
    pub bad_signatures: f64,
    /// The share that the sender cannot afford.
    #[serde(default)]
    pub insufficient_funds: f64,
    /// Which of the connections to each shard carries the class.
    #[serde(default)]
    pub connection: u8,
    /// Makes each payment an authorization, which its recipient captures this much later. The captures
    /// are reported as the class `NAME_capture`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capture_delay_s: Option<f64>,
}

/// The forwarding rule of every account of a hot set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forwarding {
    /// The forwarding accounts, a [`Distribution::Hot`].
    pub accounts: Distribution,
    /// How each account's one target is drawn.
    pub target: Distribution,
    /// The share of each credit that goes on, 1 to 10,000.
    pub share_basis_points: u16,
}

/// How an account is drawn. An account is *ordinary* if it is funded and in no hot set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "dist", rename_all = "snake_case", deny_unknown_fields)]
pub enum Distribution {
    /// Any ordinary account.
    #[serde(deserialize_with = "refuse_keys")]
    Uniform,
    /// The ordinary account of rank `r`, with weight `r^-exponent`.
    Zipf {
        /// The skew; 0 is uniform.
        exponent: f64,
        /// Names a seeded ranking.
        set: String,
    },
    /// One of `n` fixed accounts.
    Hot {
        /// The size of the set.
        n: u32,
        /// The same name gives the same accounts.
        set: String,
        /// The shard of all the accounts, if they share one.
        shard: Option<u8>,
    },
    /// An ordinary account of one shard.
    OneShard {
        /// The shard.
        shard: u8,
    },
    /// An ordinary account of the sender's shard.
    #[serde(deserialize_with = "refuse_keys")]
    SameShard,
    /// Each ordinary account of a shard in turn, so that its payments are evenly spaced.
    #[serde(deserialize_with = "refuse_keys")]
    RoundRobin,
    /// A new, unfunded account each time.
    #[serde(deserialize_with = "refuse_keys")]
    Fresh,
}

/// `deny_unknown_fields` does not apply to a variant without fields.
fn refuse_keys<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NoKeys {}

    NoKeys::deserialize(deserializer).map(drop)
}

/// A period with one mix of traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// Shown in the report.
    pub name: String,
    /// The length of the phase, ramp included.
    pub duration_s: f64,
    /// Submissions per second, over all classes.
    pub rate: f64,
    /// The relative weight of each class, by name.
    pub weights: BTreeMap<String, f64>,
    /// The time over which each class's rate moves linearly from that of the previous phase.
    #[serde(default)]
    pub ramp_s: f64,
}

/// A submission's tag holds its class index as a `u16`.
const MAX_CLASSES: usize = 1 << 16;
/// Bounds every time in a workload, so that conversions to microseconds cannot overflow.
pub(crate) const MAX_DURATION_S: f64 = 1e6;

fn default_verifiers_per_validator() -> u8 {
    1
}

fn default_recipients() -> [u8; 2] {
    [1, 1]
}

fn default_transfers_per_recipient() -> NonZeroU8 {
    NonZeroU8::MIN
}

fn default_ttl_s() -> f64 {
    30.0
}

/// Checks that `value` is a number from `minimum` to `maximum`.
pub(crate) fn check_range(name: &str, value: f64, minimum: f64, maximum: f64) -> Result<()> {
    ensure!(
        (minimum..=maximum).contains(&value),
        "{name} is {value}, expected {minimum} to {maximum}"
    );
    Ok(())
}

impl Workload {
    /// Reads and validates the workload file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| Self::parse(&text))
            .with_context(|| format!("cannot read workload {}", path.display()))
    }

    /// Parses and validates the TOML `text` of a workload.
    pub fn parse(text: &str) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        workload.add_capture_classes();
        workload.validate()?;
        Ok(workload)
    }

    /// Adds the classes under which captures are reported, unless the workload was saved with them.
    fn add_capture_classes(&mut self) {
        for class in self.classes.clone() {
            let name = class.get_capture_class_name();
            if class.capture_delay_s.is_some()
                && self.classes.iter().all(|other| other.name != name)
            {
                self.classes.push(Class {
                    name,
                    capture_delay_s: None,
                    ..class
                });
            }
        }
    }

    /// Multiplies every phase's rate so that the highest becomes `peak_rate`.
    pub fn set_peak_rate(&mut self, peak_rate: f64) -> Result<()> {
        let rates = self.phases.iter().map(|phase| phase.rate);
        let highest_rate = rates.fold(f64::MIN_POSITIVE, f64::max);
        for phase in &mut self.phases {
            phase.rate = phase.rate / highest_rate * peak_rate;
        }
        self.validate()
    }

    /// Multiplies phase durations, ramps and fault start times by `factor`. Fault durations stay.
    pub fn scale_durations(&mut self, factor: f64) -> Result<()> {
        for phase in &mut self.phases {
            phase.duration_s = (phase.duration_s * factor * 1e3).round() / 1e3;
            phase.ramp_s *= factor;
        }
        for fault in &mut self.faults {
            fault.at_s *= factor;
        }
        self.validate()
    }

    /// Replaces the workload's description of a chain with that of the chain that it runs on.
    pub(crate) fn adapt_to_chain(
        &mut self,
        config: &EpochConfig,
        account_count: u64,
    ) -> Result<()> {
        let describe = |workload: &Self| {
            let Self {
                shards,
                accounts,
                validators,
                execution_rounds,
                ..
            } = workload;
            format!(
                "{shards} shards, {accounts} accounts, {validators} validators and {execution_rounds} execution rounds"
            )
        };
        let expected = describe(self);
        self.shards = config.shard_count();
        self.accounts = account_count
            .try_into()
            .context("the chain has too many test accounts")?;
        self.validators = config.validators.len() as u16;
        self.committee_size = config
            .shards
            .first()
            .map(|shard| shard.committee.len() as u16);
        self.execution_rounds = config.execution_rounds;
        if describe(self) != expected {
            eprintln!(
                "warning: the chain has {}; the workload names {expected}",
                describe(self)
            );
        }
        self.validate()
            .context("the workload does not fit the chain")
    }

    /// Returns the number of validators that sign for one shard.
    pub fn get_committee_size(&self) -> u16 {
        self.committee_size.unwrap_or(self.validators)
    }

    /// Iterates over the distributions of all classes and forwarding rules.
    pub fn list_distributions(&self) -> impl Iterator<Item = &Distribution> {
        let rules = (self.forwarding_rules.iter()).flat_map(|rule| [&rule.accounts, &rule.target]);
        (self.classes.iter())
            .flat_map(|class| [&class.sender, &class.receiver])
            .chain(rules)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        check_range("shards", self.shards.into(), 1.0, MAX_SHARDS.into())?;
        ensure!(self.accounts > 0, "accounts is 0, expected at least 1");
        ensure!(self.validators > 0, "validators is 0, expected at least 1");
        let committee_size = self.get_committee_size().into();
        check_range(
            "committee_size",
            committee_size,
            1.0,
            self.validators.into(),
        )?;
        self.check_sites()?;
        let class_count = self.classes.len() as f64;
        check_range("the class count", class_count, 1.0, MAX_CLASSES as f64)?;
        ensure!(!self.phases.is_empty(), "the workload has no [[phase]]");
        let mut class_names = BTreeSet::new();
        for class in &self.classes {
            let name = class.name.as_str();
            ensure!(class_names.insert(name), "class {name:?} is defined twice");
            (class.validate(self.shards)).with_context(|| format!("invalid class {name:?}"))?;
        }
        for (index, rule) in self.forwarding_rules.iter().enumerate() {
            (rule.validate(self.shards))
                .with_context(|| format!("invalid [[forwarding]] at index {index}"))?;
        }
        for phase in &self.phases {
            (phase.validate(&class_names))
                .with_context(|| format!("invalid phase {:?}", phase.name))?;
        }
        for fault in &self.faults {
            (fault.validate(self)).with_context(|| format!("invalid fault at {} s", fault.at_s))?;
        }
        Ok(())
    }

    /// Whether a local cluster delays the messages between its servers.
    pub(crate) fn has_round_trips(&self) -> bool {
        self.round_trip_ms > 0 || !self.site_round_trips_ms.is_empty()
    }

    fn check_sites(&self) -> Result<()> {
        let (site_count, rows) = (self.sites.len(), &self.site_round_trips_ms);
        for (index, name) in self.sites.iter().enumerate() {
            check_site_name(name)?;
            ensure!(
                !self.sites[..index].contains(name),
                "site {name:?} is listed twice"
            );
        }
        if rows.is_empty() {
            return Ok(());
        }
        ensure!(
            self.round_trip_ms == 0,
            "round_trip_ms is {}, expected 0 beside site_round_trips_ms",
            self.round_trip_ms
        );
        ensure!(
            rows.len() == site_count,
            "site_round_trips_ms has {} rows, expected one for each of the {site_count} sites",
            rows.len()
        );
        for (index, (name, row)) in self.sites.iter().zip(rows).enumerate() {
            ensure!(
                row.len() == site_count,
                "the row of site {name:?} in site_round_trips_ms has {} entries, expected {site_count}",
                row.len()
            );
            for other in 0..index {
                ensure!(
                    row[other] == rows[other][index],
                    "site_round_trips_ms has {} from {name:?} to {:?}, but {} in the other direction",
                    row[other],
                    self.sites[other],
                    rows[other][index]
                );
            }
        }
        Ok(())
    }
}

impl Class {
    pub(crate) fn get_capture_class_name(&self) -> String {
        format!("{}_capture", self.name)
    }

    fn validate(&self, shard_count: u8) -> Result<()> {
        let [minimum, maximum] = self.recipients;
        ensure!(
            1 <= minimum && minimum <= maximum,
            "recipients is [{minimum}, {maximum}], expected 1 <= minimum <= maximum"
        );
        check_range("ttl_s", self.ttl_s, -MAX_DURATION_S, MAX_DURATION_S)?;
        if let Some(delay_s) = self.capture_delay_s {
            check_range("capture_delay_s", delay_s, 0.0, MAX_DURATION_S)?;
            ensure!(
                maximum == 1 && self.receiver != Distribution::Fresh,
                "capture_delay_s needs one recipient with a key: recipients [1, 1], and a receiver other than \"fresh\""
            );
        }
        check_range("duplicates", self.duplicates, 0.0, 1.0)?;
        check_range("bad_signatures", self.bad_signatures, 0.0, 1.0)?;
        check_range("insufficient_funds", self.insufficient_funds, 0.0, 1.0)?;
        let share_sum = self.duplicates + self.bad_signatures + self.insufficient_funds;
        ensure!(
            share_sum <= 1.0 + 1e-9,
            "duplicates + bad_signatures + insufficient_funds is {share_sum}, expected at most 1"
        );
        ensure!(
            self.connection == 0 || matches!(self.sender, Distribution::Hot { .. }),
            "connection is {}, which needs senders of its own: dist \"hot\"",
            self.connection
        );
        if self.sender == Distribution::SameShard {
            bail!("dist \"same_shard\" is valid only for the receiver");
        }
        self.sender
            .validate(shard_count)
            .context("invalid sender")?;
        (self.receiver.validate(shard_count)).context("invalid receiver")
    }
}

impl Forwarding {
    fn validate(&self, shard_count: u8) -> Result<()> {
        ensure!(
            matches!(self.accounts, Distribution::Hot { .. }),
            "accounts is {:?}, expected dist \"hot\"",
            self.accounts
        );
        check_range(
            "share_basis_points",
            self.share_basis_points.into(),
            1.0,
            10_000.0,
        )?;
        (self.accounts.validate(shard_count)).context("invalid accounts")?;
        self.target.validate(shard_count).context("invalid target")
    }
}

impl Distribution {
    fn validate(&self, shard_count: u8) -> Result<()> {
        let check_shard =
            |shard: u8| check_range("shard", shard.into(), 0.0, (shard_count - 1).into());
        match self {
            Self::Zipf { exponent, .. } => check_range("exponent", *exponent, 0.0, 20.0),
            Self::Hot { n, shard, .. } => {
                ensure!(*n > 0, "n is 0, expected at least 1");
                shard.map_or(Ok(()), check_shard)
            }
            Self::OneShard { shard } => check_shard(*shard),
            Self::Uniform | Self::SameShard | Self::RoundRobin | Self::Fresh => Ok(()),
        }
    }
}

impl Phase {
    fn validate(&self, class_names: &BTreeSet<&str>) -> Result<()> {
        check_range("duration_s", self.duration_s, 0.001, MAX_DURATION_S)?;
        check_range("ramp_s", self.ramp_s, 0.0, MAX_DURATION_S)?;
        check_range("rate", self.rate, 0.0, 1e9)?;
        for (name, weight) in &self.weights {
            ensure!(
                class_names.contains(name.as_str()),
                "weights names the unknown class {name:?}"
            );
            check_range(&format!("the weight of {name:?}"), *weight, 0.0, 1e15)?;
        }
        ensure!(
            self.rate == 0.0 || self.weights.values().any(|weight| *weight > 0.0),
            "rate is {}, but no class has a positive weight",
            self.rate
        );
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Builds a 4-shard workload with one 10 s phase of one class that has `class_fields`.
    pub(crate) fn parse_class(class_fields: &str) -> Result<Workload> {
        Workload::parse(&format!(
            "name = 'test'\nseed = 7\nshards = 4\naccounts = 2000\nvalidators = 4\n\
             [[phase]]\nname = 'steady'\nduration_s = 10\nrate = 2000\nweights = {{ retail = 1 }}\n\
             [[class]]\nname = 'retail'\n{class_fields}"
        ))
    }

    pub(crate) const UNIFORM: &str =
        "sender = { dist = 'uniform' }\nreceiver = { dist = 'uniform' }\n";

    #[test]
    fn every_shipped_workload_is_valid() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let paths: Vec<_> = (std::fs::read_dir(directory).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "toml")
            })
            .collect();
        assert!(paths.len() >= 12);
        for path in paths {
            Workload::read_file(&path).unwrap();
        }
    }

    #[test]
    fn optional_fields_have_the_documented_defaults() {
        let workload = parse_class(UNIFORM).unwrap();
        assert_eq!(workload.get_committee_size(), 4);
        assert_eq!(workload.verifiers_per_validator, 1);
        assert_eq!(workload.classes[0].recipients, [1, 1]);
        assert_eq!(workload.classes[0].ttl_s, 30.0);
    }

    #[test]
    fn invalid_sites_are_named_in_the_error() {
        let text = include_str!("../../../workloads/world.toml");
        for (old, new, expected) in [
            ("\"oregon\"", "\"tokyo\"", "\"tokyo\" is listed twice"),
            (
                "\"oregon\", ",
                "",
                "has 5 rows, expected one for each of the 4",
            ),
            (
                "[65, 2, ",
                "[65, ",
                "site \"oregon\" in site_round_trips_ms has 4",
            ),
            (
                "[65, 2, ",
                "[66, 2, ",
                "66 from \"oregon\" to \"virginia\", but 65",
            ),
            (
                "seed = 1",
                "seed = 1\nround_trip_ms = 9",
                "round_trip_ms is 9",
            ),
            (
                "site = \"virginia\"",
                "site = \"paris\"",
                "site is \"paris\"",
            ),
            ("site = \"virginia\"", "", "needs a site"),
            ("role = \"site\"", "role = \"all\"", "but role is All"),
        ] {
            let error = Workload::parse(&text.replace(old, new)).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }

    #[test]
    fn errors_name_the_field_and_value() {
        let fault = "[[fault]]\nat_s = 1\nduration_s = 1\nrole = 'collator'\naction = 'kill'\n";
        let forwarding = "[[forwarding]]\ntarget = { dist = 'fresh' }\nshare_basis_points = 0\n";
        for (fields, expected) in [
            ("recipients = [3, 2]", "recipients is [3, 2]"),
            ("duplicates = nan", "duplicates is NaN"),
            ("duplicates = 0.6\nbad_signatures = 0.6", "is 1.2"),
            ("ttl = 3", "unknown field `ttl`"),
            (fault, "needs a shard"),
            (
                &format!("{forwarding}accounts = {{ dist = 'uniform', shard = 1 }}"),
                "unknown field `shard`",
            ),
            (
                &format!("{forwarding}accounts = {{ dist = 'uniform' }}"),
                "accounts is Uniform",
            ),
            (
                &format!("{forwarding}accounts = {{ dist = 'hot', n = 1, set = 'a' }}"),
                "share_basis_points is 0",
            ),
            (&format!("{fault}shard = 4"), "shard is 4, expected 0 to 3"),
        ] {
            let error = parse_class(&format!("{UNIFORM}{fields}")).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
