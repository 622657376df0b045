//! Whose view of a cell to believe, when its nodes' views differ. A host can forge its node's view,
//! so nothing that lets people stop a node rests on fewer than a majority.

use super::link_faults::LinkFaults;
use super::unproved::Probe;
use crate::cell::Cell;
use crate::files::config::SeatConfig;
use std::collections::BTreeMap;
use tallyguard_protocol::cell::VOTER_COUNTS;
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_protocol::status::{CellView, Condition, NodeStatus, SeatState, SeatView};

/// What the nodes that hold the cell's state have said, by their seats.
pub(super) struct NodeViews<'a> {
    members: BTreeMap<SeatId, (&'a NodeStatus, &'a CellView)>,
    pub faults: LinkFaults,
    /// The most voters that any node claims, and that the cell could have.
    voters: usize,
}

impl<'a> NodeViews<'a> {
    pub fn new(cell: &Cell, id: Option<CellId>, probes: &'a [Probe]) -> Self {
        let member = |(seat, probe): (&SeatConfig, &'a Probe)| {
            let node = probe.as_ref().ok().filter(|node| id.is_some() && node.cell == id)?;
            Some((seat.id, (node, node.view.as_ref()?)))
        };
        let members: BTreeMap<_, _> = cell.seats.iter().zip(probes).filter_map(member).collect();
        let is_unreached = |seen: &&SeatView| {
            let running = members.get(&seen.seat.id).map(|(node, _)| node.member);
            seen.state == SeatState::Down && running.is_some() && running == seen.member
        };
        let unreached = members.iter().map(|(&seat, (_, view))| {
            (seat, view.seats.iter().filter(is_unreached).map(|seen| seen.seat.id).collect())
        });
        let voting = members.iter().filter(|(_, (node, _))| node.state == SeatState::Voter);
        let voting = voting.map(|(&seat, _)| seat).collect();
        let voters = members.values().map(|(_, view)| view.voters).max().unwrap_or(0);
        let voters = usize::from(voters).min(probes.len()).max(VOTER_COUNTS[0].into());
        let faults = LinkFaults::find(&unreached.collect(), &voting, voters);
        Self { faults, members, voters }
    }

    /// The nodes that are in touch with a majority.
    fn sound(&self) -> impl Iterator<Item = (SeatId, &'a NodeStatus, &'a CellView)> {
        let members = self.members.iter().map(|(&seat, &(node, view))| (seat, node, view));
        members.filter(|(seat, node, _)| {
            use Condition::{AwaitingActivation, DisksStalled, Open};
            matches!(node.condition, Open | DisksStalled | AwaitingActivation)
                && !self.faults.cut_off.contains(seat)
        })
    }

    /// The node that speaks for the cell, which is the leader if that is sound.
    pub fn witness(&self) -> Option<(&'a NodeStatus, &'a CellView)> {
        let rank = |(node, _): &(&NodeStatus, _)| {
            let backers = self.sound().filter(|(_, other, _)| other.term >= node.term).count();
            let (is_backed, leads) =
                (2 * backers > self.sound().count(), node.leader == Some(node.member));
            (node.leader.is_some(), is_backed, node.term, leads, node.applied)
        };
        self.sound().map(|(_, node, view)| (node, view)).max_by_key(rank)
    }

    /// How the witness sees `seat`, unless the link between them is bad and another node knows.
    pub fn seen(&self, seat: SeatId) -> Option<&'a SeatView> {
        let seen_in = |view: &'a CellView| view.seats.iter().find(|seen| seen.seat.id == seat);
        let seen = seen_in(self.witness()?.1)?;
        let others = self.sound().filter_map(|(_, _, view)| seen_in(view));
        let reached = others.filter(|it| it.state != SeatState::Down && it.member == seen.member);
        let is_beyond_a_bad_link =
            seen.state == SeatState::Down && !self.faults.lost_by(seat).is_empty();
        reached.last().filter(|_| is_beyond_a_bad_link).or(Some(seen))
    }

    /// The least of what the witness, a majority and each node with a bad link grant.
    pub fn failures_tolerated(&self) -> u8 {
        let ends = self.sound().filter(|&(seat, ..)| !self.faults.lost_by(seat).is_empty());
        let views = ends.map(|(_, _, view)| view).chain(self.witness().map(|(_, view)| view));
        let margins = views.map(|view| view.failures_tolerated);
        margins.fold(self.granted(|view| view.failures_tolerated), u8::min)
    }

    /// The highest value that a majority grants, both of the voters and of the sound nodes.
    pub fn granted<T: Ord + Default>(&self, value: impl Fn(&CellView) -> T) -> T {
        let mut values: Vec<T> = self.sound().map(|(_, _, view)| value(view)).collect();
        values.sort();
        let others = self.voters.max(values.len()) / 2;
        values.into_iter().nth_back(others).unwrap_or_default()
    }
}
