//! One attempt at a recovery: which machines answer it, and which logs their hosts show.

use super::Mishap;
use crate::hard::Hard;
use crate::mesh::{NodeId, Place, Process};
use crate::rng::SeededRng;
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_node_core::{Node, ReplayedLog, Start};
use tallyguard_protocol::founding::{Charter, LaterIdentity};
use tallyguard_protocol::ids::{CellId, MemberId, SeatId};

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
    /// The seats that the operator leaves out, though they answer.
    pub named: Vec<SeatId>,
    /// By machine.
    pub lies: BTreeMap<usize, Lie>,
    /// A disk that is shown empty is really gone, and is never mounted late.
    pub has_lost_disks: bool,
    /// The operator has copied every log to every machine.
    pub is_pooled: bool,
    /// The operator has put back, whole, the logs that nodes had deleted.
    pub restores_logs: bool,
    /// No disk shows that a later identity has had files on it.
    pub hides_successors: bool,
    /// The operator will give it up once the roots have signed.
    pub is_abandoned: bool,
    /// The operator has been refused a plan, and has asked again with `--accept-damage`.
    pub accepts_damage: bool,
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
        if self.rng.chance(0.4) {
            attempt.answering.remove(&self.rng.one_of(&seats));
        } else {
            attempt.lies.extend(self.rng.some_of(&seats).iter().map(|&seat| (seat, Lie::Empty)));
        }
        attempt
    }

    pub(super) fn harsh_attempt(&mut self, cell: usize) -> Attempt {
        if let Some(time) = self.cells[cell].leader_deposed_at.take() {
            return self.all_but_spares_lie(cell, time);
        }
        let conspiracy = self.suffers(Mishap::ShowOldDisks, 0.25).then(|| self.conspiracy(cell));
        conspiracy.flatten().unwrap_or_else(|| Attempt {
            is_abandoned: self.suffers(Mishap::Abandon, 0.6),
            ..self.mixed_attempt(cell)
        })
    }

    /// The machines that voted at `time`, by the furthest log of that day.
    fn voters_at(&self, cell: usize, time: Duration) -> Option<BTreeSet<usize>> {
        let identity = self.cells[cell].charter().id();
        let nodes = self.nodes.iter().filter(|node| node.identity == Some(identity));
        let logs = nodes.filter_map(|node| node.log.cut_to(node.log.records_at(time)));
        let furthest = logs.max_by_key(|log| log.summary().position.rank())?;
        Some(furthest.summary().voter_sets.iter().flatten().map(|it| it.seat.into()).collect())
    }

    /// Every seat answers, and those that voted at `time` show their disks of that day.
    fn all_but_spares_lie(&self, cell: usize, time: Duration) -> Attempt {
        let liars = self.voters_at(cell, time).into_iter().flatten();
        let lies = liars.map(|machine| (machine, Lie::AsOf(time))).collect();
        Attempt { lies, ..self.full_attempt(cell) }
    }

    /// The voters of an earlier day answer with their disks of that day, and nobody else does.
    fn conspiracy(&mut self, cell: usize) -> Option<Attempt> {
        let time = self.draw_past(cell);
        let voters = self.voters_at(cell, time)?;
        let listed: BTreeSet<usize> = self.places(cell).map(|place| place.machine).collect();
        let at_own_address = listed.intersection(&voters).map(|&seat| (seat, seat));
        let at_other_address = listed.difference(&voters).zip(voters.difference(&listed));
        Some(Attempt {
            answering: at_own_address.chain(at_other_address.map(|(&a, &b)| (a, b))).collect(),
            lies: voters.iter().map(|&machine| (machine, Lie::AsOf(time))).collect(),
            ..Attempt::default()
        })
    }

    /// Any mix of the run's mishaps.
    fn mixed_attempt(&mut self, cell: usize) -> Attempt {
        let mut attempt = self.full_attempt(cell);
        let seats: Vec<usize> = attempt.answering.keys().copied().collect();
        attempt.restores_logs = self.suffers(Mishap::RestoreLogs, 0.7);
        attempt.hides_successors = attempt.restores_logs && self.rng.chance(0.7);
        attempt.is_pooled = self.rng.chance(0.15);
        if self.suffers(Mishap::LeaveSeatsOut, 0.5) {
            for _ in 0..self.rng.one_of(&[1, 1, 2]) {
                attempt.answering.remove(&self.rng.one_of(&seats));
            }
        }
        let retired = self.machines_where(cell, |machine| machine.is_retired);
        let share = self.rng.one_of(&[0.0, 0.6, 1.0, 1.0]);
        let mut retired = retired.iter().map(|place| place.machine);
        for machine in attempt.answering.values_mut().filter(|_| self.rng.chance(share)) {
            *machine = retired.next().unwrap_or(*machine);
        }
        if self.suffers(Mishap::ShowOldDisks, 0.5) {
            let backup = Lie::AsOf(self.draw_past(cell));
            let lie = self.rng.one_of(&[Lie::Empty, Lie::Cut, backup, backup, backup]);
            let share = self.rng.one_of(&[0.3, 0.5, 0.8]);
            let liars = attempt.answering.values().filter(|_| self.rng.chance(share));
            attempt.lies.extend(liars.map(|&machine| (machine, lie)));
        }
        attempt
    }

    /// A moment in the life of the current identity, more often an early one.
    pub(super) fn draw_past(&mut self, cell: usize) -> Duration {
        let (born, part) = (self.cells[cell].current_since, self.rng.one_of(&[1, 3]));
        born + self.rng.up_to((self.now - born) / part)
    }

    /// Starts a recovery node for each seat that answers, and returns each with its seat.
    pub(super) fn launch_recovery_nodes(
        &mut self,
        cell: usize,
        old: &Charter,
        attempt: &mut Attempt,
    ) -> Vec<(usize, NodeId)> {
        let mut nodes = Vec::new();
        for (seat, machine) in attempt.answering.clone() {
            self.reached.extend((seat != machine).then_some(Hard::RetiredMachineOffered));
            let place = Place { cell, machine };
            let disks =
                if attempt.is_pooled { self.machines_where(cell, |_| true) } else { vec![place] };
            let logs = disks
                .into_iter()
                .flat_map(|disk| self.show_logs(disk, old.id(), attempt))
                .collect();
            let (start, later) =
                (Start::Recover { old: old.clone(), logs }, self.show_later(place, old, attempt));
            let (peer, core) = self.new_core(place, start);
            nodes.push((seat, self.run_core(place, peer, core.with_later_identities(later))));
        }
        nodes
    }

    /// A disk that seemed empty may only have been mounted late: before the signed plan is sent, or
    /// while the holders confirm it.
    pub(super) fn maybe_mount_late(&mut self, nodes: &[(usize, NodeId)], attempt: &Attempt) {
        // The choice draws on no generator that the rest of the run uses.
        let mut rng = SeededRng::new(self.now.as_nanos() as u64);
        for &(_, id) in nodes {
            let place = self.nodes[id].place;
            let was_hidden =
                attempt.lies.get(&place.machine) == Some(&Lie::Empty) && !attempt.has_lost_disks;
            if !was_hidden || attempt.is_pooled || self.logs_on(place).next().is_none() {
                continue;
            }
            let mount = move |world: &mut Self| {
                if world.cells[place.cell].in_operators_hands && world.nodes[id].is_alive() {
                    world.reach(Hard::DiskMountedLate);
                    world.nodes[id].holds_unread_logs = true;
                    world.feed(id, Node::note_unread_log);
                }
            };
            if rng.chance(0.5) {
                self.after(rng.up_to(20 * (self.plan.hop + self.plan.sync)), mount);
            }
        }
    }

    /// The identities after `old` that have left files on `disk`, unless its host hides them.
    fn show_later(&self, disk: Place, old: &Charter, attempt: &Attempt) -> Vec<LaterIdentity> {
        let is_shown = |later: &&Charter| {
            later.generation() > old.generation()
                && !attempt.hides_successors
                && !attempt.lies.contains_key(&disk.machine)
                && self.logs_on(disk).any(|id| self.nodes[id].identity == Some(later.id()))
        };
        let named = |later: &Charter| LaterIdentity {
            generation: later.generation(),
            id_prefix: u64::from_be_bytes(*later.id().0.first_chunk().expect("an id is longer")),
        };
        self.signed_charters(disk.cell).iter().filter(is_shown).map(named).collect()
    }

    fn show_logs(&mut self, disk: Place, old: CellId, attempt: &mut Attempt) -> Vec<ReplayedLog> {
        let mut logs = Vec::new();
        let launches =
            || self.nodes.iter().filter(|it| it.place == disk && it.identity == Some(old));
        for node in launches() {
            let whole = node.log.ends_after.unwrap_or(node.log.records());
            let shown = match attempt.lies.get(&disk.machine) {
                Some(&Lie::AsOf(time)) => node.log.records_at(time),
                _ if whole == 0 || (node.log.is_deleted() && !attempt.restores_logs) => 0,
                Some(Lie::Empty) => 0,
                Some(Lie::Cut) => self.rng.within(0..whole),
                None => whole,
            };
            let Some(mut log) = node.log.cut_to(shown.min(whole)) else { continue };
            let has_ended = node.log.ends_after.is_some() && shown >= whole;
            if has_ended {
                log.mark_ended();
            }
            self.reached.extend(node.log.is_deleted().then_some(Hard::RecoveredFromBackups));
            // Of one member's files, a reader takes those that an end file names, or else the newest.
            let rank =
                |it: &Process| (it.log.ends_after.is_some(), it.resumed_from.map(|it| it.hop));
            let own = launches().filter(|it| it.member() == node.member() && it.log.records() > 0);
            let is_short = shown < whole || own.map(rank).max() > Some(rank(node));
            logs.push((node.member(), rank(node), is_short, log));
        }
        let ranks = Vec::from_iter(logs.iter().map(|it| (it.0, it.1)));
        logs.retain(|it| !ranks.iter().any(|&(member, rank)| member == it.0 && rank > it.1));
        attempt.shortened.extend(logs.iter().filter(|it| it.2).map(|it| it.0));
        logs.into_iter().map(|(.., log)| log).collect()
    }
}
