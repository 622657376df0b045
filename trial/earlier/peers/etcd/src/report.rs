//! One rate's result, with the field names of `tallyguard bench`.

use crate::GOOD_P99_MS;
use crate::load::Measured;
use serde::Serialize;
use std::time::Duration;

/// With a median wait this long, work is always queued.
const SATURATED_P50_MS: f64 = 50.0;

#[derive(Clone, Serialize)]
pub struct Report {
    system: &'static str,
    version: String,
    rate: f64,
    writes: Writes,
    mesh: Mesh,
}

#[derive(Clone, Serialize)]
struct Writes {
    offered: u64,
    acked: u64,
    failed: u64,
    per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

#[derive(Clone, Serialize)]
struct Mesh {
    cpu_us_per_write: f64,
    /// Past saturation ever more writes share a compare-and-set, so the peak is counted in these.
    compare_and_sets_per_s: f64,
    cpu_us_per_compare_and_set: f64,
}

impl Report {
    pub fn new(
        system: &'static str,
        version: String,
        rate: f64,
        duration: Duration,
        &Measured { ref waits, timed_out, swaps, cpu }: &Measured,
    ) -> Self {
        let acked = waits.len() - timed_out;
        let per_s = |count: u64| (count as f64 / duration.as_secs_f64()).round();
        let cpu_us_per = |count: u64| (cpu.as_micros() as f64 / count.max(1) as f64).round();
        let wait_ms = |quantile| waits.value_at_quantile(quantile) as f64 / 1000.0;
        let writes = Writes {
            offered: waits.len(),
            acked,
            failed: timed_out,
            per_s: per_s(acked),
            p50_ms: wait_ms(0.5),
            p99_ms: wait_ms(0.99),
            p999_ms: wait_ms(0.999),
            max_ms: wait_ms(1.0),
        };
        let mesh = Mesh {
            cpu_us_per_write: cpu_us_per(acked),
            compare_and_sets_per_s: per_s(swaps),
            cpu_us_per_compare_and_set: cpu_us_per(swaps),
        };
        Self { system, version, rate, writes, mesh }
    }

    pub fn is_good(&self) -> bool {
        self.writes.failed == 0 && self.writes.p99_ms < GOOD_P99_MS
    }

    pub fn is_saturated(&self) -> bool {
        self.writes.p50_ms > SATURATED_P50_MS
    }
}

pub fn summary(reports: &[Report]) -> String {
    let good = reports.iter().filter(|it| it.is_good()).max_by(|a, b| a.rate.total_cmp(&b.rate));
    let good = good.map_or(format!("no rate had p99 under {GOOD_P99_MS} ms"), |good| {
        let (rate, cpu) = (good.rate, good.mesh.cpu_us_per_write);
        format!("{rate} writes/s with p99 under {GOOD_P99_MS} ms, at {cpu} CPU-µs each")
    });
    let meshes = reports.iter().map(|it| &it.mesh);
    let peak = meshes.max_by(|a, b| a.compare_and_sets_per_s.total_cmp(&b.compare_and_sets_per_s));
    peak.into_iter().fold(good, |good, peak| {
        let (rate, cpu) = (peak.compare_and_sets_per_s, peak.cpu_us_per_compare_and_set);
        format!("{good}; peak {rate} compare-and-sets/s, at {cpu} CPU-µs each")
    })
}
