//! What goes wrong during the chaos. Every fault ends by itself, at the calm if not before.

mod nodes;
mod programs;
mod relays;

use crate::parking::ParkingFault;
use crate::rng::ms;
use crate::world::World;
pub use nodes::NodeFault;
pub use programs::ProgramFault;
use relays::RelayFault;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Node(NodeFault),
    Program(ProgramFault),
    Relay(RelayFault),
    Parking(ParkingFault),
}

impl Fault {
    pub const ALL: [Self; 25] = [
        Self::Node(NodeFault::Kill),
        Self::Node(NodeFault::LosePower),
        Self::Node(NodeFault::Blackout),
        Self::Node(NodeFault::Pause),
        Self::Node(NodeFault::Isolate),
        Self::Node(NodeFault::Partition),
        Self::Node(NodeFault::Lag),
        Self::Node(NodeFault::ResetLink),
        Self::Node(NodeFault::Clone),
        Self::Node(NodeFault::StallDisk),
        Self::Node(NodeFault::FillDisk),
        Self::Node(NodeFault::WarpClock),
        Self::Program(ProgramFault::Kill),
        Self::Program(ProgramFault::LosePower),
        Self::Program(ProgramFault::Close),
        Self::Program(ProgramFault::Pause),
        Self::Program(ProgramFault::Clone),
        Self::Program(ProgramFault::Tamper),
        Self::Program(ProgramFault::Stonewall),
        Self::Program(ProgramFault::StallDisk),
        Self::Program(ProgramFault::FillDisk),
        Self::Program(ProgramFault::WarpClock),
        Self::Relay(RelayFault::Restart),
        Self::Relay(RelayFault::Pause),
        Self::Relay(RelayFault::ResetLink),
    ];
}

impl World {
    pub fn keep_striking(&mut self) {
        let delay = self.rng.up_to(2 * self.plan.between_faults);
        self.after(delay, |world| {
            if !world.is_calm() {
                let cell = world.rng.within(0..world.cells.len());
                world.strike(cell);
                world.keep_striking();
            }
        });
    }

    /// May strike again soon, since a change of voters or a move is over too quickly to be hit by
    /// luck.
    pub fn ambush(&mut self, cell: usize) {
        if !self.is_calm() && self.rng.chance(0.4) {
            let delay = self.rng.up_to(ms(70) + 12 * (self.plan.hop + self.plan.sync));
            self.after(delay, move |world| world.strike(cell));
        }
    }

    /// May keep a voter from hearing of an order, so that it goes on by the rules before it.
    pub fn leave_a_voter_behind(&mut self, cell: usize) {
        if !self.is_calm()
            && self.plan.faults.contains(&Fault::Node(NodeFault::Lag))
            && self.rng.chance(0.6)
            && let Some(id) = self.rng.any(self.live_ids(cell))
        {
            let until = (self.spell_end() + ms(200)).min(self.calm_at);
            self.strike_node(id, NodeFault::Lag, until);
        }
    }

    fn strike(&mut self, cell: usize) {
        match self.rng.any(&self.plan.faults).copied() {
            _ if self.is_calm() => {}
            Some(Fault::Node(fault)) => {
                if let Some(id) = self.choose_victim(cell) {
                    let until = self.spell_end();
                    self.strike_node(id, fault, until);
                }
            }
            Some(Fault::Parking(fault)) => {
                if let Some(id) = self.choose_victim(cell) {
                    let until = self.spell_end();
                    self.strike_parking(id, fault, until);
                }
            }
            Some(Fault::Program(fault)) => {
                let volume = self.rng.within(0..self.volumes.len());
                if let Some(id) = self.rng.any(self.running(volume)) {
                    self.strike_program(id, fault);
                }
            }
            Some(Fault::Relay(fault)) if !self.relays.is_empty() => {
                let id = self.rng.within(0..self.relays.len());
                self.strike_relay(id, fault);
            }
            Some(Fault::Relay(_)) | None => {}
        }
    }
}
