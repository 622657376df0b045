//! Putting a signed proposal into effect. It can be cut off at any step, then repeated or abandoned.
//!
//! 1. The charter is saved, so that no later plan from here uses its generation again.
//! 2. The nodes get it, and commit an entry. The identity is inactive, and can still be abandoned.
//! 3. In a recovery, the command stops until the root holders have confirmed the successor.
//! 4. It becomes current, and is noted as chosen.
//! 5. It gets any floor that is later than its charter, and is activated. The receipt is kept.

use crate::confirmation::ConfirmationRequest;
use crate::directory::{CellDirectory, DirectoryChange};
use crate::error::SuccessionError;
use crate::proposal::Proposal;
use tallyguard_protocol::activation::RootConfirmation;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{Charter, VerifiedCharter};
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::FromCell;

/// The files, the network and the signing key that [`install`] works with. Any call may fail.
pub trait Workstation {
    type Error: From<SuccessionError>;

    fn read(&mut self) -> Result<CellDirectory, Self::Error>;

    /// Returns once the change is durable.
    fn write(&mut self, change: DirectoryChange) -> Result<(), Self::Error>;

    /// Hands the proposal to the nodes that offered, and waits for a review by its identity.
    fn open(&mut self, proposal: &Proposal) -> Result<FromCell<Review>, Self::Error>;

    /// Orders the identity to raise each floor that is below `floors`. One that has been activated
    /// gets no order. Returns floors that it has, for the directory to keep.
    fn raise_floors(
        &mut self,
        charter: &Charter,
        floors: &FloorLevels,
    ) -> Result<FloorLevels, Self::Error>;

    /// Signs the activation and sends it. Returns the identity's verified receipt for obeying it.
    fn activate(
        &mut self,
        charter: &Charter,
        confirmation: Option<&Signed<RootConfirmation>>,
    ) -> Result<FromCell<Receipt>, Self::Error>;
}

#[derive(Debug)]
pub enum Installed {
    Active(Box<VerifiedCharter>),
    /// The directory holds this request. Install again once the roots have signed it.
    AwaitsConfirmation(Box<ConfirmationRequest>),
}

/// Takes the directory's proposal as far as its signatures allow. With no proposal left, it
/// activates the current identity, which may have been done already.
///
/// The caller keeps every other install out of the directory meanwhile.
pub fn install<W: Workstation>(workstation: &mut W) -> Result<Installed, W::Error> {
    let directory = workstation.read()?;
    let Some(proposal) = &directory.proposal else {
        let current = directory.current.clone().ok_or(SuccessionError::NotFounded)?;
        directory.check_is_latest(&current)?;
        return activate(workstation, current, None);
    };
    let charter = directory.check_proposal(proposal)?;
    let request = directory.confirmation.as_ref().filter(|it| it.charter.id() == charter.id());
    let confirmation = request.filter(|it| it.is_complete()).map(|it| &it.confirmation);
    let needs_confirmation = proposal.succeeds.is_some() && !charter.is_plan_without_safeguards();
    let is_chosen = match needs_confirmation {
        true => confirmation.is_some() || directory.activated.contains(&charter.id()),
        false => directory.is_current(&charter),
    };
    if !is_chosen {
        directory.check_is_up_to_date(&charter)?;
        workstation.write(DirectoryChange::Sent(&charter))?;
        let proof = workstation.open(proposal)?;
        if needs_confirmation {
            // Holders may be signing the one on file, and a write would lose their signatures.
            let request = request.cloned().map(Ok).unwrap_or_else(|| {
                let request = ConfirmationRequest::for_plan(proposal, proof);
                workstation.write(DirectoryChange::Confirmation(&request)).map(|()| request)
            })?;
            return Ok(Installed::AwaitsConfirmation(Box::new(request)));
        }
    }
    // The wait may have been long, and another directory may have been merged into this one.
    let directory = workstation.read()?;
    directory.check_follows(proposal)?;
    workstation.write(DirectoryChange::Current(&charter))?;
    workstation.write(DirectoryChange::Chosen(&charter))?;
    if !directory.activated.contains(&charter.id()) {
        directory.check_seats_are_not_revoked(&charter)?;
    }
    let installed = activate(workstation, charter, confirmation)?;
    workstation.write(DirectoryChange::Finished)?;
    Ok(installed)
}

fn activate<W: Workstation>(
    workstation: &mut W,
    charter: VerifiedCharter,
    confirmation: Option<&Signed<RootConfirmation>>,
) -> Result<Installed, W::Error> {
    let wanted = workstation.read()?.floors;
    let floors = workstation.raise_floors(&charter, &wanted)?;
    workstation.write(DirectoryChange::Floors(&floors))?;
    let receipt = workstation.activate(&charter, confirmation)?;
    workstation.write(DirectoryChange::Activated(&charter, &receipt))?;
    Ok(Installed::Active(Box::new(charter)))
}

impl CellDirectory {
    /// The proposal's charter, if enough roots have signed it and it follows from the current one.
    pub fn check_proposal(&self, proposal: &Proposal) -> Result<VerifiedCharter, SuccessionError> {
        let charter = &proposal.check()?.charter;
        if charter.is_plan_without_safeguards() && !self.is_current(charter) {
            return Err(SuccessionError::EarlierRelease);
        }
        self.check_follows(proposal)?;
        charter.clone().into_verified(&self.rules.origin()).map_err(|why| {
            match proposal.is_plan_of_earlier_release() {
                true => SuccessionError::EarlierRelease,
                false => SuccessionError::NotSigned(why),
            }
        })
    }

    fn is_current(&self, charter: &Charter) -> bool {
        self.current.as_ref().is_some_and(|current| current.id() == charter.id())
    }

    fn check_follows(
        &self,
        Proposal { charter, succeeds, .. }: &Proposal,
    ) -> Result<(), SuccessionError> {
        self.check_is_latest(charter)?;
        let current = self.current.as_ref().map(|current| current.id());
        match self.is_current(charter) || current == succeeds.as_ref().map(Charter::id) {
            true => Ok(()),
            false => Err(SuccessionError::DoesNotFollow),
        }
    }

    /// Refuses a charter that was drafted without a receipt or a floor that this directory holds.
    pub fn check_is_up_to_date(&self, charter: &Charter) -> Result<(), SuccessionError> {
        self.check_seats_are_not_revoked(charter)?;
        self.check_has_last_order(charter)?;
        if charter.floors().cover(&self.floors) {
            Ok(())
        } else {
            Err(SuccessionError::LacksFloors)
        }
    }

    pub fn check_has_last_order(&self, charter: &Charter) -> Result<(), SuccessionError> {
        let plan = charter.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref());
        if let Some((plan, known)) = plan.zip(self.last_order) {
            known.check_reached_by(plan.last_order)?;
        }
        Ok(())
    }

    /// An order would come too late for a seat that a plan left open.
    fn check_seats_are_not_revoked(&self, charter: &Charter) -> Result<(), SuccessionError> {
        let plan = charter.body.recovery.iter().flat_map(|plan| &plan.detail);
        let shut_out = charter.floors().revoked;
        for seat in plan.flat_map(|plan| &plan.operator.seats) {
            let machine = MachineTag::new(seat.machine);
            if self.floors.revoked.contains(&machine) && !shut_out.contains(&machine) {
                return Err(SuccessionError::SeatRevokedSince(seat.machine));
            }
        }
        Ok(())
    }
}
