//! A self-contained HTML page with the summary and plots of a run.

use anyhow::Result;
use plotters::prelude::*;

use super::text::Summary;
use super::time::TimeTable;
use super::{Report, SecondReport};

const PLOT_SIZE: (u32, u32) = (1000, 260);
const COLORS: [RGBColor; 3] = [
    RGBColor(31, 119, 180),
    RGBColor(255, 127, 14),
    RGBColor(44, 160, 44),
];

/// A line's label, and its value in one second.
type Series = (&'static str, fn(&SecondReport) -> Option<f64>);

/// The shortest whole number of seconds that is also a whole number of blocks.
const RATE_WINDOW_S: usize = 3;
const _: () = assert!((RATE_WINDOW_S as u64 * 1000).is_multiple_of(rubicon_types::TICK_MS));

const RATE_SERIES: &[Series] = &[
    ("scheduled", |second| Some(second.good as f64)),
    ("settled", |second| Some(second.settled as f64)),
    ("refused, expired or failed", |second| {
        Some(second.unsuccessful as f64)
    }),
];

const PLOTS: [(&str, &[Series]); 5] = [
    (
        "Latency by scheduled time (ms)",
        &[
            ("p50", |second| Some(second.latency_ms.p50? as f64)),
            ("p99", |second| Some(second.latency_ms.p99? as f64)),
        ],
    ),
    (
        "Slowest block, from its tick (ms)",
        &[
            ("certificate", |second| {
                Some(second.max_tick_to_certificate_ms as f64)
            }),
            ("final", |second| Some(second.max_tick_to_final_ms as f64)),
        ],
    ),
    (
        "Open ranges",
        &[("most in one shard", |second| {
            Some(second.open_ranges.into())
        })],
    ),
    (
        "Server CPU (cores)",
        &[("all servers", |second| Some(second.server_cpu_s))],
    ),
    (
        "Disk and memory (MB)",
        &[
            ("disk of all servers", |second| {
                Some(second.disk_bytes as f64 / 1e6)
            }),
            ("largest peak RSS", |second| {
                Some(second.peak_rss_bytes as f64 / 1e6)
            }),
        ],
    ),
];

impl Report {
    /// Renders the summary and SVG plots over time, with each fault shaded.
    pub fn render_html(&self) -> Result<String> {
        let (name, summary) = (
            escape_text(&self.name),
            escape_text(&Summary(self).to_string()),
        );
        let mut page = format!(
            "<!doctype html>\n<meta charset=\"utf-8\">\n<title>{name}</title>\n\
             <body style=\"font-family: sans-serif\">\n<h1>{name}</h1>\n<pre>{summary}</pre>\n"
        );
        page += &format!(
            "<h2>Payments per second, mean of {RATE_WINDOW_S} s</h2>\n{}\n",
            self.render_plot(RATE_SERIES, RATE_WINDOW_S)?
        );
        for (title, series) in PLOTS {
            page += &format!("<h2>{title}</h2>\n{}\n", self.render_plot(series, 1)?);
        }
        Ok(page + "<h2>Where the time went</h2>\n" + &render_table(&TimeTable::new(&self.phases)))
    }

    fn render_plot(&self, series: &[Series], window_s: usize) -> Result<String> {
        let list_points = |get_value| list_means(&self.seconds, get_value, window_s);
        let points = series
            .iter()
            .flat_map(|(_, get_value)| list_points(*get_value));
        let top = points.map(|(_, value)| value).fold(1.0, f64::max) * 1.15;
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, PLOT_SIZE).into_drawing_area();
            let mut chart = (ChartBuilder::on(&area).margin(8))
                .x_label_area_size(35)
                .y_label_area_size(70)
                .build_cartesian_2d(0.0..self.seconds.len().max(1) as f64, 0.0..top)?;
            chart
                .configure_mesh()
                .max_light_lines(0)
                .x_desc("seconds")
                .draw()?;
            for fault in &self.faults {
                let corners = [(fault.at_s, 0.0), (fault.at_s + fault.duration_s, top)];
                let label = format!("{:?}", fault.action);
                chart.draw_series([Rectangle::new(corners, RED.mix(0.15).filled())])?;
                chart.draw_series([Text::new(label, (fault.at_s, top), ("sans-serif", 11))])?;
            }
            for ((_, get_value), color) in series.iter().zip(COLORS) {
                chart.draw_series(LineSeries::new(list_points(*get_value), color))?;
            }
            area.present()?;
        }
        Ok(render_legend(series) + &svg)
    }
}

fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

fn render_table(table: &TimeTable<'_>) -> String {
    let mut text =
        String::from("<table border=1 cellpadding=4 style=\"border-collapse: collapse\">\n");
    let column_count = table.rows.first().map_or(0, |(_, cells)| cells.len()) + 1;
    for (label, cells) in &table.rows {
        text += &match cells.is_empty() {
            true => format!("<tr><th align=left colspan={column_count}>"),
            false => "<tr><td>".into(),
        };
        text += &escape_text(label);
        text.extend((cells.iter()).map(|cell| format!("<td align=right>{}", escape_text(cell))));
        text += "\n";
    }
    text + "</table>\n"
}

/// The moving average over `window_s` seconds, with each point at the middle of its window.
fn list_means(
    seconds: &[SecondReport],
    get_value: fn(&SecondReport) -> Option<f64>,
    window_s: usize,
) -> impl Iterator<Item = (f64, f64)> {
    seconds
        .windows(window_s)
        .enumerate()
        .filter_map(move |(index, window)| {
            let sum = window.iter().map(get_value).sum::<Option<f64>>()?;
            Some((index as f64 + window_s as f64 / 2.0, sum / window_s as f64))
        })
}

/// The legend is a paragraph above the plot, so it cannot cover data.
fn render_legend(series: &[Series]) -> String {
    let labels = series
        .iter()
        .zip(COLORS)
        .map(|((label, _), RGBColor(red, green, blue))| {
            format!("<b style=\"color: rgb({red}, {green}, {blue})\">━</b> {label}&emsp;")
        });
    format!("<p>{}</p>\n", String::from_iter(labels))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_load_has_a_constant_rate() {
        let mut seconds = vec![SecondReport::default(); 12];
        for time_ms in (250..12_000).step_by(600) {
            seconds[time_ms / 1000].settled += 600;
        }
        let points = list_means(
            &seconds,
            |second| Some(second.settled as f64),
            RATE_WINDOW_S,
        );
        assert_eq!(Vec::from_iter(points.map(|(_, rate)| rate)), [1000.0; 10]);
    }
}
