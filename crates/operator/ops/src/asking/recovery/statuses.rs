//! What the seats say of their own nodes. Any one host can lie.

use crate::asking::inquiry::{Replies, ask_all_until, ask_for_statuses, with_grace};
use crate::asking::latest;
use crate::asking::seat_line::SeatLine;
use crate::asking::unlisted::UnlistedSeats;
use crate::asking::voter_count::{VoterCount, is_replaced};
use crate::cell::Cell;
use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use crate::unavailable;
use crate::waiting::{in_parallel, retry};
use anyhow::{Result, bail};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::{CellId, MemberId, SeatId};
use tallyguard_protocol::parking::PARKING_LEVEL;
use tallyguard_protocol::status::{Condition, NodeStatus, SeatState};

/// How long a node is given to say what it is.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a halt waits for the other seats, if most have shown the state. A status can take half of it.
pub(super) const STRAGGLERS: Duration = Duration::from_secs(1);

pub(crate) struct Statuses {
    nodes: Vec<(SeatId, NodeStatus)>,
    /// The seats that neither answered nor refused in time.
    dark: Vec<SeatId>,
}

impl Statuses {
    /// It does not wait out the seats in `without`, nor those that most voters see as down.
    pub fn ask(cell: &Cell, without: &[SeatId]) -> Self {
        Self::ask_all_but(cell, without, ANSWER_TIMEOUT)
    }

    fn ask_all_but(cell: &Cell, without: &[SeatId], timeout: Duration) -> Self {
        let lines = Vec::from_iter(cell.seats.iter().map(SeatLine::open));
        let replies = ask_for_statuses(cell, &lines, timeout, |seat| without.contains(&seat));
        Self::of(cell.seats.iter().zip(replies).collect())
    }

    /// Any seat may hold the only memory of a write, so each gets all of `timeout`, unless most of
    /// them have the state.
    pub(super) fn ask_before_a_halt(cell: &Cell, timeout: Duration) -> Self {
        let is_enough = with_grace(STRAGGLERS, |replies| {
            let has_state =
                |reply: &_| matches!(reply, AdminReply::Status(node) if node.view.is_some());
            Hearsay::majority(replies.iter().flatten(), replies.len(), has_state)
        });
        Self::of(ask_all_until(cell, &AdminRequest::Status, timeout, is_enough))
    }

    /// Sends `request` to every seat, and does not wait again for those that were dark.
    pub(super) fn ask_next<'a>(
        &self,
        cell: &'a Cell,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Vec<(&'a SeatConfig, Hearsay)> {
        let is_enough = with_grace(latest::STRAGGLERS, |replies: &Replies| {
            let mut awaited = cell.seats.iter().zip(replies).filter(|(_, reply)| reply.is_none());
            awaited.all(|(seat, _)| self.dark.contains(&seat.id))
        });
        ask_all_until(cell, request, timeout, is_enough)
    }

    /// For a caller that must not take even one slow node for one that has gone.
    pub fn ask_patiently(cell: &Cell, without: &[SeatId]) -> Self {
        Self::ask_all_but(cell, without, latest::SLOW_LINK)
    }

    /// For a caller that must not take a slow cell for one that is down.
    pub fn ask_even_if_slow(cell: &Cell) -> Self {
        Self::ask_within(cell, latest::SLOW_LINK)
    }

    /// Silent seats get all of `timeout` only if they could be a majority.
    pub fn ask_within(cell: &Cell, timeout: Duration) -> Self {
        Self::of(latest::ask_even_if_slow(cell, &AdminRequest::Status, timeout, |_| false))
    }

    fn of(replies: Vec<(&SeatConfig, Hearsay)>) -> Self {
        let status = |(seat, reply): (&SeatConfig, Hearsay)| match reply
            .believe_because("one seat's word only suggests a step, or has a command run again")
        {
            Ok(AdminReply::Status(status)) => Some((seat.id, (**status).clone())),
            _ => None,
        };
        let dark = replies.iter().filter(|(_, reply)| reply.timed_out()).map(|(seat, _)| seat.id);
        Self { dark: dark.collect(), nodes: replies.into_iter().filter_map(status).collect() }
    }

    /// Only a node with no vote can be waiting to resume one. It may just have started, so its keeper
    /// is given `patience`.
    pub fn with_parking(mut self, cell: &Cell, patience: Duration) -> Self {
        let unseated = self
            .nodes
            .iter_mut()
            .filter(|(_, node)| node.state != SeatState::Voter || node.view.is_none());
        in_parallel(unseated, |(seat, node)| {
            let line = SeatLine::open(cell.seat(*seat)?);
            retry(patience, || {
                line.ask_about_parking(node, STRAGGLERS);
                match node.awaits_its_keeper() {
                    true => Err(unavailable!("its keeper is silent")),
                    false => Ok(()),
                }
            })
        });
        self
    }

    pub(super) fn awaiting_their_keepers(&self) -> Vec<SeatId> {
        self.seats_that(NodeStatus::awaits_its_keeper)
    }

    /// The seats whose nodes know what their keepers hold.
    pub(super) fn sure_of_their_keepers(&self) -> Vec<SeatId> {
        self.seats_that(|node| node.keeper.is_some() && !node.awaits_its_keeper())
    }

    pub(super) fn parked(&self) -> Vec<SeatId> {
        self.seats_that(|node| node.parked().is_some())
    }

    pub(super) fn parked_without_a_node(&self, cell: &Cell) -> Vec<SeatId> {
        let answered = self.answered();
        let others = cell.seats.iter().filter(|seat| !answered.contains(&seat.id));
        let ask = |seat: &SeatConfig| {
            SeatLine::open(seat).shows_a_parked_member(ANSWER_TIMEOUT).then_some(seat.id)
        };
        in_parallel(others, ask).into_iter().flatten().collect()
    }

    /// Whether a seat with no node may have a parked member.
    pub(super) fn may_park(&self) -> bool {
        let mut levels = self.nodes.iter().filter_map(|(_, node)| Some(node.view.as_ref()?.level));
        levels.any(|level| level >= PARKING_LEVEL)
    }

    /// A recovery would end a cell that needs only sound nodes and disks.
    pub fn check_cannot_resume(&self, cell: &Cell) -> Result<()> {
        let votes = |it: &NodeStatus| {
            it.state == SeatState::Voter
                && !is_replaced(it, self.nodes.iter().map(|(_, node)| node))
        };
        let (parked, running) = (self.parked(), self.seats_that(votes));
        let voters = self.voters(cell);
        if !parked.is_empty() && 2 * (parked.len() + running.len()) > voters.shown {
            bail!(
                "cell {} can resume with no recovery: seats {parked:?} say that they are parked, and \
                 with the voters that run they are a majority. Mend what `tallyguard status` names, \
                 and restart no keeper. If that cannot be done, add --cannot-resume",
                cell.name
            );
        }
        let unsure = self.awaiting_their_keepers();
        if !unsure.is_empty() && 2 * (unsure.len() + parked.len() + running.len()) > voters.least {
            return Err(unavailable!(
                "cell {} may yet resume with no recovery: the keepers of seats {unsure:?} have not \
                 answered, and may hold parked voters. Find out what holds them up, or whether they \
                 have other data directories than their nodes, and restart no keeper. \
                 If they cannot be brought to answer, add --cannot-resume",
                cell.name
            ));
        }
        Ok(())
    }

    fn seats_that(&self, test: impl Fn(&NodeStatus) -> bool) -> Vec<SeatId> {
        self.nodes.iter().filter(|(_, node)| test(node)).map(|&(seat, _)| seat).collect()
    }

    pub fn runs(&self, member: MemberId) -> bool {
        self.nodes.iter().any(|(_, node)| node.member == member)
    }

    /// A node that cannot follow its data path has not seen what that leads to.
    pub fn runs_on_its_disk(&self, member: MemberId) -> bool {
        let is_astray = |node: &NodeStatus| node.disk == Some(DiskFault::Lost);
        self.nodes.iter().any(|(_, node)| node.member == member && !is_astray(node))
    }

    pub(super) fn answered(&self) -> Vec<SeatId> {
        self.seats_that(|_| true)
    }

    /// The seats whose nodes hold the state of `identity`.
    pub fn members_of(&self, identity: CellId) -> Vec<SeatId> {
        self.seats_that(|node| node.cell == Some(identity) && node.view.is_some())
    }

    /// The seats whose nodes hold the state of no identity.
    pub(super) fn without_state(&self) -> Vec<SeatId> {
        self.seats_that(|node| node.view.is_none())
    }

    pub fn awaiting_activation(&self, identity: CellId) -> Vec<SeatId> {
        self.seats_that(|node| {
            node.cell == Some(identity) && node.condition == Condition::AwaitingActivation
        })
    }

    pub fn linked_to_a_majority(&self) -> Vec<SeatId> {
        use Condition::{AwaitingActivation, DisksStalled, Open};
        self.seats_that(|node| {
            node.view.is_some()
                && matches!(node.condition, Open | DisksStalled | AwaitingActivation)
        })
    }

    pub(super) fn unlisted(&self, cell: &Cell, identity: CellId) -> UnlistedSeats {
        UnlistedSeats::shown_by(cell, Some(identity), self.nodes.iter().map(|(_, node)| node))
    }

    pub(super) fn voters(&self, cell: &Cell) -> VoterCount {
        VoterCount::of(cell, self.nodes.iter().map(|(_, node)| node))
    }

    /// A cell that is linked and commits nothing resumes by itself, and its disks may hold nothing.
    pub fn check_majority_is_lost(&self, cell: &Cell) -> Result<()> {
        let linked = self.linked_to_a_majority();
        if 2 * linked.len() > cell.seats.len() {
            bail!(
                "cell {} has not lost its majority: seats {linked:?} say that they have links to \
                 one. Stop no node, since its memory may be the only copy of the state. Mend what \
                 `tallyguard status` names, such as the disks, and the cell resumes",
                cell.name
            );
        }
        Ok(())
    }
}
