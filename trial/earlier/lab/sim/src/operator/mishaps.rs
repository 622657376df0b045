//! What goes wrong in the operator's own work, and the history that makes a recovery hard.

use crate::faults::NodeFault;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::mesh::{Death, NodeId, Place};
use crate::rng::ms;
use crate::world::{Checked, World, log};
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::ids::{Hash, SeatId};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::status::{SeatState, SeatView};

/// Longer than a cell waits before it gives a dead voter's vote to a spare.
const LONG_OUTAGE: Duration = ms(3600);
/// Slow mishaps put the calm off, but only until this.
const LAST_SLOW_START: Duration = ms(2500);
/// Usually more than the next leader commits before the power is cut.
const UNCOMMITTED_ENTRIES: usize = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mishap {
    /// Gives up a founding or a recovery that the roots have signed.
    Abandon,
    /// Leaves the nodes of such an identity running, beside those of the next.
    LeaveNodesRunning,
    /// Tries to recover from an earlier or an abandoned charter.
    UseOtherCharter,
    /// Puts deleted logs back before a recovery.
    RestoreLogs,
    /// Recovers without some seats' machines.
    LeaveSeatsOut,
    /// Hosts show a recovery old, cut or empty disks.
    ShowOldDisks,
    /// Replaces machines. The old ones may answer a later recovery at the new seats' addresses.
    ReplaceMachines,
    /// A voter's machine is down for so long that a spare takes its vote.
    LoseMachine,
    /// A cell loses power as it takes an order, or as another cell moves volumes to it.
    CutPowerAtOrder,
    /// Revokes a machine that is being replaced.
    LeakSecrets,
    /// `cell install` or `recover apply` dies at some step.
    CutCommandOff,
    /// Goes on from a second laptop, whose directory is seldom brought up to date.
    SwitchLaptops,
    /// Copies that laptop's directory over the one in use.
    CopyDirectoryIn,
    /// Goes on from a backup of the directory, which was taken at any step.
    RestoreDirectory,
    /// A root holder loses its record.
    LoseRecord,
    /// A plan or a confirmation stays one signature short.
    EndMeetingEarly,
    /// Revokes a machine, or retires a release, while the cell can take no order.
    ShutOutWhileClosed,
    /// Tries to activate a successor that the root holders have not confirmed.
    SkipConfirmation,
    /// Hosts keep the disks of a day when a cut-off leader had the longest log, to show a recovery.
    KeepDeposedLog,
}

impl Mishap {
    pub const ALL: [Self; 19] = [
        Self::Abandon,
        Self::LeaveNodesRunning,
        Self::UseOtherCharter,
        Self::RestoreLogs,
        Self::LeaveSeatsOut,
        Self::ShowOldDisks,
        Self::ReplaceMachines,
        Self::LoseMachine,
        Self::CutPowerAtOrder,
        Self::LeakSecrets,
        Self::CutCommandOff,
        Self::SwitchLaptops,
        Self::CopyDirectoryIn,
        Self::RestoreDirectory,
        Self::LoseRecord,
        Self::EndMeetingEarly,
        Self::ShutOutWhileClosed,
        Self::SkipConfirmation,
        Self::KeepDeposedLog,
    ];
}

impl World {
    /// Whether `mishap` happens now. It does with this chance, in the runs that have it.
    pub(super) fn suffers(&mut self, mishap: Mishap, chance: f64) -> bool {
        self.plan.mishaps.contains(&mishap) && self.rng.chance(chance)
    }

    pub fn have_a_mishap(&mut self, cell: usize) -> Checked {
        self.maybe_copy_directory(cell);
        if self.suffers(Mishap::LoseRecord, 0.4) {
            self.start_holders_records(cell)?;
        }
        let has_time = self.now < LAST_SLOW_START;
        if has_time && self.suffers(Mishap::ReplaceMachines, 0.5) {
            self.replace_machines(cell)?;
        } else if has_time && self.plan.spares > 0 && self.suffers(Mishap::LoseMachine, 0.5) {
            self.lose_a_machine(cell)?;
        } else if has_time && self.plan.spares > 0 && self.suffers(Mishap::KeepDeposedLog, 0.6) {
            return self.depose_a_busy_leader(cell);
        } else if self.suffers(Mishap::CutPowerAtOrder, 0.7) {
            return self.cut_power_at_order(cell);
        } else if !self.suffers(Mishap::SwitchLaptops, 0.5) && self.rng.chance(0.8) {
            return Ok(());
        }
        // The programs write on for a while, so that the recovery has something to lose.
        let time = self.rng.up_to(ms(300));
        self.prolong_chaos(time);
        self.run_for(time)?;
        self.shut_down(cell)
    }

    fn prolong_chaos(&mut self, time: Duration) {
        if !self.is_calm() {
            self.calm_at = self.calm_at.max(self.now + time + ms(1));
        }
    }

    /// Replaces the oldest machines one at a time, as the runbook says, until a step fails.
    fn replace_machines(&mut self, cell: usize) -> Checked {
        let old: Vec<Place> = self.places(cell).collect();
        let count = self.rng.one_of(&[1, 2, old.len(), old.len()]);
        for &place in old.iter().take(count) {
            if !self.replace_machine(place)? {
                return Ok(());
            }
        }
        self.reached.extend((count == old.len()).then_some(Hard::MachinesReplaced));
        Ok(())
    }

    fn replace_machine(&mut self, old: Place) -> Checked<bool> {
        let (cell, seat) = (old.cell, old.machine as SeatId);
        let new = self.add_machine(cell);
        log!(self, "the operator replaces {old:?} with {new:?}");
        self.prolong_chaos(ms(1000));
        let mut added = TESTBED.seat(new.machine as SeatId);
        added.zone = TESTBED.seat(seat).zone;
        let has_left = |world: &Self| {
            let view = world.view(cell);
            view.is_some_and(|view| view.healthy && view.seats.iter().all(|it| it.seat.id != seat))
        };
        let is_done = self.order(cell, Action::AddSeat(added))?
            && self.order(cell, Action::RemoveSeat(seat))?
            && self.revoke_if_leaked(old)?
            && self.run_until(ms(600), has_left)?;
        if is_done {
            self.machine(old).is_retired = true;
            for id in self.live_ids(cell) {
                if self.nodes[id].place == old {
                    self.end_node(id, Death::Exit);
                }
            }
        }
        Ok(is_done)
    }

    /// The machine is on its way out, but its node may still vote or lead. Returns whether to go on.
    fn revoke_if_leaked(&mut self, place: Place) -> Checked<bool> {
        // The cells share their machines' keys, so a move would take a seat from the other cell too.
        if self.cells.len() > 1 || !self.suffers(Mishap::LeakSecrets, 0.6) {
            return Ok(true);
        }
        let is_revoked = self.order(place.cell, Action::RevokeMachine(place.tag()))?;
        // Relays leave such a node at once, so they would seldom find out whether it still answers.
        for id in self.live_ids(place.cell) {
            if self.nodes[id].place == place {
                self.read_head_at(id, 0);
            }
        }
        Ok(is_revoked)
    }

    fn lose_a_machine(&mut self, cell: usize) -> Checked {
        let seats = self.view(cell).map(|view| view.seats).unwrap_or_default();
        let has_spare = |voter: &&SeatView| {
            let is_spare = |it: &SeatView| it.state == SeatState::Spare;
            seats.iter().any(|other| is_spare(other) && other.seat.zone == voter.seat.zone)
        };
        let voters = seats.iter().filter(|seat| seat.state == SeatState::Voter).filter(has_spare);
        let member = self.rng.any(voters).and_then(|voter| voter.member);
        let victim = self.live(cell).find(|(_, node)| Some(node.peer.member) == member);
        let Some((victim, _)) = victim else { return Ok(()) };
        self.prolong_chaos(LONG_OUTAGE);
        self.strike_node(victim, NodeFault::Kill, self.now + LONG_OUTAGE);
        self.run_for(LONG_OUTAGE - ms(300))
    }

    fn depose_a_busy_leader(&mut self, cell: usize) -> Checked {
        let Some(leader) = self.leader(cell) else { return Ok(()) };
        let (machine, until) = (self.nodes[leader].place.machine, self.now + ms(200));
        self.prolong_chaos(ms(1000));
        self.cut_where(cell, until, |from, to| from == machine || to == machine);
        // Each of these adds an entry, and needs no key.
        for _ in 0..UNCOMMITTED_ENTRIES {
            self.send_and_forget(cell, AdminRequest::Review { nonce: Hash([0; 32]) }, self.now);
        }
        self.run_for(ms(2) + 3 * self.plan.sync)?;
        self.end_node(leader, Death::PowerLoss);
        self.cells[cell].leader_deposed_at = Some(self.now);
        self.run_for(ms(500))?;
        // A read folds the volume's last write into the log, which is all that a spare is sent.
        for volume in 0..self.volumes.len() {
            if let Some(leader) = self.leader(cell).filter(|_| self.volumes[volume].home == cell) {
                self.read_head_at(leader, volume);
            }
        }
        self.run_for(8 * (self.plan.hop + self.plan.sync))?;
        self.shut_down(cell)
    }

    fn cut_power_at_order(&mut self, cell: usize) -> Checked {
        let Some(leader) = self.leader(cell) else { return Ok(()) };
        self.reach(Hard::PowerCutAfterOrder);
        let moves = self.cells.len() > 1 && self.rng.chance(0.8);
        let victim =
            if moves && self.rng.chance(0.4) { (cell + 1) % self.cells.len() } else { cell };
        if moves && victim == cell && self.rng.chance(0.4) {
            self.prolong_chaos(ms(300));
            self.cut_power_at_export(leader, self.exports_in_log(leader), self.now + ms(200));
            return self.move_volumes(cell);
        }
        // A move first freezes its volumes, and takes effect in a later entry.
        let (hop, sync) = (self.plan.hop, self.plan.sync);
        let freezing = if moves { 3 * hop + sync + self.rng.up_to(2 * hop) } else { ms(0) };
        let delay = freezing + hop + self.rng.up_to(4 * (hop + sync));
        self.prolong_chaos(ms(300));
        if victim == cell && self.rng.chance(0.75) {
            let from = self.nodes[leader].place.machine;
            let until = self.now + delay;
            self.after(freezing, move |it| it.cut_where(cell, until, |sender, _| sender == from));
        }
        self.after(delay, move |world| world.blackout(victim));
        if moves {
            self.move_volumes(cell)?
        } else {
            self.do_a_chore(cell)?
        }
        self.run_for(delay)
    }

    fn exports_in_log(&self, id: NodeId) -> usize {
        let Some(log) = self.nodes[id].log.in_memory() else { return 0 };
        let states = self.volumes.iter().map(|volume| log.logged_volume_state(volume.id));
        states.filter(|state| matches!(state, VolumeState::Moved { .. })).count()
    }

    /// Leaves the entry that exports a volume in the leader's log alone.
    fn cut_power_at_export(&mut self, leader: NodeId, before: usize, until: Duration) {
        let cell = self.nodes[leader].place.cell;
        if self.now >= until || !self.nodes[leader].is_alive() {
            return;
        } else if self.exports_in_log(leader) <= before {
            let again = move |it: &mut Self| it.cut_power_at_export(leader, before, until);
            return self.after(self.plan.hop / 2, again);
        }
        for follower in self.live_ids(cell).into_iter().filter(|&id| id != leader) {
            self.end_node(follower, Death::PowerLoss);
        }
        self.after(3 * self.plan.sync, move |world| world.end_node(leader, Death::PowerLoss));
    }
}
