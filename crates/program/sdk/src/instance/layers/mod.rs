//! An owner's segments: when they are written, listed and removed. A volume that never spills has none of this.
//!
//! A spill takes a checkpoint's place. The table is frozen where a new log starts, and written to segments.
//! An empty checkpoint follows, and the record that names it lists the new run and no older log. Merges have
//! a lane of their own. Neither changes any key's value, so a segment is used as soon as it is synced, and
//! the list of runs goes with whichever record comes next.

mod admission;
mod build;
mod job;
mod listing;
mod pace;
mod proofs;
mod room;
mod scrub;
mod upkeep;

pub use job::{DoneJob, VolumeJob};
pub(super) use pace::PaceTime;

use super::backoff::Backoff;
use super::bare::BareInstance;
use super::ownership::{Course, Ownership};
use crate::disk::{DiskOp, DiskReply, DiskResult, FileKind, FileName, Lane, News, is_shortage};
use crate::format::Keys;
use crate::segment::ReadFailure;
use crate::store::Store;
use crate::{Error, SpillLimits};
use build::SegmentBuild;
use job::{BuildPlace, DoneWork, MadePiece};
use listing::SegmentListing;
use pace::{BuildHaste, WritePace};
use proofs::SegmentProofs;
use room::DiskRoom;
use scrub::SegmentScrub;
use std::io::ErrorKind::TimedOut;
use std::time::Duration;
use tallyguard_layout::Listed;
use tallyguard_protocol::planted::Bug;
use upkeep::UpkeepTask;

/// Replaced segments keep their room until an ack, so merges stop when this many inventories wait for one.
const MOST_UNACKED: usize = 2;

/// What a boot leaves to the owner.
#[derive(Clone, Copy, Default)]
pub(super) struct InheritedLayers<'a> {
    /// The segments of the head's inventory.
    pub listed: &'a [Listed],
    pub are_unread: bool,
}

/// What the merge lane's outstanding operation is for.
enum MergeTask {
    Piece,
    Upkeep(UpkeepTask),
}

pub(super) struct LayerFiles {
    limits: SpillLimits,
    listing: SegmentListing,
    room: DiskRoom,
    pace: WritePace,
    scrub: SegmentScrub,
    serial: u32,
    /// How many have been logged since the last spill began.
    inventories: u32,
    spill: Option<SegmentBuild>,
    merge: Option<SegmentBuild>,
    merge_task: Option<MergeTask>,
    /// Stores check their own files, so with copies nothing waits for a proof.
    has_copies: bool,
    proofs: SegmentProofs,
    upkeep_rests: bool,
    upkeep_backoff: Backoff,
    /// An instance that only reads changes no file, so it merges nothing.
    may_merge: bool,
    /// After a step that lacked room or a copy to read.
    is_resting: bool,
    backoff: Backoff,
    /// The same for the spill, which must not stop the merges that may make its room.
    spill_rests: bool,
    spill_backoff: Backoff,
    /// Every run that there is has been asked to merge, for the sake of room.
    has_compacted: bool,
    /// The merge lane's last turn went to the scrub.
    has_just_checked: bool,
    /// From a freeze until the files that the spill replaces are gone.
    is_spilling: bool,
    /// Calls that came before a close or a destroy are still reading segments.
    pub has_reads_in_flight: bool,
}

impl LayerFiles {
    pub fn new(
        limits: SpillLimits,
        timeout: Duration,
        has_copies: bool,
        inherited: InheritedLayers,
        store: &Store,
    ) -> Box<Self> {
        Box::new(Self {
            limits,
            listing: SegmentListing::new(inherited.listed, store.runs()),
            room: DiskRoom::new(limits, store.runs()),
            pace: WritePace::new(timeout, has_copies),
            scrub: SegmentScrub::new(has_copies, inherited.are_unread, store.runs()),
            serial: 0,
            inventories: 0,
            spill: None,
            merge: None,
            merge_task: None,
            has_copies,
            proofs: SegmentProofs::default(),
            upkeep_rests: false,
            upkeep_backoff: Backoff::default(),
            may_merge: false,
            is_resting: false,
            backoff: Backoff::default(),
            spill_rests: false,
            spill_backoff: Backoff::default(),
            has_compacted: false,
            has_just_checked: false,
            is_spilling: false,
            has_reads_in_flight: false,
        })
    }

    pub fn disk_is_idle(&self) -> bool {
        self.merge_task.is_none()
    }

    pub fn is_idle(&self) -> bool {
        self.disk_is_idle()
            && self.merge.is_none()
            && self.listing.is_settled()
            && !self.scrub.holds_up_a_close()
            && !self.has_reads_in_flight
    }

    pub fn wants_tick(&self) -> bool {
        self.is_resting
            || self.spill_rests
            || self.room.is_paused()
            || self.upkeep_rests
            || self.listing.has_readers()
    }

    pub fn tick(&mut self, ownership: &Ownership) {
        self.pace.tick();
        self.room.tick();
        if self.is_resting && self.backoff.tick(false, 0) {
            self.is_resting = false;
        }
        if self.spill_rests && self.spill_backoff.tick(false, 0) {
            self.spill_rests = false;
        }
        if self.upkeep_rests && self.upkeep_backoff.tick(false, 0) {
            self.upkeep_rests = false;
        }
        if ownership.course == Course::Serve {
            self.listing.look_at_readers();
        }
    }

    pub fn next_news(&mut self, ownership: &Ownership, store: &Store) -> Option<News> {
        self.scrub.note_confirmed(ownership.watermarks.confirmed, store.runs());
        self.scrub.news.pop_front().or_else(|| self.room.warning())
    }
}

/// Inventories.
impl LayerFiles {
    pub fn needs_an_inventory(&self) -> bool {
        self.listing.is_outdated()
    }

    pub fn list_at(&mut self, counter: u64, store: &Store) -> impl Iterator<Item = Listed> {
        self.inventories = self.inventories.saturating_add(1);
        self.listing.list_at(counter, store.runs())
    }

    /// The counters in the names of the segments that are being written.
    pub fn unfinished(&self) -> impl Iterator<Item = u64> {
        let builds = self.spill.iter().chain(&self.merge);
        builds.filter(|_| !Bug::MarkIgnoresSegments.is_planted()).map(|build| build.file.counter)
    }

    /// For after a failure. Whole segments may have readers, even if no record lists them, so the next launch removes those.
    pub fn take_unfinished(&mut self) -> Vec<FileName> {
        let builds = self.spill.take().into_iter().chain(self.merge.take());
        builds.filter(|build| build.has_begun).map(|build| build.file).collect()
    }

    pub fn into_files(self, store: &Store) -> impl Iterator<Item = FileName> {
        self.listing.all(store.runs())
    }
}

/// Spills and merges.
impl LayerFiles {
    pub fn next_job(&mut self) -> Option<VolumeJob> {
        let haste = self.spill_haste();
        let piece = self.spill.as_mut().and_then(|build| build.next_job(haste));
        let piece = piece.or_else(|| self.merge.as_mut()?.next_job(self.pace.merge_haste()));
        piece.or_else(|| self.proofs.next_job())
    }

    fn spill_haste(&self) -> BuildHaste {
        let has_begun = self.spill.as_ref().is_some_and(|build| build.has_begun);
        self.pace.spill_haste(self.room.table_bytes, has_begun)
    }

    pub fn job_done(&mut self, done: DoneJob, store: &mut Store, bare: &mut BareInstance) {
        let MadePiece { place, job, piece } = match done.0 {
            DoneWork::Piece(piece) => piece,
            DoneWork::Remade(made) => return self.take_remade(made, bare),
            DoneWork::Wiped => return,
        };
        let mut builds = self.spill.iter_mut().chain(&mut self.merge);
        let Some(build) = builds.find(|build| build.place == place) else { return };
        match piece {
            Ok(piece) => build.take_piece(job, piece),
            Err(ReadFailure { error, .. }) if error.kind() == TimedOut || is_shortage(&error) => {
                self.rest(store);
            }
            // A sector that cannot be read would otherwise stop every merge.
            Err(ReadFailure { file, .. }) => {
                self.scrub.suspect(file, bare);
                self.give_up(place.lane, store, Some(file));
            }
        }
    }

    /// The step can be made again, under another name.
    pub fn give_up(&mut self, lane: Lane, store: &mut Store, damaged: Option<FileName>) {
        let build = if lane == Lane::Merge { self.merge.take() } else { self.spill.take() };
        if let Some(build) = build {
            store.give_up(build.id, damaged);
            self.listing.dead.extend(build.has_begun.then_some(build.file));
        }
    }

    /// Returns whether the record that ends at `head` lists every segment that is in use.
    pub fn begin_epoch(&mut self, head: u64, store: &mut Store) -> bool {
        self.give_up(Lane::Merge, store, None);
        self.listing.is_all_listed_at(head) || Bug::RenewalKeepsUnlistedSegments.is_planted()
    }

    fn rest(&mut self, store: &mut Store) {
        self.give_up(Lane::Merge, store, None);
        self.is_resting = true;
        self.has_compacted &= !(self.room.is_full && store.merge_afresh());
    }

    /// The logs have all that a spill would write, so one that lacks room loses nothing by trying again later.
    pub fn rest_the_spill(&mut self, store: &mut Store) {
        self.pace.forget_spilled(self.spill.as_ref().map_or(0, |build| build.synced_bytes));
        self.give_up(Lane::Background, store, None);
        self.spill_rests = true;
    }

    fn next_name(&self, lane: Lane, acked: u64) -> (FileName, BuildPlace) {
        let serial = self.serial;
        (
            FileName { counter: acked, kind: FileKind::Segment { serial } },
            BuildPlace { lane, serial },
        )
    }

    /// Lands the lane's step, if all of it is synced.
    fn land(&mut self, lane: Lane, store: &mut Store) {
        let build = if lane == Lane::Merge { &mut self.merge } else { &mut self.spill };
        let Some(mut built) = build.as_mut().and_then(SegmentBuild::take_built) else { return };
        *build = None;
        self.listing.has_unlisted |= built.file().is_some();
        let is_kept = !self.has_copies && !Bug::NewSegmentsNeedNoProof.is_planted();
        let recipe = built.recipe.take().filter(|_| is_kept);
        let landed = store.land(built);
        if lane == Lane::Merge {
            self.listing.note_merge(landed.retired);
            self.backoff = Backoff::default();
        } else {
            self.spill_backoff = Backoff::default();
        }
        self.has_compacted &= landed.spilled.is_none();
        self.proofs.note_step(recipe, landed.spilled);
        self.room.note_runs(store.runs());
    }

    /// Call it once every write of the frozen tables is in a sealed record, or will be in none.
    pub fn begin_spill(&mut self, store: &Store) {
        self.inventories = 0;
        self.pace.begin_spill(store.frozen_bytes());
    }

    /// Goes on until the store has no frozen table. The background lane must be free for what this returns.
    pub fn continue_spill(&mut self, keys: &Keys, acked: u64, store: &mut Store) -> Option<DiskOp> {
        self.land(Lane::Background, store);
        let (file, place) = self.next_name(Lane::Background, acked);
        if self.spill.is_none() && self.may_continue_the_spill() {
            let job = store.next_spill(keys, file, self.room.segment_sizes())?;
            self.spill = Some(SegmentBuild::new(job, file, place));
            self.serial = self.serial.wrapping_add(1);
        }
        let haste = self.spill_haste();
        self.spill.as_mut()?.next_append(haste, self.pace.now())
    }

    pub fn spill_piece_synced(&mut self) {
        let append = self.spill.as_mut().and_then(SegmentBuild::append_done);
        append.into_iter().for_each(|it| self.pace.note_spilled(it));
    }

    /// Starts what the merge lane is free for. `may_begin` is false while no record can follow a step.
    pub fn drive(
        &mut self,
        keys: &Keys,
        ownership: &Ownership,
        (may_begin, backlog): (bool, usize),
        store: &mut Store,
    ) -> Option<DiskOp> {
        self.listing.note_acked(ownership.acked());
        self.pace.has_unsealed_writes = ownership.taken > ownership.watermarks.sealed;
        self.pace.note_backlog(backlog, self.room.table_bytes);
        self.land(Lane::Merge, store);
        self.scrub.note_confirmed(ownership.watermarks.confirmed, store.runs());
        let may_begin = may_begin && self.may_begin_merges(ownership.course, backlog);
        if self.merge.is_none() && self.may_merge && may_begin {
            self.begin_merge(keys, ownership.acked(), store);
        }
        self.merge_task.is_none().then_some(())?;
        let (haste, now) = (self.pace.merge_haste(), self.pace.now());
        let (task, op) = (self.next_upkeep(ownership.course, store))
            .or_else(|| Some((MergeTask::Piece, self.merge.as_mut()?.next_append(haste, now)?)))?;
        self.merge_task = Some(task);
        Some(op)
    }

    fn begin_merge(&mut self, keys: &Keys, acked: u64, store: &mut Store) {
        let is_tight = self.is_tight();
        if is_tight && !std::mem::replace(&mut self.has_compacted, true) {
            store.compact(self.room.segment_sizes());
        }
        let has_room = match is_tight {
            true => self.listing.is_settled() && self.disk_is_idle(),
            false => self.listing.unacked_inventories() < MOST_UNACKED,
        };
        let (file, place) = self.next_name(Lane::Merge, acked);
        // Most readers end well within a tick.
        if self.largest_merge() < u64::MAX {
            self.listing.look_at_readers();
        }
        let (sizes, largest) = (self.room.segment_sizes(), self.largest_merge());
        if has_room && let Some(job) = store.next_merge(keys, file, sizes, largest) {
            self.merge = Some(SegmentBuild::new(job, file, place));
            self.room.note_step();
            (self.serial, self.has_just_checked) = (self.serial.wrapping_add(1), false);
        }
    }

    /// Takes the end of the merge lane's operation. No write rests on that, so a shortage ends nothing.
    pub fn disk_done(&mut self, result: DiskResult, store: &mut Store, bare: &mut BareInstance) {
        match (self.merge_task.take(), result) {
            // An instance that has put off its end has yet to heal.
            (_, Err(error)) if !is_shortage(&error) && bare.put_off_end.is_none() => {
                bare.storage_failed(Error::disk(error));
            }
            (Some(MergeTask::Upkeep(task)), Ok(reply)) => {
                self.upkeep_done(task, reply, store, bare)
            }
            (Some(MergeTask::Upkeep(task)), Err(_)) => self.upkeep_failed(task, bare),
            (Some(MergeTask::Piece), Ok(DiskReply::Damaged)) => {
                bare.ask_who_owns();
                self.rest(store);
            }
            (Some(MergeTask::Piece), Ok(_)) => {
                let append = self.merge.as_mut().and_then(SegmentBuild::append_done);
                append.into_iter().for_each(|it| self.pace.note_merged(it));
            }
            (Some(MergeTask::Piece), Err(_)) => self.rest(store),
            (None, _) => {}
        }
    }

    pub fn suspect(&mut self, file: FileName, bare: &mut BareInstance) {
        self.scrub.suspect(file, bare);
    }

    pub fn check(&mut self, store: &mut Store) {
        if self.scrub.plan(store.runs()) {
            store.forget_damage();
        }
    }
}
