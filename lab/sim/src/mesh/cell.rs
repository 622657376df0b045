//! A cell as only the simulator can see it: who is really alive, and what that leaves possible.

use super::{Cut, Forgery, HiddenCommit, NodeId, Process};
use crate::keys;
use crate::operator::Office;
use crate::parking::KeeperId;
use crate::plan::Plan;
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_protocol::cell::{Origin, Seated};
use tallyguard_protocol::founding::{Charter, LogSummary};
use tallyguard_protocol::ids::{MemberId, Route};
use tallyguard_protocol::parking::RollAnswer;
use tallyguard_protocol::status::{CellView, SeatState, SeatView};

/// A machine of a cell. Its number is also its seat's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub cell: usize,
    pub machine: usize,
}

#[derive(Debug, Clone, Default)]
pub struct Machine {
    pub launches: usize,
    /// The operator has switched it off and struck it from the config. Somebody still has its disk.
    pub is_retired: bool,
    /// Its supervisor starts nothing before this.
    pub down_until: Duration,
    pub stalled_until: Duration,
    pub full_until: Duration,
    /// About how long its syncs take, in place of the plan's time.
    pub slow_sync: Option<Duration>,
    /// How long each read of a parked log takes, if a test has fixed that.
    pub log_read: Option<Duration>,
    /// Until this, its node gets nothing of the log from any peer but the leader.
    pub unhelped_until: Duration,
    /// Until this, its node's submissions are lost.
    pub unsubmitted_until: Duration,
    /// What its host adds to the time that a message takes to each other machine, and from it.
    pub link_delays: BTreeMap<usize, [Duration; 2]>,
    pub hidden_commit: Option<HiddenCommit>,
    pub is_hidden_from_relays: bool,
    pub forgery: Option<Forgery>,
    /// The one that its host shows to nodes.
    pub keeper: Option<KeeperId>,
    /// Until this, its host holds all that nodes and keepers send each other.
    pub keeper_withheld_until: Duration,
    /// Until this, its host shows a resuming launch an old disk.
    pub bad_disk_until: Duration,
}

pub struct Cell {
    pub origin: Origin,
    pub route: Route,
    /// The one that the hosts have been given. None until the founding has opened.
    pub charter: Option<Charter>,
    pub current_since: Duration,
    /// From the signing of each plan until some successor became current.
    pub recoveries: Vec<std::ops::Range<Duration>>,
    /// When a leader was last cut off with many uncommitted entries. Hosts have kept those disks.
    pub leader_deposed_at: Option<Duration>,
    pub office: Office,
    pub machines: Vec<Machine>,
    /// From one machine to another.
    pub cuts: BTreeMap<(usize, usize), Cut>,
    /// The operator is founding or recovering it, and supervisors stand back.
    pub in_operators_hands: bool,
    /// The lowest number of voters that it has ever been told to have.
    pub fewest_voters: u8,
    /// The number that it must come to have, unless an order that may yet land leaves that open.
    pub wanted_voters: Option<u8>,
    /// Machines that have lost a node since the cell was last seen whole.
    pub wounded: BTreeSet<usize>,
    /// Not all of those nodes have parked.
    pub has_lost_a_member: bool,
    /// The first answer to a roll call that a thief has had from each member.
    pub stolen_answers: BTreeMap<MemberId, RollAnswer>,
    /// So many members are dead that this identity must never answer again.
    pub doomed: bool,
    /// This identity has answered somebody.
    pub has_served: bool,
}

impl Cell {
    pub fn new(number: usize, plan: &Plan) -> Self {
        let rules = keys::rules(number, plan.voters, plan.spares);
        Self {
            origin: rules.origin(),
            route: rules.lineage().route(),
            charter: None,
            current_since: Duration::ZERO,
            recoveries: Vec::new(),
            leader_deposed_at: None,
            office: Office::new(&rules),
            machines: vec![Machine::default(); rules.seats.len()],
            cuts: BTreeMap::new(),
            in_operators_hands: true,
            fewest_voters: plan.voters,
            wanted_voters: Some(plan.voters),
            wounded: BTreeSet::new(),
            has_lost_a_member: false,
            stolen_answers: BTreeMap::new(),
            doomed: false,
            has_served: false,
        }
    }

    pub fn charter(&self) -> &Charter {
        self.charter.as_ref().expect("the cell has been founded")
    }

    pub fn majority(&self) -> usize {
        usize::from(self.fewest_voters) / 2 + 1
    }

    pub fn wound(&mut self, machine: usize) {
        self.wounded.insert(machine);
        self.has_lost_a_member = true;
    }

    /// Whether it keeps a majority even if `machine` loses its node too.
    pub fn can_bear(&self, machine: usize) -> bool {
        self.wounded.len() + usize::from(!self.wounded.contains(&machine)) < self.majority()
    }
}

impl World {
    pub fn machine(&mut self, place: Place) -> &mut Machine {
        &mut self.cells[place.cell].machines[place.machine]
    }

    pub fn add_machine(&mut self, cell: usize) -> Place {
        let place = Place { cell, machine: self.cells[cell].machines.len() };
        self.cells[cell].machines.push(Machine::default());
        self.supervise(place);
        self.reconfigure_relays();
        place
    }

    /// The machines that the operator's config lists.
    pub fn places(&self, cell: usize) -> impl Iterator<Item = Place> + use<> {
        self.machines_where(cell, |machine| !machine.is_retired).into_iter()
    }

    pub fn machines_where(&self, cell: usize, test: impl Fn(&Machine) -> bool) -> Vec<Place> {
        let machines = self.cells[cell].machines.iter().enumerate();
        machines.filter(|(_, it)| test(it)).map(|(machine, _)| Place { cell, machine }).collect()
    }

    /// The cell's running nodes, without those that were left behind.
    pub fn live(&self, cell: usize) -> impl Iterator<Item = (NodeId, &Process)> {
        self.running_nodes(cell).filter(|(_, node)| !node.is_abandoned)
    }

    pub fn running_nodes(&self, cell: usize) -> impl Iterator<Item = (NodeId, &Process)> {
        let nodes = self.nodes.iter().enumerate();
        nodes.filter(move |(_, node)| node.place.cell == cell && node.is_alive())
    }

    pub fn live_ids(&self, cell: usize) -> Vec<NodeId> {
        self.live(cell).map(|(id, _)| id).collect()
    }

    /// Of the nodes that say they lead, the one with the highest term.
    pub fn leader(&self, cell: usize) -> Option<NodeId> {
        let leaders = self.live(cell).filter(|(_, node)| node.leads.is_some());
        leaders.max_by_key(|(_, node)| node.leads).map(|(id, _)| id)
    }

    pub fn view(&self, cell: usize) -> Option<CellView> {
        self.nodes[self.leader(cell)?].status()?.view
    }

    /// Whether the leader finds every seat filled and well, and nothing is about to prove it wrong.
    pub fn is_whole(&self, cell: usize) -> bool {
        let is_filled = |seat: &SeatView| {
            matches!(seat.state, SeatState::Voter | SeatState::Spare)
                && seat.member.is_some_and(|member| self.is_alive(cell, member))
        };
        self.live(cell).all(|(_, node)| node.untold == 0)
            && self.view(cell).is_some_and(|view| view.healthy && view.seats.iter().all(is_filled))
            && matches!(&self.voter_sets(cell)[..], [voters] if voters.iter().all(|voter| self.is_alive(cell, voter.member)))
    }

    pub fn forget_old_wounds(&mut self, cell: usize) {
        let may_get_a_vote = || self.plan.parking.is_some() && self.has_a_dead_member(cell);
        if self.is_whole(cell) && !may_get_a_vote() {
            self.cells[cell].wounded.clear();
            self.cells[cell].has_lost_a_member = false;
        }
    }

    /// A view hides a joiner on a voter's seat. One that has just died may still be given the vote.
    pub fn has_a_dead_member(&self, cell: usize) -> bool {
        let mut members =
            self.leader(cell).into_iter().flat_map(|id| self.nodes[id].running().members());
        members.any(|member| !self.is_alive(cell, member))
    }

    /// Whether half of some set of voters is dead or revoked. Only then may a cell stay closed.
    /// A learner may know that a set no longer counts, but it cannot tell the voters so.
    pub fn has_lost_majority(&self, cell: usize) -> bool {
        let holders = self.holders(cell);
        let logs = Vec::from_iter(holders.iter().filter_map(|&id| self.summary_of(id)));
        let details = logs.iter().filter_map(|log| log.detail.clone());
        let revoked: BTreeSet<_> = details.flat_map(|detail| detail.revoked).collect();
        let is_alive = |voter: &&Seated| {
            holders.iter().any(|&id| self.nodes[id].member() == voter.member)
                && !revoked.contains(&voter.seat)
        };
        let votes = |log: &&LogSummary| {
            log.voter_sets.iter().flatten().any(|voter| voter.member == log.position.member)
        };
        let can_elect = |voter_sets: Vec<Vec<Seated>>| {
            let elects = |half: &Vec<Seated>| 2 * half.iter().filter(is_alive).count() > half.len();
            !voter_sets.is_empty() && voter_sets.iter().all(elects)
        };
        !can_elect(furthest_voter_sets(logs.iter()))
            || !can_elect(furthest_voter_sets(logs.iter().filter(votes)))
    }

    fn is_alive(&self, cell: usize, member: MemberId) -> bool {
        self.live(cell).any(|(_, node)| node.member() == member)
    }

    /// The live nodes, and the last to write for each member that could resume or just has.
    fn holders(&self, cell: usize) -> Vec<NodeId> {
        let its = &self.cells[cell];
        let supervised = self.places(cell).filter(|_| !its.in_operators_hands);
        let shown = supervised.filter_map(|place| its.machines[place.machine].keeper);
        let batons = shown.flat_map(|keeper| self.keepers[keeper].batons_of(its.charter().id()));
        let resuming = self.live(cell).filter_map(|(_, node)| node.running().resumed_from());
        let members = BTreeSet::from_iter(batons.chain(resuming).map(|parked| parked.member));
        let last_writer = |&member: &MemberId| {
            self.nodes.iter().rposition(|node| node.member() == member && node.log.records() > 0)
        };
        members.iter().filter_map(last_writer).chain(self.live_ids(cell)).collect()
    }

    fn summary_of(&self, id: NodeId) -> Option<LogSummary> {
        Some(self.nodes[id].log.in_memory()?.summary().clone())
    }

    /// The sets of voters that an election needs, by the furthest live log.
    fn voter_sets(&self, cell: usize) -> Vec<Vec<Seated>> {
        let logs = Vec::from_iter(self.live(cell).filter_map(|(id, _)| self.summary_of(id)));
        furthest_voter_sets(logs.iter())
    }

    pub fn review_doom(&mut self, cell: usize) {
        if !self.cells[cell].in_operators_hands {
            self.cells[cell].doomed |= self.is_doomed(cell);
        }
    }

    /// Whether too few machines hold a member for any set of voters to have a majority again.
    pub fn is_doomed(&self, cell: usize) -> bool {
        let founders = &self.cells[cell].charter().body.founders;
        let members = self.live(cell).map(|(_, node)| node).filter(|node| {
            node.sessions.is_some()
                || node.was_given_baton
                || founders.iter().any(|founder| founder.member == node.peer.member)
        });
        let identity = self.cells[cell].charter().id();
        let keepers = self.keepers.iter().filter(|it| !it.batons_of(identity).is_empty());
        let places = members.map(|node| node.place).chain(keepers.map(|keeper| keeper.place));
        BTreeSet::from_iter(places.map(|place| place.machine)).len() < self.cells[cell].majority()
    }
}

fn furthest_voter_sets<'a>(logs: impl Iterator<Item = &'a LogSummary>) -> Vec<Vec<Seated>> {
    let furthest = logs.max_by_key(|log| (log.position.rank(), log.position.committed));
    furthest.map(|log| log.voter_sets.clone()).unwrap_or_default()
}
