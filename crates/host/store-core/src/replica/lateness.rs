//! Tells an owner that this store's receipts will be late, so that it can call a spare before its writes wait.
//!
//! Only a store can tell a slow disk from a slow link, and it learns of one from whichever volume meets it first.
//! Each volume passes that on at its next input, which is a beat at the latest.

use super::{DiskTask, Replica};
use crate::LinkNumber;
use crate::fitness::LATE_SYNC;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::time::Duration;
use tallyguard_copies::{BEAT_INTERVAL, FromStore, LinkRefusal, Shortfall};
use tallyguard_layout::{FileKind, FileName};
use tallyguard_protocol::ids::Digest;

#[derive(Debug, Default)]
pub(super) struct Lateness {
    syncs: Vec<OpenSync>,
    /// The links on which the store has said that it is slow, and not yet taken that back.
    warned: Vec<LinkNumber>,
    /// An empty spare gets no beats, so it looks again by itself.
    review_at: Duration,
}

#[derive(Debug)]
struct OpenSync {
    log: FileName,
    is_overdue: bool,
    late_at: Option<Duration>,
    /// What will then have waited too long: first the sync's own record, and after that the last one behind it.
    record: Option<(LinkNumber, Digest)>,
}

impl Lateness {
    pub fn job_begins(&mut self, task: DiskTask, now: Duration) {
        if let DiskTask::Append(log @ FileName { kind: FileKind::Log, .. }) = task {
            self.syncs.push(OpenSync {
                log,
                is_overdue: false,
                late_at: Some(now + LATE_SYNC),
                record: None,
            });
        }
    }

    pub fn job_ends(&mut self, task: DiskTask, around: &mut Surroundings) {
        if let DiskTask::Append(file) = task
            && let Some(at) = self.syncs.iter().position(|it| it.log == file)
        {
            around.fitness.pace.note_end(self.syncs.swap_remove(at).is_overdue, around.now);
        }
    }
}

impl Replica {
    /// A spare says so sooner, even while it stands in. Its owners then let it go once the homes have the volume.
    fn is_slow(&self, around: &Surroundings) -> bool {
        let (pace, now) = (&around.fitness.pace, around.now);
        let is_spare = || !self.manifests.is_home(around.settings.machine);
        around.fitness.disk_fault(now).is_some()
            || pace.is_strained(now) && (pace.is_slow(now) || is_spare())
    }

    fn say_pace(&self, link: LinkNumber, is_slow: bool, around: &mut Surroundings) {
        let lacks = is_slow.then_some(Shortfall::Unusable);
        around.send(link, FromStore::Counted { volume: self.id, lacks, status: None });
    }

    /// False if that link has been warned already.
    fn warn(&mut self, link: LinkNumber, around: &mut Surroundings) -> bool {
        let is_news = !self.lateness.warned.contains(&link);
        if is_news {
            self.lateness.warned.push(link);
            self.say_pace(link, true, around);
        }
        is_news
    }

    fn owners_links(&self) -> Vec<LinkNumber> {
        self.launches.iter().filter(|it| it.1.is_owner()).map(|it| *it.0).collect()
    }

    /// A spare whose own disk is slow would only add to an overload. It says so, and obeys if the owner insists.
    pub(super) fn answer_call(
        &mut self,
        link: LinkNumber,
        around: &mut Surroundings,
    ) -> Result<(), LinkRefusal> {
        let declines = !self.is_holder() && self.is_slow(around) && self.warn(link, around);
        if declines { Ok(()) } else { self.stand_in(around) }
    }

    pub(super) fn tell_pace(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        self.tell_of_overdue_syncs(around, wake);
        self.lateness.warned.retain(|it| self.launches.contains_key(it));
        if !self.is_slow(around) {
            for link in std::mem::take(&mut self.lateness.warned) {
                self.say_pace(link, false, around);
            }
        } else if self.is_holder() {
            self.owners_links().into_iter().for_each(|link| _ = self.warn(link, around));
        } else if !self.lateness.warned.is_empty() && wake.is_due(self.lateness.review_at) {
            self.lateness.review_at = around.now + BEAT_INTERVAL;
            wake.is_due(self.lateness.review_at);
        }
    }

    /// An owner has no finer clock than its beats, so this tells it that a record has waited too long.
    fn tell_of_overdue_syncs(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        for sync in &mut self.lateness.syncs {
            let last_record = |is_queued| self.inflows.get(&sync.log)?.last_record(is_queued);
            if sync.late_at.take_if(|at| wake.is_due(*at)).is_some() {
                if !std::mem::replace(&mut sync.is_overdue, true) {
                    around.fitness.pace.note_overdue();
                    sync.record = last_record(false);
                }
                if let Some((link, digest)) =
                    sync.record.filter(|it| self.launches.contains_key(&it.0))
                {
                    around.send(link, FromStore::Lacks { digest, why: Shortfall::Unusable });
                }
            }
            if sync.late_at.is_none()
                && let Some(record) = last_record(true).filter(|it| sync.record != Some(*it))
            {
                (sync.record, sync.late_at) = (Some(record), Some(around.now + LATE_SYNC));
                wake.is_due(around.now + LATE_SYNC);
            }
        }
    }
}
