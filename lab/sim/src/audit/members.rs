//! However often a member parks, one launch speaks for it and it forgets no promise.

use crate::mesh::NodeId;
use crate::world::World;
use std::collections::BTreeMap;
use tallyguard_node_core::{LogRecord, Note, Output, Pledge, ReplayedLog};
use tallyguard_protocol::ids::{CellId, MemberId};
use tallyguard_protocol::parking::Parked;
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub struct Members {
    lives: BTreeMap<MemberId, Life>,
    /// The term of each entry at which a member's turn has ended.
    applied: BTreeMap<(CellId, u64), u64>,
    /// For each identity that has a signed successor, the first launch after that.
    succeeded: BTreeMap<CellId, NodeId>,
}

#[derive(Default)]
struct Life {
    /// Of the last baton that a keeper gave out.
    hop: u32,
    /// The last launch that parked it.
    parked_by: Option<NodeId>,
    has_ended: bool,
    ballot: (u64, Option<MemberId>),
    /// On nodes and on signers.
    floors: [u32; 2],
    /// What its launches had reached when the last one parked, and what they have now.
    earlier: Reached,
    latest: Reached,
}

#[derive(Clone, Copy, Default)]
struct Reached {
    applied: u64,
    round: u64,
    mark: u64,
}

impl World {
    fn life(&mut self, member: MemberId) -> &mut Life {
        self.audit.members.lives.entry(member).or_default()
    }

    /// Call once a poll's outputs have passed the gate.
    pub fn audit_turn<T>(&mut self, id: NodeId, outputs: &[Output<T>]) {
        let (node, members) = (&self.nodes[id], &mut self.audit.members);
        let (core, Some(identity)) = (node.running(), node.identity) else { return };
        let Some((term, vote)) = core.ballot().filter(|_| self.plan.parking.is_some()) else {
            return;
        };
        let (life, mut fault) = (members.lives.entry(core.member()).or_default(), None);
        let (old_term, old_vote) = std::mem::replace(&mut life.ballot, (term, vote));
        if term < old_term {
            fault = Some("has forgotten its term");
        } else if term == old_term && old_vote.is_some() && vote != old_vote {
            fault = Some("has forgotten its vote");
        }
        let (applied_term, applied) = core.last_applied();
        if *members.applied.entry((identity, applied)).or_insert(applied_term) != applied_term {
            fault = Some("has applied another entry than a peer has");
        }
        let Life { earlier, latest, .. } = life;
        latest.applied = latest.applied.max(applied);
        for output in outputs {
            let Output::Send { message, .. } = output else { continue };
            match message.pledge() {
                Some(Pledge::Vote) if applied < earlier.applied => {
                    fault = Some("votes in a round by an older state than it had applied")
                }
                Some(Pledge::Round(number)) if number <= earlier.round => {
                    fault = Some("uses a round's number again")
                }
                Some(Pledge::Mark(mark)) if mark <= earlier.mark => {
                    fault = Some("uses a mark again")
                }
                Some(Pledge::Round(number)) => latest.round = latest.round.max(number),
                Some(Pledge::Mark(mark)) => latest.mark = latest.mark.max(mark),
                Some(Pledge::Vote) | None => {}
            }
        }
        if let Some(fault) = fault {
            self.violate(format!("the member of node {id} {fault}"));
        }
    }

    /// Its answers to roll calls have the same rules as its note.
    pub fn audit_note(&mut self, id: NodeId, note: &Note) {
        let Note::Park { baton, .. } = note else { return };
        let floors = [baton.rules.node_floor, baton.rules.signer_floor];
        let earlier = std::mem::replace(&mut self.life(baton.member).floors, floors);
        if floors[0] < earlier[0] || floors[1] < earlier[1] {
            self.violate(format!("the member of node {id} has forgotten a floor"));
        }
    }

    /// It takes the place of the parked member's log, so a recovery must find the same in both.
    pub fn audit_first_checkpoint(&mut self, id: NodeId, record: &LogRecord) {
        let Some(parked) = self.nodes[id].resumed_from else { return };
        // These are left to show their harm.
        if Bug::BatonHasNoHash.is_planted() || Bug::ResumeAppliesItsTail.is_planted() {
            return;
        }
        let checkpoint = ReplayedLog::replay(parked.member, [record.clone()]);
        let checkpoint = checkpoint.ok().flatten().expect("a log starts with a checkpoint");
        let [before, after] = [self.parked_log(parked), checkpoint].map(|log| {
            let mut end = log.end();
            (end.marks.take().unwrap_or_default().heard, end, log.summary().clone())
        });
        if before != after {
            self.violate(format!("node {id} resumed with {after:?} from a log with {before:?}"));
        }
    }

    pub fn audit_parking(&mut self, id: NodeId) {
        let life = self.life(self.nodes[id].member());
        (life.parked_by, life.earlier) = (Some(id), life.latest);
        let keeper = self.nodes[id].keeper.expect("it parks").keeper;
        if self.keepers[keeper].was_shut_out && self.is_of_latest_identity(id) {
            self.violate(format!("node {id} gave the secret to a retired key's keeper {keeper}"));
        }
    }

    pub fn audit_baton_given(&mut self, id: NodeId, parked: Parked) {
        let release_of = |id: NodeId| self.nodes[id].peer.security_version;
        let life = self.audit.members.lives.entry(parked.member).or_default();
        let fault = if parked.hop <= std::mem::replace(&mut life.hop, parked.hop) {
            "a baton that another launch has had"
        } else if life.has_ended {
            "the baton of a member that has an end file"
        } else if life.parked_by.is_some_and(|last| release_of(id) < release_of(last)) {
            "the baton of a later release"
        } else {
            return;
        };
        self.violate(format!("node {id} was given {fault}"));
    }

    /// An end file of the member that wrote this launch's log has reached a host.
    pub fn audit_end(&mut self, launch: NodeId) {
        let member = self.nodes[launch].member();
        self.life(member).has_ended = true;
        self.at(self.now, move |world| {
            if world.nodes.iter().any(|node| node.is_alive() && node.member() == member) {
                world.violate(format!("member {member} runs, though it has an end file"));
            }
        });
    }

    pub fn audit_succession(&mut self, old: CellId) {
        self.audit.members.succeeded.entry(old).or_insert(self.nodes.len());
    }

    /// A resumed launch has committed an entry, so its identity has a majority.
    pub fn audit_caught_up(&mut self, id: NodeId) {
        let succeeded =
            self.nodes[id].identity.and_then(|it| self.audit.members.succeeded.get(&it));
        if self.nodes[id].resumed_from.is_some() && succeeded.is_some_and(|&first| first <= id) {
            self.violate(format!("node {id} has forked its cell, by resuming after a recovery"));
        }
    }

    fn is_of_latest_identity(&self, id: NodeId) -> bool {
        let (node, cell) = (&self.nodes[id], self.nodes[id].place.cell);
        self.cells[cell].charter.is_some() && node.identity == Some(self.latest_identity(cell).id())
    }
}
