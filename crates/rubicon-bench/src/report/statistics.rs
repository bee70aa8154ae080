//! Counts and histograms of what the generator sent and what came back.

use std::collections::BTreeMap;

use rubicon_client::proto::{PaymentStatus, Reason};
use rubicon_types::ShardId;
use serde::{Deserialize, Serialize};

use super::histogram::Histogram;
use crate::load::{SubmissionKind, Tag};
use crate::timeline::Timeline;

/// What happened to the good payments of one class that were scheduled in one phase.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentCounts {
    /// The good payments sent. Those in none of the other counts got no answer.
    pub good: u64,
    /// Debited and credited in final blocks.
    pub settled: u64,
    /// Not accepted by the collator.
    pub refused: u64,
    /// Not executed before their expiry.
    pub expired: u64,
    /// Executed without moving the amounts, or superseded.
    pub failed: u64,
    /// The refused payments by reason.
    pub refusals: BTreeMap<String, u64>,
    /// The failed payments by reason.
    pub failures: BTreeMap<String, u64>,
    /// The answers to the submissions that are not good, such as `duplicate: settled`.
    pub other_answers: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClassStatistics {
    pub counts: PaymentCounts,
    pub latency_ms: Histogram,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PhaseStatistics {
    /// Good payments whose settlement arrived during the phase.
    pub settled_count: u64,
    pub generator_lag_us: Histogram,
    pub classes: Vec<ClassStatistics>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SecondStatistics {
    pub good_count: u64,
    /// Good payments whose settlement arrived in this second.
    pub settled_count: u64,
    /// Good payments of this second that were refused, expired or failed.
    pub unsuccessful_count: u64,
    /// Of the settled payments that were scheduled in this second.
    pub latency_ms: Histogram,
}

/// The client's view of a run. Its size depends on the run's duration, not on its rate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoadStatistics {
    pub sent_count: u64,
    pub answered_count: u64,
    pub phases: Vec<PhaseStatistics>,
    pub seconds: Vec<SecondStatistics>,
    /// By shard, the scheduled time of the last good payment.
    pub last_scheduled_ms: BTreeMap<u8, i64>,
}

impl LoadStatistics {
    pub fn new(timeline: &Timeline, class_count: usize) -> Self {
        let classes = vec![ClassStatistics::default(); class_count];
        let phase = PhaseStatistics {
            classes,
            ..Default::default()
        };
        Self {
            phases: vec![phase; timeline.phases.len()],
            ..Self::default()
        }
    }

    pub fn has_dimensions(&self, phase_count: usize, class_count: usize) -> bool {
        self.phases.len() == phase_count
            && self
                .phases
                .iter()
                .all(|phase| phase.classes.len() == class_count)
    }

    pub fn record_submission(
        &mut self,
        timeline: &Timeline,
        shard: ShardId,
        tag: Tag,
        sent_us: u64,
    ) {
        self.sent_count += 1;
        let phase = self.get_scheduled_phase(timeline, tag);
        phase
            .generator_lag_us
            .record(sent_us.saturating_sub(tag.scheduled_us));
        if tag.kind == SubmissionKind::Good {
            phase.classes[usize::from(tag.class_index)].counts.good += 1;
            self.get_second(tag.scheduled_us).good_count += 1;
            self.last_scheduled_ms
                .insert(shard.0, (tag.scheduled_us / 1000) as i64);
        }
    }

    pub fn record_answer(
        &mut self,
        timeline: &Timeline,
        tag: Tag,
        status: PaymentStatus,
        reason: Reason,
        received_us: u64,
    ) {
        self.answered_count += 1;
        let class =
            &mut self.get_scheduled_phase(timeline, tag).classes[usize::from(tag.class_index)];
        if tag.kind != SubmissionKind::Good {
            let label = format!(
                "{}: {}",
                get_kind_name(tag.kind),
                format_answer(status, reason)
            );
            *class.counts.other_answers.entry(label).or_default() += 1;
        } else if status == PaymentStatus::Settled {
            let latency_ms = received_us.saturating_sub(tag.scheduled_us).div_ceil(1000);
            class.counts.settled += 1;
            class.latency_ms.record(latency_ms);
            self.get_second(tag.scheduled_us)
                .latency_ms
                .record(latency_ms);
            self.get_second(received_us).settled_count += 1;
            if let Some(phase_index) = timeline.find_phase(received_us as f64 / 1e6) {
                self.phases[phase_index].settled_count += 1;
            }
        } else {
            class.counts.record_unsuccessful(status, reason);
            self.get_second(tag.scheduled_us).unsuccessful_count += 1;
        }
    }

    pub fn count_unanswered(&self) -> u64 {
        self.sent_count - self.answered_count
    }

    /// Describes the rates and latency of the `seconds` that have just ended.
    pub fn format_progress(&self, seconds: std::ops::Range<usize>) -> String {
        let mut total = SecondStatistics::default();
        let recent = self.seconds.iter().take(seconds.end).skip(seconds.start);
        recent.for_each(|second| total.merge(second));
        let [sent, settled, unsuccessful] = [
            total.good_count,
            total.settled_count,
            total.unsuccessful_count,
        ]
        .map(|count| count / seconds.len() as u64);
        let p99 = total
            .latency_ms
            .summarize()
            .p99
            .map_or("-".into(), |p99| p99.to_string());
        format!(
            "{sent} sent/s, {settled} settled/s, {unsuccessful} unsuccessful/s, {} unanswered, p99 so far {p99} ms",
            self.count_unanswered()
        )
    }

    /// Adds the statistics of other shards of the same run.
    pub fn merge(&mut self, other: &Self) {
        self.sent_count += other.sent_count;
        self.answered_count += other.answered_count;
        self.last_scheduled_ms.extend(&other.last_scheduled_ms);
        for (phase, other) in self.phases.iter_mut().zip(&other.phases) {
            phase.settled_count += other.settled_count;
            phase.generator_lag_us.merge(&other.generator_lag_us);
            for (class, other) in phase.classes.iter_mut().zip(&other.classes) {
                class.counts.merge(&other.counts);
                class.latency_ms.merge(&other.latency_ms);
            }
        }
        for (index, other) in (0..).zip(&other.seconds) {
            self.get_second(index * 1_000_000).merge(other);
        }
    }

    fn get_scheduled_phase(&mut self, timeline: &Timeline, tag: Tag) -> &mut PhaseStatistics {
        let phase_index = timeline.find_phase(tag.scheduled_us as f64 / 1e6);
        &mut self.phases[phase_index.unwrap_or(timeline.phases.len() - 1)]
    }

    fn get_second(&mut self, time_us: u64) -> &mut SecondStatistics {
        let index = (time_us / 1_000_000) as usize;
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, Default::default);
        }
        &mut self.seconds[index]
    }
}

impl SecondStatistics {
    fn merge(&mut self, other: &Self) {
        self.good_count += other.good_count;
        self.settled_count += other.settled_count;
        self.unsuccessful_count += other.unsuccessful_count;
        self.latency_ms.merge(&other.latency_ms);
    }
}

impl PaymentCounts {
    fn record_unsuccessful(&mut self, status: PaymentStatus, reason: Reason) {
        let (count, reasons) = match status {
            PaymentStatus::Expired => return self.expired += 1,
            PaymentStatus::Refused => (&mut self.refused, &mut self.refusals),
            _ => (&mut self.failed, &mut self.failures),
        };
        *count += 1;
        *reasons.entry(format_answer(status, reason)).or_default() += 1;
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.good += other.good;
        self.settled += other.settled;
        self.refused += other.refused;
        self.expired += other.expired;
        self.failed += other.failed;
        for (counts, other) in [
            (&mut self.refusals, &other.refusals),
            (&mut self.failures, &other.failures),
            (&mut self.other_answers, &other.other_answers),
        ] {
            for (label, count) in other {
                *counts.entry(label.clone()).or_default() += count;
            }
        }
    }
}

fn get_kind_name(kind: SubmissionKind) -> &'static str {
    match kind {
        SubmissionKind::Good => "good",
        SubmissionKind::Duplicate => "duplicate",
        SubmissionKind::BadSignature => "bad_signature",
        SubmissionKind::InsufficientFunds => "insufficient_funds",
    }
}

/// Names an answer by its reason if it has one, and otherwise by its status.
fn format_answer(status: PaymentStatus, reason: Reason) -> String {
    let name = match reason {
        Reason::None => status.as_str_name().trim_start_matches("PAYMENT_STATUS_"),
        _ => reason.as_str_name().trim_start_matches("REASON_"),
    };
    name.to_ascii_lowercase()
}
