//! A self-contained HTML page with the summary and plots of a run.

use anyhow::Result;
use plotters::prelude::*;

use super::{Report, SecondReport};

const PLOT_SIZE: (u32, u32) = (1000, 260);
const COLORS: [RGBColor; 3] = [
    RGBColor(31, 119, 180),
    RGBColor(255, 127, 14),
    RGBColor(44, 160, 44),
];

/// A line's label, and its value in one second.
type Series = (&'static str, fn(&SecondReport) -> Option<f64>);

const PLOTS: [(&str, &[Series]); 6] = [
    (
        "Payments per second",
        &[
            ("scheduled", |second| Some(second.good as f64)),
            ("settled", |second| Some(second.settled as f64)),
            ("refused, expired or failed", |second| {
                Some(second.unsuccessful as f64)
            }),
        ],
    ),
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
        let escape = |text: &str| text.replace('&', "&amp;").replace('<', "&lt;");
        let (name, summary) = (escape(&self.name), escape(&self.to_string()));
        let mut page = format!(
            "<!doctype html>\n<meta charset=\"utf-8\">\n<title>{name}</title>\n\
             <body style=\"font-family: sans-serif\">\n<h1>{name}</h1>\n<pre>{summary}</pre>\n"
        );
        for (title, series) in PLOTS {
            page += &format!("<h2>{title}</h2>\n{}\n", self.render_plot(series)?);
        }
        Ok(page)
    }

    fn render_plot(&self, series: &[Series]) -> Result<String> {
        let list_points = |get_value: fn(&SecondReport) -> Option<f64>| {
            (0..)
                .zip(&self.seconds)
                .filter_map(move |(index, second)| Some((f64::from(index), get_value(second)?)))
        };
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
            for ((label, get_value), color) in series.iter().zip(COLORS) {
                (chart.draw_series(LineSeries::new(list_points(*get_value), color))?)
                    .label(*label)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color));
            }
            (chart
                .configure_series_labels()
                .position(SeriesLabelPosition::MiddleRight))
            .background_style(WHITE.mix(0.8))
            .draw()?;
            area.present()?;
        }
        Ok(svg)
    }
}
