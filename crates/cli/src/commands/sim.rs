use crate::failure::Exit;
use crate::output::OutputMode;
use std::ops::Range;
use tallyguard_sim::Limits;

const SEEDS_BETWEEN_REPORTS: u64 = 1000;

/// Run the deterministic simulator. Exits 1 if a seed fails; `--log debug` tells its story.
#[derive(clap::Args)]
pub struct Args {
    /// From A up to but not including B, or a single seed.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    // Gains the code for large cells, where seed 17977 found a lost event. Off, since it does not
    // play the shipped sizes. Turn it on for a second sweep before a release. See
    // journal/dormant-records.md.
    /// Shrink every size limit, so that a few volumes reach the code for large and busy cells.
    #[arg(long)]
    shrunk: bool,
    /// Play a volume with copies and its stores, in place of cells and volumes with one copy.
    #[arg(long, conflicts_with = "shrunk")]
    copies: bool,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    if args.copies {
        let summary = tallyguard_sim::sweep_copies(args.seeds);
        output.print(&summary, &summary)?;
        return if summary.failures.is_empty() { Ok(()) } else { Err(Exit(1).into()) };
    }
    let limits = if args.shrunk { Limits::Shrunk } else { Limits::Usual };
    let summary = tallyguard_sim::sweep(args.seeds, limits, |so_far| {
        if so_far.seeds % SEEDS_BETWEEN_REPORTS == 0 {
            tracing::info!(seeds = so_far.seeds, failed = so_far.failures.len(), "simulating");
        }
    });
    output.print(&summary, &summary)?;
    if summary.failures.is_empty() { Ok(()) } else { Err(Exit(1).into()) }
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((from, to)) => from.parse()?..to.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    anyhow::ensure!(!seeds.is_empty(), "the range holds no seed; B must be above A");
    Ok(seeds)
}
