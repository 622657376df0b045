//! Offers Tallyguard's write load to five etcd nodes, and prints one JSON line for each rate.

mod cluster;
mod load;
mod report;
mod rpc;

use anyhow::Result;
use clap::Parser;
use cluster::{Cluster, Placement};
use load::{Load, Packing};
use report::Report;
use std::time::Duration;

const GOOD_P99_MS: f64 = 10.0;
const FIRST_RATE: f64 = 2000.0;
const STEP: f64 = 1.5;
const BISECTIONS: usize = 2;

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// One compare-and-set a call.
    Plain,
    /// Up to 128, which is etcd's default limit.
    Packed,
}

/// Measures etcd on Tallyguard's job: its peak, and its highest rate with p99 under 10 ms.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    placement: Placement,
    #[arg(long, value_delimiter = ',', default_value = "plain,packed")]
    modes: Vec<Mode>,
    /// Offer these writes a second, instead of searching.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// How long to measure each rate.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The most transactions in flight. The default for each mode is the best that was found.
    #[arg(long)]
    in_flight: Option<std::num::NonZeroUsize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    args.modes.iter().try_for_each(|&mode| measure(&args, mode, runtime.handle()))
}

fn measure(args: &Args, mode: Mode, runtime: &tokio::runtime::Handle) -> Result<()> {
    let (system, keys_a_transaction, in_flight) = match mode {
        Mode::Plain => ("etcd plain", 1, 1024),
        Mode::Packed => ("etcd packed", 128, 4),
    };
    let transactions_in_flight = args.in_flight.map_or(in_flight, usize::from);
    let packing = Packing { keys_a_transaction, transactions_in_flight };
    let duration = Duration::from_secs(args.seconds);
    let mut reports = Vec::new();
    // Each rate gets a new cluster, so that etcd is not slowed by the history of earlier ones.
    let mut offer = |rate: f64| -> Result<Report> {
        let mut cluster = Cluster::start(&args.placement)?;
        let (version, clients) = cluster.connect(runtime)?;
        let mut load = Load::new(runtime.clone(), clients, packing, args.seed)?;
        let measured = load.run(&cluster, rate.round(), duration)?;
        let report = Report::new(system, version, rate.round(), duration, &measured);
        println!("{}", serde_json::to_string(&report)?);
        reports.push(report.clone());
        Ok(report)
    };
    if args.rates.is_empty() {
        search(offer)?;
    } else {
        args.rates.iter().try_for_each(|&rate| offer(rate.into()).map(drop))?;
    }
    eprintln!("{system}: {}", report::summary(&reports));
    Ok(())
}

/// Climbs until etcd is saturated, and then narrows in above the highest good rate. One bad rate
/// does not end the climb, so a hiccup does not count against etcd.
fn search(mut offer: impl FnMut(f64) -> Result<Report>) -> Result<()> {
    let (mut rate, mut good, mut saturated) = (FIRST_RATE, FIRST_RATE / STEP, 0);
    while saturated < 2 {
        let report = offer(rate)?;
        good = if report.is_good() { rate } else { good };
        saturated += usize::from(report.is_saturated());
        rate *= STEP;
    }
    let mut step = STEP;
    for _ in 0..BISECTIONS {
        step = step.sqrt();
        good *= if offer(good * step)?.is_good() { step } else { 1.0 };
    }
    Ok(())
}
