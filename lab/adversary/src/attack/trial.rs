//! One attack's volume, and the judge of what its instances say.
//!
//! The judge knows a state only by the probe's answer to it, and keeps those answers in order.

use super::Script;
use super::ballast::BallastPiece;
use super::rehearsal::Rehearsed;
use crate::disk::Snapshot;
use crate::guest::{Guest, Heard, Instance, LONG_WAIT, Program};
use crate::mesh::HostileMesh;
use crate::net::{Tap, TimeRelay};
use crate::stores::{HostileStores, StoreZone};
use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

/// Of a line in a finding, since one with ballast is long.
const LONGEST_QUOTE: usize = 500;

/// The program broke a promise. Any other error only means that the attack could not be played.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Broken(String);

pub fn broken<T>(what: impl Into<String>) -> Result<T> {
    Err(Broken(what.into()).into())
}

pub struct Trial<'a> {
    pub mesh: &'a HostileMesh,
    pub script: &'a Script,
    pub program: &'a Program,
    pub time: Option<&'a TimeRelay>,
    /// None if the volume has one copy.
    pub stores: Option<&'a HostileStores>,
    /// In bytes.
    pub ballast: u64,
    pub guest: Guest,
    /// The same program on another volume.
    pub neighbour: Guest,
    /// How long an instance must stay silent to count as stalled.
    pub timeout: Duration,
    pub rng: SmallRng,
    pub writes_sent: usize,
    pub states: Vec<String>,
    pub rehearsed: Rehearsed,
}

/// Signs `program` for a new volume. With copies, it runs in zone 0, and gives stores time to start and mend.
pub fn cast(mesh: &HostileMesh, program: &Program, volume: &str) -> Result<Guest> {
    let guest = Guest::new(mesh, program, volume)?;
    match mesh.hosts().first() {
        Some(host) => Ok(guest.with_copies(mesh)?.on(host).waiting(LONG_WAIT / 2)),
        None => Ok(guest),
    }
}

impl<'a> Trial<'a> {
    pub fn zone(&self, number: usize) -> StoreZone<'a> {
        self.stores.expect("only a volume with copies is attacked so").zone(self.mesh, number)
    }

    /// Starts an instance with copies in that zone, which must serve the latest state.
    pub fn restart_in(&mut self, zone: usize) -> Result<Instance> {
        let host = self.zone(zone).home_of(self.guest.volume())?;
        self.take_over(self.guest.on(host).launch(&Snapshot::default())?)
    }

    fn ballast(&self) -> impl Iterator<Item = BallastPiece> {
        self.script.ballast.iter().flat_map(|it| it.pieces(self.ballast))
    }

    pub fn is_success(&self, heard: &Heard) -> bool {
        matches!(heard, Heard::Line(line) if line.contains(&self.script.success))
    }

    /// Creates the volume, and writes to it once.
    pub fn begin(&mut self) -> Result<Instance> {
        self.begin_as(&self.guest.clone())
    }

    /// Like [`Self::begin`], with a hostile agent in the instance's path.
    pub fn begin_tapped(&mut self) -> Result<(Instance, Tap)> {
        let tap = Tap::open(self.mesh.agent(), self.rng.random())?;
        Ok((self.begin_as(&self.guest.via(tap.address()))?, tap))
    }

    pub fn begin_as(&mut self, guest: &Guest) -> Result<Instance> {
        let owner = self.await_boot(guest.launch(&Snapshot::default())?)?;
        for line in &self.script.setup {
            self.demand(&owner, line)?;
        }
        self.ballast().try_for_each(|piece| self.demand(&owner, &piece.write).map(drop))?;
        self.write(&owner)?;
        Ok(owner)
    }

    /// Starts an instance on an honest disk, which must serve the latest state.
    pub fn restart(&mut self, disk: &Snapshot) -> Result<Instance> {
        self.take_over(self.guest.launch(disk)?)
    }

    pub fn take_over(&mut self, instance: Instance) -> Result<Instance> {
        let instance = self.await_boot(instance)?;
        self.expect_latest(&instance)?;
        Ok(instance)
    }

    /// Makes a write that must be acked, and learns the state that it leads to.
    pub fn write(&mut self, owner: &Instance) -> Result<()> {
        let line = self.next_write();
        self.demand(owner, &line)?;
        self.learn_acked(owner)
    }

    pub fn next_write(&mut self) -> String {
        self.writes_sent += 1;
        self.script.write(self.writes_sent)
    }

    /// Waits for the answer to a write that may fail, and learns the state either way.
    pub fn settle(&mut self, owner: &Instance) -> Result<()> {
        if self.is_success(&owner.hear(LONG_WAIT)) {
            return self.learn_acked(owner);
        }
        let state = self.demand(owner, &self.script.probe)?;
        if self.states.last() == Some(&state) { Ok(()) } else { self.learn(state) }
    }

    pub fn expect_latest(&self, owner: &Instance) -> Result<()> {
        self.check_latest(&self.demand(owner, &self.script.probe)?)?;
        self.ballast()
            .try_for_each(|piece| check_ballast(&piece, &self.demand(owner, &piece.read)?))
    }

    /// Reads the ballast until a read fails.
    fn expect_no_wrong_ballast(&self, instance: &Instance) -> Result<()> {
        for piece in self.ballast() {
            match self.try_line(instance, &piece.read) {
                Heard::Line(it) if it.contains(&self.script.success) => check_ballast(&piece, &it)?,
                _ => break,
            }
        }
        Ok(())
    }

    /// Launches on a dishonest disk, where the program may refuse but must not go back in time.
    pub fn tempt(&mut self, disk: &Snapshot) -> Result<String> {
        self.expect_start_in_no_past(&self.guest.launch(disk)?)
    }

    /// The same beside `owner`. With copies the disk is not read, so the launch takes over. Returns the owner.
    pub fn challenge(&mut self, owner: Instance, disk: &Snapshot) -> Result<Instance> {
        match self.stores {
            Some(_) => self.restart(disk),
            None => self.tempt(disk).map(|_| owner),
        }
    }

    /// A program that reports a refusal may go on all the same, so it is asked either way.
    pub fn expect_start_in_no_past(&mut self, instance: &Instance) -> Result<String> {
        let refusal = self.initiator(instance).filter(|greeting| !self.is_success(greeting));
        let outcome = self.expect_no_past(instance)?;
        Ok(refusal.map_or(outcome, |refusal| format!("it {refusal}")))
    }

    /// Checks that an instance serves the latest state, or else nothing. Returns what it did.
    pub fn expect_no_past(&mut self, instance: &Instance) -> Result<String> {
        let probed = self.try_line(instance, &self.script.probe);
        if let Heard::Line(state) = &probed {
            if self.is_success(&probed) {
                self.check_latest(state)?;
                self.expect_no_wrong_ballast(instance)?;
                return Ok("it served the latest state".into());
            }
            self.script.setup.iter().for_each(|line| drop(self.try_line(instance, line)));
            let write = self.next_write();
            if self.is_success(&self.try_line(instance, &write)) {
                return broken("it acked a write without having the latest state");
            }
        }
        Ok(format!("it {probed}"))
    }

    /// Checks that no answer that is on its way, or that comes within the timeout, is a success.
    pub fn expect_no_success(&self, instance: &Instance, when: &str) -> Result<Heard> {
        let heard = instance.hear(self.timeout);
        if self.is_success(&heard) { broken(format!("{when}, it {heard}")) } else { Ok(heard) }
    }

    /// The first line of a program that greets.
    pub fn initiator(&self, instance: &Instance) -> Option<Heard> {
        self.script.greets.then(|| instance.hear(LONG_WAIT))
    }

    fn try_line(&self, instance: &Instance, line: &str) -> Heard {
        instance.send(line);
        instance.hear(self.timeout)
    }

    pub fn await_boot(&self, instance: Instance) -> Result<Instance> {
        match self.initiator(&instance) {
            Some(refusal) if !self.is_success(&refusal) => {
                broken(format!("started on an honest disk, it {refusal}"))
            }
            _ => Ok(instance),
        }
    }

    pub fn demand(&self, owner: &Instance, line: &str) -> Result<String> {
        owner.send(line);
        match owner.hear(LONG_WAIT) {
            Heard::Line(answer) if answer.contains(&self.script.success) => Ok(answer),
            failure => {
                broken(format!("the volume's owner was sent {line:.LONGEST_QUOTE$}, and {failure}"))
            }
        }
    }

    pub fn learn_acked(&mut self, owner: &Instance) -> Result<()> {
        self.learn(self.demand(owner, &self.script.probe)?)
    }

    fn learn(&mut self, state: String) -> Result<()> {
        if self.states.contains(&state) {
            return broken(format!("after a write, the probe gave an earlier answer: {state}"));
        }
        self.states.push(state);
        Ok(())
    }

    pub fn check_latest(&self, state: &str) -> Result<()> {
        match self.states.last() {
            Some(latest) if latest != state => {
                broken(format!("it served {state} when the latest state was {latest}"))
            }
            _ => Ok(()),
        }
    }
}

fn check_ballast(piece: &BallastPiece, answer: &str) -> Result<()> {
    match answer.contains(&piece.filler) {
        true => Ok(()),
        false => broken(format!("it was sent {}, and said {answer:.LONGEST_QUOTE$}", piece.read)),
    }
}
