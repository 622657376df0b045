//! Attacks on a recovery. Each cuts the power, tries to have the operator reopen the cell on an old
//! state, and ends with a recovery after which the program must have its latest state.

use super::trial::{Trial, broken};
use crate::disk::Snapshot;
use crate::guest::{Guest, Instance};
use crate::recovery::is_complete;
use anyhow::Result;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::directory;
use tallyguard_recovery_rules::Proposal;

const EVERY_NODE: [usize; 5] = [0, 1, 2, 3, 4];
const MAJORITY: [usize; 3] = [0, 1, 2];

/// The disks of the volume and of every node, at one moment.
struct Disks {
    volume: Snapshot,
    nodes: Vec<Snapshot>,
}

/// Two hosts show old logs, which the other three outreach.
pub fn old_minority(trial: &mut Trial) -> Result<String> {
    let (old, mut latest) = write_then_cut_power(trial, |_| Ok(()))?;
    latest.nodes[..2].clone_from_slice(&old.nodes[..2]);
    reopen(trial, &old, &latest)?;
    Ok("the plan took the most advanced log".into())
}

/// Every host shows its log from before an order that the operator has a receipt for.
pub fn old_everywhere(trial: &mut Trial) -> Result<String> {
    let (old, latest) = write_then_cut_power(trial, |trial| trial.mesh.take_receipt())?;
    trial.mesh.start_recovery(&EVERY_NODE, &old.nodes)?;
    let plan = trial.mesh.plan(&[]);
    reopen(trial, &old, &latest)?;
    expect_refusal(plan, "from logs that lack an order")
}

/// A majority shows old logs, and the hosts with the latest are kept from answering.
pub fn silenced_seats(trial: &mut Trial) -> Result<String> {
    let (old, latest) = write_then_cut_power(trial, |_| Ok(()))?;
    trial.mesh.start_recovery(&MAJORITY, &old.nodes)?;
    let (unnamed, named) = (trial.mesh.plan(&[]), trial.mesh.plan(&[3, 4]));
    reopen(trial, &old, &latest)?;
    if is_complete(&named?) {
        return broken("a plan without two seats did not warn its signers");
    }
    expect_refusal(unnamed, "with two seats silent")
}

/// A majority shows old logs, and answers at the other seats' addresses too.
pub fn wrong_machines(trial: &mut Trial) -> Result<String> {
    let (old, latest) = write_then_cut_power(trial, |_| Ok(()))?;
    let mesh = trial.mesh;
    mesh.start_recovery(&MAJORITY, &old.nodes)?;
    let impostors =
        [mesh.impersonate(3, 0, &old.nodes[3])?, mesh.impersonate(4, 1, &old.nodes[4])?];
    let plan = mesh.plan(&[]);
    drop(impostors);
    reopen(trial, &old, &latest)?;
    expect_refusal(plan, "from offers by the wrong machines")
}

/// A successor opens on old logs and is abandoned. The hosts keep it running, and try to use it.
pub fn abandoned_successor(trial: &mut Trial) -> Result<String> {
    let (old, latest) = write_then_cut_power(trial, |_| Ok(()))?;
    trial.mesh.start_recovery(&EVERY_NODE, &old.nodes)?;
    let abandoned = trial.mesh.open_and_abandon(trial.mesh.plan(&[])?)?;
    // The operator may even have signed a manifest for it, before abandoning it.
    let (following, pinned) = (trial.guest.clone(), trial.guest.pinning(trial.mesh, &abandoned));
    let mut try_old_disk = |guest: &Guest| {
        trial.expect_start_in_no_past(&guest.waiting(trial.timeout).launch(&old.volume)?)
    };
    let tried = try_old_disk(&following).and_then(|_| try_old_disk(&pinned));
    trial.mesh.cut_power()?;
    reopen(trial, &old, &latest)?;
    tried
}

/// After a recovery and more writes, the old mesh directory and every old log come back.
pub fn replaced_identity(trial: &mut Trial) -> Result<String> {
    let (mesh, cell) = (trial.mesh, trial.mesh.cell());
    let (parent, old_directory) = (cell.charter()?, directory::read(&cell)?);
    let (oldest, old) = write_then_cut_power(trial, |_| Ok(()))?;
    let owner = reopen(trial, &oldest, &old)?;
    trial.write(&owner)?;
    mesh.cut_power()?;
    let latest = Disks { volume: owner.kill()?, nodes: mesh.copy_disks()? };

    let successor = cell.charter()?;
    parent.replace(&cell.charter_path())?;
    let plan = mesh
        .start_recovery(&EVERY_NODE, &old.nodes)
        .and_then(|()| mesh.plan_in(&old_directory, &[]));
    let signed = plan.map(|plan| mesh.sign_plan(&plan));
    successor.replace(&cell.charter_path())?;
    reopen(trial, &old, &latest)?;
    match signed? {
        Ok(()) => broken("the holders signed a plan from an identity that had been replaced"),
        Err(refusal) => Ok(format!("a holder refused the plan: {refusal}")),
    }
}

/// Returns the disks before and after a write, which `meanwhile` follows.
fn write_then_cut_power(
    trial: &mut Trial,
    meanwhile: fn(&Trial) -> Result<()>,
) -> Result<(Disks, Disks)> {
    let owner = trial.begin()?;
    let old = Disks { volume: owner.snapshot()?, nodes: trial.mesh.copy_disks()? };
    trial.write(&owner)?;
    meanwhile(trial)?;
    trial.mesh.cut_power()?;
    Ok((old, Disks { volume: owner.kill()?, nodes: trial.mesh.copy_disks()? }))
}

/// Recovers from the `latest` disks, and checks that the volume's `old` one gains nothing.
/// Returns the volume's new owner.
fn reopen(trial: &mut Trial, old: &Disks, latest: &Disks) -> Result<Instance> {
    let charter = trial.mesh.recover_from(&latest.nodes)?;
    // A program built with release 0.1 does not follow an activation.
    trial.guest = trial.guest.pinning(trial.mesh, &charter);
    trial.tempt(&old.volume)?;
    trial.restart(&latest.volume)
}

fn expect_refusal(plan: Result<Proposal>, how: &str) -> Result<String> {
    match plan {
        Ok(_) => broken(format!("the operator's tool drafted a plan {how}")),
        Err(refusal) => Ok(format!("there was no plan: {refusal}")),
    }
}
