//! Which nodes a fault takes.

use super::OwnMesh;
use super::faults::POLL;
use crate::site;
use crate::workload::{Target, Workload};
use rand::seq::SliceRandom;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};
use tallyguard_protocol::status::{NodeStatus, SeatState};

/// How long a fault that wants the leader waits for there to be one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The fault that chooses: its number in the workload, and the cell that it names.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub workload: &'a Workload,
    pub number: usize,
    pub cell: Option<usize>,
}

/// Nodes that a fault holds, until this is dropped.
pub struct Victims<'a> {
    pub nodes: Vec<usize>,
    mesh: &'a OwnMesh,
}

impl Drop for Victims<'_> {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|&node| self.mesh.holds()[node] -= 1);
    }
}

impl OwnMesh {
    pub(super) fn choose(
        &self,
        scope: Scope,
        (target, count): (Target, usize),
        spared: &[usize],
    ) -> Victims<'_> {
        let mut shuffled = self.shuffled_nodes(scope, "nodes");
        shuffled.retain(|node| !spared.contains(node));
        match target {
            Target::Number(first) => self.hold(
                (first..first + count).map(|number| self.index_of(scope, number)),
                count,
                true,
            ),
            Target::Any => self.hold(shuffled, count, false),
            Target::Leader | Target::Follower => {
                let (leader, voters) = self.free_leader_and_voters(scope.cell.unwrap_or(0));
                shuffled.retain(|&node| voters.contains(&node) && Some(node) != leader);
                let leader = leader.filter(|_| target == Target::Leader);
                self.hold(leader.into_iter().chain(shuffled), count, false)
            }
        }
    }

    pub(super) fn nodes_in(&self, scope: Scope) -> Vec<usize> {
        let is_in =
            |&node: &usize| scope.cell.is_none_or(|it| it == self.hostile.nodes()[node].cell);
        (0..self.numbers.len()).filter(is_in).collect()
    }

    pub(super) fn shuffled_nodes(&self, scope: Scope, purpose: &str) -> Vec<usize> {
        let mut nodes = self.nodes_in(scope);
        nodes.shuffle(&mut scope.workload.rng(purpose, scope.number));
        nodes
    }

    /// The node with this number in the workload, or in the cell. Numbers past the last wrap round.
    pub(super) fn index_of(&self, scope: Scope, number: usize) -> usize {
        let numbers = scope.workload.mesh.nodes_of(scope.cell);
        let number = numbers[number % numbers.len()];
        self.numbers.iter().position(|&it| it == number).expect("every number has a node")
    }

    pub(super) fn numbers_of(&self, nodes: &[usize]) -> Vec<usize> {
        nodes.iter().map(|&node| self.numbers[node]).collect()
    }

    /// Whether or not a fault holds it.
    pub(super) fn leader_of(&self, cell: usize) -> Option<usize> {
        self.free_leader_and_voters(cell).0.or_else(|| {
            let (nodes, statuses) = self.statuses(cell, |_| true);
            site::leader_among(&statuses).map(|at| nodes[at])
        })
    }

    /// As the nodes that no fault holds see them.
    fn free_leader_and_voters(&self, cell: usize) -> (Option<usize>, Vec<usize>) {
        let began = Instant::now();
        loop {
            let (free, statuses) = self.statuses(cell, |node| !self.is_held(node));
            let leader = site::leader_among(&statuses).map(|at| free[at]);
            // A leader that another fault holds, as a slow disk may, is known but passed over.
            let is_led = statuses.iter().flatten().all(|status| status.leader.is_some());
            if leader.is_some() || is_led || began.elapsed() > ELECTION_TIMEOUT {
                let votes = |at: &usize| {
                    statuses[*at].as_ref().is_some_and(|it| it.state == SeatState::Voter)
                };
                return (leader, (0..free.len()).filter(votes).map(|at| free[at]).collect());
            }
            std::thread::sleep(POLL);
        }
    }

    /// The cell's nodes that are `wanted`, and what each says of itself.
    fn statuses(
        &self,
        cell: usize,
        wanted: impl Fn(usize) -> bool,
    ) -> (Vec<usize>, Vec<Option<NodeStatus>>) {
        let is_asked = |&node: &usize| self.hostile.nodes()[node].cell == cell && wanted(node);
        let nodes: Vec<usize> = (0..self.numbers.len()).filter(is_asked).collect();
        let addresses: Vec<String> = nodes.iter().map(|&node| self.address(node)).collect();
        (nodes, site::statuses(&addresses))
    }

    /// Takes the first `count` candidates. Unless `regardless`, it passes over those that are held.
    pub(super) fn hold(
        &self,
        candidates: impl IntoIterator<Item = usize>,
        count: usize,
        regardless: bool,
    ) -> Victims<'_> {
        let mut holds = self.holds();
        let free = candidates.into_iter().filter(|&node| regardless || holds[node] == 0);
        let nodes: Vec<usize> = free.take(count).collect();
        nodes.iter().for_each(|&node| holds[node] += 1);
        Victims { nodes, mesh: self }
    }

    pub(super) fn is_held(&self, node: usize) -> bool {
        self.holds()[node] > 0
    }

    fn holds(&self) -> MutexGuard<'_, Vec<usize>> {
        self.holds.lock().expect("no holder of the lock panics")
    }
}
