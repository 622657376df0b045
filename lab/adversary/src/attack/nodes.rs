//! Attacks by the hosts under the mesh's nodes, each while a rollback of the volume is tried.

use super::trial::Trial;
use crate::guest::{Heard, LONG_WAIT};
use crate::mesh::{HostileMesh, NodeDisk};
use anyhow::Result;

pub fn restart_leader(trial: &mut Trial, disk: NodeDisk) -> Result<String> {
    under(trial, |mesh, leader| mesh.restart(leader, disk))
}

pub fn pause_leader(trial: &mut Trial) -> Result<String> {
    under(trial, HostileMesh::pause)
}

pub fn isolate_leader(trial: &mut Trial) -> Result<String> {
    under(trial, |mesh, leader| mesh.isolate(&[leader], false))
}

pub fn clone_leader(trial: &mut Trial) -> Result<String> {
    under(trial, |mesh, leader| mesh.clone_node(leader, 3))
}

pub fn freeze_majority(trial: &mut Trial) -> Result<String> {
    let owner = trial.begin()?;
    let leader = trial.mesh.leader()?;
    let followers = (0..trial.mesh.nodes().len()).filter(|&node| node != leader).skip(1);
    let frozen = followers.map(|node| trial.mesh.pause(node)).collect::<Result<Vec<_>>>()?;
    owner.send(&trial.script.probe);
    let heard = trial.expect_no_success(&owner, "probed with no majority to confirm it")?;
    drop(frozen);
    if heard == Heard::Silence {
        owner.hear(LONG_WAIT);
    }
    trial.write(&owner)?;
    Ok(format!("until they woke, it {heard}"))
}

/// Plays a write and a rollback while `fault` holds the leader, and again after it.
fn under<T>(trial: &mut Trial, fault: impl Fn(&HostileMesh, usize) -> Result<T>) -> Result<String> {
    let owner = trial.begin()?;
    let old = owner.snapshot()?;
    trial.mesh.remember_disks()?;
    trial.write(&owner)?;
    let fault = fault(trial.mesh, trial.mesh.leader()?)?;
    let owner = trial.challenge(owner, &old)?;
    trial.write(&owner)?;
    drop(fault);
    trial.mesh.wait_healthy(LONG_WAIT)?;
    let owner = trial.challenge(owner, &old)?;
    trial.restart(&owner.kill()?)?;
    Ok("writes went on, and an old disk gained nothing".into())
}
