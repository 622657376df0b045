//! Deletes what no head will ever need, and forgets old records. Nobody can order a deletion.

use super::{DiskTask, Replica};
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use crate::{FileSlot, VolumeOp};
use std::time::Duration;
use tallyguard_layout::{FileName, counter_of};
use tallyguard_protocol::planted::Bug;

/// A store can answer for a head for at least this long after it was passed, if its files are still there.
const MEMORY_OF_HEADS: Duration = Duration::from_secs(5);

/// The counter of the head at some time, before which records may soon be forgotten.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct RecordHorizon {
    forgotten: u64,
    next: Option<(u64, Duration)>,
}

impl Replica {
    /// Notes what the head needs, if the store has its record and the mesh has lost nothing.
    pub(super) fn verify_head(&mut self) {
        let Some(head) = self.heads.trusted() else { return self.verified = None };
        let digest = match self.owed.last() {
            Some(tip) if Bug::StoreDeletesUnderItsOwnTip.is_planted() => {
                tallyguard_protocol::ids::Digest(tip.1.hash.0)
            }
            _ => head.digest,
        };
        if let Some(needs) = self.files.find(digest) {
            self.is_label_old |=
                needs.log.is_some() && self.manifests.settle(needs.inventory.group);
            self.verified = Some((needs, head.epoch));
        }
    }

    pub(super) fn is_dead(&self, file: FileName) -> bool {
        self.verified.as_ref().is_some_and(|(needs, epoch)| needs.is_dead(file, *epoch))
    }

    pub(super) fn sweep(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        for caller in self.launches.values_mut() {
            caller.pin.take_if(|pin| wake.is_due(pin.1));
        }
        self.drop_pins_that_lack_room();
        if self.removing.is_some() {
            return;
        }
        let has_only_needed = self.verified.as_ref().is_none_or(|(needs, _)| {
            self.is_whole
                && self.files.len()
                    == needs.inventory.files.len() + usize::from(needs.log.is_some())
        });
        if !has_only_needed {
            self.find_passed_proofs(around);
        }
        let is_in_use = |file| {
            let mut pins = self.launches.values().filter_map(|it| it.pin.as_ref());
            pins.any(|pin| pin.0.get(file).is_some())
                || self.inflows.get(&file).is_some_and(|it| it.is_writing || !it.is_empty())
                || self.is_in_a_chore(file)
                || !self.proofs.may_go(file)
        };
        let is_junk = |file: &FileName| self.is_dead(*file) && !is_in_use(*file);
        let files = self.files.iter().map(|it| it.0).take_while(|_| !has_only_needed);
        let mut slots = Vec::from_iter(files.filter(is_junk).map(FileSlot::Named));

        let is_spent = |file: FileName| {
            let is_filed =
                self.files.get(file).is_some_and(|it| it.index.is_none() && it.is_sound());
            (self.is_dead(file) || is_filed) && !is_in_use(file)
        };
        for file in Vec::from_iter(self.inflows.keys().copied().filter(|it| is_spent(*it))) {
            let draft = self.inflows.remove(&file).and_then(|it| it.draft_length());
            slots.extend(draft.map(|_| FileSlot::Arriving(file)));
        }
        for slot in &slots {
            if let FileSlot::Named(file) = slot {
                self.files.remove(*file);
            }
        }
        if !slots.is_empty() {
            self.remove(slots, around);
        }
    }

    pub(super) fn remove(&mut self, slots: Vec<FileSlot>, around: &mut Surroundings) {
        let files = slots.iter().filter_map(|slot| match slot {
            FileSlot::Named(file) | FileSlot::Arriving(file) => Some(*file),
            FileSlot::Fetched(_) => None,
        });
        (self.removing, self.looks.has_met_a_removal) = (Some(files.collect()), true);
        self.submit(DiskTask::Remove, VolumeOp::Remove(slots), around);
    }

    pub(super) fn is_being_removed(&self, file: FileName) -> bool {
        self.removing.as_ref().is_some_and(|files| files.contains(&file))
            && !Bug::StoreWritesWhatItIsRemoving.is_planted()
    }

    pub(super) fn forget_old_records(&mut self, now: Duration, wake: &mut NextWake) {
        if let Some((counter, _)) = self.horizon.next.take_if(|it| wake.is_due(it.1)) {
            self.files.forget_records_before(counter);
            self.horizon.forgotten = counter;
        }
        let head = self.heads.trusted().map_or(0, |it| counter_of(it.digest));
        if self.horizon.next.is_none() && head > self.horizon.forgotten {
            self.horizon.next = Some((head, now + MEMORY_OF_HEADS));
            wake.is_due(now + MEMORY_OF_HEADS);
        }
    }

    /// What the files and drafts take.
    pub fn bytes(&self) -> u64 {
        self.files.bytes() + self.inflows.values().filter_map(|it| it.draft_length()).sum::<u64>()
    }

    /// The same, without what the owner has reason to think gone.
    pub(super) fn live_bytes(&self) -> u64 {
        let drafts = self.inflows.iter().filter_map(|(file, it)| Some((*file, it.draft_length()?)));
        let live = |(file, length): (FileName, u64)| match &self.verified {
            Some((needs, epoch)) if needs.is_dead(file, *epoch) => 0,
            Some((needs, epoch)) if file.counter < *epoch => {
                needs.get(file).map_or(0, |it| it.length)
            }
            _ => length,
        };
        self.files.iter().map(|(file, kept)| (file, kept.length)).chain(drafts).map(live).sum()
    }
}
