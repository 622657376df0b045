use super::node::SeatArgs;
use crate::errands::end_file;
use crate::output::OutputMode;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::signal_name;
use tallyguard_supervisor::keeper::{KeeperState, KeeperSupervisor};

/// Run this machine's keeper, which lets its node resume after a restart or a crash.
///
/// Give it the node's flags, and run it as the same user. Restart it only while the cell is healthy:
/// a member that is parked with it can never resume once it has stopped.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seat: SeatArgs,
}

pub fn run(args: Args, output: OutputMode) -> anyhow::Result<()> {
    let ((_, job), mut signals) = (args.seat.job()?, Signals::new([SIGINT, SIGTERM])?);
    let mut unannounced = Some((job.cell.clone(), job.seat));
    let keeper = KeeperSupervisor::start(job, end_file::store, move |state| {
        let Some(KeeperState { parked, .. }) = state else { return };
        tracing::info!(?parked, "the keeper runs");
        if let Some((cell, seat)) = unannounced.take() {
            let ready = json!({"ready": true, "cell": cell, "seat": seat});
            output
                .announce(&ready, format_args!("ready: keeper of seat {seat} of cell {cell}"))
                .ok();
        }
    })?;
    tracing::info!(signal = signals.forever().next().and_then(signal_name), "stopping the keeper");
    Ok(keeper.stop()?)
}
