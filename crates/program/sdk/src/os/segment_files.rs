//! A volume's segments in a real directory. They never change, and can be too many to hold open.

use super::host_log::tell_host;
use super::lost;
use super::open_segments::OpenSegments;
use super::reserve::{ReserveFile, Spending};
use super::segment_hashes::{SegmentHashes, has_hash};
use super::stored::CachedPages;
use crate::disk::{SegmentDepth, SegmentFault, lacks_a_descriptor};
use crate::{DiskReply, DiskResult, Ends, FileName, News};
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_enclave::{Dir, FileId};
use tallyguard_layout::Listed;

#[derive(Default)]
pub(super) struct SegmentFiles {
    /// A spill's and a merge's.
    growing: Mutex<Vec<(FileName, Arc<File>)>>,
    pub open: OpenSegments,
    pub hashes: SegmentHashes,
    reserve: Arc<ReserveFile>,
}

impl SegmentFiles {
    pub fn new(reserve: Arc<ReserveFile>) -> Box<Self> {
        Box::new(Self { reserve, ..Self::default() })
    }

    pub fn append(
        &self,
        dir: &Dir,
        name: FileName,
        (offset, bytes): (u64, &[u8]),
        ends: Ends,
    ) -> DiskResult {
        if offset == 0 {
            let file = self
                .reserve
                .spend_on(dir, Spending::Rewrite(0), || dir.create(&name.to_string()))?;
            self.growing().push((name, file.into()));
        }
        let file = self.growing().iter().find(|it| it.0 == name).map(|it| it.1.clone());
        let file = file.ok_or(ErrorKind::NotFound)?;
        self.reserve
            .spend_on(dir, Spending::Rewrite(bytes.len()), || file.write_all_at(bytes, offset))?;
        file.sync_data()?;
        let Ends::File(hash) = ends else { return Ok(DiskReply::Done) };
        self.growing().retain(|it| it.0 != name);
        self.finish(dir, &file, Listed { file: name, length: offset + bytes.len() as u64, hash })
    }

    /// It writes the same bytes in place, which can harm no reader and needs no room.
    pub fn mend(&self, dir: &Dir, segment: Listed, bytes: &[u8]) -> DiskResult {
        let name = segment.file.to_string();
        let file = match dir.open_to_rewrite(&name) {
            Err(error) if !lacks_a_descriptor(&error) => {
                dir.remove_if_present(&name)?;
                self.reserve.spend_on(dir, Spending::Rewrite(0), || dir.create(&name))
            }
            opened => opened,
        }?;
        self.reserve
            .spend_on(dir, Spending::Rewrite(bytes.len()), || file.write_all_at(bytes, 0))?;
        file.sync_data()?;
        self.open.close(segment.file);
        let reply = self.finish(dir, &file, segment)?;
        if reply == DiskReply::Done {
            lost::forget(dir, segment.file);
            tell_host(format_args!(
                "warning: the volume's new file {name} was damaged, and has been written again"
            ));
        }
        Ok(reply)
    }

    /// Also keeps the [notes](lost) of the segments that this owner has reported.
    pub fn check(
        &self,
        dir: &Dir,
        segments: &[Listed],
        how: (SegmentDepth, CachedPages),
    ) -> DiskResult {
        let reply = self.hashes.check(dir, segments, how)?;
        let faults = match &reply {
            DiskReply::Unsound(faults) => &faults[..],
            DiskReply::Done => &[],
            _ => return Ok(reply),
        };
        for file in segments.iter().map(|it| it.file).filter(|it| self.open.is_distrusted(*it)) {
            match faults.iter().find(|it| it.0 == file) {
                Some((_, SegmentFault::Damaged)) => {}
                Some(_) => {
                    self.reserve.spend_on(dir, Spending::Log(0), || lost::note(dir, file))?
                }
                None if how.0 == SegmentDepth::Length => {}
                None => lost::forget(dir, file),
            }
        }
        Ok(reply)
    }

    /// The files that it replaces are removed next, so it must be sound.
    fn finish(&self, dir: &Dir, file: &File, listed: Listed) -> DiskResult {
        dir.prepare_sync()?.sync()?;
        dir.check_in_place()?;
        match dir.check_holds(&listed.file.to_string(), FileId::of(file)?, listed.length) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            Ok(()) if has_hash(file, &listed)? => {
                self.hashes.note_made(listed.file, file).map(|()| DiskReply::Done)
            }
            _ => Ok(DiskReply::Damaged),
        }
    }

    /// For a segment that has been removed.
    pub fn forget(&self, dir: &Dir, name: FileName) {
        self.growing().retain(|it| it.0 != name);
        self.open.close(name);
        self.hashes.forget(name);
        lost::forget(dir, name);
    }

    pub fn note(&self, news: News) {
        match news {
            News::SegmentIsDamaged(file) => {
                self.open.distrust(file, true);
                self.hashes.forget(file);
                tell_host(format_args!(
                    "warning: the volume's file {file} is damaged or missing. Reads of its damaged \
                     part fail, and the next boot is refused. Put a sound file of that name in its \
                     place, from any copy of the volume"
                ));
            }
            News::SegmentIsSound(file) => {
                self.open.distrust(file, false);
                tell_host(format_args!("the volume's file {file} is sound again"));
            }
            News::NearlyFull { stored, spare } => tell_host(format_args!(
                "warning: the volume's disk is nearly full: its segments take {} MiB, and it has \
                 room for {} MiB more. Writes are slowed, and then refused. Deletions still work",
                stored >> 20,
                spare >> 20
            )),
            News::Scrubbed { are_sound: true } => tell_host(
                "the scrub has read every segment that the boot did not, and all are sound",
            ),
            News::Scrubbed { are_sound: false } => {
                tell_host("warning: the scrub has ended, and not all segments are sound")
            }
            _ => {}
        }
    }

    fn growing(&self) -> MutexGuard<'_, Vec<(FileName, Arc<File>)>> {
        self.growing.lock().expect("no disk operation panics")
    }
}
