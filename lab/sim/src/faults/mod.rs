//! What goes wrong during the chaos. Every fault ends by itself, at the calm if not before.

mod nodes;
mod programs;

use crate::dice::ms;
use crate::world::World;
pub use nodes::NodeFault;
use programs::ProgramFault;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Node(NodeFault),
    Program(ProgramFault),
}

impl Fault {
    pub const ALL: [Self; 21] = [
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
        Self::Program(ProgramFault::Close),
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
                    let until = self.spell_end();
                    self.strike_node(id, fault, until);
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
}
