//! One attempt at a recovery: which machines answer it, and which logs their hosts show.

use super::Mishap;
use crate::hard::Hard;
use crate::mesh::{NodeId, Place};
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_mesh::{SealedLog, Start};
use tallyguard_protocol::cell::Charter;
use tallyguard_protocol::ids::{CellId, MemberId};

/// What a host shows in place of its disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    Empty,
    /// Each log ends at a point of its own.
    Cut,
    /// A backup that was taken at this time.
    AsOf(Duration),
}

#[derive(Debug, Clone, Default)]
pub struct Attempt {
    /// For each seat that answers, the machine that its address leads to.
    pub answering: BTreeMap<usize, usize>,
    /// By machine.
    pub lies: BTreeMap<usize, Lie>,
    /// The owner has copied every log to every machine.
    pub is_pooled: bool,
    /// The owner has put back, whole, the logs that nodes had deleted.
    pub restores_logs: bool,
    /// The members whose logs were shown without their ends.
    pub shortened: BTreeSet<MemberId>,
}

impl World {
    /// Every seat answers from its own machine, and only the run's liar, if it has one, lies.
    pub(super) fn full_attempt(&self, cell: usize) -> Attempt {
        Attempt {
            answering: self.places(cell).map(|place| (place.machine, place.machine)).collect(),
            lies: self.plan.liar.map(|liar| (liar, Lie::Cut)).into_iter().collect(),
            ..Attempt::default()
        }
    }

    /// A machine does not come back in time, or some come back with empty disks.
    pub(super) fn partial_attempt(&mut self, cell: usize) -> Attempt {
        let mut attempt = self.full_attempt(cell);
        let seats: Vec<usize> = attempt.answering.keys().copied().collect();
        if self.dice.chance(0.4) {
            attempt.answering.remove(&self.dice.one_of(&seats));
        } else {
            attempt.lies.extend(self.dice.some_of(&seats).iter().map(|&seat| (seat, Lie::Empty)));
        }
        attempt
    }

    /// Any mix of the run's mishaps.
    pub(super) fn harsh_attempt(&mut self, cell: usize) -> Attempt {
        let mut attempt = self.full_attempt(cell);
        let seats: Vec<usize> = attempt.answering.keys().copied().collect();
        attempt.restores_logs = self.suffers(Mishap::RestoreLogs, 0.7);
        attempt.is_pooled = self.dice.chance(0.15);
        if self.suffers(Mishap::LeaveSeatsOut, 0.6) {
            // The seats from the number of voters on began as spares.
            let kept = self.dice.one_of(&[None, None, Some(self.plan.voters.into())]);
            match kept {
                Some(kept) => {
                    attempt.answering = seats.iter().take(kept).map(|&it| (it, it)).collect()
                }
                None => (0..self.dice.one_of(&[1, 1, 2]))
                    .for_each(|_| _ = attempt.answering.remove(&self.dice.one_of(&seats))),
            }
        }
        let retired = self.machines_where(cell, |machine| machine.is_retired);
        let share = self.dice.one_of(&[0.0, 0.6, 1.0, 1.0]);
        let mut retired = retired.iter().map(|place| place.machine);
        for machine in attempt.answering.values_mut().filter(|_| self.dice.chance(share)) {
            *machine = retired.next().unwrap_or(*machine);
        }
        if self.suffers(Mishap::ShowOldDisks, 0.6) {
            let (lie, share) = (self.draw_lie(cell), self.dice.one_of(&[0.4, 0.7, 1.0]));
            let liars = attempt.answering.values().filter(|_| self.dice.chance(share));
            attempt.lies.extend(liars.map(|&machine| (machine, lie)));
        }
        attempt
    }

    /// The hosts agree on their story, which is most often a moment of the present identity's life.
    fn draw_lie(&mut self, cell: usize) -> Lie {
        let born = self.cells[cell].current_since;
        match self.dice.within(0..8) {
            0 => Lie::Empty,
            1 => Lie::Cut,
            2..5 => Lie::AsOf(born + self.dice.up_to((self.now - born) / 4)),
            _ => Lie::AsOf(born + self.dice.up_to(self.now - born)),
        }
    }

    /// Starts a recovery node for each seat that answers, in the order of the seats.
    pub(super) fn launch_recovery_nodes(
        &mut self,
        cell: usize,
        old: &Charter,
        attempt: &mut Attempt,
    ) -> Vec<NodeId> {
        let mut nodes = Vec::new();
        for (seat, machine) in attempt.answering.clone() {
            self.reached.extend((seat != machine).then_some(Hard::RetiredMachineOffered));
            let place = Place { cell, machine };
            let disks = if attempt.is_pooled { self.places(cell).collect() } else { vec![place] };
            let logs = disks
                .into_iter()
                .flat_map(|disk| self.show_logs(disk, old.id(), attempt))
                .collect();
            nodes.push(self.launch_node(place, Start::Recover { old: old.clone(), logs }));
        }
        nodes
    }

    fn show_logs(&mut self, disk: Place, old: CellId, attempt: &mut Attempt) -> Vec<SealedLog> {
        let mut logs = Vec::new();
        for node in self.nodes.iter().filter(|it| it.place == disk && it.identity == Some(old)) {
            let whole = node.log.records();
            let shown = match attempt.lies.get(&disk.machine) {
                Some(&Lie::AsOf(time)) => node.log.records_at(time),
                _ if whole == 0 || (node.log.is_deleted() && !attempt.restores_logs) => 0,
                Some(Lie::Empty) => 0,
                Some(Lie::Cut) => self.dice.within(0..whole),
                None => whole,
            };
            if let Some(log) = node.log.cut_to(shown) {
                attempt.shortened.extend((shown < whole).then_some(node.peer.member));
                self.reached.extend(node.log.is_deleted().then_some(Hard::RecoveredFromBackups));
                logs.push(log);
            }
        }
        logs
    }
}
