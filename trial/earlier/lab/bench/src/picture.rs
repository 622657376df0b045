//! Pictures of latency, as SVG: over the time of one run, and against load.

use crate::results::{Footprint, Results};
use crate::waits::Waits;
use anyhow::{Context, Result, ensure};
use plotters::coord::Shift;
use plotters::prelude::*;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

const WIDTH: u32 = 960;
const PANEL_HEIGHT: u32 = 380;
const FONT: &str = "sans-serif";
/// Colours that stay apart for colour-blind readers.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(120, 120, 120),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
];
/// With more faults than this, their names would cover each other.
const NAMED_FAULTS: usize = 12;

type Panel<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Curve = (String, Vec<(f64, f64)>);

/// One line of a sweep, or of a peer's driver. Other fields are ignored.
#[derive(Debug, Clone, Deserialize)]
pub struct LoadPoint {
    pub system: String,
    pub rate: f64,
    pub writes: LoadWrites,
}

#[derive(Debug, Clone, Deserialize)]
pub struct LoadWrites {
    pub p99_ms: f64,
}

pub fn read_points(path: &Path) -> Result<Vec<LoadPoint>> {
    let read = || {
        let text = std::fs::read_to_string(path)?;
        let points = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
        anyhow::Ok(points.into_iter().collect::<Result<_, _>>()?)
    };
    read().with_context(|| format!("cannot read points from {}", path.display()))
}

/// Each second's waits with the faults marked, and under them the largest node's memory and disk.
pub fn over_time(results: &Results) -> Result<String> {
    let Results { fleet, mesh, .. } = results;
    let mut panels = Vec::new();
    for (name, tally) in [("writes", &fleet.writes), ("reads", &fleet.reads)] {
        let curve = |label: &str, quantile| {
            let figure = |waits: &Waits| (waits.count() > 0).then(|| waits.quantile_ms(quantile));
            (label.to_owned(), by_second(tally.seconds.iter().map(figure)))
        };
        if !tally.seconds.is_empty() {
            let curves = vec![curve("p50", 0.5), curve("p99", 0.99), curve("longest", 1.0)];
            panels.push((format!("wait of {name}, ms"), curves));
        }
    }
    if !mesh.footprints.is_empty() {
        let curve = |label: &str, figure: fn(&Footprint) -> f64| {
            (label.to_owned(), by_second(mesh.footprints.iter().map(|at| Some(figure(at)))))
        };
        let curves = vec![curve("memory", |at| at.rss_mib), curve("disk", |at| at.disk_mib)];
        panels.push(("largest node, MiB".to_owned(), curves));
    }
    ensure!(!panels.is_empty(), "the run measured nothing to draw");
    draw(&results.workload, panels.len(), |areas| {
        let mut panels = areas.iter().zip(&panels);
        panels.try_for_each(|(area, (unit, curves))| time_panel(area, results, unit, curves))
    })
}

/// One curve for each system.
pub fn against_load(points: &[LoadPoint]) -> Result<String> {
    let mut systems = BTreeMap::<String, Vec<(f64, f64)>>::new();
    for point in points.iter().filter(|point| point.rate > 0.0 && point.writes.p99_ms > 0.0) {
        systems.entry(point.system.clone()).or_default().push((point.rate, point.writes.p99_ms));
    }
    ensure!(!systems.is_empty(), "there are no points to draw");
    systems.values_mut().for_each(|points| points.sort_by(|a, b| a.0.total_cmp(&b.0)));
    let curves: Vec<Curve> = systems.into_iter().collect();
    draw("Latency against load", 1, |areas| {
        let rates = decades(&curves, |point| point.0).log_scale();
        let waits = decades(&curves, |point| point.1).log_scale();
        let mut chart = frame(&areas[0]).build_cartesian_2d(rates, waits)?;
        (chart.configure_mesh().max_light_lines(0).label_style((FONT, 15)))
            .x_desc("writes offered a second")
            .y_desc("p99 wait, ms")
            .x_label_formatter(&plain)
            .y_label_formatter(&plain)
            .draw()?;
        lines(&mut chart, &curves, 3)
    })
}

fn by_second(figures: impl Iterator<Item = Option<f64>>) -> Vec<(f64, f64)> {
    let point = |(second, figure): (usize, Option<f64>)| Some((second as f64 + 0.5, figure?));
    figures.enumerate().filter_map(point).filter(|&(_, figure)| figure > 0.0).collect()
}

fn draw(title: &str, panels: usize, fill: impl FnOnce(&[Panel]) -> Result<()>) -> Result<String> {
    let mut svg = String::new();
    let size = (WIDTH, PANEL_HEIGHT * panels as u32 + 40);
    let whole = SVGBackend::with_string(&mut svg, size).into_drawing_area();
    whole.fill(&WHITE)?;
    // XML has no way to write a control character.
    let title = title.replace(char::is_control, " ");
    fill(&whole.titled(&title, (FONT, 24))?.split_evenly((panels, 1)))?;
    whole.present()?;
    drop(whole);
    Ok(svg)
}

fn frame<'a, 'b>(area: &'a Panel<'b>) -> ChartBuilder<'a, 'static, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(12).margin_right(40).x_label_area_size(44).y_label_area_size(70);
    builder
}

fn time_panel(area: &Panel, results: &Results, unit: &str, curves: &[Curve]) -> Result<()> {
    let (end, range) = (f64::from(results.duration_s).ceil(), decades(curves, |point| point.1));
    let mut chart = frame(area).build_cartesian_2d(0.0..end, range.clone().log_scale())?;
    (chart.configure_mesh().max_light_lines(0).label_style((FONT, 15)))
        .x_desc("seconds")
        .y_desc(unit)
        .x_label_formatter(&plain)
        .y_label_formatter(&plain)
        .draw()?;
    for (index, fault) in results.faults.iter().enumerate() {
        let until = (fault.at_s + fault.for_s.max(end / 400.0)).min(end);
        let corners = [(fault.at_s, range.start), (until, range.end)];
        chart.draw_series([Rectangle::new(corners, COLOURS[5].mix(0.2).filled())])?;
        if results.faults.len() <= NAMED_FAULTS {
            let name = Text::new(fault.kind.clone(), (3, 3 + 15 * (index % 3) as i32), (FONT, 15));
            chart.draw_series([EmptyElement::at((fault.at_s, range.end)) + name])?;
        }
    }
    lines(&mut chart, curves, 0)
}

fn lines<'a, 'b: 'a, C: CoordTranslate<From = (f64, f64)>>(
    chart: &mut ChartContext<'a, SVGBackend<'b>, C>,
    curves: &[Curve],
    dot: u32,
) -> Result<()> {
    for ((name, points), colour) in curves.iter().zip(COLOURS.iter().cycle()) {
        let style = colour.filled().stroke_width(2);
        (chart.draw_series(LineSeries::new(points.iter().copied(), style).point_size(dot))?)
            .label(name.replace(char::is_control, " "))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
    }
    (chart.configure_series_labels().position(SeriesLabelPosition::UpperLeft))
        .label_font((FONT, 15))
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}

/// Whole powers of ten round every point, with room above for the legend.
fn decades(curves: &[Curve], coordinate: fn(&(f64, f64)) -> f64) -> Range<f64> {
    let powers = || curves.iter().flat_map(|(_, points)| points).map(|at| coordinate(at).log10());
    let low = powers().reduce(f64::min).unwrap_or(0.0).floor();
    let high = (powers().fold(low, f64::max) + 0.2).ceil();
    10f64.powf(low)..10f64.powf(high)
}

/// No exponent, and no digits that rounding made up.
fn plain(number: &f64) -> String {
    ((number * 1e3).round() / 1e3).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::FaultSpan;
    use std::time::Duration;

    #[test]
    fn a_run_is_drawn_with_its_faults_and_its_name_as_text() {
        let mut results = Results { workload: "<b>&\u{1}".into(), ..Results::default() };
        assert!(over_time(&results).is_err());
        results.duration_s.0 = Duration::from_secs(3);
        results.fleet.writes.second(2).record(Duration::from_millis(3));
        results.faults.push(FaultSpan { kind: "node-kill".into(), at_s: 1.0, for_s: 5.0 });
        let svg = over_time(&results).unwrap();
        assert!(svg.contains("node-kill") && svg.contains("&lt;b&gt;&amp; "), "{svg}");
    }

    #[test]
    fn each_system_gets_a_curve() {
        let point = |system: &str, rate| LoadPoint {
            system: system.into(),
            rate,
            writes: LoadWrites { p99_ms: rate / 1e3 },
        };
        let svg = against_load(&[point("ours", 1e3), point("theirs", 2e3), point("ours", 1e6)]);
        let svg = svg.unwrap();
        assert_eq!((svg.matches("ours").count(), svg.matches("<circle").count()), (1, 3));
    }
}
