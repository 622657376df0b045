//! Floors and revocations that no cell has heard of yet, and the hosts that try to beat them.

use super::Mishap;
use crate::hard::Hard;
use crate::keys::{RELEASES, TESTBED};
use crate::mesh::{Death, Place};
use crate::rng::ms;
use crate::world::{Checked, World, log};
use tallyguard_node_core::Start;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{MachineTag, SeatId};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::planted::Bug;
use tallyguard_recovery_rules::DirectoryChange;

impl Place {
    pub fn tag(self) -> MachineTag {
        MachineTag::new(TESTBED.seat(self.machine as SeatId).machine)
    }
}

impl World {
    /// Leaves it pending in the directory, as the tools do when the cell is closed.
    fn shut_out_later(&mut self, cell: usize, action: &Action) {
        log!(self, "{action:?} is pending for cell {cell}");
        let floors = FloorLevels::of(action).expect("it raises a floor");
        self.directory(cell).apply(DirectoryChange::Floors(&floors));
        self.audit_pending(&floors);
        if Bug::LocalFileCountsAsRecorded.is_planted() {
            self.audit_recorded(cell, &floors);
        }
    }

    pub(super) fn retire_old_nodes(&mut self, cell: usize) {
        self.release = RELEASES.min(self.release + 1);
        self.shut_out_later(cell, &Action::NodeFloor(self.release));
    }

    pub(super) fn maybe_shut_out_while_closed(&mut self, cell: usize) {
        if !self.suffers(Mishap::ShutOutWhileClosed, 0.6) {
            return;
        }
        match self.rng.within(0..4) {
            0 => self.retire_old_nodes(cell),
            // The cells share their machines' keys, so a move would take a seat from the other too.
            1 | 2 if self.cells.len() == 1 => {
                let places: Vec<_> = self.places(cell).collect();
                for _ in 0..self.rng.one_of(&[1, 1, 2, 3]) {
                    let leaked = self.rng.one_of(&places).tag();
                    self.shut_out_later(cell, &Action::RevokeMachine(leaked));
                }
            }
            _ => {
                let leaked = self.leave_a_host();
                self.shut_out_later(cell, &Action::RevokeMachine(leaked));
            }
        }
    }

    /// Hosts that the directory shuts out start nodes as soon as they have the signed charter.
    pub(super) fn maybe_launch_intruders(&mut self, cell: usize, charter: &Charter) {
        let floors = self.directory(cell).floors.clone();
        if floors == FloorLevels::default() || !self.suffers(Mishap::ShutOutWhileClosed, 0.8) {
            return;
        }
        for place in self.places(cell) {
            let has_charter =
                self.live(cell).any(|(_, node)| node.place == place && node.identity.is_some());
            let release = match floors.revoked.contains(&place.tag()) {
                _ if has_charter => continue,
                true => self.release,
                false if floors.node > 1 => floors.node - 1,
                false => continue,
            };
            self.reach(Hard::ShutOutNodeAsked);
            let current = std::mem::replace(&mut self.release, release);
            let intruder = self.launch_node(place, Start::Join(charter.clone()));
            self.release = current;
            self.after(ms(500), move |world| world.end_node(intruder, Death::Exit));
        }
    }

    /// Takes one step towards having no seat on a revoked machine.
    pub fn replace_revoked_seat(&mut self, cell: usize) -> Checked {
        let Some(view) = self.view(cell) else { return Ok(()) };
        let open = || view.seats.iter().filter(|it| !it.retired).map(|it| &it.seat);
        let Some(revoked) =
            open().find(|seat| view.revoked_machines.contains(&MachineTag::new(seat.machine)))
        else {
            return Ok(());
        };
        if !self.order(cell, Action::RemoveSeat(revoked.id))? {
            let mut added = TESTBED.seat(self.add_machine(cell).machine as SeatId);
            added.zone.clone_from(&revoked.zone);
            self.order(cell, Action::AddSeat(added))?;
        }
        Ok(())
    }
}
