//! Runs the product's `install` on the laptop that is in use, and may cut it off at any step.

use super::Mishap;
use crate::calm::CALM_TIMEOUT;
use crate::hard::Hard;
use crate::keys;
use crate::mesh::Death;
use crate::rng::ms;
use crate::world::{Checked, World, log};
use std::time::Duration;
use tallyguard_protocol::activation::{Activation, RootConfirmation};
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Review};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::FromCell;
use tallyguard_recovery_rules::{
    CellDirectory, DirectoryChange, Installed, Proposal, SuccessionError, Workstation, install,
};

/// How long the operator waits for one step during the chaos.
const TIMEOUT: Duration = ms(600);
/// More than the places at which one run of `install` can be cut off.
const CUT_POINTS: usize = 16;

/// Why a run of `install` did not reach its end.
#[derive(Debug)]
pub enum InstallError {
    CutOff,
    Unavailable,
    Refused(SuccessionError),
    /// An audit failed meanwhile, which ends the seed.
    Violation(String),
}

impl From<SuccessionError> for InstallError {
    fn from(refusal: SuccessionError) -> Self {
        Self::Refused(refusal)
    }
}

impl From<String> for InstallError {
    fn from(violation: String) -> Self {
        Self::Violation(violation)
    }
}

struct Laptop<'a> {
    world: &'a mut World,
    cell: usize,
    steps_left: usize,
}

impl World {
    pub(super) fn run_install(&mut self, cell: usize) -> Checked<Result<Installed, InstallError>> {
        let is_cut = self.suffers(Mishap::CutCommandOff, 0.4);
        let steps_left = if is_cut { self.rng.within(0..CUT_POINTS) } else { usize::MAX };
        match install(&mut Laptop { world: self, cell, steps_left }) {
            Err(InstallError::Violation(violation)) => Err(violation),
            Err(failure) => {
                log!(self, "the install for cell {cell} stops: {failure:?}");
                Ok(Err(failure))
            }
            installed => Ok(installed),
        }
    }

    /// Hands the charter to the hosts, whose supervisors take the cell over.
    fn publish(&mut self, cell: usize, charter: Charter) {
        log!(self, "{:?} is now current for cell {cell}", charter.id());
        for id in self.live_ids(cell) {
            if self.nodes[id].identity.is_none() {
                self.end_node(id, Death::Kill);
            }
        }
        let new = &mut self.cells[cell];
        new.charter = Some(charter);
        new.current_since = self.now;
        new.recoveries.iter_mut().for_each(|span| span.end = span.end.min(self.now));
        new.in_operators_hands = false;
        new.has_served = false;
        new.wounded = (0..new.machines.len()).collect();
        self.cells[cell].doomed = self.is_doomed(cell);
        self.places(cell).for_each(|place| self.supervise(place));
    }

    /// The activation is on its way, or has committed with no receipt.
    fn lose_power_at_activation(&mut self, cell: usize, request: AdminRequest) -> Checked {
        self.reach(Hard::DiedAtActivation);
        self.send_and_forget(cell, request, self.now);
        let longest = self.rng.one_of(&[4 * (self.plan.hop + self.plan.sync), ms(300)]);
        let time = self.rng.up_to(longest);
        self.run_for(time)?;
        self.blackout(cell);
        Ok(())
    }
}

impl Laptop<'_> {
    /// A place at which the command may die.
    fn step(&mut self) -> Result<(), InstallError> {
        self.world.maybe_copy_directory(self.cell);
        self.steps_left = self.steps_left.checked_sub(1).ok_or(InstallError::CutOff)?;
        Ok(())
    }

    fn runs(&self, charter: &Charter) -> bool {
        self.world.live(self.cell).any(|(_, node)| node.identity == Some(charter.id()))
    }

    /// Repeats `attempt` while the identity has a leader, until the time or its majority is gone.
    fn retry<T>(
        &mut self,
        charter: &Charter,
        attempt: impl Fn(&mut World) -> Checked<Option<T>>,
    ) -> Result<T, InstallError> {
        let cell = self.cell;
        let deadline = self.world.now + if self.world.is_calm() { CALM_TIMEOUT } else { TIMEOUT };
        while self.world.now < deadline && self.runs(charter) {
            if self.world.run_until(ms(100), |world| world.leader(cell).is_some())?
                && let Some(outcome) = attempt(self.world)?
            {
                return self.step().map(|()| outcome);
            }
            if self.world.has_lost_majority(cell) {
                break;
            }
        }
        Err(InstallError::Unavailable)
    }
}

impl Workstation for Laptop<'_> {
    type Error = InstallError;

    fn read(&mut self) -> Result<CellDirectory, InstallError> {
        Ok(self.world.directory(self.cell).clone())
    }

    fn write(&mut self, change: DirectoryChange) -> Result<(), InstallError> {
        self.step()?;
        self.world.directory(self.cell).apply(change);
        if let DirectoryChange::Current(charter) = change
            && self.world.cells[self.cell].in_operators_hands
            && self.runs(charter)
        {
            self.world.publish(self.cell, Charter::clone(charter));
        }
        Ok(())
    }

    fn open(&mut self, proposal: &Proposal) -> Result<FromCell<Review>, InstallError> {
        self.step()?;
        let cell = self.cell;
        self.world.ambush(cell);
        self.world.hand_out(cell, &self.world.live_ids(cell), proposal)?;
        let review = AdminRequest::Review { nonce: Hash([0; 32]) };
        self.retry(&proposal.charter, |world| match world.ask_leader(cell, &review)? {
            Some(AdminReply::Review(review)) => Ok(Some(*review)),
            _ => Ok(None),
        })
    }

    /// An identity that is not yet active signs no receipt, so its view is the proof.
    fn raise_floors(
        &mut self,
        charter: &Charter,
        wanted: &FloorLevels,
    ) -> Result<FloorLevels, InstallError> {
        self.step()?;
        let cell = self.cell;
        self.retry(charter, |world| {
            let Some(floors) = world.view(cell).map(|view| FloorLevels::from(&view)) else {
                return world.run_for(ms(1)).map(|()| None);
            };
            match floors.orders_to_reach(wanted).pop() {
                Some(floor) => world.order(cell, floor).map(|_| None),
                None => Ok(Some(floors)),
            }
        })
    }

    fn activate(
        &mut self,
        charter: &Charter,
        confirmation: Option<&Signed<RootConfirmation>>,
    ) -> Result<FromCell<Receipt>, InstallError> {
        self.step()?;
        let (world, cell) = (&mut *self.world, self.cell);
        log!(world, "the operator activates {:?}", charter.id());
        world.audit_activation(cell, charter);
        world.cells[cell].office.activating_key = world.release;
        let order = Box::new(keys::signer(world.release).sign(Activation::of(charter)));
        let request = match confirmation {
            Some(confirmation) => AdminRequest::ActivateSuccessor(order, confirmation.clone()),
            None => AdminRequest::Activate(order),
        };
        if !world.is_calm() && world.rng.chance(0.3) {
            world.replay_later(cell, request.clone());
        }
        if !world.is_calm() && world.suffers(Mishap::Abandon, 0.15) {
            world.lose_power_at_activation(cell, request)?;
            return Err(InstallError::Unavailable);
        }
        world.ambush(cell);
        self.retry(charter, |world| match world.ask_leader(cell, &request)? {
            Some(AdminReply::Receipt(receipt))
                if receipt.statement.unverified().outcome.is_ok() =>
            {
                Ok(Some(*receipt))
            }
            _ => Ok(None),
        })
    }
}
