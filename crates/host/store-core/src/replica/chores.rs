//! Chooses a volume's next *chore*, and does those that read only the store's own disk.
//!
//! One rule repairs lag, an empty or old disk, and rot: whatever the head needs, or a state that awaits a
//! receipt, is checked if the store may have it, and otherwise fetched.

use super::fetch::FetchTarget;
use super::files::{Doubt, FileProof, KeptFile, ScanStart};
use super::log_index::LogIndex;
use super::{DiskTask, Replica};
use crate::VolumeOp;
use crate::surroundings::Surroundings;
use crate::turns::CHORE_PIECE;
use crate::wake::NextWake;
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_layout::{FileCheck, FileKind, FileName, Listed, LogScanner, counter_of};
use tallyguard_protocol::ids::{Digest, Hash};

/// How long something that the store lacks may still be on its way from the owner.
const OWNER_PATIENCE: Duration = Duration::from_millis(100);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE_WHILE_LINKED: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) enum VolumeChore {
    Scan { log: FileName, index: Box<LogIndex>, ahead: Box<LogScanner> },
    Header(FileName),
    Check { listed: Listed, check: Box<FileCheck>, doubt: Option<Doubt> },
}

#[derive(Debug, Clone, Copy)]
enum NextChore {
    Scan(FileName, ScanStart),
    Check(Listed),
    Fetch(FetchTarget),
}

/// A *round* tries once to fetch each thing that the store lacks.
#[derive(Debug, Default)]
pub(super) struct MendingRounds {
    /// The files that this round has tried, and None for the head's log.
    tried: BTreeSet<Option<FileName>>,
    has_failed: bool,
    /// What files have been hashed against since the store began to lack something. A file keeps only its last
    /// proof, so without this, two hashes for one file would be checked in turn for ever.
    checked: BTreeSet<(FileName, u64, Hash)>,
    /// When the store began to lack something.
    since: Option<Duration>,
    next_at: Duration,
    pause: Duration,
    /// The last round found something that no peer could give.
    pub is_stuck: bool,
}

impl MendingRounds {
    /// Starts afresh, since someone waits or a peer has come.
    pub fn hurry(&mut self) {
        *self = Self { since: self.since, ..Self::default() };
    }

    pub fn note_failure(&mut self) {
        self.has_failed = true;
    }
}

impl Replica {
    pub fn peers_changed(&mut self) {
        self.mending.hurry();
    }

    pub fn suspect(&mut self, file: FileName) {
        self.files.doubt(file, Doubt::Suspected);
        self.may_have_chores = true;
    }

    /// The gravest reason for which some file has yet to be hashed.
    pub(super) fn doubt(&self) -> Option<Doubt> {
        let in_hand = match self.chore {
            Some(VolumeChore::Check { doubt, .. }) => doubt,
            _ => None,
        };
        self.files.iter().map(|it| it.1.doubt).fold(in_hand, Ord::max)
    }

    /// Whether some file is thought to have changed, and has not been hashed since.
    pub(super) fn has_suspects(&self) -> bool {
        self.doubt() == Some(Doubt::Suspected)
    }

    pub(super) fn is_in_a_chore(&self, file: FileName) -> bool {
        match &self.chore {
            Some(VolumeChore::Scan { log, .. }) => *log == file,
            Some(VolumeChore::Header(checkpoint)) => *checkpoint == file,
            Some(VolumeChore::Check { listed, .. }) => listed.file == file,
            None => self.fetches.has(file),
        }
    }

    /// Whether appends to the file must wait.
    pub(super) fn chore_locks(&self, file: FileName) -> bool {
        matches!(self.chore, Some(VolumeChore::Scan { log, .. }) if log == file)
            || self.fetches.is_installing(file)
    }

    fn has_a_waiting_launch(&self) -> bool {
        self.launches.values().any(|it| it.is_waiting())
    }

    /// Whether a write or a boot may be waiting for its chores.
    pub(super) fn is_awaited(&self) -> bool {
        !self.owed.is_empty() || self.launches.values().any(|it| it.is_waiting() || it.is_owner())
    }

    pub(super) fn is_writing(&self, file: FileName) -> bool {
        self.inflows.get(&file).is_some_and(|it| it.is_writing)
    }

    pub(super) fn do_chores(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        loop {
            self.advance_fetches(around, wake);
            // A late removal must not take a file that has been fetched since.
            if self.chore.is_some() || self.removing.is_some() {
                return;
            }
            if !self.fetches.is_empty() {
                let Some(target) = self.next_fetch_beside(around, wake) else { return };
                self.begin(NextChore::Fetch(target), around);
                continue;
            }
            let Some(next) = self.next_chore(around, wake) else { return };
            // A rehash is never urgent merely since the owner runs.
            let is_urgent = !self.owed.is_empty()
                || self.has_a_waiting_launch()
                || !self.is_whole && self.is_awaited();
            self.has_turn = around.turns.take(self.id, is_urgent);
            if !self.has_turn {
                return;
            }
            self.begin(next, around);
        }
    }

    fn next_chore(&mut self, around: &Surroundings, wake: &mut NextWake) -> Option<NextChore> {
        if self.may_have_chores
            && let Some((log, start)) =
                self.files.iter().find_map(|(log, it)| Some((log, it.unread?)))
        {
            return (!self.is_writing(log)).then_some(NextChore::Scan(log, start));
        }
        let lacks = self.lacks();
        if lacks.is_empty() {
            self.mending = MendingRounds::default();
        } else if let Some(next) = self.next_mending(&lacks, around, wake) {
            return Some(next);
        }
        self.next_rehash()
    }

    /// Another file for the fetches that are under way, unless some other chore should come first.
    fn next_fetch_beside(&self, around: &Surroundings, wake: &mut NextWake) -> Option<FetchTarget> {
        let share = around.turns.share() * (1 + usize::from(self.is_awaited()));
        if !self.fetches.has_room(share) || self.files.iter().any(|it| it.1.unread.is_some()) {
            return None;
        }
        let lacks = self.lacks();
        let is_new = |it: &&FetchTarget| {
            !self.mending.tried.contains(&it.file())
                && !it.file().is_some_and(|file| self.fetches.has(file))
        };
        let next = lacks.iter().filter(is_new).find(|it| !self.is_arriving(**it, wake))?;
        (!next.is_a_log() && lacks.iter().all(|it| self.may_have(it).is_none())).then_some(*next)
    }

    /// What the owner waits for comes first, unless a boot waits for the head.
    pub(super) fn lacks(&self) -> Vec<FetchTarget> {
        let (states, files) = self
            .owed
            .iter()
            .map(|it| it.1)
            .partition::<Vec<_>, _>(|it| it.file.kind == FileKind::Log);
        let mut lacks = Vec::from_iter(
            files.into_iter().filter(|it| !self.files.holds(*it)).map(FetchTarget::File),
        );
        if let Some(&log) = states.first() {
            lacks.extend(self.lacks_of(Digest(log.hash.0), FetchTarget::File(log)));
        }
        let at = if self.has_a_waiting_launch() { 0 } else { lacks.len() };
        lacks.splice(at..at, self.lacks_of_the_head());
        lacks
    }

    fn lacks_of_the_head(&self) -> Vec<FetchTarget> {
        // A peer's log would take the place of one that may have the proof.
        let may_mend = !self.is_whole && self.is_holder() && !self.may_have_unread_proof();
        let head = self.heads.digest().filter(|_| may_mend);
        head.map_or(Vec::new(), |head| self.lacks_of(head, FetchTarget::Head(head)))
    }

    fn lacks_of(&self, digest: Digest, log: FetchTarget) -> Vec<FetchTarget> {
        let Some(needs) = self.files.find(digest) else { return vec![log] };
        let files = needs.inventory.files.iter().copied();
        files.filter(|it| !self.files.holds(*it)).map(FetchTarget::File).collect()
    }

    /// Whether a long fetch should go on. What only the owner has named must not keep a boot from the head.
    pub(super) fn still_wants(&self, target: FetchTarget) -> bool {
        let for_a_boot = Some(self.lacks_of_the_head())
            .filter(|it| !it.is_empty() && self.has_a_waiting_launch());
        for_a_boot.unwrap_or_else(|| self.lacks()).iter().any(|it| it.file() == target.file())
    }

    fn may_have(&self, target: &FetchTarget) -> Option<NextChore> {
        let &FetchTarget::File(listed) = target else { return None };
        let kept = self.files.get(listed.file)?;
        let is_new = match kept.proof {
            FileProof::None | FileProof::Named => true,
            FileProof::Fails(failed) if failed == listed => false,
            _ => !self.mending.checked.contains(&(listed.file, listed.length, listed.hash)),
        };
        (kept.length >= listed.length && is_new).then_some(NextChore::Check(listed))
    }

    fn next_mending(
        &mut self,
        lacks: &[FetchTarget],
        around: &Surroundings,
        wake: &mut NextWake,
    ) -> Option<NextChore> {
        if let Some(check) = lacks.iter().find_map(|it| self.may_have(it)) {
            return Some(check);
        }
        let since = *self.mending.since.get_or_insert(around.now);
        let has_gap = |(file, inflow): (&FileName, &super::Inflow)| {
            file.kind == FileKind::Log && inflow.has_gap(self.files.get(*file))
        };
        // An owner sends no old files, so a store that has its record and no copy yet, or has begun to fetch, does not wait.
        let may_be_sent = self.launches.values().any(|it| it.is_owner())
            && !self.inflows.iter().any(has_gap)
            && (self.owed.is_empty() || self.whole_at.is_some())
            && self.mending.tried.is_empty();
        if may_be_sent && !wake.is_due(since + OWNER_PATIENCE) || !wake.is_due(self.mending.next_at)
        {
            return None;
        }
        let mut is_any_arriving = false;
        for &target in lacks.iter().filter(|it| !self.mending.tried.contains(&it.file())) {
            if !self.is_arriving(target, wake) {
                return Some(NextChore::Fetch(target));
            }
            is_any_arriving = true;
        }
        if !is_any_arriving || !self.mending.tried.is_empty() {
            self.end_round(around, wake);
        }
        None
    }

    fn is_arriving(&self, target: FetchTarget, wake: &mut NextWake) -> bool {
        let mut inflows = self.inflows.iter().filter(|(file, _)| match target {
            FetchTarget::File(listed) => **file == listed.file,
            FetchTarget::Head(head) => {
                file.kind == FileKind::Log && file.counter <= counter_of(head)
            }
        });
        // Appends never repair what a log already has.
        let is_past = |file: FileName| {
            let index = self.files.get(file).and_then(|it| it.index.as_ref());
            index.is_some_and(|index| match target {
                FetchTarget::File(listed) => {
                    index.length >= listed.length && !self.is_writing(file)
                        || index.sealed >= counter_of(Digest(listed.hash.0))
                }
                FetchTarget::Head(head) => index.sealed >= counter_of(head),
            })
        };
        let next = match target {
            FetchTarget::File(_) => inflows.next(),
            FetchTarget::Head(_) => inflows.next_back(),
        };
        next.is_some_and(|(&file, inflow)| {
            let has_gap = file.kind == FileKind::Log && inflow.has_gap(self.files.get(file));
            let is_recent = |at| !wake.is_due(at + OWNER_PATIENCE);
            !is_past(file)
                && (inflow.is_writing || !has_gap && inflow.written_at.is_some_and(is_recent))
        })
    }

    fn end_round(&mut self, around: &Surroundings, wake: &mut NextWake) {
        let is_any_untried =
            self.manifests.machines().into_iter().any(|it| around.peers.is_untried(it));
        let longest = match self.launches.is_empty() {
            true => around.settings.periods.look,
            false => LONGEST_PAUSE_WHILE_LINKED,
        };
        let rounds = &mut self.mending;
        rounds.is_stuck = std::mem::take(&mut rounds.has_failed) && !is_any_untried;
        rounds.tried.clear();
        rounds.pause = (2 * rounds.pause).max(FIRST_PAUSE).min(longest);
        rounds.next_at = around.now + rounds.pause;
        wake.is_due(rounds.next_at);
        // The peers may have deleted what an old head needs.
        self.heads.poll_soon();
    }

    fn next_rehash(&mut self) -> Option<NextChore> {
        while self.may_have_chores {
            let doubted = self.files.iter().filter(|it| it.1.doubt.is_some());
            let Some((file, kept)) = doubted.max_by_key(|it| it.1.doubt) else {
                self.may_have_chores = false;
                break;
            };
            let Some(needs) = self.files.find(self.heads.digest()?) else {
                // Someone may have put a sound log in place of a damaged one.
                let is_due =
                    |it: &(FileName, &KeptFile)| it.1.index.is_some() && it.1.doubt.is_some();
                let (log, _) = self.files.iter().find(is_due).filter(|_| self.mending.is_stuck)?;
                return (!self.is_writing(log))
                    .then_some(NextChore::Scan(log, ScanStart::Beginning));
            };
            match (needs.get(file), kept.proof) {
                (Some(listed), _) | (None, FileProof::Matches(listed))
                    if kept.length >= listed.length =>
                {
                    return Some(NextChore::Check(listed));
                }
                // There is no hash to compare it with yet, so it must be checked when there is.
                _ => self.files.change(file).expect("it was just seen").distrust(),
            }
        }
        None
    }

    fn begin(&mut self, next: NextChore, around: &mut Surroundings) {
        self.chore = Some(match next {
            NextChore::Scan(file, _) if file.kind == FileKind::Checkpoint => {
                let op = VolumeOp::Read { file, offset: 0, length: HEADER_LEN, is_cold: false };
                self.submit(DiskTask::Chore, op, around);
                VolumeChore::Header(file)
            }
            NextChore::Scan(log, start) => {
                let kept = self.files.change(log).expect("it was just seen");
                let index = kept.index.clone().filter(|_| start == ScanStart::EndOfIndex);
                kept.doubt.take_if(|_| start == ScanStart::Beginning);
                let index = index.unwrap_or_else(|| Box::new(LogIndex::new(self.id, log)));
                self.read_for_chore(log, index.length, false, around);
                VolumeChore::Scan { log, ahead: Box::new(index.scanner.clone()), index }
            }
            NextChore::Check(listed) => {
                self.mending.checked.insert((listed.file, listed.length, listed.hash));
                self.read_for_chore(listed.file, 0, true, around);
                let doubt = self.files.change(listed.file).and_then(|it| it.doubt.take());
                VolumeChore::Check {
                    listed,
                    check: Box::new(FileCheck::new(self.id, listed)),
                    doubt,
                }
            }
            NextChore::Fetch(target) => {
                self.mending.tried.insert(target.file());
                return self.begin_fetch(target, around);
            }
        });
    }

    fn read_for_chore(
        &mut self,
        file: FileName,
        offset: u64,
        is_cold: bool,
        around: &mut Surroundings,
    ) {
        let op = VolumeOp::Read { file, offset, length: CHORE_PIECE.get(), is_cold };
        self.submit(DiskTask::Chore, op, around);
    }

    /// A read that failed gives none, and ends the chore as the end of the file would.
    pub(super) fn chore_read(&mut self, read: Option<&[u8]>, around: &mut Surroundings) {
        let bytes = read.unwrap_or_default();
        let is_full = bytes.len() == CHORE_PIECE.get();
        match &mut self.chore {
            Some(VolumeChore::Scan { log, index, ahead }) => {
                let goes_on = index.read(ahead, bytes) && is_full;
                let head = self.heads.digest().map_or(u64::MAX, counter_of);
                index.forget_before(index.acked.min(head.max(log.counter)));
                if goes_on {
                    let (log, offset) = (*log, ahead.position());
                    return self.read_for_chore(log, offset, false, around);
                }
            }
            Some(VolumeChore::Check { listed, check, .. }) => {
                check.feed(bytes);
                if is_full && check.missing() > 0 {
                    let (file, offset) = (listed.file, listed.length - check.missing());
                    return self.read_for_chore(file, offset, true, around);
                }
            }
            Some(VolumeChore::Header(_)) => {}
            None => unreachable!("only a chore reads the disk"),
        }
        match self.end_chore(around) {
            Some(VolumeChore::Scan { log, index, .. }) => {
                if let Some(index) = self.judge_scan(log, index, around) {
                    self.scanned(log, index);
                    self.end_reading_of(log, read.is_none());
                }
            }
            Some(VolumeChore::Header(file)) => {
                let mut scanner = LogScanner::new(self.id, file);
                _ = scanner.next_record(&mut &*bytes);
                let is_plausible =
                    |it: &Digest| !scanner.is_foreign() && counter_of(*it) <= file.counter;
                self.files.change(file).expect("a chore's file is not swept").start =
                    scanner.start().filter(is_plausible);
                self.end_reading_of(file, read.is_none());
            }
            Some(VolumeChore::Check { listed, check, doubt }) => {
                self.checked(listed, check.finish().is_ok(), doubt, around)
            }
            _ => {}
        }
    }

    pub(super) fn end_chore(&mut self, around: &mut Surroundings) -> Option<VolumeChore> {
        self.give_back_turn(around);
        self.chore.take()
    }

    pub(super) fn give_back_turn(&mut self, around: &mut Surroundings) {
        if std::mem::take(&mut self.has_turn) {
            around.turns.give_back();
        }
    }

    fn scanned(&mut self, log: FileName, index: Box<LogIndex>) {
        let kept = self.files.change(log).expect("a chore's file is not swept");
        // The zeros and the junk after the last record are not counted. A log of version 3 has no records here.
        if index.scanner.start().is_some() {
            kept.length = index.length;
        }
        kept.index = Some(index);
    }

    fn end_reading_of(&mut self, file: FileName, has_failed: bool) {
        let kept = self.files.change(file).expect("a chore's file is not swept");
        kept.unread = None;
        let has_read_more = std::mem::replace(&mut kept.is_cut_short, has_failed) && !has_failed;
        if self.heads.is_frozen || has_read_more {
            self.heads.distrust(self.manifests.latest());
        }
    }

    fn checked(
        &mut self,
        listed: Listed,
        is_sound: bool,
        doubt: Option<Doubt>,
        around: &mut Surroundings,
    ) {
        let kept = self.files.change(listed.file).expect("a chore's file is not swept");
        kept.proof = if is_sound { FileProof::Matches(listed) } else { FileProof::Fails(listed) };
        if !is_sound {
            around.totals.damaged_files += 1;
            kept.unread = (listed.file.kind == FileKind::Log).then_some(ScanStart::Beginning);
            (self.may_have_chores, self.whole_at) = (true, None);
            if listed.file.is_segment() {
                self.submit(DiskTask::Note, VolumeOp::NoteDamaged(listed.file), around);
            }
        } else if listed.file.is_segment() && kept.doubt.is_none() && doubt != Some(Doubt::Routine)
        {
            self.submit(DiskTask::Note, VolumeOp::NoteSound(listed.file), around);
        }
    }
}
