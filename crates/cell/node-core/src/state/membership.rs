//! The cell's seats and the members that hold them. Raft's configuration mirrors this.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::cell::{Seat, Seated, check_seats};
use tallyguard_protocol::ids::{MachineTag, MemberId, PublicKey, SeatId};
use tallyguard_protocol::order::OrderRefused;
use tallyguard_protocol::token::Identity;

/// What attestation says of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub member: MemberId,
    pub machine: PublicKey,
    pub security_version: u32,
    pub signer_serial: u32,
}

impl Peer {
    pub(crate) fn new(node: &Identity) -> Self {
        Self {
            member: node.key.member_id(),
            machine: node.machine,
            security_version: node.manifest.security_version,
            signer_serial: node.signer_serial,
        }
    }

    /// A vacant seat's member is on no machine, so any joiner displaces it.
    pub(crate) fn vacant(member: MemberId) -> Self {
        Self { member, machine: PublicKey([0; 32]), security_version: 0, signer_serial: 0 }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub peer: Peer,
    pub seat: SeatId,
    /// The log index at which it became a member.
    pub admitted: u64,
}

/// One step of membership. The log holds at most one that is not yet applied.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Makes a stranger a learner.
    Admit {
        peer: Peer,
        seat: SeatId,
    },
    /// Drops a learner.
    Evict(MemberId),
    /// Enters joint consensus between the present voters and these.
    EnterJoint(BTreeSet<MemberId>),
    LeaveJoint,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub seats: BTreeMap<SeatId, Seat>,
    /// Seats that admit nobody, and give up their vote as soon as a spare can take it.
    pub retired: BTreeSet<SeatId>,
    pub members: BTreeMap<MemberId, Holder>,
    pub voters: BTreeSet<MemberId>,
    /// The old voters in a joint configuration; empty unless a change of voters is open.
    pub outgoing: BTreeSet<MemberId>,
    pub wanted_voters: u8,
    /// The one voter that may stop on purpose.
    pub permit: Option<MemberId>,
    /// The log index of the last [`Change`].
    pub changed: u64,
}

impl Membership {
    pub fn apply(&mut self, change: &Change, index: u64) {
        match *change {
            Change::Admit { peer, seat } => {
                self.members.insert(peer.member, Holder { peer, seat, admitted: index });
            }
            Change::Evict(member) => {
                self.members.remove(&member);
            }
            Change::EnterJoint(ref voters) => {
                self.outgoing = std::mem::replace(&mut self.voters, voters.clone())
            }
            Change::LeaveJoint => {
                for replaced in std::mem::take(&mut self.outgoing).difference(&self.voters) {
                    self.members.remove(replaced);
                }
                self.permit = self.permit.filter(|member| self.voters.contains(member));
            }
        }
        self.changed = index;
    }

    pub fn is_swapping(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn learners(&self) -> impl Iterator<Item = &Holder> {
        self.members.values().filter(|holder| !self.votes(holder.peer.member))
    }

    pub fn votes(&self, member: MemberId) -> bool {
        self.voters.contains(&member) || self.outgoing.contains(&member)
    }

    pub fn all_voters(&self) -> impl Iterator<Item = MemberId> {
        self.voters.union(&self.outgoing).copied()
    }

    /// Whether `agrees` holds for a majority of the voters, and in a change of voters of the
    /// outgoing ones too.
    pub fn has_majority(&self, agrees: impl Fn(MemberId) -> bool) -> bool {
        let carries = |voters: &BTreeSet<MemberId>| {
            2 * voters.iter().filter(|&&voter| agrees(voter)).count() > voters.len()
        };
        carries(&self.voters) && (self.outgoing.is_empty() || carries(&self.outgoing))
    }

    /// The highest `value` that a majority of each set of voters has reached.
    pub fn reached_by_majority<V: Copy + Default + Ord>(&self, value: impl Fn(MemberId) -> V) -> V {
        let is_reached = |&bar: &V| self.has_majority(|voter| value(voter) >= bar);
        self.all_voters().map(&value).filter(is_reached).max().unwrap_or_default()
    }

    pub fn voter_of(&self, seat: SeatId) -> Option<&Holder> {
        self.voters.iter().map(|member| &self.members[member]).find(|holder| holder.seat == seat)
    }

    /// Whether the seat's only vote is among the old voters of an open change.
    pub fn is_outgoing(&self, seat: SeatId) -> bool {
        self.voter_of(seat).is_none()
            && self.outgoing.iter().any(|it| self.members[it].seat == seat)
    }

    pub fn learner_of(&self, seat: SeatId) -> Option<&Holder> {
        self.learners().find(|holder| holder.seat == seat)
    }

    pub fn machine_of(&self, member: MemberId) -> MachineTag {
        MachineTag::new(self.members[&member].peer.machine)
    }

    pub fn seat_on(&self, machine: PublicKey) -> Option<SeatId> {
        self.seats.values().find(|seat| seat.machine == machine).map(|seat| seat.id)
    }

    pub fn is_held(&self, seat: SeatId) -> bool {
        self.members.values().any(|holder| holder.seat == seat)
    }

    /// Each set of voters that a decision needs a majority of.
    pub fn voter_sets(&self) -> impl Iterator<Item = &BTreeSet<MemberId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|voters| !voters.is_empty())
    }

    /// The same sets, with each voter's seat.
    pub fn seated_voter_sets(&self) -> impl Iterator<Item = Vec<Seated>> {
        let seated = |&member: &MemberId| Seated { seat: self.members[&member].seat, member };
        self.voter_sets().map(move |voters| voters.iter().map(seated).collect())
    }

    fn open_seats(&self) -> impl Iterator<Item = &Seat> {
        self.seats.values().filter(|seat| !self.retired.contains(&seat.id))
    }

    pub fn add_seat(&mut self, seat: &Seat) -> Result<(), OrderRefused> {
        let gone: Vec<SeatId> =
            self.retired.iter().copied().filter(|&id| !self.is_held(id)).collect();
        let kept = self.seats.values().filter(|seat| !gone.contains(&seat.id));
        check_seats(&kept.chain([seat]).collect::<Vec<_>>(), self.wanted_voters)?;
        self.seats.retain(|id, _| !gone.contains(id));
        self.retired.retain(|id| !gone.contains(id));
        self.seats.insert(seat.id, seat.clone());
        Ok(())
    }

    /// Adds a seat that the plan of a recovery has checked, in place of any with the same number.
    pub fn take_planned_seat(&mut self, seat: &Seat) {
        if self.seat_on(seat.machine) != Some(seat.id) {
            self.retired.remove(&seat.id);
            self.seats.insert(seat.id, seat.clone());
        }
    }

    pub fn retire_seat(&mut self, id: SeatId) -> Result<(), OrderRefused> {
        self.seats.get(&id).ok_or(OrderRefused::NoSuchSeat(id))?;
        check_seats(
            &self.open_seats().filter(|seat| seat.id != id).collect::<Vec<_>>(),
            self.wanted_voters,
        )?;
        self.retired.insert(id);
        Ok(())
    }

    pub fn want_voters(&mut self, voters: u8) -> Result<(), OrderRefused> {
        check_seats(&self.open_seats().collect::<Vec<_>>(), voters)?;
        self.wanted_voters = voters;
        Ok(())
    }

    /// `healthy` is what the leader saw when it proposed the order.
    pub fn permit_stop(&mut self, seat: SeatId, healthy: bool) -> Result<(), OrderRefused> {
        self.seats.get(&seat).ok_or(OrderRefused::NoSuchSeat(seat))?;
        let voter = self.voter_of(seat).ok_or(OrderRefused::NotAVoter(seat))?.peer.member;
        if let Some(permitted) = self.permit {
            return Err(OrderRefused::PermitOpen(self.members[&permitted].seat));
        }
        if !healthy || self.is_swapping() {
            return Err(OrderRefused::Unhealthy);
        }
        self.permit = Some(voter);
        Ok(())
    }
}
