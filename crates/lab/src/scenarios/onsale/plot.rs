//! A sale over time, as an SVG: its concurrency above, and everyone's added wait below.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::Sale;
use super::figures::among;
use crate::record::Entry;
use crate::session::Invokes;
use crate::stats;

const STEP_S: f64 = 0.5;
const BEFORE_OPENING_S: f64 = 5.0;
/// Failures count as infinite waits, and are drawn along the top edge.
const WAITS_MS: Range<f64> = 0.1..10_000.0;
const BUYERS: RGBColor = RGBColor(213, 94, 0);
const BYSTANDERS: RGBColor = RGBColor(0, 114, 178);

pub fn draw(sale: &Sale, invokes: &Invokes, path: &Path) -> Result<()> {
    let opens_s = sale.ramp.start;
    let span = -BEFORE_OPENING_S.min(opens_s)..sale.aftermath.end - opens_s;
    let steps = || (0..).map(|step| span.start + f64::from(step) * STEP_S).take_while(|&at| at < span.end);
    let (buying, standing_by) = (among(&sale.checkouts), among(sale.bystanders));

    let page = SVGBackend::new(path, (860, 560)).into_drawing_area();
    page.fill(&WHITE)?;
    let (above, below) = page.split_vertically(220);

    let running = |at: f64| {
        let at_us = invokes.start.plus_us(opens_s + at);
        let during = |entry: &Entry| entry.began_us()..entry.answered_us();
        let runs = invokes.all().filter(&buying).filter(|entry| entry.succeeded());
        (at, runs.filter(|entry| during(entry).contains(&at_us)).count())
    };
    let running: Vec<_> = steps().map(running).collect();
    let most = running.iter().map(|&(_, runs)| runs).max().unwrap_or(0);
    let mut chart = frame(&above).build_cartesian_2d(span.clone(), 0..most + most / 10 + 1)?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .max_light_lines(1)
        .y_desc("checkouts running")
        .draw()?;
    chart.draw_series(LineSeries::new(running, BUYERS.stroke_width(2)))?;

    let mut chart = frame(&below).build_cartesian_2d(span.clone(), WAITS_MS.log_scale())?;
    let mut mesh = chart.configure_mesh();
    mesh.light_line_style(TRANSPARENT).max_light_lines(1).y_label_formatter(&|ms| ms.to_string());
    mesh.x_desc("seconds since the sale opened").y_desc("added wait, ms").draw()?;
    let buyers: Vec<_> = invokes.all().filter(buying).collect();
    let warm: Vec<_> = invokes.all().filter(|entry| standing_by(entry) && !entry.was_cold()).collect();
    for (name, colour, entries) in [("buyers", BUYERS, buyers), ("bystanders, warm", BYSTANDERS, warm)] {
        for (percent, pen) in [(99.0, colour.stroke_width(2)), (50.0, colour.mix(0.5).stroke_width(1))] {
            let points = steps().filter_map(|at| {
                let step = invokes.start.plus_us(opens_s + at)..invokes.start.plus_us(opens_s + at + STEP_S);
                let waits =
                    stats::added_ms(entries.iter().copied().filter(|entry| step.contains(&entry.due_us)));
                let ms = waits.percentile(percent).clamp(WAITS_MS.start, WAITS_MS.end);
                (!ms.is_nan()).then_some((at + STEP_S / 2.0, ms))
            });
            let line = chart.draw_series(LineSeries::new(points, pen))?;
            line.label(format!("{name}, p{percent}"))
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], pen));
        }
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .background_style(WHITE)
        .draw()?;
    Ok(page.present()?)
}

fn frame<'a, B: DrawingBackend>(area: &'a DrawingArea<B, plotters::coord::Shift>) -> ChartBuilder<'a, 'a, B> {
    let mut frame = ChartBuilder::on(area);
    frame.margin(12).x_label_area_size(36).y_label_area_size(64);
    frame
}
