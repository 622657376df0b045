//! Compares a volume's directory with what the store believes, and tells tools the outcome.
//!
//! A disk can be wiped or put back under a running store, and an idle volume would never show that.

use super::files::KeptFile;
use super::{DiskTask, Replica};
use crate::fitness::{CheckCause, FitnessUnknown, room_for_a_rewrite};
use crate::interface::JobPurpose;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use crate::{FileStanding, LinkNumber, ShelfOp, ShelvedFile, VolumeOp};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_copies::{Cover, FromStore, Shortfall};
use tallyguard_layout::{FileKind, FileName, counter_of};
use tallyguard_protocol::ids::{CellId, Digest};

/// How long a tool's answer waits for the disk, for the scrub, or for a copy that may be only moments behind.
const COUNT_PATIENCE: Duration = Duration::from_secs(1);
/// Anyone can ask, and each of the volume's writes looks at all that wait. So older ones are answered at once.
const MAX_COUNTS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct DirectoryLooks {
    /// While a look is outstanding, the files that it must find, with their lengths.
    expected: Option<Vec<(FileName, u64)>>,
    /// So it may find a file that the store has since forgotten.
    pub has_met_a_removal: bool,
    is_wanted: bool,
    begun: u64,
    ended: u64,
    pub due_at: Duration,
    /// What the last look found that the store may not do.
    pub is_read_only: bool,
    pub has_unreadable_files: bool,
    /// One of those is a log or a checkpoint.
    pub has_unreadable_evidence: bool,
}

/// Stands for a look that begins after this was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct FreshLook(u64);

#[derive(Debug, Clone, Copy)]
pub(super) struct ToolQuestion {
    link: LinkNumber,
    /// The name of the question, if a peer that wants to leave has asked it.
    cover: Option<u64>,
    head: Digest,
    look: FreshLook,
    asked_at: Duration,
    /// Newer questions have taken its place, so it waits for nothing.
    is_displaced: bool,
}

impl DirectoryLooks {
    pub fn want(&mut self) -> FreshLook {
        self.is_wanted = true;
        FreshLook(self.begun + 1)
    }

    pub fn has(&self, look: FreshLook) -> bool {
        self.ended >= look.0
    }

    /// Opening the directory is a look too.
    pub fn begin(&mut self, expected: Vec<(FileName, u64)>) {
        (self.expected, self.is_wanted) = (Some(expected), false);
        self.begun += 1;
    }

    pub fn end(&mut self) -> Vec<(FileName, u64)> {
        self.ended = self.begun;
        self.expected.take().unwrap_or_default()
    }

    /// Gives the files that can be read.
    pub fn note_access(
        &mut self,
        mut files: Vec<ShelvedFile>,
        is_writable: bool,
    ) -> Vec<ShelvedFile> {
        let unreadable = files.extract_if(.., |it| it.standing == FileStanding::Unreadable);
        let unreadable = Vec::from_iter(unreadable.map(|it| it.file));
        self.has_unreadable_evidence = unreadable.iter().any(|it| !it.is_segment());
        (self.has_unreadable_files, self.is_read_only) = (!unreadable.is_empty(), !is_writable);
        files
    }
}

impl Replica {
    pub fn look_soon(&mut self) {
        self.looks.want();
    }

    pub(super) fn look(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        if wake.is_due(self.looks.due_at) {
            self.looks.due_at = around.now + around.settings.periods.look;
            wake.is_due(self.looks.due_at);
            self.looks.want();
            self.scrub(around);
            self.check_fitness(CheckCause::Look, around);
        }
        if self.looks.is_wanted && self.looks.expected.is_none() {
            let synced = self.files.iter().filter(|it| it.1.length > 0);
            self.looks.begin(synced.map(|(file, kept)| (file, kept.length)).collect());
            self.looks.has_met_a_removal = self.removing.is_some();
            self.submit(DiskTask::Look, VolumeOp::Look, around);
            let need = self.owners_machine().map(|_| self.room_needed());
            around.fitness.headroom.note_need(self.id, need);
        }
    }

    pub(super) fn cell(&self) -> CellId {
        self.manifests.latest().cell().id
    }

    fn room_needed(&self) -> u64 {
        room_for_a_rewrite(self.live_bytes(), self.manifests.space())
    }

    /// Whether it could give the next receipts, given that the store as a whole could.
    pub(super) fn is_fit(&self, around: &Surroundings) -> bool {
        !self.heads.is_refused
            && !self.looks.is_read_only
            && around.fitness.headroom.suffices_for(self.id, self.room_needed())
    }

    /// Tries the disk and the mesh, unless the store has fresh results.
    fn check_fitness(&mut self, cause: CheckCause, around: &mut Surroundings) {
        if around.fitness.begins_a_probe(cause, around.now) {
            around.use_disk(JobPurpose::Probe, ShelfOp::Probe);
        }
        if self.is_open()
            && !self.heads.is_asking()
            && around.fitness.begins_a_reading(self.cell(), cause, around.now)
        {
            self.heads.want_any(self.manifests.latest());
        }
    }

    /// False if a file that the store still counts on is gone or has shrunk, or if another has appeared.
    pub(super) fn looked(&mut self, found: Vec<ShelvedFile>) -> bool {
        for touched in found.iter().filter(|it| it.standing != FileStanding::Untouched) {
            if touched.standing == FileStanding::Foreign && touched.file.is_segment() {
                self.files.change(touched.file).into_iter().for_each(KeptFile::distrust);
            }
            self.suspect(touched.file);
        }
        self.seek_unread_proof();
        let found = BTreeMap::from_iter(found.into_iter().map(|it| (it.file, it.length)));
        let is_known = |&file: &FileName| {
            self.files.get(file).is_some() || self.is_writing(file) || self.is_in_a_chore(file)
        };
        let has_no_other = self.looks.has_met_a_removal || found.keys().all(is_known);
        has_no_other
            && self.looks.end().into_iter().all(|(file, length)| {
                let (Some(kept), found) = (self.files.get(file), found.get(&file)) else {
                    return true;
                };
                // Only a log grows.
                found.is_some_and(|&found| match file.kind {
                    FileKind::Log => found >= length,
                    _ => found == length || found == kept.length || self.is_in_a_chore(file),
                })
            })
    }

    pub fn count(
        &mut self,
        link: LinkNumber,
        head: Digest,
        cover: Option<u64>,
        around: &mut Surroundings,
    ) {
        self.scrub(around);
        self.check_fitness(CheckCause::Count, around);
        if self.heads.digest() != Some(head) || self.heads.is_refused {
            self.heads.poll_soon();
        }
        let (look, asked_at) = (self.looks.want(), around.now);
        self.counts.push(ToolQuestion { link, cover, head, look, asked_at, is_displaced: false });
        self.counts.iter_mut().rev().skip(MAX_COUNTS).for_each(|it| it.is_displaced = true);
    }

    pub(super) fn answer_tools(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        for question in std::mem::take(&mut self.counts) {
            let lacks = match self.looks.has(question.look) {
                true => self.lack_for_a_tool(question.head),
                false => Some(self.trouble().unwrap_or(Shortfall::Mending)),
            };
            let may_change = lacks.map_or(self.doubt().is_some(), |it| it == Shortfall::Mending);
            let may_change = may_change && !wake.is_due(question.asked_at + COUNT_PATIENCE);
            let (asked, has_owner) =
                ((self.id, self.cell(), question.asked_at), self.owners_machine().is_some());
            let (lacks, may_change) = match lacks {
                // That the mesh has lost writes matters more.
                Some(Shortfall::Frozen) => (lacks, may_change),
                _ => match around.fitness.is_fit_for_a_count(asked, around.now, wake) {
                    Ok(true) if self.is_fit(around) => (lacks, may_change),
                    Ok(_) => (Some(Shortfall::Unusable), false),
                    Err(FitnessUnknown) => (Some(Shortfall::Mending), true),
                },
            };
            if may_change && !question.is_displaced {
                self.counts.push(question);
            } else if let Some(id) = question.cover {
                let group =
                    self.manifests.settled.or((question.head == Digest::EMPTY)
                        .then(|| self.manifests.latest().group_id()));
                let cover = group
                    .filter(|_| lacks.is_none() && !self.is_on_trial())
                    .map(|group| Cover { group, has_owner });
                around.answer(question.link, 0, FromStore::Covered { id, volume: self.id, cover });
            } else {
                let mut status = self.status(around);
                // The store may have the head's record, and not yet know that it was acked.
                let named = self.files.find(question.head).and_then(|it| it.inventory.group);
                status.group = named.or(status.group);
                let status = Some(status);
                around.answer(
                    question.link,
                    0,
                    FromStore::Counted { volume: self.id, lacks, status },
                );
            }
        }
    }

    fn lack_for_a_tool(&mut self, head: Digest) -> Option<Shortfall> {
        let has_a_later = self.whole_at.is_some_and(|it| it.0 > counter_of(head));
        let is_later = self.heads.digest().is_none_or(|it| counter_of(it) < counter_of(head));
        // With no owner, an earlier head than the store's may be one that a recovery has put back.
        if !is_later
            && self.heads.digest() != Some(head)
            && self.heads.is_asking()
            && self.owners_machine().is_none()
        {
            return Some(Shortfall::Mending);
        }
        match self.verdict_on(head) {
            Err(Shortfall::Passed) if is_later && self.launches.is_empty() => {
                Some(Shortfall::Behind)
            }
            Err(Shortfall::Passed) if !has_a_later => Some(Shortfall::Mending),
            Ok(_) | Err(Shortfall::Passed) => self.has_suspects().then_some(Shortfall::Mending),
            Err(why) => Some(why),
        }
    }
}
