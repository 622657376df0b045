//! What a store knows of a volume's record in the mesh.

use crate::StoreOutput;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_layout::{Witness, counter_of};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Digest, OwnerId};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

/// How long after an owner's last beat the store first reads the head by itself.
const FIRST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct HeadWatch {
    /// The latest reading, with any later ack that its owner has told of.
    pub known: Option<KnownHead>,
    /// The last reading was behind what the store held before it asked.
    pub is_frozen: bool,
    pub is_destroyed: bool,
    /// The last answer was a refusal.
    pub is_refused: bool,
    /// The last reading was checked against the files that the store has now.
    pub is_checked: bool,
    open: Option<HeadQuestion>,
    /// The manifest with which to ask next.
    wanted: Option<Arc<CopiedVolume>>,
    asked: u64,
    answered: u64,
    /// When the last reading or beat came, and how long after that the store reads again.
    heard_at: Duration,
    pause: Duration,
    /// When the last reading came, and whether the store has since had cause to doubt it.
    read_at: Duration,
    is_doubted: bool,
}

/// The mesh has held all of this together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct KnownHead {
    pub digest: Digest,
    pub epoch: u64,
    pub owner: Option<OwnerId>,
}

#[derive(Debug)]
struct HeadQuestion {
    ticket: u64,
    cell: CellRef,
    /// What the store knew before it asked.
    witness: Witness,
}

/// Stands for a reading that begins after this was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct FreshReading(u64);

impl HeadWatch {
    pub fn want(&mut self, manifest: &Arc<CopiedVolume>) -> FreshReading {
        self.wanted = Some(manifest.clone());
        FreshReading(self.asked + 1)
    }

    /// If it `can_wait`, the reading comes only when the store has another cause for one.
    pub fn want_unless(&mut self, can_wait: bool, manifest: &Arc<CopiedVolume>) -> FreshReading {
        if can_wait { FreshReading(self.asked + 1) } else { self.want(manifest) }
    }

    /// Any reading will do, so it does not displace one that a launch wants.
    pub fn want_any(&mut self, manifest: &Arc<CopiedVolume>) {
        self.wanted.get_or_insert_with(|| manifest.clone());
    }

    pub fn has(&self, reading: FreshReading) -> bool {
        self.answered >= reading.0
    }

    /// The head, if the store may act on it.
    pub fn trusted(&self) -> Option<KnownHead> {
        self.known.filter(|_| !self.is_frozen && self.is_checked)
    }

    /// The store has found other files, which may prove more than those that it checked the head against.
    pub fn distrust(&mut self, manifest: &Arc<CopiedVolume>) {
        (self.is_checked, self.open) = (false, None);
        self.wanted.get_or_insert_with(|| manifest.clone());
    }

    pub fn digest(&self) -> Option<Digest> {
        self.known.map(|it| it.digest)
    }

    /// Wants a reading at doubling intervals, for as long as no owner beats. But a launch that has been fenced
    /// can beat for ever, so beats put off neither the longest interval nor a reading that is in doubt.
    /// An idle spare is sent no beats, and needs only those two.
    pub fn poll(
        &mut self,
        is_idle_spare: bool,
        manifest: &Arc<CopiedVolume>,
        around: &Surroundings,
        wake: &mut NextWake,
    ) {
        let longest = if self.is_doubted { FIRST_PAUSE } else { around.settings.periods.head };
        let pause = if is_idle_spare { longest } else { self.pause };
        let due_at = (self.heard_at + pause).min(self.read_at + longest);
        if self.open.is_none() && self.wanted.is_none() && wake.is_due(due_at) {
            self.want(manifest);
        }
    }

    /// Starts those intervals again.
    pub fn poll_soon(&mut self) {
        (self.pause, self.is_doubted) = (self.pause.min(FIRST_PAUSE), true);
    }

    pub fn hear_beat(&mut self, now: Duration) {
        (self.heard_at, self.pause) = (now, FIRST_PAUSE);
    }

    /// One question is open at a time, but one to a cell that is gone must not block another's.
    pub fn is_ready_to_ask(&self) -> bool {
        let is_free =
            |it: &Arc<CopiedVolume>| self.open.as_ref().is_none_or(|open| open.cell != it.cell());
        self.wanted.as_ref().is_some_and(is_free)
    }

    pub fn ask(&mut self, mut witness: Witness, around: &mut Surroundings) {
        let Some(volume) = self.wanted.take() else { return };
        // Files that lack that write may have been seeded from a backup on purpose.
        let earlier = around.earlier_acks.get(&volume.id()).filter(|it| **it <= witness.sealed);
        let acked = self.digest().map_or(0, counter_of).max(earlier.copied().unwrap_or(0));
        witness.note_write(acked, acked);
        let ticket = around.number();
        self.open = Some(HeadQuestion { ticket, cell: volume.cell(), witness });
        (self.asked, self.is_doubted) = (self.asked + 1, false);
        around.fitness.note_question(around.now);
        around.outputs.push_back(StoreOutput::ReadHead { volume, ticket });
    }

    pub fn is_asking(&self) -> bool {
        self.open.is_some()
    }

    pub fn awaits(&self, ticket: u64) -> bool {
        self.open.as_ref().is_some_and(|open| open.ticket <= ticket)
    }

    /// The mesh has refused the store. Whoever waits goes on waiting, and the store asks again later.
    pub fn take_refusal(&mut self, around: &Surroundings) {
        (self.open, self.wanted, self.is_refused) = (None, None, true);
        self.back_off(around);
    }

    pub fn take(&mut self, record: Record, around: &Surroundings) {
        let Some(question) = self.open.take() else { return };
        (self.answered, self.is_checked, self.is_refused) = (self.asked, true, false);
        self.back_off(around);
        let read = KnownHead { digest: record.digest, epoch: record.epoch, owner: record.owner };
        let later = self.known.filter(|it| counter_of(it.digest) > counter_of(read.digest));
        // Only while one owner lasts can its acks overtake a reading.
        let is_overtaken = later.is_none_or(|it| (it.epoch, it.owner) == (read.epoch, read.owner));
        self.is_frozen = (question.witness.check(&record).is_err() || !is_overtaken)
            && !Bug::StoreNeverFreezes.is_planted();
        self.known = match later {
            Some(later) if is_overtaken || self.is_frozen => Some(later),
            // A frozen store still mends to this head, since rot can forge the evidence against it.
            _ => Some(read),
        };
    }

    fn back_off(&mut self, around: &Surroundings) {
        (self.heard_at, self.read_at) = (around.now, around.now);
        self.pause = (2 * self.pause).max(FIRST_PAUSE).min(around.settings.periods.head);
    }

    /// Takes the word of the launch that the last reading named as the owner.
    pub fn take_ack(&mut self, acked: Option<Digest>) {
        if let (Some(known), Some(acked)) = (&mut self.known, acked)
            && counter_of(acked) > counter_of(known.digest)
        {
            known.digest = acked;
        }
    }
}
