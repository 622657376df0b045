//! Enough nodes must have synced what an answer shows.

use super::records::{Rank, Shown};
use crate::mesh::NodeId;
use crate::world::{Checked, World};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_node_core::{LogRecord, ReplayedLog};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{CellId, MemberId, VolumeId};
use tallyguard_protocol::record::VolumeState;

type Voters = BTreeSet<MemberId>;

#[derive(Default)]
pub struct Syncs {
    /// The highest advance that each member has synced for a round.
    tips: BTreeMap<(MemberId, VolumeId), Rank>,
    /// For each identity, the last entry that any member has applied, and its sets of voters.
    committed: BTreeMap<CellId, (u64, Vec<Voters>)>,
}

impl World {
    pub fn audit_sync(&mut self, id: NodeId, record: &LogRecord) {
        for &(volume, tip) in record.advances() {
            let held = self.audit.syncs.tips.entry((self.nodes[id].member(), volume));
            let held = held.or_default();
            *held = Rank(tip.ballot.moves, tip.counter).max(*held);
        }
    }

    /// Call after each poll, before the node's outputs are carried out.
    pub fn audit_progress(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let (Some(identity), Some(core)) = (node.identity, &node.core) else { return };
        let (index, voter_sets) = self.audit.syncs.committed.entry(identity).or_default();
        if core.last_applied().1 > *index {
            *index = core.last_applied().1;
            if !core.voter_sets().eq(voter_sets.iter()) {
                let earlier = std::mem::replace(voter_sets, core.voter_sets().cloned().collect());
                if !earlier.is_empty() {
                    self.audit_new_voters(id);
                }
            }
        }
    }

    /// A change of voters must leave each acked write as safe as it was at its ack.
    fn audit_new_voters(&mut self, id: NodeId) {
        let cell = self.nodes[id].place.cell;
        if self.nodes[id].identity != self.cells[cell].charter.as_ref().map(Charter::id) {
            return;
        }
        let is_at_risk = |&(&volume, shown): &(&usize, &Shown)| {
            let rank = shown.known.rank;
            shown.homes.get(&rank.0) == Some(&cell)
                && self.check_durability(id, volume, rank).is_err()
        };
        if let Some((volume, _)) = self.audit.volumes.iter().find(is_at_risk) {
            self.violate(format!("node {id}, volume {volume}: too few new voters hold its head"));
        }
    }

    /// Whether the cell has committed a change of voters that the node has not applied.
    pub(super) fn has_old_voters(&self, id: NodeId) -> bool {
        !self.nodes[id].running().voter_sets().eq(self.latest_voter_sets(id))
    }

    /// An ack needs a majority of each of its coordinator's sets of voters to have synced that
    /// advance or a higher one, unless the log has it already.
    pub(super) fn check_acceptances(
        &self,
        id: NodeId,
        volume: usize,
        acked: VolumeState,
    ) -> Checked {
        let (node, volume, rank) = (&self.nodes[id], self.volumes[volume].id, Rank::of(acked));
        let is_accepted = |voters| self.majority_holds(voters, volume, rank);
        let has_entry = |log: ReplayedLog| Rank::of(log.logged_volume_state(volume)) >= rank;
        let is_logged = || node.log.in_memory().is_some_and(has_entry);
        // A node whose disk is full applies entries that only the other voters' logs show.
        let is_logged_by_others = || {
            let synced = |voters| is_majority(voters, |member| self.logs_of(member).any(has_entry));
            node.log.has_lost_writes()
                && node
                    .running()
                    .applied_volume_state(volume)
                    .is_some_and(|it| Rank::of(it) >= rank)
                && node.running().voter_sets().any(synced)
        };
        if node.running().voter_sets().all(is_accepted) || is_logged() || is_logged_by_others() {
            return Ok(());
        }
        Err(format!("an ack of {rank:?} before a majority of each set of voters had synced it"))
    }

    /// However far the node lags, every quorum of the cell's latest voters must include one whose
    /// disk shows `rank`. A quorum needs a majority of each set, so one set's is enough here.
    pub(super) fn check_durability(&self, id: NodeId, volume: usize, rank: Rank) -> Checked {
        let volume = self.volumes[volume].id;
        if self.latest_voter_sets(id).any(|voters| self.majority_holds(voters, volume, rank)) {
            return Ok(());
        }
        Err(format!("an answer of {rank:?} before a majority of the latest voters had synced it"))
    }

    fn majority_holds(&self, voters: &Voters, volume: VolumeId, rank: Rank) -> bool {
        let tips = &self.audit.syncs.tips;
        let has_tip = |member| tips.get(&(member, volume)).is_some_and(|&held| held >= rank);
        // What is in an entry or a checkpoint takes a replay to find.
        let holds = |member| {
            let mut logs = self.logs_of(member);
            has_tip(member) || logs.any(|log| Rank::of(log.volume_state(volume)) >= rank)
        };
        is_majority(voters, has_tip) || is_majority(voters, holds)
    }

    /// What the member has synced.
    fn logs_of(&self, member: MemberId) -> impl Iterator<Item = ReplayedLog> {
        let launches = self.nodes.iter().filter(move |node| node.member() == member);
        launches.filter_map(|node| node.log.on_disk())
    }

    fn latest_voter_sets(&self, id: NodeId) -> impl Iterator<Item = &Voters> {
        let committed = self.nodes[id].identity.and_then(|it| self.audit.syncs.committed.get(&it));
        committed.into_iter().flat_map(|(_, voter_sets)| voter_sets)
    }
}

fn is_majority(voters: &Voters, agrees: impl Fn(MemberId) -> bool) -> bool {
    voters.iter().filter(|&&voter| agrees(voter)).nth(voters.len() / 2).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calm::CALM_TIMEOUT;
    use crate::mesh::{Death, Log};
    use crate::rng::ms;
    use crate::tests::scenarios::quiet_world_of;

    fn take_log(world: &mut World, id: NodeId) -> Log {
        let empty = Log::new(world.nodes[id].peer.member, Vec::new());
        std::mem::replace(&mut world.nodes[id].log, empty)
    }

    /// A voter stops in a change of voters, and the rest log a claim. The logs are then dealt out
    /// so that three of the old voters have every entry, and two of the new.
    #[test]
    fn a_full_disk_excuses_only_an_ack_that_is_applied_and_in_a_majoritys_logs() -> Checked {
        let mut world = quiet_world_of(5, 0, ms(0))?;
        let (leader, volume) = (world.leader(0).unwrap(), world.volumes[0].id);
        let followers = Vec::from_iter(world.live_ids(0).into_iter().filter(|&id| id != leader));
        let [full, outgoing, behind, sound] = followers[..] else { panic!() };
        world.end_node(outgoing, Death::Kill);
        let limit = world.now + CALM_TIMEOUT;
        while world.nodes[full].running().voter_sets().count() == 1 {
            assert!(world.step(limit)?, "the voters do not change");
        }
        world.pause_node(full);
        let id = world.launch_on_true_disk(0);
        assert!(world.run_until(CALM_TIMEOUT, |world| world.programs[id].has_booted)?);
        world.run_for(ms(100))?;
        let applied_by = |id: NodeId| world.nodes[id].running().applied_volume_state(volume);
        let [applied, unapplied] = [full, leader].map(|id| applied_by(id).unwrap());
        assert!(Rank::of(applied) < Rank::of(unapplied));

        let incoming = world.nodes.len() - 1;
        world.nodes[outgoing].log = take_log(&mut world, incoming);
        [full, behind].into_iter().for_each(|id| drop(take_log(&mut world, id)));
        world.audit.syncs.tips.clear();
        assert!(world.check_acceptances(full, 0, applied).is_err(), "its own log should show it");

        world.nodes[full].log.lose_writes();
        world.check_acceptances(full, 0, applied)?;
        assert!(world.check_acceptances(full, 0, unapplied).is_err(), "it may be uncommitted");
        take_log(&mut world, sound);
        assert!(world.check_acceptances(full, 0, applied).is_err(), "no majority has synced it");
        Ok(())
    }
}
