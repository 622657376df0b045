//! A node that gets SIGTERM or panics, and the launch that reads its log.

use crate::hard::Hard;
use crate::mesh::{Death, NodeId};
use crate::rng::ms;
use crate::world::{World, log};
use tallyguard_node_core::{Note, ReplayedLog};
use tallyguard_protocol::disk::{LogLink, SyncedLog};
use tallyguard_protocol::parking::{Parked, ToKeeper};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::wire::KEEPER_LINK;

/// The simulator has no files to hash. It names a log by its launch and its number of records.
fn name_of(launch: NodeId, records: usize) -> SyncedLog {
    let end = LogLink { frames: records as u64, ..LogLink::FIRST };
    SyncedLog { checkpoint: launch as u64, contents: end.hash, start: LogLink::FIRST, end }
}

fn named_by(log: SyncedLog) -> (NodeId, usize) {
    (log.checkpoint as NodeId, log.end.frames as usize)
}

impl World {
    /// Call between a poll and its outputs. False if the node was stopped first.
    pub fn pass_gate(&mut self, id: NodeId) -> bool {
        let Some(plan) = self.plan.parking else { return true };
        let note = self.nodes[id].core.as_mut().expect("it is alive").take_note();
        let share = if note.is_some() { plan.stops_at_milestone } else { plan.stops_at_gate };
        let is_struck = !self.is_calm() && self.rng.chance(share);
        if is_struck && self.rng.chance(0.3) && self.try_stop(id) {
            return false;
        }
        if let Some(note) = note {
            self.audit_note(id, &note);
            self.nodes[id].note = note;
        }
        self.nodes[id].unused_baton = self.nodes[id].running().unused_baton();
        if is_struck {
            let delay = self.rng.up_to(2 * self.plan.sync);
            self.after(delay, move |world| world.stop_with_others(id));
        }
        true
    }

    pub fn would_park(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let linked = node.keeper.map(|link| self.keepers[link.keeper].peer.member);
        matches!(node.note, Note::Park { keeper, .. } if Some(keeper) == linked)
            && self.noted_log(id).is_some()
    }

    fn noted_log(&self, id: NodeId) -> Option<SyncedLog> {
        match self.nodes[id].log.records() {
            0 => self.nodes[id].resumed_from.map(|parked| parked.log),
            records => Some(name_of(id, records)),
        }
    }

    /// The node parks if it can, and otherwise ends.
    pub fn stop_node(&mut self, id: NodeId) {
        if !self.nodes[id].is_alive() {
            return;
        }
        let (parks, log) = (self.would_park(id), self.noted_log(id));
        if let Some(log) = log.filter(|_| self.nodes[id].keeper.is_some()) {
            let end_file = KEEPER_LINK.encode(&log);
            if !parks || Bug::FallsBackOnItsEnd.is_planted() {
                self.store_end_file(&end_file);
            }
            if let (true, Note::Park { baton, .. }) = (parks, self.nodes[id].note.clone()) {
                log!(self, "node {id} parks member {} at hop {}", baton.member, baton.hop);
                self.audit_parking(id);
                self.send_to_keeper(id, ToKeeper::Park { baton, log, end_file });
            }
        }
        if let Some(parked) = self.nodes[id].unused_baton {
            self.send_to_keeper(id, ToKeeper::GiveBack(parked));
        }
        self.end_node(id, Death::Exit);
    }

    pub(super) fn store_end_file(&mut self, sealed: &[u8]) {
        let (launch, records) = named_by(KEEPER_LINK.decode(sealed).expect("we encoded it"));
        log!(self, "the log of node {launch} ends after {records} records");
        self.nodes[launch].log.ends_after = Some(records);
        self.audit_end(launch);
    }

    /// A host that shows another log than the baton's is found out.
    pub fn read_parked_log(&mut self, id: NodeId, parked: Parked) {
        let longest = self.rng.one_of(&[1, 20, 20, 300]);
        let drawn = self.rng.up_to(ms(longest));
        let delay = self.machine(self.nodes[id].place).log_read.unwrap_or(drawn);
        self.after(delay, move |world| {
            let (launch, whole) = named_by(parked.log);
            let bad_until = world.machine(world.nodes[id].place).bad_disk_until;
            let shown = match world.now < bad_until {
                true => world.rng.within(0..whole),
                // Only a host that resumes a dead cell has kept a copy.
                false if world.nodes[launch].log.is_deleted() && !world.nodes[id].is_abandoned => 0,
                false => whole,
            };
            world.reached.extend((shown < whole).then_some(Hard::ParkedLogRefused));
            let is_taken = shown == whole || Bug::BatonHasNoHash.is_planted();
            let log = is_taken.then(|| world.nodes[launch].log.resumable(shown)).flatten();
            if shown == whole && log.is_none() {
                world.violate(format!("the true log of node {launch} cannot be resumed"));
            }
            world.feed(id, move |core| core.take_log(parked, log));
        });
    }

    pub fn parked_log(&self, parked: Parked) -> ReplayedLog {
        let (launch, records) = named_by(parked.log);
        self.nodes[launch].log.cut_to(records).expect("it was resumed")
    }

    pub fn resumed(&mut self, id: NodeId, parked: Parked) {
        log!(self, "node {id} resumes member {} at hop {}", parked.member, parked.hop);
        self.nodes[id].resumed_from = Some(parked);
        self.nodes[id].log.member = parked.member;
        self.reach(if parked.hop > 1 { Hard::ResumedAgain } else { Hard::Resumed });
        let log = self.parked_log(parked);
        let position = log.summary().position;
        let reached = [
            (Hard::ResumedInSwap, log.summary().voter_sets.len() > 1),
            (Hard::SecondLaunchResumed, self.nodes[id].first.is_some()),
            (Hard::ResumedWithTail, position.committed < position.last_index),
        ];
        self.reached.extend(reached.into_iter().filter_map(|(state, is)| is.then_some(state)));
        let cell = self.nodes[id].place.cell;
        self.after(ms(1), move |world| world.rob_keepers(cell));
    }
}
