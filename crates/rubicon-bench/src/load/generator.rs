//! Turns one shard's arrivals into signed submissions.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use anyhow::{Context, Result};
use rand::RngExt;
use rubicon_ledger::{Action, PaymentContent, Recipient, SignedPayment, TestSigner};
use rubicon_types::{EpochConfig, Hash, ShardId};

use super::arrivals::{Arrival, Arrivals};
use super::captures::{CaptureQueue, Purchase};
use super::duplicates::PaymentHistory;
use super::sampler::{ReceiverSampler, SenderSampler};
use super::{Population, Random, create_random};
use crate::timeline::Timeline;
use crate::workload::{Class, Workload};

pub(super) const MAX_AMOUNT: u64 = 1_000_000;
/// More than the whole supply of a bench chain, with room for the other transfers and the fee.
const UNAFFORDABLE_AMOUNT: u64 = 3 << 62;
const FORWARDING_LIFETIME_MS: u64 = 30_000;

/// Which share of its class a submission belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SubmissionKind {
    Good,
    Duplicate,
    BadSignature,
    InsufficientFunds,
}

/// What the statistics need to know about a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tag {
    /// Microseconds from the first phase's start.
    pub scheduled_us: u64,
    pub class_index: u16,
    pub kind: SubmissionKind,
}

/// A payment to send at its scheduled time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Submission {
    pub tag: Tag,
    pub payment: SignedPayment,
}

struct ClassState {
    class: Class,
    sender: SenderSampler,
    receiver: ReceiverSampler,
    history: PaymentHistory,
    captures: Option<CaptureQueue>,
}

/// Generates the submissions whose senders are in one shard.
///
/// A payment's sequence number is its scheduled Unix time in microseconds, raised if necessary to
/// stay unique. That needs no state per sender, lets one chain serve many runs, and tells anyone
/// who reads a block when its payments were scheduled.
pub(crate) struct ShardGenerator {
    pub shard: ShardId,
    chain_id: Hash,
    /// The configuration at the start of the run, which sets each payment's `max_fee`.
    config: EpochConfig,
    population: Arc<Population>,
    arrivals: Peekable<Arrivals>,
    classes: Vec<ClassState>,
    /// The indexes of the classes with captures.
    card_class_indexes: Vec<usize>,
    random: Random,
    signer: TestSigner,
    last_sequence: u64,
}

impl ShardGenerator {
    pub fn new(
        workload: &Workload,
        population: Arc<Population>,
        chain_id: Hash,
        config: &EpochConfig,
        shard: ShardId,
    ) -> Result<Self> {
        let (mut classes, mut class_shares) = (Vec::new(), Vec::new());
        for class in &workload.classes {
            let describe_class = || format!("invalid class {:?}", class.name);
            let (sender, share) =
                SenderSampler::new(&class.sender, &population, workload.seed, shard)
                    .with_context(describe_class)?;
            let receiver = ReceiverSampler::new(&class.receiver, &population, workload.seed, shard)
                .with_context(describe_class)?;
            let history = PaymentHistory::new(class.ttl_s);
            classes.push(ClassState {
                class: class.clone(),
                sender,
                receiver,
                history,
                captures: CaptureQueue::new(workload, class),
            });
            class_shares.push(share);
        }
        let arrival_random = create_random(workload.seed, "arrivals", shard.0.into());
        let timeline = Arc::new(Timeline::new(workload));
        Ok(Self {
            shard,
            chain_id,
            config: config.clone(),
            arrivals: Arrivals::new(timeline, class_shares, arrival_random).peekable(),
            card_class_indexes: (0..classes.len())
                .filter(|&index| classes[index].captures.is_some())
                .collect(),
            classes,
            random: create_random(workload.seed, "payments", shard.0.into()),
            signer: population.keys.create_signer(shard.0.into()),
            population,
            last_sequence: 0,
        })
    }

    /// Signs the payments that set the forwarding rules of this shard's accounts, at `now_unix_ms`.
    pub fn create_forwarding_payments(
        &mut self,
        workload: &Workload,
        now_unix_ms: u64,
    ) -> Result<Vec<SignedPayment>> {
        let (population, seed) = (self.population.clone(), workload.seed);
        let mut random = create_random(seed, "forwarding", self.shard.0.into());
        // Of two rules for one account, the later in the file applies.
        let mut actions = BTreeMap::new();
        for rule in &workload.forwarding_rules {
            let mut targets = ReceiverSampler::new(&rule.target, &population, seed, self.shard)?;
            let (SenderSampler::OneOf(accounts), _) =
                SenderSampler::new(&rule.accounts, &population, seed, self.shard)?
            else {
                unreachable!("validation requires a hot set");
            };
            for account in accounts {
                let action = Action::SetForwarding {
                    target: targets.draw(&population, &mut random),
                    share_basis_points: rule.share_basis_points,
                };
                actions.insert((account.index, account.address), action);
            }
        }
        let sign_action = |((key_index, sender), action): ((u32, _), Action)| {
            let content = PaymentContent {
                sender,
                sequence: now_unix_ms * 1000,
                allow_gaps: true,
                uses_key_sequence: false,
                nonce: None,
                max_fee: Some(action.compute_default_max_fee(&self.config)),
                expires_at_ms: now_unix_ms + FORWARDING_LIFETIME_MS,
                reference: Vec::new(),
                action,
            };
            self.sign_payment(&content, key_index.into())
        };
        Ok(actions.into_iter().map(sign_action).collect())
    }

    /// Returns the next submission's scheduled time, or `None` after the last phase.
    pub fn peek_time_us(&mut self) -> Option<u64> {
        let arrival_us = self.arrivals.peek()?.time_us;
        Some((self.find_next_capture()).map_or(arrival_us, |(time_us, _)| time_us.min(arrival_us)))
    }

    /// The time of the next capture, and the index of its authorization's class.
    fn find_next_capture(&self) -> Option<(u64, usize)> {
        let captures = self.card_class_indexes.iter().filter_map(|&index| {
            let purchase = self.classes[index].captures.as_ref()?.purchases.front()?;
            Some((purchase.capture_time_us, index))
        });
        captures.min()
    }

    /// Signs the next capture if it is due at `now_us`, and before the next arrival.
    fn take_capture(&mut self, start_unix_ms: u64, now_us: u64) -> Option<Submission> {
        let (scheduled_us, index) = self.find_next_capture()?;
        if scheduled_us > now_us.min(self.arrivals.peek()?.time_us) {
            return None;
        }
        let ClassState {
            class, captures, ..
        } = &mut self.classes[index];
        let queue = captures.as_mut()?;
        let purchase = queue.purchases.pop_front()?;
        let content = PaymentContent {
            sender: purchase.payer,
            sequence: 0,
            allow_gaps: false,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: compute_expiry_ms(class, start_unix_ms * 1000 + scheduled_us),
            reference: Vec::new(),
            action: purchase.to_capture(),
        };
        let (key_index, key) = (purchase.merchant.index.into(), purchase.merchant.address);
        let sign_id = |id: &Hash| [self.signer.sign_payment(key_index, &key, id)];
        let payment = content.seal_with_signers(&self.chain_id, &[key], sign_id);
        Some(Submission {
            tag: Tag {
                scheduled_us,
                class_index: queue.class_index,
                kind: SubmissionKind::Good,
            },
            payment: payment.expect("generated fields are in range"),
        })
    }

    /// Returns the next submission if it is scheduled at or before `now_us`, for a run that started
    /// at `start_unix_ms`.
    pub fn take_due(&mut self, start_unix_ms: u64, now_us: u64) -> Option<Submission> {
        if let Some(capture) = self.take_capture(start_unix_ms, now_us) {
            return Some(capture);
        }
        let arrival = self.arrivals.next_if(|arrival| arrival.time_us <= now_us)?;
        let state = &self.classes[arrival.class_index];
        let mut kind = draw_kind(&state.class, &mut self.random);
        let mut duplicate = None;
        if kind == SubmissionKind::Duplicate {
            duplicate = state.history.draw(arrival.time_us, &mut self.random);
            if duplicate.is_none() {
                kind = SubmissionKind::Good;
            }
        }
        let payment =
            duplicate.unwrap_or_else(|| self.create_payment(start_unix_ms, arrival, kind));
        let state = &mut self.classes[arrival.class_index];
        if kind == SubmissionKind::Good && state.class.duplicates > 0.0 {
            state.history.record(arrival.time_us, &payment);
        }
        let class_index = arrival.class_index as u16;
        let tag = Tag {
            scheduled_us: arrival.time_us,
            class_index,
            kind,
        };
        Some(Submission { tag, payment })
    }

    fn create_payment(
        &mut self,
        start_unix_ms: u64,
        arrival: Arrival,
        kind: SubmissionKind,
    ) -> SignedPayment {
        let (state, random) = (&mut self.classes[arrival.class_index], &mut self.random);
        let (key_index, sender) = state.sender.draw(&self.population, self.shard, random);
        let [minimum, maximum] = state.class.recipients;
        let mut receiver = None;
        let mut recipients: Vec<Recipient> = (0..random.random_range(minimum..=maximum))
            .map(|index| {
                if index % state.class.transfers_per_recipient == 0 {
                    receiver = Some(state.receiver.draw_account(&self.population, random));
                }
                let address = receiver.map_or(sender, |account| account.address);
                let amount = random.random_range(1..=MAX_AMOUNT);
                Recipient { address, amount }
            })
            .collect();
        if kind == SubmissionKind::InsufficientFunds {
            recipients[0].amount = UNAFFORDABLE_AMOUNT;
        }
        let scheduled_unix_us = start_unix_ms * 1000 + arrival.time_us;
        self.last_sequence = scheduled_unix_us.max(self.last_sequence + 1);
        let amount = recipients[0].amount;
        let action = match &state.captures {
            Some(queue) => queue.create_authorization(recipients[0]),
            None => Action::Transfers(recipients),
        };
        let content = PaymentContent {
            sender,
            sequence: self.last_sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: Some(action.compute_default_max_fee(&self.config)),
            expires_at_ms: compute_expiry_ms(&state.class, scheduled_unix_us),
            reference: Vec::new(),
            action,
        };
        if kind == SubmissionKind::BadSignature {
            return self.forge_payment(content, key_index);
        }
        let payment = self.sign_payment(&content, key_index);
        if kind == SubmissionKind::Good
            && let (Some(queue), Some(merchant)) =
                (&mut self.classes[arrival.class_index].captures, receiver)
        {
            queue.purchases.push_back(Purchase {
                capture_time_us: arrival.time_us + queue.delay_us,
                payer: sender,
                merchant,
                hold_id: *payment.id(),
                amount,
            });
        }
        payment
    }

    fn sign_payment(&mut self, content: &PaymentContent, key_index: u64) -> SignedPayment {
        let sign_id = |id: &Hash| self.signer.sign_payment(key_index, &content.sender, id);
        (content.seal(&self.chain_id, sign_id)).expect("generated fields are in range")
    }

    /// Signs with a wrong key, alters an amount after signing, or flips a bit of the signature.
    fn forge_payment(&mut self, mut content: PaymentContent, key_index: u64) -> SignedPayment {
        let mut signature = self.sign_payment(&content, key_index).signature();
        match (self.random.random_range(0..3), &mut content.action) {
            (0, _) => return self.sign_payment(&content, key_index + 1),
            (1, Action::Transfers(recipients)) => recipients[0].amount += 1,
            _ => {
                signature.0[self.random.random_range(0..64)] ^= 1 << self.random.random_range(0..8)
            }
        }
        (content.seal(&self.chain_id, |_| signature)).expect("generated fields are in range")
    }
}

fn compute_expiry_ms(class: &Class, scheduled_unix_us: u64) -> u64 {
    (scheduled_unix_us / 1000).saturating_add_signed((class.ttl_s * 1e3) as i64)
}

fn draw_kind(class: &Class, random: &mut Random) -> SubmissionKind {
    let mut remainder: f64 = random.random();
    for (share, kind) in [
        (class.duplicates, SubmissionKind::Duplicate),
        (class.bad_signatures, SubmissionKind::BadSignature),
        (class.insufficient_funds, SubmissionKind::InsufficientFunds),
    ] {
        remainder -= share;
        if remainder < 0.0 {
            return kind;
        }
    }
    SubmissionKind::Good
}

#[cfg(test)]
mod tests;
