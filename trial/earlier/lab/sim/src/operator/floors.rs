//! What the operator does about a move that a floor holds up.

use crate::calm::CALM_TIMEOUT;
use crate::rng::ms;
use crate::world::{Checked, World};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Destination, MovingVolume};

impl World {
    /// Gives every cell the highest floors, and signs again for moves whose key may be retired.
    pub fn free_moves_from_floors(&mut self) -> Checked {
        let levels = |world: &Self, cell| world.view(cell).map(|view| FloorLevels::from(&view));
        let mut highest = FloorLevels::default();
        for cell in 0..self.cells.len() {
            self.await_whole(cell)?;
            highest.raise_to(&levels(self, cell).unwrap_or_default());
        }
        for cell in 0..self.cells.len() {
            for floor in levels(self, cell).unwrap_or_default().orders_to_reach(&highest) {
                self.insist(cell, floor)?;
            }
        }
        for from in (0..self.cells.len()).filter(|_| highest.signer > 0) {
            let to = (from + 1) % self.cells.len();
            let named = self.volumes.iter().map(|volume| MovingVolume {
                born_in: self.cells[volume.born_in].origin.lineage(),
                name: volume.name.clone(),
            });
            let certificate = self.cells[to].charter().certificate.clone();
            let to = Box::new(Destination { certificate, addresses: vec![to.to_string()] });
            self.insist(
                from,
                Action::Resend { volumes: named.collect(), to, delivered_too: false },
            )?;
        }
        Ok(())
    }

    pub fn insist(&mut self, cell: usize, action: Action) -> Checked {
        let deadline = self.now + CALM_TIMEOUT;
        while !self.order(cell, action.clone())? {
            if self.now >= deadline {
                return Err(format!("cell {cell} does not obey {action:?} in the calm"));
            }
            self.run_for(ms(10))?;
        }
        Ok(())
    }
}
