//! The root holders' records, which the product's rules check and change at each signature.

use super::Mishap;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::world::{Checked, World, log};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::Hash;
use tallyguard_recovery_rules::{Challenge, HolderRecords, Proposal, SuccessionError};

impl World {
    /// Returns the proposal with its signatures, if it has enough.
    pub(super) fn sign_proposal(&mut self, cell: usize, drafted: Proposal) -> Option<Proposal> {
        let checked = drafted.check().expect("the tools drafted it");
        let needed = drafted.charter.signatures_needed();
        let signers = self.ask_holders(cell, needed, |records| records.sign_proposal(&checked));
        let mut proposal = drafted.clone();
        signers
            .iter()
            .for_each(|&holder| proposal.charter.certificate.sign(&TESTBED.roots[holder]));
        log!(self, "holders {signers:?} sign {:?} for cell {cell}", proposal.charter.id());
        self.directory(cell).proposal = Some(proposal.clone());
        self.maybe_copy_directory(cell);
        (signers.len() == needed).then(|| {
            self.audit_signed_charter(cell, &proposal.charter);
            proposal
        })
    }

    /// Returns whether the directory's confirmation then has enough signatures.
    pub(super) fn sign_confirmation(&mut self, cell: usize) -> bool {
        let request = self.directory(cell).confirmation.clone().expect("the install wrote it");
        let checked = request.check().expect("the tools wrote it");
        let needed = request.charter.signatures_needed();
        let signers = self.ask_holders(cell, needed, |records| records.confirm(&checked));
        let mut signed = request.clone();
        signers.iter().for_each(|&holder| signed.confirmation.sign(&TESTBED.roots[holder]));
        log!(self, "holders {signers:?} confirm {:?} for cell {cell}", signed.charter.id());
        let is_complete = signed.is_complete();
        match is_complete {
            true => self.audit_confirmation(cell, &signed.charter),
            false => self.reached.extend(signers.first().map(|_| Hard::ConfirmedByTooFew)),
        }
        self.directory(cell).confirmation = Some(signed);
        is_complete
    }

    /// Goes round the holders, whatever the last one said, until `needed` of them have signed or the
    /// meeting breaks up. A refusal leaves that holder's record in the directory.
    fn ask_holders(
        &mut self,
        cell: usize,
        needed: usize,
        sign: impl Fn(&mut HolderRecords) -> Result<(), SuccessionError>,
    ) -> Vec<usize> {
        let wanted = if self.suffers(Mishap::EndMeetingEarly, 0.2) { needed - 1 } else { needed };
        let (count, lineage) = (TESTBED.roots.len(), self.cells[cell].origin.lineage());
        let (first, mut signers) = (self.rng.within(0..count), Vec::new());
        for holder in (first..first + count).map(|turn| turn % count) {
            if signers.len() == wanted {
                break;
            }
            let office = &mut self.cells[cell].office;
            let Err(refusal) = sign(&mut office.holders[holder]) else {
                signers.push(holder);
                continue;
            };
            office.directory.refusals.extend(office.holders[holder].get(lineage).cloned());
            log!(self, "holder {holder} refuses: {refusal}");
            let is_behind = matches!(refusal, SuccessionError::SourceIsBehind { .. });
            self.reached.extend(is_behind.then_some(Hard::RivalRefused));
        }
        signers
    }

    pub(super) fn needs_waiver(&self, cell: usize, source: &Charter) -> bool {
        let holders = self.cells[cell].office.holders.iter();
        holders.filter(|records| records.cover(source)).count() < TESTBED.authority.quorum()
    }

    pub(super) fn maybe_lose_a_record(&mut self, cell: usize) {
        if self.suffers(Mishap::LoseRecord, 0.2) {
            let holder = self.rng.within(0..TESTBED.roots.len());
            log!(self, "holder {holder} loses its record of cell {cell}");
            self.cells[cell].office.holders[holder] = HolderRecords::default();
        }
    }

    /// Some of the holders start or renew their records, if the cell answers.
    pub(super) fn start_holders_records(&mut self, cell: usize) -> Checked {
        let charter = self.directory(cell).current.clone().expect("the cell has been founded");
        for holder in self.rng.some_of(&[0, 1, 2]) {
            let challenge = Challenge::new(Hash::of("simulated challenge", &self.events()));
            let Some(AdminReply::Inspection(answer)) =
                self.ask_leader(cell, &challenge.request())?
            else {
                continue;
            };
            let records = &mut self.cells[cell].office.holders[holder];
            let started =
                challenge.verify(&charter, &answer).and_then(|it| records.start_record(&it));
            started.map_err(|why| {
                format!("a holder cannot start its record from a serving cell: {why}")
            })?;
            log!(self, "holder {holder} starts its record from cell {cell}");
            self.reach(Hard::HolderStartedRecord);
        }
        Ok(())
    }
}
