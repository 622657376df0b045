//! What goes wrong during the chaos. Every fault ends by itself, at the calm if not before.

use crate::dice::ms;
use crate::fleet::ProgramId;
use crate::mesh::{Cut, Death, NodeId};
use crate::world::{World, log};
use std::time::Duration;
use tallyguard_adversary::disk::{Damage, Snapshot};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Node(NodeFault),
    Program(ProgramFault),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeFault {
    Kill,
    LosePower,
    /// Every node of the cell loses power.
    Blackout,
    Pause,
    Isolate,
    /// Cuts some of the directions between all machines.
    Partition,
    ResetLink,
    Clone,
    StallDisk,
    FillDisk,
    WarpClock,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProgramFault {
    Kill,
    LosePower,
    Pause,
    Clone,
    /// Launches it on an old, damaged, empty or foreign disk.
    Tamper,
    /// Answers it with old replies while a clone takes over.
    Stonewall,
    StallDisk,
    FillDisk,
    WarpClock,
}

impl Fault {
    pub const ALL: [Self; 20] = [
        Self::Node(NodeFault::Kill),
        Self::Node(NodeFault::LosePower),
        Self::Node(NodeFault::Blackout),
        Self::Node(NodeFault::Pause),
        Self::Node(NodeFault::Isolate),
        Self::Node(NodeFault::Partition),
        Self::Node(NodeFault::ResetLink),
        Self::Node(NodeFault::Clone),
        Self::Node(NodeFault::StallDisk),
        Self::Node(NodeFault::FillDisk),
        Self::Node(NodeFault::WarpClock),
        Self::Program(ProgramFault::Kill),
        Self::Program(ProgramFault::LosePower),
        Self::Program(ProgramFault::Pause),
        Self::Program(ProgramFault::Clone),
        Self::Program(ProgramFault::Tamper),
        Self::Program(ProgramFault::Stonewall),
        Self::Program(ProgramFault::StallDisk),
        Self::Program(ProgramFault::FillDisk),
        Self::Program(ProgramFault::WarpClock),
    ];
}

impl World {
    pub fn keep_striking(&mut self) {
        let delay = self.dice.up_to(2 * self.plan.between_faults);
        self.after(delay, |world| {
            if !world.is_calm() {
                let cell = world.dice.within(0..world.cells.len());
                world.strike(cell);
                world.keep_striking();
            }
        });
    }

    /// May strike again soon, since a swap or a move is over too quickly to be hit by luck.
    pub fn ambush(&mut self, cell: usize) {
        if !self.is_calm() && self.dice.chance(0.4) {
            let delay = self.dice.up_to(ms(70) + 12 * (self.plan.hop + self.plan.sync));
            self.after(delay, move |world| world.strike(cell));
        }
    }

    fn strike(&mut self, cell: usize) {
        match self.dice.any(&self.plan.faults).copied() {
            _ if self.is_calm() => {}
            Some(Fault::Node(fault)) => {
                if let Some(id) = self.choose_victim(cell) {
                    self.strike_node(id, fault);
                }
            }
            Some(Fault::Program(fault)) => {
                let volume = self.dice.within(0..self.volumes.len());
                if let Some(id) = self.dice.any(self.running(volume)) {
                    self.strike_program(id, fault);
                }
            }
            None => {}
        }
    }

    fn choose_victim(&mut self, cell: usize) -> Option<NodeId> {
        let nodes = self.live_ids(cell);
        let favourite = match self.dice.within(0..5) {
            0 | 1 => self.leader(cell),
            2 => nodes.last().copied(),
            _ => None,
        };
        favourite.or_else(|| self.dice.any(nodes))
    }

    fn strike_node(&mut self, id: NodeId, fault: NodeFault) {
        let (place, until) = (self.nodes[id].place, self.spell_end());
        log!(self, "{fault:?} strikes node {id} until {until:?}");
        match fault {
            NodeFault::Kill | NodeFault::LosePower => {
                self.machine(place).down_until = until;
                let death = if fault == NodeFault::Kill { Death::Kill } else { Death::PowerLoss };
                self.try_kill(id, death);
            }
            NodeFault::Blackout if !self.plan.careful && self.dice.chance(0.3) => {
                self.blackout(place.cell)
            }
            NodeFault::Blackout => {}
            NodeFault::Pause => {
                self.pause_node(id);
                self.at(until, move |world| world.resume_node(id));
            }
            NodeFault::Isolate => {
                let (hears, is_heard) =
                    self.dice.one_of(&[(false, false), (true, false), (false, true)]);
                let me = place.machine;
                self.cut_where(place.cell, until, |from, to| {
                    (to == me && !hears) || (from == me && !is_heard)
                });
            }
            NodeFault::Partition => self.partition(place.cell, until),
            NodeFault::ResetLink => {
                if let Some(&(peer, _)) = self.dice.any(self.nodes[id].links.values()) {
                    self.reset_link(id, peer);
                }
            }
            NodeFault::Clone if self.cells[place.cell].in_owners_hands => {}
            NodeFault::Clone => {
                let clone = self.launch_joiner(place);
                self.at(until, move |world| _ = world.try_kill(clone, Death::Kill));
            }
            NodeFault::StallDisk => self.machine(place).stalled_until = until,
            NodeFault::FillDisk => self.machine(place).full_until = until,
            NodeFault::WarpClock => self.warp_clock(id, until),
        }
    }

    /// Returns whether it died. A careful run spares a node that its cell cannot do without.
    pub fn try_kill(&mut self, id: NodeId, death: Death) -> bool {
        let place = self.nodes[id].place;
        if self.is_whole(place.cell) {
            self.cells[place.cell].wounded.clear();
        }
        let allowed = !self.plan.careful || self.cells[place.cell].can_bear(place.machine);
        if allowed {
            self.end_node(id, death);
        }
        allowed
    }

    pub fn blackout(&mut self, cell: usize) {
        self.live_ids(cell).into_iter().for_each(|id| self.end_node(id, Death::PowerLoss));
    }

    fn partition(&mut self, cell: usize, until: Duration) {
        let machines = self.cells[cell].machines.len();
        let bits = self.dice.within(0..usize::MAX);
        let bit = move |at: usize| bits.rotate_right(at as u32) & 1 == 1;
        match self.dice.within(0..3) {
            0 => self.cut_where(cell, until, |from, to| bit(from) != bit(to)),
            1 => self.cut_where(cell, until, |from, to| bit(from) && !bit(to)),
            _ => self.cut_where(cell, until, |from, to| bit(from * machines + to)),
        }
    }

    fn cut_where(&mut self, cell: usize, until: Duration, is_cut: impl Fn(usize, usize) -> bool) {
        let (cut, cell) = (Cut { until, holds: self.dice.chance(0.5) }, &mut self.cells[cell]);
        let machines = 0..cell.machines.len();
        let pairs = machines.clone().flat_map(|from| machines.clone().map(move |to| (from, to)));
        cell.cuts.extend(
            pairs.filter(|&(from, to)| from != to && is_cut(from, to)).map(|pair| (pair, cut)),
        );
    }

    /// The clock jumps either way, and then stands, crawls or races.
    fn warp_clock(&mut self, id: NodeId, until: Duration) {
        let clock = &mut self.nodes[id].clock;
        clock.reading = self.dice.up_to(2 * clock.read(self.now) + ms(1000));
        clock.rate = self.dice.one_of(&[0.0, 0.2, 1.0, 3.0, 1000.0]);
        self.at(until, move |world| world.nodes[id].clock.rate = 1.0);
    }

    fn strike_program(&mut self, id: ProgramId, fault: ProgramFault) {
        let (volume, until) = (self.programs[id].volume, self.spell_end());
        log!(self, "{fault:?} strikes program {id} until {until:?}");
        match fault {
            ProgramFault::Kill => self.amid_a_write(id, move |world| world.kill_program(id)),
            ProgramFault::LosePower => self.amid_a_write(id, move |world| world.cut_power(id)),
            ProgramFault::Pause => self.amid_a_write(id, move |world| {
                world.pause_program(id);
                world.at(until, move |world| world.resume_program(id));
                world.clone_program(volume);
            }),
            ProgramFault::Clone => {
                (0..self.dice.within(1..4)).for_each(|_| self.clone_program(volume))
            }
            ProgramFault::Tamper => {
                let copy = self.tampered(volume);
                self.launch_on_copy(volume, &copy);
            }
            ProgramFault::Stonewall => {
                self.programs[id].stonewalled_until = until;
                self.clone_program(volume);
            }
            ProgramFault::StallDisk => self.volumes[volume].stalled_until = until,
            ProgramFault::FillDisk => self.volumes[volume].full_until = until,
            ProgramFault::WarpClock => self.programs[id].tick = ms(self.dice.one_of(&[2, 20, 700])),
        }
    }

    /// Has the program make a call, and strikes at some step of it.
    fn amid_a_write(&mut self, id: ProgramId, strike: impl FnOnce(&mut Self) + 'static) {
        self.on_program(id, move |world| world.make_any_call(id));
        let time = self.now + self.dice.up_to(3 * self.plan.sync + 4 * self.plan.hop);
        self.at(time.min(self.calm_at), strike);
    }

    fn clone_program(&mut self, volume: usize) {
        match self.dice.chance(0.5) {
            true => self.launch_on_true_disk(volume),
            false => self.launch_on_copy(volume, &self.snapshot(volume)),
        };
    }

    fn tampered(&mut self, volume: usize) -> Snapshot {
        let earlier = self.dice.one_of(&self.volumes[volume].snapshots);
        match self.dice.within(0..5) {
            0 => earlier,
            1 => self.dice.one_of(&self.volumes[volume].disks).snapshot(),
            // An empty volume boots on any disk, and would be left with the other's files for good.
            2 if self.volumes[volume].is_written => {
                self.snapshot((volume + 1) % self.volumes.len())
            }
            _ => {
                let damage = self.dice.one_of(&[Damage::Flip, Damage::Truncate, Damage::Splice]);
                self.snapshot(volume).damaged(damage, &earlier, &mut self.dice.0)
            }
        }
    }
}
