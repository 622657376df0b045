//! What bad luck does to agents and gateways.

use crate::fleet::RelayId;
use crate::world::{World, log};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RelayFault {
    Restart,
    Pause,
    ResetLink,
}

impl World {
    pub(super) fn strike_relay(&mut self, id: RelayId, fault: RelayFault) {
        let until = self.spell_end();
        log!(self, "{fault:?} strikes relay {id} until {until:?}");
        match fault {
            RelayFault::Restart => self.restart_relay(id),
            RelayFault::Pause => {
                self.pause_relay(id);
                self.at(until, move |world| world.resume_relay(id));
            }
            RelayFault::ResetLink => {
                if let Some(connection) = self.rng.any(self.connections_of(id)) {
                    self.break_connection(connection);
                }
            }
        }
    }
}
