//! What hosts and bad luck do to nodes.

use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::mesh::{Cut, Death, NodeId};
use crate::rng::ms;
use crate::world::{World, log};
use std::time::Duration;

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
    /// The node hears everyone but the leader. Mostly its host also drops the entries that the
    /// others send it, so it serves on with a state that grows old.
    Lag,
    ResetLink,
    Clone,
    StallDisk,
    FillDisk,
    WarpClock,
}

impl World {
    pub(super) fn choose_victim(&mut self, cell: usize) -> Option<NodeId> {
        let nodes = self.live_ids(cell);
        let favourite = match self.rng.within(0..5) {
            0 | 1 => self.leader(cell),
            2 => nodes.last().copied(),
            _ => None,
        };
        favourite.or_else(|| self.rng.any(nodes))
    }

    pub fn strike_node(&mut self, id: NodeId, fault: NodeFault, until: Duration) {
        let place = self.nodes[id].place;
        log!(self, "{fault:?} strikes node {id} until {until:?}");
        match fault {
            NodeFault::Kill | NodeFault::LosePower => {
                self.machine(place).down_until = until;
                let death = if fault == NodeFault::Kill { Death::Kill } else { Death::PowerLoss };
                self.try_kill(id, death);
            }
            NodeFault::Blackout if !self.plan.careful && self.rng.chance(0.3) => {
                self.blackout(place.cell)
            }
            NodeFault::Blackout => {}
            NodeFault::Pause => {
                self.pause_node(id);
                self.at(until, move |world| world.resume_node(id));
            }
            NodeFault::Isolate => {
                let (hears, is_heard) =
                    self.rng.one_of(&[(false, false), (true, false), (false, true)]);
                let me = place.machine;
                self.cut_where(place.cell, until, |from, to| {
                    (to == me && !hears) || (from == me && !is_heard)
                });
            }
            NodeFault::Partition => self.partition(place.cell, until),
            NodeFault::Lag => {
                let leader = self.leader(place.cell).map(|leader| self.nodes[leader].place.machine);
                let is_cut = |from, to| Some(from) == leader && to == place.machine;
                self.cut_where(place.cell, until, is_cut);
                if self.rng.chance(0.7) {
                    self.machine(place).unhelped_until = until;
                }
            }
            NodeFault::ResetLink => {
                if let Some(&(peer, _)) = self.rng.any(self.nodes[id].links.values()) {
                    self.reset_link(id, peer);
                }
            }
            NodeFault::Clone if self.cells[place.cell].in_operators_hands => {}
            NodeFault::Clone => {
                let clone = self.launch_joiner(place);
                self.at(until, move |world| _ = world.try_kill(clone, Death::Kill));
            }
            NodeFault::StallDisk => self.machine(place).stalled_until = until,
            NodeFault::FillDisk => self.machine(place).full_until = until,
            NodeFault::WarpClock => self.warp_clock(id, until),
        }
    }

    /// Takes as many voters as the cell can spare out of service, for the rest of the run.
    pub fn cripple_a_minority(&mut self, cell: usize) {
        use NodeFault::{Isolate, Kill, LosePower, Pause, StallDisk};
        let voters = self.cells[cell].wanted_voters.unwrap_or(self.cells[cell].fewest_voters);
        self.reach(Hard::Crippled);
        for _ in 0..voters / 2 {
            let fault = self.rng.one_of(&[Isolate, Kill, LosePower, Pause, StallDisk]);
            let victim = self.choose_victim(cell).expect("a majority is alive");
            self.strike_node(victim, fault, self.now + 100 * CALM_TIMEOUT);
        }
    }

    /// Returns whether it died. A careful run spares a node that its cell cannot do without.
    pub fn try_kill(&mut self, id: NodeId, death: Death) -> bool {
        let place = self.nodes[id].place;
        self.forget_old_wounds(place.cell);
        let allowed = !self.plan.careful || self.cells[place.cell].can_bear(place.machine);
        if allowed {
            self.end_node(id, death);
        }
        allowed
    }

    pub fn blackout(&mut self, cell: usize) {
        self.live_ids(cell).into_iter().for_each(|id| self.end_node(id, Death::PowerLoss));
        self.kill_keepers_where(|place| place.cell == cell);
    }

    fn partition(&mut self, cell: usize, until: Duration) {
        let machines = self.cells[cell].machines.len();
        let bits = self.rng.within(0..usize::MAX);
        let bit = move |at: usize| bits.rotate_right(at as u32) & 1 == 1;
        match self.rng.within(0..3) {
            0 => self.cut_where(cell, until, |from, to| bit(from) != bit(to)),
            1 => self.cut_where(cell, until, |from, to| bit(from) && !bit(to)),
            _ => self.cut_where(cell, until, |from, to| bit(from * machines + to)),
        }
    }

    pub fn cut_where(
        &mut self,
        cell: usize,
        until: Duration,
        is_cut: impl Fn(usize, usize) -> bool,
    ) {
        let (cut, cell) = (Cut { until, holds: self.rng.chance(0.5) }, &mut self.cells[cell]);
        let machines = 0..cell.machines.len();
        let pairs = machines.clone().flat_map(|from| machines.clone().map(move |to| (from, to)));
        cell.cuts.extend(
            pairs.filter(|&(from, to)| from != to && is_cut(from, to)).map(|pair| (pair, cut)),
        );
    }

    /// The clock jumps either way, and then stands, crawls or races.
    fn warp_clock(&mut self, id: NodeId, until: Duration) {
        let clock = &mut self.nodes[id].clock;
        clock.reading = self.rng.up_to(2 * clock.read(self.now) + ms(1000));
        clock.rate = self.rng.one_of(&[0.0, 0.2, 1.0, 3.0, 1000.0]);
        self.at(until, move |world| world.nodes[id].clock.rate = 1.0);
    }
}
