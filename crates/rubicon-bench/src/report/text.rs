//! The summary that a run prints.

use std::fmt::{self, Display, Formatter};

use super::time::TimeTable;
use super::{Percentiles, PhaseReport, Report};

const MAX_PRINTED_VIOLATIONS: usize = 20;

fn format_ms(value: Option<impl Display>) -> String {
    value.map_or("infinite".into(), |value| format!("{value} ms"))
}

impl Display for Percentiles {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999] = [self.p50, self.p99, self.p999].map(format_ms);
        write!(output, "p50 {p50}, p99 {p99}, p99.9 {p999}")
    }
}

impl Display for PhaseReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            name,
            duration_s,
            settled_per_s,
            messages_per_s,
            ..
        } = self;
        writeln!(
            output,
            "{name} ({duration_s} s): {settled_per_s:.0} settled/s, {messages_per_s:.0} messages/s"
        )?;
        for (name, class) in self
            .classes
            .iter()
            .filter(|(_, class)| class.counts.good > 0)
        {
            let counts = &class.counts;
            write!(
                output,
                "  {name}: {} of {} settled",
                counts.settled, counts.good
            )?;
            if counts.expired > 0 {
                write!(output, ", {} expired", counts.expired)?;
            }
            for (reason, count) in counts.refusals.iter().chain(&counts.failures) {
                write!(output, ", {count} {reason}")?;
            }
            writeln!(output, "; {}", class.latency_ms)?;
        }
        let interval = self.block_interval_ms;
        writeln!(
            output,
            "  block interval: mean {} ms, max {} ms; {} signers",
            interval.mean, interval.max, self.signers_per_block
        )?;
        writeln!(
            output,
            "  tick to certificate: {}",
            self.tick_to_certificate_ms
        )?;
        writeln!(output, "  tick to final: {}", self.tick_to_final_ms)?;
        write!(output, "  cores:")?;
        for (role, cpu_s) in &self.cpu_s_by_role {
            write!(output, " {role} {:.2},", cpu_s / duration_s)?;
        }
        if let Some(cpu_us) = self.server_cpu_us_per_payment {
            write!(output, " {cpu_us:.1} us of server CPU per payment;")?;
        }
        if let Some(cpu_us) = self.generator_cpu_us_per_payment {
            write!(output, " {cpu_us:.1} us in the generator;")?;
        }
        writeln!(
            output,
            " generator lag p99 {} ms",
            self.generator_lag_p99_ms
        )
    }
}

/// The last line has the settled rate and p99 of the main phase, and the verdict.
impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let table = TimeTable::new(&self.phases);
        write!(output, "where the time went\n{table}\n{}", Summary(self))
    }
}

/// A report without its [`TimeTable`].
pub(super) struct Summary<'a>(pub &'a Report);

impl Display for Summary<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        self.0.write_summary(output)
    }
}

impl Report {
    fn write_summary(&self, output: &mut Formatter<'_>) -> fmt::Result {
        self.phases.iter().try_for_each(|phase| phase.fmt(output))?;
        for (role, usage) in &self.roles {
            let (rss_mib, disk_mib) = (usage.peak_rss_bytes >> 20, usage.peak_disk_bytes >> 20);
            writeln!(
                output,
                "{} x {role}: peak RSS {rss_mib} MiB each, {disk_mib} MiB on disk in all; per payment {:.1} µs, {:.0} bytes",
                usage.processes, usage.cpu_us_per_payment, usage.disk_bytes_per_payment
            )?;
        }
        for fault in &self.faults {
            let [after_start, after_end] =
                [fault.resume_after_start_ms, fault.resume_after_end_ms].map(format_ms);
            writeln!(
                output,
                "{:?} {:?} at {} s for {} s: resumed {after_start} after its start, {after_end} after its end",
                fault.role, fault.action, fault.at_s, fault.duration_s
            )?;
        }
        if let Some(gap) = self.finality_gaps.iter().max_by_key(|gap| gap.duration_ms) {
            writeln!(
                output,
                "longest finality gap: {} ms on shard {} from {} ms",
                gap.duration_ms, gap.shard, gap.start_ms
            )?;
        }
        for violation in self.audit.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
            writeln!(output, "violation: {violation}")?;
        }
        for error in &self.errors {
            writeln!(output, "incomplete: {error}")?;
        }
        if let Some(phase) = self.find_main_phase() {
            let p99 = format_ms(phase.total.latency_ms.p99);
            write!(
                output,
                "{}, phase {}: {:.0} settled/s, p99 {p99}; ",
                self.name, phase.name, phase.settled_per_s
            )?;
        }
        match (self.audit.violation_count, self.errors.is_empty()) {
            (0, true) => write!(
                output,
                "audit clean ({} blocks, {} messages)",
                self.audit.blocks, self.audit.messages
            ),
            (0, false) => write!(output, "INCOMPLETE"),
            (count, true) => write!(output, "AUDIT FAILED ({count} violations)"),
            (count, false) => write!(
                output,
                "AUDIT FAILED ({count} violations) and INCOMPLETE; missing blocks also cause violations"
            ),
        }
    }

    /// Finds the phase with the most good payments.
    fn find_main_phase(&self) -> Option<&PhaseReport> {
        self.phases
            .iter()
            .max_by_key(|phase| phase.total.counts.good)
    }
}
