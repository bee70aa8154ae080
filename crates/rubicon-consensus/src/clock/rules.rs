//! Chooses the value of a chain clock. This module has no I/O.
//!
//! Every time here is an offset from the local chain clock, in microseconds.

use rubicon_master::compute_quorum;

/// A clock that is this close to the validators' needs no correction.
pub(super) const TOLERANCE_US: i64 = 250_000;
/// Clocks that are this close support the same time.
const MAX_SKEW_US: u64 = 1_000_000;
/// The longest time since the last final block that needs no confirmation by the operators.
const MAX_UNCONFIRMED_GAP_US: i64 = 3_600_000_000;
/// The chain clock converges to a wall clock that is this close, and ignores any other.
const MAX_SLEWED_OFFSET_US: i64 = 5_000_000;
/// The largest slew in one interval of a second: 0.1%.
const MAX_SLEW_US: i64 = 1_000;

/// One validator's time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// Whether this is a running chain clock, rather than a proposal for a restart of the chain.
    pub is_set: bool,
    /// The offset if the response took no time.
    pub offset_us: i64,
    pub round_trip_us: i64,
}

impl Sample {
    /// The value nearest to `reference_us` that the round trip allows.
    fn estimate_offset_us(&self, reference_us: i64) -> i64 {
        reference_us.clamp(
            self.offset_us,
            self.offset_us.saturating_add(self.round_trip_us),
        )
    }

    /// Whether this is a running clock that agrees with `reference_us`.
    pub fn confirms_offset(&self, reference_us: i64) -> bool {
        self.is_set && is_within_tolerance(self.estimate_offset_us(reference_us), reference_us)
    }
}

fn is_within_tolerance(left_us: i64, right_us: i64) -> bool {
    left_us.abs_diff(right_us) <= TOLERANCE_US as u64
}

/// The chain clocks of the processes that kept running while a validator's host rebooted.
#[derive(Clone, Debug, Default)]
pub(super) struct RunningClocks {
    /// The latest one of this validator's other processes.
    pub verifier_us: Option<i64>,
    /// The latest time that those of over half of the collators have reached.
    pub collator_us: Option<i64>,
    pub validators_us: Vec<i64>,
}

impl RunningClocks {
    /// The chain clock that the validator continues, if it can trust one. `lead_us` is the chain
    /// clock's lead over the wall clock in its previous run. The wall clock may have been corrected
    /// since, so that lead counts only if a running clock agrees with it, and better than without it.
    pub fn select_clock_us(&self, wall_clock_us: i64, lead_us: Option<i64>) -> Option<i64> {
        let is_supported = |&shifted_us: &i64| {
            let others_us = self.validators_us.iter().copied().chain(self.collator_us);
            let nearer_us = others_us.filter(|other_us| {
                other_us.abs_diff(shifted_us) <= other_us.abs_diff(wall_clock_us)
            });
            count_supporters(nearer_us, shifted_us) > 0
        };
        let shifted_us = lead_us.map(|lead_us| wall_clock_us.saturating_add(lead_us));
        self.verifier_us.or(shifted_us.filter(is_supported))
    }
}

/// What a starting process knows about the time.
#[derive(Clone, Copy, Debug)]
pub(super) struct LocalTimes {
    pub wall_clock_us: i64,
    /// The chain clock of the previous run if the host has not rebooted since, and otherwise the
    /// result of [`RunningClocks::select_clock_us`].
    pub previous_clock_us: Option<i64>,
    /// See [`RunningClocks::collator_us`].
    pub collator_clock_us: Option<i64>,
    /// The time of the last final block, if there is one.
    pub last_block_us: Option<i64>,
    /// Whether the operators have confirmed the wall clock.
    pub is_confirmed: bool,
    /// Whether the estimate depends on a wall clock that its time daemon has not synchronized yet.
    pub awaits_synchronization: bool,
}

impl LocalTimes {
    /// The best estimate of the time that needs no quorum.
    pub fn estimate_offset_us(&self) -> i64 {
        if self.is_confirmed {
            return (self.wall_clock_us).max(self.last_block_us.unwrap_or(i64::MIN));
        }
        let offset_us = self.previous_clock_us.unwrap_or(self.wall_clock_us);
        // Collators may be Byzantine, so they can add only a lead that the slew removes.
        match self.compute_collator_lead_us(offset_us) {
            Some(lead_us @ ..=MAX_SLEWED_OFFSET_US) => offset_us.saturating_add(lead_us),
            _ => offset_us,
        }
    }

    /// How far the collators are ahead of `offset_us`, if they do not support it.
    pub fn compute_collator_lead_us(&self, offset_us: i64) -> Option<i64> {
        Some(self.collator_clock_us?.saturating_sub(offset_us))
            .filter(|&lead_us| lead_us > MAX_SKEW_US as i64)
    }

    /// The time at which this validator would restart the chain, if it has a plausible one.
    pub fn propose_offset_us(&self) -> Option<i64> {
        let offset_us = self.estimate_offset_us();
        let gap_us = offset_us.saturating_sub(self.last_block_us.unwrap_or(offset_us));
        let is_plausible = (0..=MAX_UNCONFIRMED_GAP_US).contains(&gap_us)
            && self.compute_collator_lead_us(offset_us).is_none()
            && !self.awaits_synchronization;
        (self.is_confirmed || is_plausible).then_some(offset_us)
    }
}

/// The offset at which a starting process sets its clock, if `samples` suffice to choose one.
/// Running clocks take precedence once they must include an honest one. If they are so few that a
/// faulty one may be the lowest that counts, the proposals decide between them. A result that
/// depends on proposals needs the support of a quorum. If `is_confirmed` and it agrees with
/// `local_estimate_us`, a quorum of responses and one honest supporter suffice.
pub(super) fn choose_start_us(
    samples: &[Sample],
    validator_count: usize,
    local_estimate_us: i64,
    is_confirmed: bool,
) -> Option<i64> {
    let quorum = compute_quorum(validator_count);
    let faulty_count = validator_count - quorum;
    let select_between = |min_us, max_us| {
        let median_us = select_offset_us(samples.iter(), faulty_count, local_estimate_us)?;
        let offsets_us = (samples.iter())
            .map(|sample| (sample.estimate_offset_us(local_estimate_us)).clamp(min_us, max_us));
        let start_us = median_us.clamp(min_us, max_us);
        let min_count = match is_confirmed && start_us.abs_diff(local_estimate_us) <= MAX_SKEW_US {
            true => faulty_count + 1,
            false => quorum,
        };
        (samples.len() >= quorum && count_supporters(offsets_us, start_us) >= min_count)
            .then_some(start_us)
    };
    let running = samples.iter().filter(|sample| sample.is_set);
    let Some(running_us) = select_offset_us(running.clone(), faulty_count, local_estimate_us)
    else {
        return select_between(i64::MIN, i64::MAX);
    };
    // This one is not below every honest clock, and `running_us` is not above all of them.
    let max_us = sort_offsets_us(running, local_estimate_us)[faulty_count];
    match max_us <= running_us.saturating_add(TOLERANCE_US) {
        true => Some(running_us),
        false => select_between(running_us, max_us),
    }
}

/// The step that returns a running clock to those of a quorum, if `samples` suffice to choose one.
/// If the running clocks are split by no more than opposite slews explain, the later side wins.
/// Otherwise `wall_clock_us` counts as one more supporter.
pub(super) fn choose_step_us(
    samples: &[Sample],
    validator_count: usize,
    wall_clock_us: i64,
) -> Option<i64> {
    let quorum = compute_quorum(validator_count);
    let faulty_count = validator_count - quorum;
    let running = samples.iter().filter(|sample| sample.is_set);
    let offsets_us = sort_offsets_us(running.clone(), 0);
    let median_us =
        select_offset_us(running, faulty_count, 0).filter(|_| offsets_us.len() >= quorum)?;
    let has_quorum = |step_us| {
        count_supporters(offsets_us.iter().copied().chain([wall_clock_us]), step_us) >= quorum
    };
    // This one is not above every honest clock.
    let max_us = offsets_us[offsets_us.len() - faulty_count - 1];
    if count_supporters(offsets_us.iter().copied(), median_us) < quorum
        && max_us >= -TOLERANCE_US
        && max_us.saturating_sub(median_us) <= 2 * MAX_SLEWED_OFFSET_US
    {
        Some(prefer_reference_us(max_us, 0))
    } else if has_quorum(median_us) {
        Some(median_us)
    } else if has_quorum(max_us) {
        Some(prefer_reference_us(max_us, 0))
    } else {
        // A large step back would make expired payments valid again.
        (median_us > -(MAX_SKEW_US as i64) && median_us != 0).then_some(median_us)
    }
}

fn count_supporters(offsets_us: impl Iterator<Item = i64>, time_us: i64) -> usize {
    (offsets_us.filter(|offset_us| offset_us.abs_diff(time_us) <= MAX_SKEW_US)).count()
}

/// One interval's adjustment toward the wall clock.
pub(super) fn compute_slew_us(wall_clock_us: i64) -> i64 {
    match wall_clock_us.unsigned_abs() <= MAX_SLEWED_OFFSET_US as u64 {
        true => wall_clock_us.clamp(-MAX_SLEW_US, MAX_SLEW_US),
        false => 0,
    }
}

/// The lower median of `samples`, but none of the highest `faulty_count`.
fn select_offset_us<'a>(
    samples: impl Iterator<Item = &'a Sample>,
    faulty_count: usize,
    reference_us: i64,
) -> Option<i64> {
    let offsets_us = sort_offsets_us(samples, reference_us);
    let max_index = offsets_us.len().checked_sub(faulty_count + 1)?;
    let offset_us = offsets_us[max_index.min((offsets_us.len() - 1) / 2)];
    Some(prefer_reference_us(offset_us, reference_us))
}

/// Returns `reference_us` if `offset_us` agrees with it, because a local clock is more precise than
/// a measurement over the network.
fn prefer_reference_us(offset_us: i64, reference_us: i64) -> i64 {
    match is_within_tolerance(offset_us, reference_us) {
        true => reference_us,
        false => offset_us,
    }
}

fn sort_offsets_us<'a>(samples: impl Iterator<Item = &'a Sample>, reference_us: i64) -> Vec<i64> {
    let mut offsets_us =
        Vec::from_iter(samples.map(|sample| sample.estimate_offset_us(reference_us)));
    offsets_us.sort_unstable();
    offsets_us
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_US: i64 = 86_400_000_000;

    fn create_samples(running_us: &[i64], proposed_us: &[i64]) -> Vec<Sample> {
        let running = running_us.iter().map(|offset_us| (true, offset_us));
        let proposed = proposed_us.iter().map(|offset_us| (false, offset_us));
        let create_sample = |(is_set, &offset_us)| Sample {
            is_set,
            offset_us,
            round_trip_us: 0,
        };
        running.chain(proposed).map(create_sample).collect()
    }

    #[test]
    fn start_needs_an_honest_running_clock_or_a_quorum() {
        let cases: [(usize, &[i64], &[i64], _); 20] = [
            (4, &[], &[-DAY_US, -DAY_US, 5, 7], None),
            (4, &[], &[5, DAY_US, DAY_US], None),
            (2, &[], &[-DAY_US, 5], None),
            (4, &[-DAY_US], &[-DAY_US, 5, 7], None),
            (4, &[-DAY_US, 5], &[-DAY_US, 7], None),
            (4, &[5], &[DAY_US], None),
            (4, &[5, 7], &[DAY_US, DAY_US], Some(5)),
            (4, &[5, i64::MAX], &[], None),
            (4, &[5, i64::MAX], &[3], None),
            (4, &[5, i64::MAX], &[3, 4], Some(5)),
            (4, &[i64::MIN, 5], &[], None),
            (4, &[i64::MIN, 5], &[7], None),
            (4, &[i64::MIN, 5], &[7, 9], Some(5)),
            (4, &[i64::MIN, 5], &[DAY_US, DAY_US], Some(5)),
            (4, &[i64::MIN, 5, 7], &[], Some(5)),
            (4, &[], &[5, 7, 9, DAY_US], Some(7)),
            (7, &[5, i64::MAX, i64::MAX], &[1, 2, 3, 4], Some(5)),
            (7, &[i64::MIN, i64::MIN, 5, 7], &[DAY_US], None),
            (7, &[i64::MIN, i64::MIN, 5, 7], &[DAY_US; 3], Some(5)),
            (4, &[DAY_US - 9, DAY_US + 9], &[], Some(DAY_US)),
        ];
        for (validator_count, running_us, proposed_us, expected) in cases {
            let samples = create_samples(running_us, proposed_us);
            let start_us = choose_start_us(&samples, validator_count, DAY_US, false);
            assert_eq!(start_us, expected, "{samples:?}");
        }
    }

    #[test]
    fn quorum_of_right_clocks_starts_whatever_the_others_answer() {
        for (validator_count, faulty_count) in [(4, 1), (5, 1), (7, 2), (10, 3)] {
            let right_us = vec![5; validator_count - faulty_count];
            for wrong_us in [i64::MIN, -DAY_US, DAY_US, i64::MAX] {
                for running_count in 0..=right_us.len() {
                    let (running_us, proposed_us) = right_us.split_at(running_count);
                    let wrong_us = vec![wrong_us; faulty_count];
                    for (wrong_running_us, wrong_proposed_us) in
                        (0..=faulty_count).map(|count| wrong_us.split_at(count))
                    {
                        let mut samples = create_samples(running_us, proposed_us);
                        samples.extend(create_samples(wrong_running_us, wrong_proposed_us));
                        let start_us = choose_start_us(&samples, validator_count, 9_000_000, false);
                        assert_eq!(start_us, Some(5), "{samples:?}");
                    }
                }
            }
        }
    }

    #[test]
    fn confirmed_clock_starts_although_one_validator_is_down_and_another_disagrees() {
        let cases: [(usize, &[i64], &[i64], _); 10] = [
            (4, &[5, i64::MAX], &[3], Some(5)),
            (4, &[i64::MIN, 5], &[7], Some(5)),
            (4, &[], &[5, 7, DAY_US], Some(5)),
            (7, &[5, i64::MAX, i64::MAX], &[3, 4], Some(5)),
            (7, &[i64::MIN, i64::MIN, 5, 7], &[9], Some(5)),
            (4, &[-2_000_000], &[5, 7], Some(5)),
            (4, &[2_000_000], &[5, 7], Some(5)),
            (4, &[], &[5, 7], None),
            (4, &[], &[5, DAY_US, DAY_US], None),
            (4, &[], &[-DAY_US, 5, DAY_US], None),
        ];
        for (validator_count, running_us, proposed_us, expected) in cases {
            let samples = create_samples(running_us, proposed_us);
            let choose = |is_confirmed| choose_start_us(&samples, validator_count, 5, is_confirmed);
            assert_eq!([false, true].map(choose), [None, expected], "{samples:?}");
        }
    }

    #[test]
    fn collators_add_up_to_5_s_to_a_proposal_and_prevent_an_earlier_one() {
        for (collator_us, is_confirmed, expected) in [
            (-DAY_US, false, Some(0)),
            (1_000_000, false, Some(0)),
            (5_000_000, false, Some(5_000_000)),
            (5_000_001, false, None),
            (i64::MAX, true, Some(0)),
        ] {
            let times = LocalTimes {
                wall_clock_us: 0,
                previous_clock_us: None,
                collator_clock_us: Some(collator_us),
                last_block_us: Some(-9),
                is_confirmed,
                awaits_synchronization: false,
            };
            assert_eq!(times.propose_offset_us(), expected, "{times:?}");
        }
    }

    #[test]
    fn previous_lead_counts_only_if_a_running_clock_agrees() {
        let clocks = RunningClocks {
            validators_us: vec![DAY_US],
            ..RunningClocks::default()
        };
        let selected_us = [0, DAY_US + 9].map(|lead_us| clocks.select_clock_us(0, Some(lead_us)));
        assert_eq!(selected_us, [None, Some(DAY_US + 9)]);
        assert_eq!(clocks.select_clock_us(DAY_US, Some(814_000)), None);
    }

    #[test]
    fn running_clock_steps_only_to_a_running_quorum() {
        let cases: [(&[i64], &[i64], _); 7] = [
            (&[0, -DAY_US, -DAY_US], &[], 0),
            (&[0, 0, -DAY_US, -DAY_US], &[], 0),
            (&[0, -DAY_US, -DAY_US, -DAY_US], &[], -DAY_US),
            (&[0, -DAY_US], &[-DAY_US, -DAY_US], 0),
            (&[0, 9, DAY_US], &[], 0),
            (&[0, 9, -DAY_US], &[], 0),
            (&[0, 300_000, 300_001, 300_002], &[], 300_000),
        ];
        for (running_us, proposed_us, expected) in cases {
            let samples = create_samples(running_us, proposed_us);
            let step_us = choose_step_us(&samples, 4, 0).unwrap_or(0);
            assert_eq!(step_us, expected, "{samples:?}");
        }
    }

    #[test]
    fn earlier_side_of_a_small_split_steps_forward_whatever_the_wall_clocks_say() {
        for wall_clock_us in [-2_000_000, 0, 2_000_000] {
            let steps_us = [2_000_000, -2_000_000].map(|split_us| {
                let samples = create_samples(&[0, 0, split_us, split_us], &[]);
                choose_step_us(&samples, 4, wall_clock_us)
            });
            assert_eq!(steps_us, [Some(2_000_000), Some(0)]);
        }
    }

    #[test]
    fn slow_responses_cause_no_step() {
        let sample = Sample {
            is_set: true,
            offset_us: -800_000,
            round_trip_us: 900_000,
        };
        assert!(sample.confirms_offset(0));
        assert_eq!(choose_step_us(&[sample; 4], 4, 0), Some(0));
    }

    #[test]
    fn implausible_gap_needs_confirmation() {
        const HOUR_US: i64 = MAX_UNCONFIRMED_GAP_US;
        for (wall_clock_us, previous_clock_us, is_confirmed, expected) in [
            (HOUR_US, None, false, Some(HOUR_US)),
            (HOUR_US + 1, None, false, None),
            (-1, None, false, None),
            (DAY_US, Some(5), false, Some(5)),
            (DAY_US, Some(DAY_US), false, None),
            (DAY_US, Some(5), true, Some(DAY_US)),
            (-DAY_US, None, true, Some(0)),
        ] {
            let times = LocalTimes {
                wall_clock_us,
                previous_clock_us,
                collator_clock_us: None,
                last_block_us: Some(0),
                is_confirmed,
                awaits_synchronization: false,
            };
            assert_eq!(times.propose_offset_us(), expected, "{times:?}");
        }
    }

    #[test]
    fn slew_is_bounded_and_ignores_large_offsets() {
        let offsets_us = [300, -1_000_000, 5_000_000, 5_000_001, i64::MIN];
        assert_eq!(offsets_us.map(compute_slew_us), [300, -1_000, 1_000, 0, 0]);
    }
}
