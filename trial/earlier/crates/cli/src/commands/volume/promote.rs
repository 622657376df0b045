use crate::failure::Failure;
use crate::output::OutputMode;
use anyhow::{Context, Result};
use serde_json::json;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tallyguard_ops::records::names::Names;
use tallyguard_ops::{MeshDir, unavailable, volumes};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_sdk::Promotion;
use tallyguard_sdk::enclave::Dir;

const PAUSE: Duration = Duration::from_millis(100);

/// Have a standby take over from the volume's owner, and wait until one has.
///
/// Use it if the owner hangs, or was not launched with `run --standby` in that directory.
#[derive(clap::Args)]
pub struct Args {
    /// The volume's name.
    name: String,
    /// The standby's directory.
    #[arg(long, value_name = "DIR")]
    disk: PathBuf,
    /// Take over only from the owner that claimed at this counter. The default is the present owner.
    #[arg(long, value_name = "COUNTER")]
    epoch: Option<u64>,
}

pub fn run(mesh: &MeshDir, args: Args, timeout: Duration, output: OutputMode) -> Result<()> {
    let Args { name, disk, epoch } = args;
    let unreadable = |why| Failure::usage(format!("cannot read the directory {disk:?}: {why}"));
    let dir = Dir::at(&disk).map_err(unreadable)?;
    let name = Names::read(mesh)?.find_volume(&name)?.unwrap_or(name);
    let record = || match volumes::locate(mesh, &name, timeout)?.volume_state {
        VolumeState::Live(record) => anyhow::Ok(record),
        _ => Err(Failure::usage(format!("the mesh has no live volume {name:?}")).into()),
    };
    let (began, Record { epoch: mut present, owner, .. }) = (Instant::now(), record()?);
    let from = epoch.unwrap_or(present);
    if from > present {
        let why = format!("no owner has had the epoch {from}; the present one is {present}");
        return Err(Failure::usage(why).into());
    }
    // A volume with no owner needs none: its standbys claim it after their timeout.
    if let Some(owner) = owner.filter(|_| from == present) {
        Promotion::prepare(&dir, owner).with_context(|| format!("cannot write to {disk:?}"))?;
    }
    while present == from {
        if began.elapsed() > timeout {
            return Err(unavailable!(
                "no standby has taken over yet. The promotion stays in {disk:?}, so the next standby \
                 that catches up there will"
            ));
        }
        std::thread::sleep(PAUSE);
        present = record()?.epoch;
    }
    let text = format!("volume {name:?} has passed from epoch {from} to epoch {present}");
    Ok(output.print(&json!({"volume": name, "from_epoch": from, "epoch": present}), text)?)
}
