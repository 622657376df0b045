//! Reads what programs give their disks, as a party with no key would.

use crate::fleet::ProgramId;
use crate::world::{Checked, World};
use std::collections::BTreeMap;
use std::rc::Rc;
use tallyguard_layout::{FileCheck, Listed, LogScanner, Needs, counter_of};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_sdk::{DiskOp, Ends, FileKind, FileName, News};

/// Each epoch and head that the mesh has had on the way to some state. Few heads differ in their files.
type Readings = Rc<Vec<(u64, Needs)>>;

#[derive(Default)]
pub struct Inventories {
    writers: BTreeMap<ProgramId, Writing>,
    states: BTreeMap<Digest, (Needs, Readings)>,
    /// By its hash in an inventory: each whole checkpoint or segment, and each log up to each record.
    parts: BTreeMap<[u8; 32], Part>,
}

#[derive(Default)]
struct Writing {
    /// Those of its boot.
    head: Option<Digest>,
    sources: Vec<FileName>,
    epoch: u64,
    /// One that it has claimed while it healed damage, until it has a write acked in that.
    healing_epoch: Option<u64>,
    readings: Readings,
    log: Option<LogScanner>,
    /// The checkpoint and the segments that it has begun.
    unfinished: BTreeMap<FileName, Vec<u8>>,
}

struct Part {
    listed: Listed,
    /// The states before it and after it. A checkpoint starts from nothing.
    from: Digest,
    to: Digest,
}

impl World {
    pub fn audit_disk_op(&mut self, id: ProgramId, op: &DiskOp) {
        let volume = self.volumes[self.programs[id].volume].id;
        if let Err(why) = self.audit.inventories.take_op(id, volume, op) {
            self.violate(format!("program {id}: {why}"));
        }
    }

    pub fn audit_news(&mut self, id: ProgramId, news: News) {
        let heals = self.is_healing_damage(id);
        if let Err(why) = self.audit.inventories.take_news(id, news, heals) {
            self.violate(format!("program {id}: {why}"));
        }
    }
}

impl Inventories {
    /// The segments of the head that this boot last looked for.
    pub fn segments_sought_by(&self, id: ProgramId) -> Vec<FileName> {
        let head = self.writers.get(&id).and_then(|writing| writing.head);
        head.map(|head| self.segments_of(head)).unwrap_or_default()
    }

    pub fn segments_of(&self, head: Digest) -> Vec<FileName> {
        let files = self.states.get(&head).into_iter().flat_map(|(needs, _)| needs.files());
        files.map(|listed| listed.file).filter(|file| file.is_segment()).collect()
    }

    fn take_op(&mut self, id: ProgramId, volume: VolumeId, op: &DiskOp) -> Checked {
        let writing = self.writers.entry(id).or_default();
        match *op {
            DiskOp::List { head, .. } => writing.head = Some(head),
            DiskOp::Sync(ref files) => writing.sources = files.names(),
            DiskOp::Append { file, offset, ref bytes, ends } if file.kind == FileKind::Log => {
                writing.log.take_if(|_| offset == 0);
                let scanner = writing.log.get_or_insert_with(|| LogScanner::new(volume, file));
                let record = scanner.next_record(&mut &bytes[..]).ok().flatten();
                let record = record.filter(|it| ends == Ends::State(it.digest));
                let (Some(record), Some(from)) = (record, scanner.start()) else {
                    return Err(format!("an append to {file} is not the record that it says"));
                };
                self.parts.insert(
                    record.log.hash.0,
                    Part { listed: record.log, from, to: record.digest },
                );
                self.states.insert(record.digest, (record.needs(), writing.readings.clone()));
            }
            DiskOp::Append { file, offset, ref bytes, ends } => {
                let written = writing.unfinished.entry(file).or_default();
                written.truncate(offset as usize);
                written.extend(bytes);
                let Ends::File(hash) = ends else { return Ok(()) };
                let whole = writing.unfinished.remove(&file).unwrap_or_default();
                let listed = Listed { file, length: whole.len() as u64, hash };
                let mut check = FileCheck::new(volume, listed);
                check.feed(&whole);
                let header = whole.first_chunk().expect("it has a header");
                let to = check.finish().and(tallyguard_layout::block::digest_in(header));
                let to = to.map_err(|damage| format!("{file} {damage}"))?;
                self.parts.insert(hash.0, Part { listed, from: Digest::EMPTY, to });
            }
            _ => {}
        }
        Ok(())
    }

    fn take_news(&mut self, id: ProgramId, news: News, heals: bool) -> Checked {
        let writing = self.writers.entry(id).or_default();
        let needs = match news {
            // With one copy no store deletes what a claim makes dead, and the last sound copy may rest on that.
            News::Claimed { epoch } if heals && writing.epoch > 0 => {
                writing.healing_epoch = Some(epoch);
                return Ok(());
            }
            News::Claimed { epoch } => {
                writing.healing_epoch = None;
                let state = writing.head.and_then(|head| self.states.get(&head));
                let (needs, readings) = state.cloned().unwrap_or_default();
                writing.epoch = epoch;
                // Past a damaged checkpoint, a boot goes back to files that could have been deleted.
                if !needs
                    .files()
                    .map(|it| it.file)
                    .filter(|it| !it.is_segment())
                    .eq(writing.sources.iter().copied())
                {
                    return Ok(());
                }
                writing.readings = readings;
                needs
            }
            News::Acked(digest) => {
                let begun = writing.healing_epoch.take_if(|epoch| counter_of(digest) > *epoch);
                writing.epoch = begun.unwrap_or(writing.epoch);
                self.states[&digest].0.clone()
            }
            News::StandsBy { .. }
            | News::Challenges(_)
            | News::WritesWait(_)
            | News::MeshIsSilent(_) => return Ok(()),
            News::Ended => {
                self.writers.remove(&id);
                return Ok(());
            }
            _ => return Ok(()),
        };
        let mut reached = Digest::EMPTY;
        for listed @ Listed { file, .. } in needs.files() {
            let part = self.parts.get(&listed.hash.0);
            let follows = |it: &Part| file.is_segment() || it.from == reached;
            let part = part.filter(|it| it.listed == listed && follows(it));
            let part = part.ok_or_else(|| format!("the inventory has a gap before {file}"))?;
            reached = if file.is_segment() { reached } else { part.to };
            if writing.readings.iter().any(|(epoch, earlier)| earlier.is_dead(file, *epoch)) {
                return Err(format!("a head needs {file}, which was dead"));
            }
        }
        let is_known = |(epoch, last): &(u64, Needs)| {
            *epoch == writing.epoch && std::sync::Arc::ptr_eq(&last.inventory, &needs.inventory)
        };
        if !writing.readings.last().is_some_and(is_known) {
            Rc::make_mut(&mut writing.readings).push((writing.epoch, needs));
        }
        Ok(())
    }
}
