//! Runs one workload at many rates, each on a fresh mesh, to find the highest that holds.

use crate::options::Options;
use crate::report::Report;
use crate::workload::Workload;
use anyhow::Result;
use serde::Serialize;

/// The search stops once the rates that hold and fail are this close.
const PRECISION: f64 = 1.06;
const LOWEST_RATE: f64 = 100.0;

#[derive(Debug, Serialize)]
pub struct Point {
    pub system: String,
    pub rate: f64,
    /// No write failed, and the p99 is under the limit.
    pub holds: bool,
    #[serde(flatten)]
    pub report: Report,
}

pub struct Sweep {
    /// The curve's name in a plot.
    pub system: String,
    pub p99_limit_ms: f64,
    /// If there are none, the sweep searches, from the workload's own rate.
    pub rates: Vec<f64>,
}

impl Sweep {
    /// Returns the highest rate that held, or 0.
    pub fn run(
        &self,
        workload: &Workload,
        options: &Options,
        mut show: impl FnMut(&Point) -> Result<()>,
    ) -> Result<f64> {
        let mut highest = 0f64;
        let mut attempt = |rate: f64| {
            let mut workload = workload.clone();
            workload.traffic.writes_per_s = rate;
            workload.expect.clear();
            let report = Report::new(&crate::run(workload, options)?);
            let holds = report.writes.failed == 0 && report.writes.p99_ms < self.p99_limit_ms;
            show(&Point { system: self.system.clone(), rate, holds, report })?;
            highest = highest.max(if holds { rate } else { 0.0 });
            Ok(holds)
        };
        if self.rates.is_empty() {
            search(workload.traffic.writes_per_s.max(LOWEST_RATE), attempt)?;
        } else {
            self.rates.iter().try_for_each(|&rate| attempt(rate).map(drop))?;
        }
        Ok(highest)
    }
}

/// Steps by halves until one rate holds and another fails, and then closes in.
fn search(mut rate: f64, mut holds: impl FnMut(f64) -> Result<bool>) -> Result<()> {
    let (mut good, mut bad) = (None, None);
    while rate >= LOWEST_RATE {
        *(if holds(rate)? { &mut good } else { &mut bad }) = Some(rate);
        rate = match (good, bad) {
            (Some(good), Some(bad)) if bad <= good * PRECISION => break,
            (Some(good), Some(bad)) => (good + bad) / 2.0,
            (Some(good), None) => good * 1.5,
            (None, _) => rate / 2.0,
        }
        .round();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_either_side_and_ends_if_nothing_holds() {
        for (start, peak) in [(1e3, 77e3), (4e5, 77e3), (4e5, 0.0)] {
            let mut highest = 0f64;
            let holds = |rate: f64| {
                highest = highest.max(if rate <= peak { rate } else { 0.0 });
                Ok(rate <= peak)
            };
            search(start, holds).unwrap();
            assert!((peak / PRECISION..=peak).contains(&highest), "{highest}");
        }
    }
}
