//! The table of where the time went, with a column per phase.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use super::{ProcessLoad, RoleTime};
use crate::report::PhaseReport;

type LoadRow = (&'static str, fn(&ProcessLoad) -> f64);

const LOAD_ROWS: [LoadRow; 9] = [
    ("cores: signatures and execution", |load| load.compute_cores),
    ("cores: sending and receiving", |load| load.async_cores),
    ("cores: disk", |load| load.disk_cores),
    ("machine's cores: other work", |load| load.other_cores),
    ("machine's cores: stolen", |load| load.steal_cores),
    ("machine's cores: idle", |load| load.idle_cores),
    ("threads waiting for a core", |load| load.run_queue_threads),
    ("sync, ms", |load| load.sync_ms),
    ("sent, MB/s", |load| load.sent_mb_per_s),
];

/// Rows of a label and a cell per phase. The first names the phases, and one without cells is a heading.
pub(in crate::report) struct TimeTable<'a> {
    phases: &'a [PhaseReport],
    pub rows: Vec<(String, Vec<String>)>,
}

impl<'a> TimeTable<'a> {
    pub fn new(phases: &'a [PhaseReport]) -> Self {
        let mut table = Self {
            phases,
            rows: Vec::new(),
        };
        table.add_payments();
        let roles = BTreeSet::from_iter(phases.iter().flat_map(|phase| phase.time.roles.keys()));
        for role in roles {
            table.add_role(role);
        }
        table.add_sites();
        table
    }

    fn add_heading(&mut self, heading: String) {
        self.rows.push((heading, Vec::new()));
    }

    fn add_row<T: Display>(
        &mut self,
        label: &str,
        get_cell: impl Fn(&'a PhaseReport) -> Option<T>,
    ) {
        let format_cell = |phase| get_cell(phase).map_or("-".into(), |cell| cell.to_string());
        self.rows
            .push((label.into(), self.phases.iter().map(format_cell).collect()));
    }

    fn add_payments(&mut self) {
        self.add_row("phase", |phase| Some(&phase.name));
        self.add_row("length, s", |phase| Some(phase.duration_s));
        self.add_row("offered payments/s", |phase| {
            Some((phase.total.counts.good as f64 / phase.duration_s).round())
        });
        self.add_row("not settled", |phase| {
            let counts = &phase.total.counts;
            Some(counts.good.saturating_sub(counts.settled))
        });
        self.add_row("settled payments' p50, ms", |phase| {
            phase.total.settled_latency_ms.p50
        });
        self.add_row("settled payments' p99, ms", |phase| {
            phase.total.settled_latency_ms.p99
        });
        self.add_row("limit of the p99, ms", |phase| {
            Some(phase.time.limits?.p99_ms)
        });
        self.add_row("limit of final, ms", |phase| {
            Some(phase.time.limits?.final_ms)
        });
    }

    fn add_role(&mut self, role: &str) {
        let get_role =
            |phase: &'a PhaseReport| -> Option<&'a RoleTime> { phase.time.roles.get(role) };
        self.add_heading(format!("{role}s, ms after the tick: half/90%/last"));
        let mut first_times_ms = BTreeMap::new();
        for (step, time) in self
            .phases
            .iter()
            .filter_map(get_role)
            .flat_map(|role| &role.steps_ms)
        {
            let first_ms = first_times_ms.entry(step).or_insert(time.half);
            *first_ms = time.half.min(*first_ms);
        }
        let mut steps = Vec::from_iter(first_times_ms);
        steps.sort_by_key(|(_, time_ms)| *time_ms);
        for (step, _) in steps {
            self.add_row(step, |phase| {
                let time = get_role(phase)?.steps_ms.get(step)?;
                Some(format!("{}/{}/{}", time.half, time.p90, time.last))
            });
        }
        self.add_row("share spent waiting for others", |phase| {
            Some(format!("{:.0}%", 100.0 * get_role(phase)?.waiting_share?))
        });
        self.add_row("most often last", |phase| {
            Some(&get_role(phase)?.last.first()?.name)
        });
        self.add_heading(format!("{role}s, load: median/most often last/maximum"));
        for (label, get_value) in LOAD_ROWS {
            self.add_row(label, |phase| {
                let role = get_role(phase)?;
                let loads = [
                    Some(role.median),
                    role.last.first().and_then(|last| last.load),
                    Some(role.max),
                ];
                let cells = loads
                    .map(|load| load.map_or("-".into(), |load| format_value(get_value(&load))));
                Some(cells.join("/"))
            });
        }
    }

    fn add_sites(&mut self) {
        let rows = self.phases.iter().flat_map(|phase| &phase.time.site_bytes);
        let sites = BTreeSet::from_iter(rows.flat_map(|(source, row)| row.keys().chain([source])));
        if sites.len() < 2 {
            return;
        }
        self.add_heading("MB/s between sites".into());
        for source in &sites {
            for destination in sites.iter().filter(|site| *site != source) {
                self.add_row(&format!("{source} to {destination}"), |phase| {
                    let byte_count = phase.time.site_bytes.get(*source)?.get(*destination)?;
                    Some(format_value(*byte_count as f64 / 1e6 / phase.duration_s))
                });
            }
        }
    }
}

fn format_value(value: f64) -> String {
    let decimal_count = match value {
        ..0.995 => 2,
        ..9.95 => 1,
        _ => 0,
    };
    format!("{value:.decimal_count$}")
}

impl Display for TimeTable<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().filter(|(_, cells)| !cells.is_empty());
        let label_width = (rows.clone().map(|(label, _)| label.len()).max()).unwrap_or(0);
        let measure_column = |index: usize| rows.clone().map(|(_, cells)| cells[index].len()).max();
        let widths = Vec::from_iter((0..self.phases.len()).filter_map(measure_column));
        for (label, cells) in &self.rows {
            match cells.is_empty() {
                true => write!(output, "{label}")?,
                false => write!(output, "  {label:label_width$}")?,
            }
            for (cell, width) in cells.iter().zip(&widths) {
                write!(output, "  {cell:>width$}")?;
            }
            writeln!(output)?;
        }
        Ok(())
    }
}
