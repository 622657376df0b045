//! The owner's appends, from their link to the disk.
//!
//! Each file has one write outstanding, and all that comes meanwhile goes into the next. The small pieces of
//! one append are gathered first, so that they cost few syncs. A log is always contiguous on the disk, so pieces
//! after a gap wait here while the store fetches it.

use super::files::{KeptFile, ScanStart};
use super::{DiskTask, Replica};
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use crate::{FileSlot, LinkNumber, VolumeOp};
use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_copies::{
    Completes, FilePiece, FromStore, LinkRefusal, MAX_PIECE, MAX_UNTAKEN, SMALL_PIECE,
};
use tallyguard_layout::{FileKind, FileName, Listed, Scanned};
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::planted::{Bug, Size};

/// A piece counts as this much longer against its link's limit, which so bounds empty ones too.
const PIECE_OVERHEAD: usize = 128;
/// The most files and drafts of one volume.
const MAX_FILES: usize = 1 << 17;
/// The most files that an owner may have begun and not finished.
const MAX_INFLOWS: usize = 1024;
/// A volume begins no write while so much is outstanding. One link sends less, but an owner dials again if its link
/// stalls, and a hung disk keeps the writes of all the earlier ones.
const MAX_OUTSTANDING: usize = MAX_UNTAKEN;
/// So many small pieces are worth a sync. An owner's window has room for more.
const PIECES_GATHERED: Size = Size { usual: MAX_PIECE / SMALL_PIECE.usual, shrunk: 2 };
/// On a slow link fewer are written after this long, and their answers show the owner that its work moves.
const GATHERING_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Inflow {
    queue: VecDeque<(LinkNumber, FilePiece)>,
    /// The pieces of the write that is outstanding, and the records that they end.
    writing: Vec<TakenPiece>,
    records: Vec<Scanned>,
    pub is_writing: bool,
    /// Bytes that the log had have been written again, from this offset, and it has not been read since.
    overwritten_from: Option<u64>,
    /// Of a checkpoint or a segment.
    draft: Option<Box<ArrivingDraft>>,
    pub written_at: Option<Duration>,
    gathers_since: Option<Duration>,
}

#[derive(Debug, Default)]
struct ArrivingDraft {
    length: u64,
    hasher: blake3::Hasher,
    /// It has matched the owner's hash, and awaits its name.
    finished: Option<Listed>,
}

#[derive(Debug, Clone, Copy)]
struct TakenPiece {
    link: LinkNumber,
    length: usize,
    end: u64,
    completes: Completes,
}

impl TakenPiece {
    fn of(link: LinkNumber, piece: &FilePiece) -> Self {
        let length = piece.bytes.len();
        Self { link, length, end: piece.offset + length as u64, completes: piece.completes }
    }
}

/// What `piece` has past the first `length` bytes of its file.
fn past(length: u64, piece: FilePiece) -> Bytes {
    piece.bytes.slice((length - piece.offset).min(piece.bytes.len() as u64) as usize..)
}

impl Inflow {
    pub fn draft_length(&self) -> Option<u64> {
        self.draft.as_ref().map(|it| it.length)
    }

    fn outstanding(&self) -> usize {
        self.writing.iter().map(|it| it.length).sum()
    }

    pub fn forget(&mut self, link: LinkNumber) {
        self.queue.retain(|it| it.0 != link);
        // Nothing sweeps a hung disk's inflows.
        self.queue.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// The last record that the outstanding write ends, or the last that is queued, and the link that sent it.
    pub fn last_record(&self, is_queued: bool) -> Option<(LinkNumber, Digest)> {
        let record = |link, completes| match completes {
            Completes::State(digest) => Some((link, digest)),
            _ => None,
        };
        match is_queued {
            false => self.writing.iter().rev().find_map(|it| record(it.link, it.completes)),
            true => self.queue.iter().rev().find_map(|it| record(it.0, it.1.completes)),
        }
    }

    /// Whether the queued pieces should wait for those behind them.
    fn is_gathering(&mut self, now: Duration, wake: &mut NextWake) -> bool {
        let is_gathering = self.queue.len() < PIECES_GATHERED.get()
            && self.queue.iter().all(|it| it.1.has_more_behind())
            && !wake.is_due(*self.gathers_since.get_or_insert(now) + GATHERING_PATIENCE);
        self.gathers_since.take_if(|_| !is_gathering);
        is_gathering
    }

    /// Whether the next piece lies past the end of this log.
    pub fn has_gap(&self, log: Option<&KeptFile>) -> bool {
        let length = log.and_then(|it| it.index.as_ref()).map_or(0, |it| it.length);
        self.queue.front().is_some_and(|it| it.1.offset > length)
    }
}

impl Replica {
    /// Queues a piece from a launch that says that it has claimed `epoch`.
    pub(super) fn take_piece(
        &mut self,
        link: LinkNumber,
        epoch: u64,
        piece: FilePiece,
    ) -> Result<(), LinkRefusal> {
        let fits_its_file = match piece.completes {
            Completes::Nothing => true,
            Completes::File(_) => piece.file.kind != FileKind::Log,
            Completes::State(_) => piece.file.kind == FileKind::Log,
        };
        let caller = self.launches.get_mut(&link).expect("only a linked launch appends");
        caller.untaken += piece.bytes.len() + PIECE_OVERHEAD;
        let is_within = caller.untaken <= 2 * MAX_UNTAKEN && self.inflows.len() < MAX_INFLOWS;
        if !(fits_its_file && is_within && piece.file.counter >= epoch) {
            return Err(LinkRefusal::BadRequest);
        }
        self.inflows.entry(piece.file).or_default().queue.push_back((link, piece));
        Ok(())
    }

    pub(super) fn pump(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        let mut after = std::ops::Bound::Unbounded;
        let mut outstanding: usize = self.inflows.values().map(Inflow::outstanding).sum();
        while outstanding < MAX_OUTSTANDING
            && let Some((&file, inflow)) =
                self.inflows.range((after, std::ops::Bound::Unbounded)).next()
        {
            after = std::ops::Bound::Excluded(file);
            let Some(&(link, _)) = inflow.queue.front().filter(|_| !inflow.is_writing) else {
                continue;
            };
            if !self.launches[&link].may_append()
                || self.chore_locks(file)
                || self.is_being_removed(file)
                || self.inflow(file).is_gathering(around.now, wake)
            {
                continue;
            }
            let limit = self.launches[&link].manifest.space();
            let result = match file.kind {
                _ if self.is_dead(file) || !self.is_holder() => {
                    self.drop_pieces(file, around);
                    Ok(())
                }
                FileKind::Log => self.pump_log(file, limit, around),
                _ => self.pump_draft(file, limit, around),
            };
            outstanding += self.inflows[&file].outstanding();
            if let Err(why) = result {
                self.refuse(link, why, around);
            }
        }
    }

    fn drop_pieces(&mut self, file: FileName, around: &mut Surroundings) {
        while let Some((link, piece)) = self.inflow(file).queue.pop_front() {
            let piece =
                TakenPiece { completes: Completes::Nothing, ..TakenPiece::of(link, &piece) };
            self.answer_piece(file, piece, around);
        }
    }

    fn inflow(&mut self, file: FileName) -> &mut Inflow {
        self.inflows.get_mut(&file).expect("an inflow stays while it has pieces")
    }

    /// Refuses to go on with a file if its next piece would take the volume past its quota.
    fn check_room(&self, file: FileName, length: u64, space: u64) -> Result<(), LinkRefusal> {
        let next = &self.inflows[&file].queue.front().expect("it has a piece").1;
        let more = (next.offset + next.bytes.len() as u64).saturating_sub(length);
        // The slack covers what the owner takes for removed and the store does not yet.
        let limit = space.saturating_add(space / 8 + MAX_PIECE as u64);
        let fits = self.bytes() + more <= limit || self.live_bytes() + more <= limit;
        (fits && self.files.len() < MAX_FILES || more == 0)
            .then_some(())
            .ok_or(LinkRefusal::OverQuota)
    }

    fn pump_log(
        &mut self,
        file: FileName,
        space: u64,
        around: &mut Surroundings,
    ) -> Result<(), LinkRefusal> {
        // What the head needs is proved, and is never written again.
        let needed = self.verified.as_ref().and_then(|it| it.0.get(file));
        let proved = needed.filter(|it| self.files.holds(*it)).map_or(0, |it| it.length);
        let is_proved = |it: &mut (_, FilePiece)| it.1.offset + it.1.bytes.len() as u64 <= proved;
        while let Some((link, piece)) = self.inflow(file).queue.pop_front_if(is_proved) {
            self.answer_piece(file, TakenPiece::of(link, &piece), around);
        }
        if self.inflows[&file].queue.front().is_none_or(|it| !self.launches[&it.0].may_append()) {
            return Ok(());
        }
        let kept = self.files.get(file);
        if self.inflows[&file].has_gap(kept) || kept.is_some_and(|it| it.unread.is_some()) {
            return Ok(());
        }
        let length = kept.and_then(|it| it.index.as_ref()).map_or(0, |it| it.length);
        self.check_room(file, length, space)?;
        let (inflow, launches) =
            (self.inflows.get_mut(&file).expect("it has a piece"), &self.launches);
        let (_, index) = self.files.growing(self.id, file);
        let start = inflow.queue[0].1.offset;
        let (mut pieces, mut end, offset) = (Vec::new(), start, start.max(proved));
        // Other bytes that the log has are written again, since a power cut can leave zeros in what parses as a record.
        while let Some((link, piece)) = inflow.queue.pop_front_if(|(link, piece)| {
            let fits = (end - start) as usize + piece.bytes.len() <= MAX_PIECE;
            launches[link].may_append() && piece.offset == end && fits
        }) {
            inflow.writing.push(TakenPiece::of(link, &piece));
            if offset < length {
                inflow.overwritten_from =
                    Some(offset.min(inflow.overwritten_from.unwrap_or(offset)));
            }
            end += piece.bytes.len() as u64;
            pieces.push(past(offset.max(piece.offset), piece.clone()));
            let ends_a_record = piece.completes != Completes::Nothing;
            index.follow(&past(index.length, piece), &mut inflow.records);
            if ends_a_record && inflow.overwritten_from.is_some() {
                break;
            }
        }
        if Bug::ReceiptBeforeTheSync.is_planted() {
            self.finish_write(file, around);
        }
        self.write(FileSlot::Named(file), file, offset, pieces, around);
        Ok(())
    }

    fn pump_draft(
        &mut self,
        file: FileName,
        space: u64,
        around: &mut Surroundings,
    ) -> Result<(), LinkRefusal> {
        let is_held = self.files.get(file).is_some_and(KeptFile::is_sound);
        let (mut pieces, start) = (Vec::new(), self.inflows[&file].draft_length().unwrap_or(0));
        while let Some((link, piece)) = self.inflows[&file].queue.front()
            && self.launches[link].may_append()
        {
            let offset = self.inflows[&file].draft_length().unwrap_or(0);
            let taken = TakenPiece::of(*link, piece);
            // What cannot be written is fetched from a peer, once the last piece has told its hash.
            let is_useful = !is_held && piece.offset <= offset && taken.end > offset;
            let room = if is_useful { self.check_room(file, offset, space) } else { Ok(()) };
            // Whatever could not simply join this write waits for the next.
            if let Some(before) = self.inflows[&file].writing.last()
                && !(is_useful
                    && room.is_ok()
                    && (before.link, before.completes) == (taken.link, Completes::Nothing)
                    && taken.end - start <= MAX_PIECE as u64)
            {
                break;
            }
            room?;
            let inflow = self.inflow(file);
            let (_, piece) = inflow.queue.pop_front().expect("it has a piece");
            let is_last = !is_held && matches!(taken.completes, Completes::File(_));
            if !(is_useful || is_last && offset > 0 && taken.end == offset) {
                self.answer_piece(file, taken, around);
                continue;
            }
            let (draft, bytes) = (inflow.draft.get_or_insert_default(), past(offset, piece));
            draft.hasher.update(&bytes);
            draft.length = taken.end;
            if let Completes::File(hash) = taken.completes {
                if draft.hasher.finalize() != hash.0 {
                    **draft = ArrivingDraft::default();
                    inflow.writing.clear();
                    return Err(LinkRefusal::BadRequest);
                }
                draft.finished = Some(Listed { file, length: taken.end, hash });
            }
            inflow.writing.push(taken);
            pieces.push(bytes);
        }
        if !pieces.is_empty() {
            self.write(FileSlot::Arriving(file), file, start, pieces, around);
        }
        Ok(())
    }

    fn write(
        &mut self,
        slot: FileSlot,
        file: FileName,
        offset: u64,
        pieces: Vec<Bytes>,
        around: &mut Surroundings,
    ) {
        self.inflow(file).is_writing = true;
        around.totals.appended_bytes += pieces.iter().map(|it| it.len() as u64).sum::<u64>();
        self.submit(DiskTask::Append(file), VolumeOp::Write { slot, offset, pieces }, around);
    }

    pub(super) fn appended(&mut self, file: FileName, around: &mut Surroundings) {
        if self.inflow(file).draft.as_ref().is_some_and(|it| it.finished.is_some()) {
            let op = VolumeOp::Name(FileSlot::Arriving(file), file);
            return self.submit(DiskTask::Name(file), op, around);
        }
        self.finish_write(file, around);
    }

    pub(super) fn named(&mut self, file: FileName, around: &mut Surroundings) {
        let listed = self.inflow(file).draft.take().and_then(|it| it.finished);
        self.files.insert(listed.expect("only a finished draft is named"));
        self.finish_write(file, around);
    }

    fn finish_write(&mut self, file: FileName, around: &mut Surroundings) {
        let inflow = self.inflows.get_mut(&file).expect("an inflow stays while it writes");
        (inflow.is_writing, inflow.written_at) = (false, Some(around.now));
        if file.kind == FileKind::Log {
            let (length, index) = self.files.growing(self.id, file);
            *length = index.length.max(*length);
            inflow.records.drain(..).for_each(|record| index.add(record));
        }
        let mut pieces = std::mem::take(&mut inflow.writing);
        // The index may describe bytes that are gone. A scan keeps only whole records, so an unfinished one waits.
        let index = self.files.get(file).and_then(|it| it.index.as_ref());
        let has_ended = pieces.last().is_some_and(|it| it.completes != Completes::Nothing);
        let is_due =
            |from: &mut u64| has_ended || index.is_some_and(|it| it.has_a_record_past(*from));
        if inflow.overwritten_from.take_if(is_due).is_some() {
            self.files.change(file).expect("it was just written").unread =
                Some(ScanStart::Beginning);
            self.may_have_chores = true;
        }
        pieces.drain(..).for_each(|piece| self.answer_piece(file, piece, around));
        self.inflow(file).writing = pieces;
    }

    fn answer_piece(&mut self, file: FileName, piece: TakenPiece, around: &mut Surroundings) {
        let TakenPiece { link, length, end, completes } = piece;
        let Some(caller) = self.launches.get_mut(&link) else { return };
        caller.untaken -= length + PIECE_OVERHEAD;
        around.send(link, FromStore::Taken { file, end });
        let hash = match completes {
            Completes::Nothing => return,
            Completes::File(hash) => hash,
            Completes::State(digest) => Hash(digest.0),
        };
        self.owed.push((link, Listed { file, length: end, hash }));
    }
}
