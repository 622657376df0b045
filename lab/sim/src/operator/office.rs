//! The operator's two laptops and their backups, and how a directory comes to be out of date.

use super::Mishap;
use crate::hard::Hard;
use crate::world::{World, log};
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::planted::Bug;
use tallyguard_recovery_rules::{CellDirectory, DirectoryChange, HolderRecords};

/// All that the operator and the root holders keep of one cell.
pub struct Office {
    /// On the laptop that is in use.
    pub directory: CellDirectory,
    other_laptop: CellDirectory,
    backups: Vec<CellDirectory>,
    pub holders: [HolderRecords; 3],
    /// The serial of the key that signed the last activation.
    pub activating_key: u32,
}

impl Office {
    pub fn new(rules: &GenesisRules) -> Self {
        let directory = CellDirectory::new(rules.clone());
        Self {
            other_laptop: directory.clone(),
            directory,
            backups: Vec::new(),
            holders: std::array::from_fn(|_| HolderRecords::for_new_key()),
            activating_key: 0,
        }
    }

    pub fn update_other_laptop(&mut self) {
        self.other_laptop = self.directory.clone();
    }

    /// What `cp -r` does. A file replaces the one of its name, and most records have a file each.
    fn copy_other_laptop_in(&mut self) {
        let (ours, theirs) = (&mut self.directory, self.other_laptop.clone());
        theirs.sent.iter().for_each(|charter| ours.apply(DirectoryChange::Sent(charter)));
        match Bug::LocalFileCountsAsRecorded.is_planted() {
            true => ours.floors = theirs.floors,
            false => ours.floors.raise_to(&theirs.floors),
        }
        ours.current = theirs.current.or(ours.current.take());
        ours.proposal = theirs.proposal.or(ours.proposal.take());
        ours.confirmation = theirs.confirmation.or(ours.confirmation.take());
        let orders = [ours.last_order, theirs.last_order].into_iter().flatten();
        ours.last_order = orders.max_by_key(|order| order.sequence);
        ours.chosen.extend(theirs.chosen);
        ours.activated.extend(theirs.activated);
        ours.refusals.extend(theirs.refusals);
    }
}

impl World {
    pub fn directory(&mut self, cell: usize) -> &mut CellDirectory {
        &mut self.cells[cell].office.directory
    }

    /// Call wherever the directory may have changed, so that copies are from every step.
    pub(super) fn maybe_copy_directory(&mut self, cell: usize) {
        if self.suffers(Mishap::RestoreDirectory, 0.2) {
            let office = &mut self.cells[cell].office;
            office.backups.push(office.directory.clone());
        }
        if self.suffers(Mishap::SwitchLaptops, 0.03) {
            self.cells[cell].office.update_other_laptop();
        }
    }

    /// Returns whether the operator goes on in another directory than the one in use so far.
    pub(super) fn maybe_change_directory(&mut self, cell: usize) -> bool {
        let before = self.directory(cell).current.as_ref().map(|charter| charter.generation());
        if self.suffers(Mishap::SwitchLaptops, 0.4) {
            log!(self, "the operator of cell {cell} goes to the other laptop");
            let office = &mut self.cells[cell].office;
            std::mem::swap(&mut office.directory, &mut office.other_laptop);
        } else if self.suffers(Mishap::CopyDirectoryIn, 0.4) {
            log!(self, "the operator of cell {cell} copies the other laptop's directory in");
            self.cells[cell].office.copy_other_laptop_in();
        } else if self.suffers(Mishap::RestoreDirectory, 0.3)
            && let Some(backup) = self.rng.any(&self.cells[cell].office.backups).cloned()
        {
            log!(self, "the operator of cell {cell} restores a backup");
            *self.directory(cell) = backup;
        } else {
            return false;
        }
        let after = self.directory(cell).current.as_ref().map(|charter| charter.generation());
        self.reached.extend((after < before).then_some(Hard::DirectoryWentBack));
        true
    }

    /// Copies a signed charter over `charter.json` by hand.
    pub(super) fn copy_charter_in(&mut self, cell: usize, charter: Charter) {
        log!(self, "the operator of cell {cell} copies in the charter of {:?}", charter.id());
        let charter = charter.into_verified(&self.cells[cell].origin).expect("the roots signed it");
        self.directory(cell).apply(DirectoryChange::Current(&charter));
    }
}
