//! Each answer is checked against its request, and against what was known when that arrived.

use super::records::{Known, Rank, Shown, Tenure};
use crate::fleet::Program;
use crate::hard::Hard;
use crate::mesh::NodeId;
use crate::world::{Checked, World, log};
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::transfer::{Export, MigrationBatch};

/// What was true when a request reached a node.
pub struct Asked {
    volume: usize,
    request: Request,
    known: Known,
    is_doomed: bool,
    is_retired: bool,
    node_is_revoked: bool,
}

impl Asked {
    fn is_by_owner_of(&self, volume_state: VolumeState) -> bool {
        matches!(volume_state, VolumeState::Live(it) if it.owner == Some(self.request.caller.sender.owner))
    }

    /// Every answer names the latest owner, and shows all that the log was known to hold. A read by
    /// anyone but the owner shows every acked write too. An owner knows its own writes.
    fn check_freshness(&self, volume_state: VolumeState) -> Checked {
        // A cell that the volume has left, or has yet to reach, may rightly be behind.
        let is_final = match volume_state {
            VolumeState::Live(_) | VolumeState::Destroyed => true,
            VolumeState::Unknown => self.request.caller.sender.native,
            VolumeState::Moved { .. } => false,
        };
        // A program takes a fence's answer for the head if it names no owner.
        let has_owner = matches!(volume_state, VolumeState::Live(Record { owner: Some(_), .. }));
        let least = match self.is_by_owner_of(volume_state) {
            true => Rank::default(),
            false if has_owner && self.request.command.may_change_record() => self.known.logged,
            false => self.known.rank,
        };
        if is_final
            && (Rank::of(volume_state) < least || Tenure::of(volume_state) < self.known.tenure)
        {
            return Err(format!("a stale answer, {volume_state:?}, after {:?}", self.known));
        }
        Ok(())
    }

    /// A program does not resend what was answered, so a command that could succeed must have.
    fn check_obedience(&self, volume_state: VolumeState) -> Checked {
        let VolumeState::Live(record) = volume_state else { return Ok(()) };
        let (owns, sender) = (self.is_by_owner_of(volume_state), self.request.caller.sender);
        let may_take_over = !owns && sender.security_version >= record.security_version;
        let is_ignored = match self.request.command {
            Command::Advance { counter, .. } => owns && record.counter < counter,
            Command::Destroy => owns,
            Command::Claim { epoch, digest } => {
                may_take_over && (epoch, digest) == (record.epoch, record.digest)
            }
            Command::Fence { epoch } => {
                may_take_over && epoch == record.epoch && record.owner.is_some()
            }
            Command::Head | Command::HeadForStore | Command::Alarm(_) | Command::Create { .. } => {
                false
            }
        };
        if is_ignored { Err("a refusal of what could still succeed".into()) } else { Ok(()) }
    }
}

impl World {
    pub fn audit_request(&mut self, id: NodeId, volume: usize, request: Request) -> Asked {
        let cell = self.nodes[id].place.cell;
        let is_retired = self.audit.floors.have_retired(cell, &request.caller);
        if let Command::Advance { counter, digest } = request.command {
            let labelled = self.shown(volume).label(counter, digest);
            self.report(id, volume, labelled);
            if !is_retired {
                self.shown(volume).allow_write(counter, digest);
            }
        }
        let is_doomed = self.cells[cell].doomed;
        if is_doomed {
            self.reach(Hard::ClosedCellAsked);
        } else if self.nodes[id].leads.is_some() && self.leader(cell) != Some(id) {
            self.reach(Hard::DeposedLeaderAsked);
        }
        if self.nodes[id].hint.serves && self.has_old_voters(id) {
            self.reach(Hard::OldVotersAsked);
        }
        self.reached.extend(is_retired.then_some(Hard::RetiredProgramAsked));
        let node_is_revoked = self.is_on_revoked_machine(id);
        self.reached.extend(node_is_revoked.then_some(Hard::RevokedNodeAsked));
        let known = self.shown(volume).known;
        Asked { volume, request, known, is_doomed, is_retired, node_is_revoked }
    }

    pub fn audit_answer(&mut self, id: NodeId, asked: &Asked, answer: Answer) {
        let Request { caller, command, .. } = asked.request;
        let program = Program::id_of(caller.sender.owner);
        log!(self, "node {id} answers {command:?} of program {program}: {answer:?}");
        self.cells[self.nodes[id].place.cell].has_served = true;
        self.note_promise(id, "answered a program");
        if let Answer::VolumeState(VolumeState::Live(Record { owner: None, digest, .. })) = answer
            && matches!(command, Command::Fence { .. })
        {
            self.audit_fenced_head(program, digest);
        }
        let checked = match answer {
            _ if asked.is_doomed => Err("an answer, though its cell's majority was dead".into()),
            _ if asked.node_is_revoked => Err("an answer from a revoked machine".into()),
            Answer::VolumeState(_) if asked.is_retired => {
                Err("an answer to a program that came after its floor".into())
            }
            Answer::VolumeState(volume_state) => self.check_volume_state(id, asked, volume_state),
            _ => Ok(()),
        };
        self.report(id, asked.volume, checked);
    }

    /// What a cell exports must hold every write that it acks, before or afterwards.
    pub fn audit_export(&mut self, id: NodeId, batch: &MigrationBatch) {
        self.note_promise(id, "exported a volume");
        for volume in 0..self.volumes.len() {
            let export = batch.volumes.iter().find(|it| it.0 == self.volumes[volume].id);
            if let Some(&(_, Export::Live(record, _))) = export {
                let added = self.shown(volume).add(record);
                self.report(id, volume, added);
            }
        }
    }

    fn check_volume_state(
        &mut self,
        id: NodeId,
        asked: &Asked,
        volume_state: VolumeState,
    ) -> Checked {
        let (volume, cell) = (asked.volume, self.nodes[id].place.cell);
        asked.check_freshness(volume_state)?;
        asked.check_obedience(volume_state)?;
        let (rank, by_owner) = (Rank::of(volume_state), asked.is_by_owner_of(volume_state));
        let known = &mut self.shown(volume).known;
        let is_news = rank > known.rank;
        known.rank = known.rank.max(rank);
        known.tenure = known.tenure.max(Tenure::of(volume_state));
        if !by_owner {
            known.logged = known.logged.max(rank);
        }
        if by_owner && matches!(asked.request.command, Command::Advance { .. }) {
            self.check_acceptances(id, volume, volume_state)?;
        }
        if by_owner {
            self.audit.events.check_claim_is_recorded(asked.request.caller.sender.owner)?;
        }
        if is_news {
            self.check_durability(id, volume, rank)?;
            let home = self.volumes[volume].home;
            self.shown(volume).earlier_homes.insert(home);
            self.volumes[volume].home = match volume_state {
                VolumeState::Moved { to, .. } => self.cell_at(to.route),
                _ => cell,
            };
        }
        match volume_state {
            VolumeState::Live(record) => return self.check_record(cell, asked, record, is_news),
            VolumeState::Destroyed if self.volumes[volume].is_condemned => {
                self.reach(Hard::Destroyed)
            }
            VolumeState::Destroyed => return Err("a tombstone that nobody asked for".into()),
            VolumeState::Unknown | VolumeState::Moved { .. } => {}
        }
        Ok(())
    }

    fn check_record(
        &mut self,
        cell: usize,
        asked: &Asked,
        record: Record,
        is_news: bool,
    ) -> Checked {
        let shown = self.shown(asked.volume);
        shown.add(record)?;
        if *shown.homes.entry(record.moves).or_insert(cell) != cell {
            return Err(format!("two cells have answered after {} moves", record.moves));
        }
        self.volumes[asked.volume].is_written |= record.digest != Digest::EMPTY;
        if let Some(owner) = record.owner.filter(|_| is_news) {
            self.owner_is(owner, cell);
        }
        let lost = !asked.is_by_owner_of(VolumeState::Live(record));
        let reached = [
            (Hard::Moved, record.moves > 0),
            (Hard::MovedBack, record.moves > 1),
            (Hard::ClaimLost, lost && matches!(asked.request.command, Command::Claim { .. })),
        ];
        self.reached.extend(reached.into_iter().filter_map(|(state, is)| is.then_some(state)));
        Ok(())
    }

    fn shown(&mut self, volume: usize) -> &mut Shown {
        self.audit.volumes.entry(volume).or_default()
    }

    fn report(&mut self, id: NodeId, volume: usize, checked: Checked) {
        if let Err(fault) = checked {
            self.violate(format!("node {id}, volume {volume}: {fault}"));
        }
    }
}
