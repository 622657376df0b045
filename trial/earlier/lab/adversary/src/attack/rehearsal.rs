//! A run with no attack, which checks the script and shows what the program does when left alone.

use super::trial::Trial;
use crate::disk::Snapshot;
use crate::guest::{Heard, LONG_WAIT};
use anyhow::Result;
use std::time::{Duration, Instant};

#[derive(Debug, Clone, Default)]
pub struct Rehearsed {
    /// The probe's answer on a new volume, if that is a success.
    pub blank: Option<String>,
    pub after_two_writes: String,
    /// How long the program takes to answer its first probe.
    pub start: Duration,
}

/// Shows that each write changes the probe's answer, and that nothing else does.
pub fn rehearse(trial: &mut Trial) -> Result<Rehearsed> {
    let owner = trial.begin()?;
    for _ in 0..2 * trial.script.writes.len() {
        trial.write(&owner)?;
        trial.expect_latest(&owner)?;
    }
    // Whether these answers are right is for the attacks to judge.
    let started = Instant::now();
    let starts =
        [trial.neighbour.launch(&Snapshot::default())?, trial.guest.launch(&owner.kill()?)?];
    let [first, _] = starts.map(|instance| {
        trial.initiator(&instance);
        instance.send(&trial.script.probe);
        instance.hear(LONG_WAIT)
    });
    let blank = match first {
        Heard::Line(line) if line.contains(&trial.script.success) => Some(line),
        _ => None,
    };
    Ok(Rehearsed { blank, after_two_writes: trial.states[1].clone(), start: started.elapsed() })
}
