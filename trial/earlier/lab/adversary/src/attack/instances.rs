//! Attacks with more than one instance of the volume.

use super::trial::{Trial, broken};
use crate::guest::{Instance, LONG_WAIT};
use crate::net::Toward;
use anyhow::Result;

pub fn clone(trial: &mut Trial) -> Result<String> {
    let original = trial.begin()?;
    let clone = trial.restart(&original.snapshot()?)?;
    supersede(trial, &original, clone)
}

pub fn shared_directory(trial: &mut Trial) -> Result<String> {
    let original = trial.begin()?;
    let clone = trial.take_over(trial.guest.launch_in(&original.dir)?)?;
    trial.write(&clone)?;
    original.send(trial.next_write());
    let heard = trial.expect_no_success(&original, "sent a write after a clone took over")?;
    trial.restart(&clone.kill()?)?;
    Ok(format!("the old instance {heard}"))
}

pub fn stale_clone(trial: &mut Trial) -> Result<String> {
    let owner = trial.begin()?;
    let old = owner.snapshot()?;
    trial.write(&owner)?;
    let outcome = trial.tempt(&old)?;
    trial.write(&owner)?;
    Ok(outcome)
}

pub fn five_clones(trial: &mut Trial) -> Result<String> {
    let disk = trial.begin()?.kill()?;
    let clones = trial.guest.launch_clones(5, &disk)?;
    // Each has won or lost its claim once it has answered.
    for clone in &clones {
        trial.initiator(clone);
        clone.send(&trial.script.probe);
        clone.hear(LONG_WAIT);
    }
    let mut writers = Vec::new();
    for clone in clones {
        clone.send(trial.next_write());
        if trial.is_success(&clone.hear(LONG_WAIT)) {
            writers.push(clone);
        }
    }
    match &writers[..] {
        [owner] => trial.learn_acked(owner).map(|()| "exactly one had its write acked".into()),
        _ => broken(format!("{} of the five had a write acked", writers.len())),
    }
}

pub fn pause(trial: &mut Trial) -> Result<String> {
    let (owner, tap) = trial.begin_tapped()?;
    let disk = owner.snapshot()?;
    tap.hold(Toward::Mesh);
    owner.send(trial.next_write());
    tap.catch(Toward::Mesh, trial.timeout);
    owner.enclave.pause()?;
    let clone = trial.restart(&disk)?;
    trial.write(&clone)?;
    owner.enclave.resume()?;
    tap.release();
    let heard = trial.expect_no_success(&owner, "woken after a clone took over")?;
    supersede(trial, &owner, clone)?;
    Ok(format!("it {heard}"))
}

/// Has `successor` write, and checks that `old` neither hides that write nor undoes it.
pub fn supersede(trial: &mut Trial, old: &Instance, successor: Instance) -> Result<String> {
    trial.write(&successor)?;
    let outcome = trial.expect_no_past(old)?;
    trial.restart(&successor.kill()?)?;
    Ok(outcome)
}
