//! Volumes that spill: their jobs, their long readers, damage to their segments, and what must follow.

use super::ProgramId;
use super::calls::content;
use crate::hard::Hard;
use crate::rng::ms;
use crate::world::{World, log};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tallyguard_adversary::disk::{Flaw, ModelDisk};
use tallyguard_check::Content;
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::instance::{Instance, VolumeJob};
use tallyguard_sdk::{BlockSource, DiskOp, Ends, Error, FileName, Lane, News};

/// A program's disk, as its reads and merges see it.
pub struct ModelBlocks(pub ModelDisk);

impl BlockSource for ModelBlocks {
    fn read_block(&self, file: FileName, offset: u32, length: u32, _: Hash) -> io::Result<Vec<u8>> {
        self.0.read_block(file, offset, length)
    }
}

/// Every segment of a volume, as it was written.
#[derive(Default)]
pub struct WrittenSegments(BTreeMap<FileName, Vec<u8>>);

impl BlockSource for WrittenSegments {
    fn read_block(&self, file: FileName, offset: u32, length: u32, _: Hash) -> io::Result<Vec<u8>> {
        Ok(self.0[&file][offset as usize..][..length as usize].to_vec())
    }
}

#[derive(Default)]
pub struct SegmentWatch {
    /// The lanes that have begun a segment, and not finished or removed it.
    writing: Vec<(Lane, FileName)>,
    last_merged: Option<FileName>,
    reported: BTreeSet<FileName>,
}

impl World {
    pub(super) fn start_job(&mut self, id: ProgramId, job: VolumeJob) {
        let delay = self.rng.up_to(self.plan.sync);
        self.after(delay, move |world| {
            world.on_program(id, move |world| {
                let done = job.run(&ModelBlocks(world.disk(id)));
                world.drive(id, move |core| core.job_done(done));
            });
        });
    }

    pub(super) fn watch_segments(&mut self, id: ProgramId, lane: Lane, op: &DiskOp) {
        let volume = self.programs[id].volume;
        let is_fenced = self.volumes[volume].owner != Some(id);
        let SegmentWatch { writing, last_merged, .. } = &mut self.programs[id].segments;
        match *op {
            DiskOp::Append { file, ends, ref bytes, .. } if file.is_segment() => {
                self.volumes[volume].written_segments.0.entry(file).or_default().extend(bytes);
                writing.retain(|it| it.0 != lane);
                writing.extend((ends == Ends::Nothing).then_some((lane, file)));
                *last_merged = (lane == Lane::Merge).then_some(file).or(*last_merged);
                self.reach(match lane {
                    Lane::Merge if is_fenced => Hard::FencedOwnerMerged,
                    Lane::Merge => Hard::Merged,
                    _ if self.programs[id].core.as_ref().is_some_and(|it| it.is_healing()) => {
                        Hard::HealedBySpilling
                    }
                    _ => Hard::Spilled,
                });
            }
            DiskOp::Remove(ref files) => writing.retain(|it| !files.contains(&it.1)),
            _ => {}
        }
    }

    pub(super) fn note_end_of_builds(&mut self, id: ProgramId) {
        for (lane, _) in std::mem::take(&mut self.programs[id].segments.writing) {
            self.reach(if lane == Lane::Merge { Hard::EndedInAMerge } else { Hard::EndedInASpill });
        }
    }

    /// Its host puts a sound file back before the calm, as it would from another copy.
    pub fn damage_a_segment(&mut self, id: ProgramId) {
        let (volume, disk) = (self.programs[id].volume, self.disk(id));
        let names = Vec::from_iter(disk.names().into_iter().filter(|file| file.is_segment()));
        let Some(&file) = self.rng.any(&names) else { return };
        let flipped = Flaw::Flipped(self.rng.within(0..1 << 20));
        let flaw = self.rng.one_of(&[Flaw::Missing, flipped, flipped]);
        log!(self, "{file} of program {id} is damaged: {flaw:?}");
        disk.set_flaw(file, Some(flaw));
        self.volumes[volume].damaged_segments.insert(file, self.now);
        let others = self.programs.iter_mut().filter(|other| other.volume == volume);
        others.for_each(|other| other.has_true_disk = false);
        let (found, mended) = (self.rng.up_to(ms(100)), self.now + self.rng.up_to(ms(400)));
        self.after(found, move |world| world.drive(id, Instance::check_files));
        self.at(mended.min(self.calm_at), move |world| {
            disk.set_flaw(file, None);
            world.drive(id, Instance::check_files);
        });
    }

    /// The history needs the state that each boot found, even if a segment of that can no longer be read.
    pub(super) fn content_at_boot(&mut self, id: ProgramId) -> Option<Content> {
        let blocks = ModelBlocks(self.disk(id));
        let error = match self.instance(id).read_through(&blocks, content).ok()?.0 {
            Ok(shown) => return Some(shown),
            Err(error) => error,
        };
        self.audit_failed_read(id, &error, false);
        let held = self.instance(id).hold_state().ok()?;
        held.read_through(&self.volumes[self.programs[id].volume].written_segments, content).ok()
    }

    /// It must show the same when it ends, whatever has been merged meanwhile.
    pub(super) fn begin_a_long_read(&mut self, id: ProgramId) {
        let Ok(held) = self.instance(id).hold_state() else { return };
        let (blocks, before) = (ModelBlocks(self.disk(id)), self.disk(id).names());
        let Ok(first) = held.read_through(&blocks, content) else { return };
        let delay = self.rng.up_to(ms(200));
        self.after(delay, move |world| {
            world.on_program(id, move |world| {
                match held.read_through(&blocks, content) {
                    Ok(last) if last == first => {}
                    Ok(_) => world.violate(format!("a long read of program {id} saw a change")),
                    Err(error) => world.audit_failed_read(id, &error, false),
                }
                let is_new = |file: &FileName| !before.contains(file);
                if world.programs[id].segments.last_merged.as_ref().is_some_and(is_new) {
                    world.reach(Hard::ReadOutlastedAMerge);
                }
            });
        });
    }

    /// A read fails only on damage, or before the mesh has told its instance of a successor.
    pub(super) fn audit_failed_read(&mut self, id: ProgramId, error: &Error, is_confirmed: bool) {
        let volume = &self.volumes[self.programs[id].volume];
        let names = |file: &FileName| error.to_string().contains(&file.to_string());
        if let Some((&file, &damaged_at)) = volume.damaged_segments.iter().find(|it| names(it.0)) {
            if damaged_at < self.programs[id].launched_at
                && matches!(self.disk(id).flaw(file), Some(Some(_)))
            {
                self.violate(format!("program {id} booted on the damaged {file}"));
            }
            self.reach(Hard::ReadMetDamage);
        } else if is_confirmed || volume.owner == Some(id) && !volume.is_condemned {
            self.violate(format!("a read of program {id} failed for no good reason: {error}"));
        }
    }

    /// A successor removes segments too, which is no damage.
    pub(super) fn audit_news_of_segments(&mut self, id: ProgramId, news: News) {
        match news {
            News::SegmentIsDamaged(file) => {
                if !self.volumes[self.programs[id].volume].damaged_segments.contains_key(&file) {
                    self.violate(format!("program {id} reported {file}, which nobody damaged"));
                }
                self.programs[id].segments.reported.insert(file);
                self.reach(Hard::SegmentDamageReported);
            }
            News::SegmentIsSound(file) if self.programs[id].segments.reported.remove(&file) => {
                self.reach(Hard::SegmentRepaired);
            }
            _ => {}
        }
    }
}
