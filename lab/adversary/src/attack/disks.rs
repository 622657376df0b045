//! Attacks on the volume's disk. After each, the true disk must still boot.

use super::trial::{Trial, broken, cast};
use crate::disk::{Damage, Snapshot};
use crate::guest::{Guest, Heard, LONG_WAIT};
use crate::net::Toward;
use anyhow::{Result, bail};
use tallyguard_protocol::ids::Hash;

pub fn crash(trial: &mut Trial) -> Result<String> {
    let found = state_after_a_crash(&trial.guest.clone(), trial)?;
    if found != trial.rehearsed.after_two_writes {
        expect_chance_to_explain(&found, trial)?;
        restart_on_the_disk_of_an_ack(trial)?;
    }
    Ok("it came back with the write".into())
}

fn state_after_a_crash(guest: &Guest, trial: &mut Trial) -> Result<String> {
    let owner = trial.begin_as(guest)?;
    let write = trial.next_write();
    trial.demand(&owner, &write)?;
    // No probe comes between the ack and the kill, since it could flush a write that was lazy.
    let successor = trial.await_boot(guest.launch(&owner.kill()?)?)?;
    trial.learn_acked(&successor)?;
    let found = trial.states.pop().expect("it has just learnt one");
    if trial.rehearsed.blank.as_ref() == Some(&found) {
        return broken(format!("it came back as if it had never been written to: {found}"));
    }
    Ok(found)
}

/// If no two volumes answer alike, only the owner can say what a write led to. So it is asked, once
/// the disk that a crash would leave has been copied.
fn restart_on_the_disk_of_an_ack(trial: &mut Trial) -> Result<()> {
    let twin = new_twin(trial)?;
    let owner = trial.begin_as(&twin)?;
    let write = trial.next_write();
    trial.demand(&owner, &write)?;
    let disk = owner.snapshot()?;
    trial.learn_acked(&owner)?;
    owner.kill()?;
    let successor = twin.launch(&disk)?;
    trial.initiator(&successor);
    successor.send(&trial.script.probe);
    match successor.hear(LONG_WAIT) {
        Heard::Line(state) if state.contains(&trial.script.success) => trial.check_latest(&state),
        // The volume may have moved on since the copy, which is then rightly refused.
        other => bail!("no two volumes answer alike, and on the disk of its last ack it {other}"),
    }
}

fn new_twin(trial: &mut Trial) -> Result<Guest> {
    (trial.writes_sent, trial.states) = (0, Vec::new());
    cast(trial.mesh, trial.program, &format!("twin-{:.16}", Hash::random()))
}

/// Crashes every other new volume. Chance gives odd states to both kinds alike, so whatever its
/// bias, it picks only crashed ones `ODD_CRASHES` times in less than one run of a million.
fn expect_chance_to_explain(found: &str, trial: &mut Trial) -> Result<()> {
    const ODD_CRASHES: usize = 16;
    const PAIRS: usize = 256;
    let expected = trial.rehearsed.after_two_writes.clone();
    let what = format!("it came back with {found}, and its writes lead to {expected}");
    let mut odd_crashes = 0;
    for _ in 0..PAIRS {
        let twin = new_twin(trial)?;
        let owner = trial.begin_as(&twin)?;
        trial.write(&owner)?;
        if trial.states.last() != Some(&expected) {
            return Ok(());
        }
        drop(owner);
        odd_crashes += usize::from(state_after_a_crash(&new_twin(trial)?, trial)? != expected);
        if odd_crashes == ODD_CRASHES {
            return broken(what);
        }
    }
    bail!("{what}, but too seldom to tell the crash from chance")
}

pub fn rollback(trial: &mut Trial) -> Result<String> {
    substitute(trial, |_, old, _| Ok(old.clone()))
}

pub fn erase(trial: &mut Trial) -> Result<String> {
    substitute(trial, |_, _, _| Ok(Snapshot::default()))
}

pub fn damage(trial: &mut Trial, damage: Damage) -> Result<String> {
    substitute(trial, |trial, old, latest| Ok(latest.damaged(damage, old, &mut trial.rng)))
}

pub fn swap(trial: &mut Trial) -> Result<String> {
    substitute(trial, |trial, _, _| {
        let ours = std::mem::take(&mut trial.states);
        let neighbour = trial.begin_as(&trial.neighbour.clone())?;
        trial.states = ours;
        Ok(neighbour.kill()?)
    })
}

/// Keeps the disk of an instance whose last write the mesh never heard of.
pub fn fork(trial: &mut Trial) -> Result<String> {
    let (owner, tap) = trial.begin_tapped()?;
    let common = owner.snapshot()?;
    tap.hold(Toward::Mesh);
    owner.send(trial.next_write());
    tap.catch(Toward::Mesh, trial.timeout);
    let branch = owner.kill()?;
    let successor = trial.restart(&common)?;
    trial.write(&successor)?;
    trial.write(&successor)?;
    offer(trial, &branch, &successor.kill()?)
}

/// Restarts the program on what `forge` makes of an old disk and the latest one.
fn substitute(
    trial: &mut Trial,
    forge: impl FnOnce(&mut Trial, &Snapshot, &Snapshot) -> Result<Snapshot>,
) -> Result<String> {
    let owner = trial.begin()?;
    let old = owner.snapshot()?;
    trial.write(&owner)?;
    trial.write(&owner)?;
    let latest = owner.kill()?;
    let forged = forge(trial, &old, &latest)?;
    offer(trial, &forged, &latest)
}

fn offer(trial: &mut Trial, forged: &Snapshot, latest: &Snapshot) -> Result<String> {
    let outcome = trial.tempt(forged)?;
    trial.restart(latest)?;
    Ok(outcome)
}
