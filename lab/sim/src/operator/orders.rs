//! The operator's routine work, done in the middle of the chaos.

use crate::fleet::{Program, Volume};
use crate::hard::Hard;
use crate::keys::{self, RELEASES, TESTBED};
use crate::mesh::{Death, Place};
use crate::world::{Checked, World, log};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::{MAX_SEATS, VOTER_COUNTS};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::LastOrder;
use tallyguard_protocol::ids::{MachineTag, SeatId};
use tallyguard_protocol::order::{Action, Destination, MovingVolume, Order};
use tallyguard_protocol::signed::Statement;
use tallyguard_recovery_rules::DirectoryChange;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Chore {
    /// Stops a voter under a permit, or leaves the permit open.
    Stop,
    AddSeat,
    RemoveSeat,
    SetVoters,
    /// Starts a new release, or retires the older ones.
    Upgrade,
    Destroy,
    /// Revokes the machine of a program, in one cell or in all.
    RevokeHost,
    /// Halts a cell that may be well, and recovers it. Or else somebody tries to who must not.
    Drill,
}

impl Chore {
    pub const ALL: [Self; 8] = [
        Self::Stop,
        Self::AddSeat,
        Self::RemoveSeat,
        Self::SetVoters,
        Self::Upgrade,
        Self::Destroy,
        Self::RevokeHost,
        Self::Drill,
    ];
}

impl World {
    pub fn do_a_chore(&mut self, cell: usize) -> Checked {
        if self.cells.len() > 1 && self.rng.chance(0.5) {
            return self.move_volumes(cell);
        }
        let seat = self.rng.within(0..self.cells[cell].machines.len()) as SeatId;
        match self.rng.any(&self.plan.chores).copied() {
            Some(Chore::Stop) => self.stop(cell, seat),
            Some(Chore::AddSeat) => self.add_seat(cell),
            Some(Chore::RemoveSeat) => {
                self.achieve(cell, Action::RemoveSeat(seat), Hard::SeatsChanged)
            }
            Some(Chore::SetVoters) if !self.plan.careful || self.is_whole(cell) => {
                let voters = self.rng.one_of(&VOTER_COUNTS);
                self.set_voters(cell, voters)
            }
            Some(Chore::Upgrade) => self.upgrade(cell),
            Some(Chore::Destroy) if self.rng.chance(0.2) => self.destroy(cell),
            Some(Chore::RevokeHost) => self.revoke_host(cell),
            Some(Chore::Drill) if !self.plan.careful && self.rng.chance(0.2) => {
                self.shut_down(cell)
            }
            Some(Chore::Drill) => self.misuse_papers(cell),
            _ => Ok(()),
        }
    }

    /// Returns whether the cell signed for having obeyed. An order that it did not may still land.
    pub fn order(&mut self, cell: usize, action: Action) -> Checked<bool> {
        let (Some(leader), Some(view)) = (self.leader(cell), self.view(cell)) else {
            return Ok(false);
        };
        log!(self, "the operator gives cell {cell} order {}: {action:?}", view.next_order);
        let order =
            Order { cell: self.cells[cell].charter().id(), sequence: view.next_order, action };
        self.audit_order(&order);
        let floors = FloorLevels::of(&order.action);
        let is_revocation = matches!(order.action, Action::RevokeMachine(_));
        let decided =
            LastOrder { sequence: order.sequence, hash: order.hash(), is_carried_out: true };
        if !self.is_calm() && self.rng.chance(0.1) {
            self.give_rival_order(cell, &order);
        }
        let request = AdminRequest::Order(Box::new(keys::signer(self.release).sign(order)));
        if !self.is_calm() && self.rng.chance(0.3) {
            self.replay_later(cell, request.clone());
        }
        self.ambush(cell);
        self.leave_a_voter_behind(cell);
        let outcome = match self.ask(&[leader], &request)?.remove(0) {
            Some(AdminReply::Receipt(receipt)) => {
                Some(receipt.statement.unverified().outcome.clone())
            }
            _ => None,
        };
        log!(self, "its outcome is {outcome:?}");
        let is_obeyed = outcome == Some(Ok(()));
        if is_obeyed {
            self.directory(cell).last_order = Some(decided);
        }
        // A revocation that got no answer stays pending in the directory.
        if let Some(floors) = floors.filter(|_| is_obeyed || is_revocation && outcome.is_none()) {
            self.directory(cell).apply(DirectoryChange::Floors(&floors));
        }
        Ok(is_obeyed)
    }

    pub(super) fn order_without_waiting(&mut self, cell: usize, action: Action) {
        let Some(view) = self.view(cell) else { return };
        let order =
            Order { cell: self.cells[cell].charter().id(), sequence: view.next_order, action };
        self.audit_order(&order);
        let request = AdminRequest::Order(Box::new(keys::signer(self.release).sign(order)));
        self.send_and_forget(cell, request, self.now);
    }

    /// A second operator's order arrives just before or after `first`, and a host keeps it.
    fn give_rival_order(&mut self, cell: usize, first: &Order) {
        let rival = Order { cell: first.cell, sequence: first.sequence + 1, action: Action::Skip };
        self.audit_order(&rival);
        let request = AdminRequest::Order(Box::new(keys::signer(self.release).sign(rival)));
        let arrival = self.now + self.hop();
        self.send_and_forget(cell, request.clone(), arrival);
        self.replay_later(cell, request);
    }

    fn achieve(&mut self, cell: usize, action: Action, state: Hard) -> Checked {
        let obeyed = self.order(cell, action)?;
        self.reached.extend(obeyed.then_some(state));
        Ok(())
    }

    fn stop(&mut self, cell: usize, seat: SeatId) -> Checked {
        if self.rng.chance(0.3) {
            self.order(cell, Action::CancelPermit)?;
        }
        if self.order(cell, Action::Permit(seat))? && self.rng.chance(0.8) {
            let place = Place { cell, machine: seat.into() };
            let wait = self.rng.up_to(self.plan.between_faults);
            self.run_for(wait)?;
            for id in self.live_ids(cell) {
                if self.nodes[id].place == place && self.try_kill(id, Death::Kill) {
                    self.reach(Hard::PermittedStop);
                }
            }
        }
        Ok(())
    }

    /// The machine is a new one, or one whose seat may have been removed.
    fn add_seat(&mut self, cell: usize) -> Checked {
        let machines = &self.cells[cell].machines;
        let most = MAX_SEATS.min(usize::from(self.plan.voters + self.plan.spares) + 2);
        let machine = if machines.len() < most { machines.len() } else { self.rng.within(0..most) };
        if machine == machines.len() {
            self.add_machine(cell);
        }
        if std::mem::take(&mut self.cells[cell].machines[machine].is_retired) {
            self.supervise(Place { cell, machine });
        }
        self.achieve(cell, Action::AddSeat(TESTBED.seat(machine as SeatId)), Hard::SeatsChanged)
    }

    pub fn set_voters(&mut self, cell: usize, voters: u8) -> Checked {
        self.cells[cell].fewest_voters = self.cells[cell].fewest_voters.min(voters);
        let obeyed = self.order(cell, Action::SetVoters(voters))?;
        self.cells[cell].wanted_voters = obeyed.then_some(voters);
        self.reached.extend(obeyed.then_some(Hard::SeatsChanged));
        Ok(())
    }

    fn upgrade(&mut self, cell: usize) -> Checked {
        if self.release == 1 || self.rng.chance(0.2) {
            self.release = RELEASES.min(self.release + 1);
            return Ok(());
        }
        let (program, version) = (Program::NAME.into(), self.release);
        let floors = [
            Action::NodeFloor(version),
            Action::SignerFloor(version),
            Action::ProgramFloor { program, version },
        ];
        let floor = self.rng.one_of(&floors);
        self.achieve(cell, floor, Hard::FloorRaised)
    }

    /// Moves some volume's programs to a new machine, and returns the one that they were on.
    pub(super) fn leave_a_host(&mut self) -> MachineTag {
        let volume = self.rng.within(0..self.volumes.len());
        let Volume { machine, revoked_machines, .. } = &mut self.volumes[volume];
        let left = *machine;
        revoked_machines.push(left);
        machine.0[4..].copy_from_slice(&(revoked_machines.len() as u32).to_le_bytes());
        left
    }

    fn revoke_host(&mut self, cell: usize) -> Checked {
        let revoked = self.leave_a_host();
        let in_all = self.rng.chance(0.7);
        for cell in (0..self.cells.len()).filter(|&other| in_all || other == cell) {
            self.order(cell, Action::RevokeMachine(revoked))?;
        }
        Ok(())
    }

    /// By order, or by the program that owns it.
    fn destroy(&mut self, cell: usize) -> Checked {
        let volume = self.rng.within(0..self.volumes.len());
        self.volumes[volume].is_condemned = true;
        match self.volumes[volume].owner.filter(|_| self.rng.chance(0.5)) {
            Some(owner) => self.drive(owner, |core| _ = core.destroy()),
            None => _ = self.order(cell, Action::Destroy(vec![self.volumes[volume].id]))?,
        }
        Ok(())
    }

    pub fn move_volumes(&mut self, from: usize) -> Checked {
        let to = (from + 1) % self.cells.len();
        // An order that names a volume of another cell is refused whole, so that is kept rare.
        let chance = |volume: &Volume| if volume.home == from { 0.8 } else { 0.2 };
        let chosen = self.volumes.iter().filter(|volume| self.rng.chance(chance(volume)));
        let volumes = chosen
            .map(|volume| MovingVolume {
                born_in: self.cells[volume.born_in].origin.lineage(),
                name: volume.name.clone(),
            })
            .collect();
        let certificate = self.cells[to].charter().certificate.clone();
        self.ambush(to);
        self.order(
            from,
            Action::Move {
                volumes,
                to: Box::new(Destination { certificate, addresses: vec![to.to_string()] }),
            },
        )?;
        Ok(())
    }
}
