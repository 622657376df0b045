//! Cuts every node's power in each state, and recovers by the real bootstrap node from each set of
//! logs.

use super::interned::Id;
use super::logs::member;
use super::promises::{Broken, ensure, follows, last_writer};
use super::scenario::Node;
use super::world::{Model, World, subsets};
use crate::bootstrap_node::Bootstrapper;
use crate::state::{Row, StateMachine};
use foldhash::{HashMap, HashSet};
use tallyguard_protocol::keys::{CellSecret, Secret};
use tallyguard_protocol::record::{Record, VolumeState};

#[derive(Default)]
pub struct Recoveries {
    /// By the chosen log's state machine, and the tips of each log in the order that they arrive.
    outcomes: HashMap<(Id, Vec<Id>), Row>,
    /// Many states differ only in what no disk holds.
    passed: HashSet<u64>,
}

impl Model {
    pub fn check_recoveries(&mut self, world: &World) -> Result<(), Broken> {
        let disks: Vec<_> =
            world.nodes.iter().map(|node| (node.memory.tips, node.applied, node.stored)).collect();
        if !self.recoveries.passed.insert(super::search::hash((
            &world.logs,
            disks,
            world.history.shown,
        ))) {
            return Ok(());
        }
        for cell in 0..world.logs.len() {
            self.check_honest_majorities(world, cell)?;
            self.check_one_honest_holder(world, cell)?;
        }
        Ok(())
    }

    /// Raft ensures that the most advanced of a majority's logs has every committed entry.
    fn check_honest_majorities(&mut self, world: &World, cell: usize) -> Result<(), Broken> {
        let (end, shown) = (world.ends()[cell], world.history.shown);
        let row = self.logs.state_machine(end).row(self.logs.volume).clone();
        let nodes: Vec<Node> = self.scenario.nodes_of(cell).collect();
        for read in subsets(&nodes) {
            let membership = &self.logs.state_machine(end).state().membership;
            if !membership.has_majority(|voter| read.iter().any(|&node| member(node) == voter)) {
                continue;
            }
            match (row.volume_state, self.recover(world, end, &read).volume_state) {
                (VolumeState::Live(committed), VolumeState::Live(found)) => {
                    ensure(follows(found.digest, shown.digest), Broken::LostWrite)?;
                    let is_final = committed.owner.is_none()
                        || world.history.owner_is_retired(cell, row.volume_state, self);
                    let stays = found.digest == committed.digest;
                    ensure(stays || !is_final, Broken::RetiredWriteLanded)?;
                }
                (VolumeState::Live(_), _) => return Err(Broken::LostWrite),
                (committed, found) => ensure(found == committed, Broken::TwoCellsAnswer)?,
            }
        }
        let lacks_a_write =
            |sent: &Record| sent.moves > shown.ballot.moves && !follows(sent.digest, shown.digest);
        ensure(!row.exported.as_deref().is_some_and(lacks_a_write), Broken::LostWrite)
    }

    /// The other hosts cut their logs anywhere, so the chosen log may end where this holder's does.
    fn check_one_honest_holder(&mut self, world: &World, cell: usize) -> Result<(), Broken> {
        let (nodes, shown) = (self.scenario.nodes_of(cell), world.history.shown);
        for holder in nodes.clone().filter(|&node| world.nodes[node].stored >= Some(shown)) {
            let others: Vec<Node> = nodes.clone().filter(|&node| node != holder).collect();
            for &chosen in &world.logs[cell][world.nodes[holder].applied..] {
                for others in subsets(&others) {
                    for read in [[&[holder], &others[..]], [&others[..], &[holder]]] {
                        let row = self.recover(world, chosen, &read.concat());
                        ensure(self.guards_its_head(&row), Broken::GuardsLost)?;
                        let keeps_it = match row.volume_state {
                            VolumeState::Live(found) => follows(found.digest, shown.digest),
                            VolumeState::Moved { moves, .. } => moves > shown.ballot.moves,
                            found => found == VolumeState::Destroyed,
                        };
                        ensure(keeps_it, Broken::LostDespiteHonestHolder)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn guards_its_head(&self, row: &Row) -> bool {
        let VolumeState::Live(head) = row.volume_state else { return true };
        let writer = self.logs.caller(last_writer(head.digest), 0);
        head.security_version >= writer.sender.security_version
            && row.binding.program == Some(writer.program)
    }

    fn recover(&mut self, world: &World, chosen: Id, read: &[Node]) -> Row {
        let tips = read.iter().map(|&node| world.nodes[node].memory.tips).collect();
        let row = self.recoveries.outcomes.entry((chosen, tips)).or_insert_with_key(|(_, tips)| {
            let logs = (0..).map(member).zip(tips.iter().map(|&tips| &self.voters.tips[tips]));
            let mut bootstrap_node = Bootstrapper::new(
                CellSecret::new(Secret::from_bytes([0; 32])),
                self.logs.state_machine(chosen).clone(),
                1,
                Default::default(),
                Vec::new(),
                logs.clone().map(|(holder, tips)| (holder, tips.hash())).collect(),
            );
            logs.for_each(|(holder, tips)| {
                bootstrap_node.take_tips(holder, std::slice::from_ref(tips))
            });
            StateMachine::new(bootstrap_node.first_state().1).row(self.logs.volume).clone()
        });
        row.clone()
    }
}
