//! A session's launches: the first, one after each recovery of its cell, and one after the run.

use super::Driver;
use super::calls::Purpose;
use super::program::Sealed;
use crate::fleet::{Fate, Setup};
use anyhow::{Result, bail};
use std::sync::atomic::Ordering::Relaxed;
use tallyguard_protocol::handshake::{HandshakeError, Initiator};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::{Command, Record};
use tallyguard_sdk::TICK;

const BOOTS_AT_ONCE: usize = 64;

impl Driver<'_> {
    pub(super) fn launch_all(&mut self) -> Result<()> {
        self.to_launch.extend(0..self.programs.len());
        self.work_until(|it| it.booting == 0 && it.to_launch.is_empty())
    }

    /// While there is traffic it makes one launch a turn, so that other cells' calls are not late.
    pub(super) fn launch_some(&mut self) -> Result<()> {
        let has_traffic = self.start.is_some() && self.traffic.next_at().is_some();
        let room = BOOTS_AT_ONCE - self.booting;
        for _ in 0..if has_traffic { room.min(1) } else { room } {
            let Some(slot) = self.to_launch.pop_front() else { break };
            self.booting += 1;
            self.launch(slot)?;
        }
        Ok(())
    }

    fn launch(&mut self, slot: usize) -> Result<()> {
        let (Setup { site, run, .. }, program) = (self.setup, &self.programs[slot]);
        let (name, cell) = (crate::volume_name(run, program.number), program.home.cell);
        let credentials = site.credentials(&self.machines[program.home.host], &name, cell);
        let initiator = Initiator::new(&credentials, site.cells[cell].reference)?;
        self.make(slot, Purpose::Handshake(Box::new(initiator)))
    }

    /// Ends the sessions with each cell that the agent says has a successor.
    pub(super) fn follow_recoveries(&mut self) {
        for (_, route, hint) in self.agents.take_hints() {
            let cells = &self.setup.site.cells;
            let cell = cells.iter().position(|cell| cell.reference.route == route);
            let Some(cell) = cell.filter(|&cell| hint.generation() > self.generations[cell]) else {
                continue;
            };
            self.generations[cell] = hint.generation();
            for call in self.calls.take_all(|call| self.programs[call.slot].home.cell == cell) {
                match call.purpose {
                    Purpose::Handshake(_) | Purpose::Boot(_) => self.booting -= 1,
                    Purpose::Read(_, intent) => {
                        let home = self.programs[call.slot].home;
                        self.score.record(home, intent, Fate::Failed, self.now);
                    }
                    Purpose::Write(_) => {}
                }
            }
            for host in 0..self.machines.len() {
                self.agents.disconnect(0, self.client_of(host, cell));
            }
            self.to_launch.retain(|&slot| self.programs[slot].home.cell != cell);
            for slot in 0..self.programs.len() {
                if self.programs[slot].home.cell == cell {
                    self.fail_unacked_writes(slot);
                    self.programs[slot].stopped_at = Some(self.now);
                    self.to_launch.push_back(slot);
                }
            }
        }
    }

    pub(super) fn take_welcome(
        &mut self,
        slot: usize,
        mut initiator: Box<Initiator>,
        body: &[u8],
    ) -> Result<()> {
        match initiator.finish(body) {
            Ok(session) => self.programs[slot].session = Some(session),
            Err(HandshakeError::NeedsActivation) => {
                return self.make(slot, Purpose::Handshake(initiator));
            }
            // The operator has yet to activate the successor.
            Err(HandshakeError::Unreadable) => {
                let tag = self.note_call(slot, Purpose::Handshake(initiator));
                self.shed.push_back((self.now + TICK, tag));
                return Ok(());
            }
            // A further recovery came between the welcome and the activation.
            Err(HandshakeError::OtherActivated) => return self.launch(slot),
            Err(error) => return Err(error.into()),
        }
        let first = Command::Claim { epoch: 0, digest: Digest::EMPTY };
        let is_first = self.start.is_none() && self.programs[slot].stopped_at.is_none();
        self.ask_for_boot(slot, if is_first { first } else { Command::Head })
    }

    fn ask_for_boot(&mut self, slot: usize, command: Command) -> Result<()> {
        let request = self.seal(slot, command);
        self.make(slot, Purpose::Boot(request))
    }

    pub(super) fn take_boot_reply(&mut self, slot: usize, to: Sealed, body: &[u8]) -> Result<()> {
        let program = &mut self.programs[slot];
        let checked = match to.command {
            Command::Head => match program.hear_later_head(to, body) {
                Ok(Record { epoch, digest, .. }) if program.stopped_at.is_some() => {
                    return self.ask_for_boot(slot, Command::Claim { epoch, digest });
                }
                head => head.map(drop),
            },
            _ => program.hear_claim(to, body, self.generations[program.home.cell]),
        };
        self.booting -= 1;
        self.setup.signals.booted.fetch_add(1, Relaxed);
        if let (Err(why), None) = (&checked, self.start) {
            bail!("program {} did not start: {why}", program.number);
        }
        if let Some(stopped_at) = program.stopped_at.take_if(|_| checked.is_ok())
            && self.start.is_some()
        {
            let (boots, applied) =
                (&mut self.score.results.boots, *self.setup.signals.recovery_applied());
            boots.ok.record(self.now - stopped_at);
            boots.storm = boots.storm.max(self.now.saturating_sub(applied.unwrap_or(stopped_at)));
        }
        self.blame(slot, checked);
        Ok(())
    }
}
