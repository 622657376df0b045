//! A disk with no key, which checks all that it is given and decides for itself what to delete.

use super::VOLUME;
use std::collections::BTreeMap;
use tallyguard_layout::{LogScanner, Needs, Unverified};
use tallyguard_protocol::record::generation_of;
use tallyguard_sdk::protocol::Digest;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{DiskOp, DiskReply, DiskResult, Ends, FileName, News};

pub fn verify(files: &Files, head: Digest) -> Result<Needs, Unverified> {
    let names = Vec::from_iter(files.0.keys().copied());
    tallyguard_layout::verify(VOLUME, head, &names, |file| Ok(&files.0[&file][..]))
}

#[derive(Default)]
pub struct KeylessDisk {
    scanners: BTreeMap<FileName, LogScanner>,
    needs: BTreeMap<Digest, Needs>,
    /// By program: the head of its last listing, and its epoch.
    listed_for: BTreeMap<usize, Digest>,
    epochs: BTreeMap<usize, u64>,
    /// Each epoch and head that the mesh is known to have had. It acts on all of them for ever.
    readings: Vec<(u64, Needs)>,
    /// How many records have brought an inventory to a log that had one.
    pub later_inventories: usize,
}

impl KeylessDisk {
    pub fn perform(&mut self, program: usize, op: DiskOp, files: &mut Files) -> DiskResult {
        match &op {
            DiskOp::List { head, .. } => {
                self.listed_for.insert(program, *head);
                // If the head has moved on, the boot must find out that it has.
                if let Ok(needs) = verify(files, *head) {
                    return Ok(DiskReply::Files(needs.files().map(|it| it.file).collect()));
                }
            }
            DiskOp::Append { file, offset, bytes, ends: Ends::State(digest) } => {
                let scanner = self.scanners.entry(*file).or_insert(LogScanner::new(VOLUME, *file));
                let record = scanner.next_record(&mut &bytes[..]).unwrap().unwrap();
                assert_eq!(
                    (record.digest, record.log.length),
                    (*digest, offset + bytes.len() as u64)
                );
                self.later_inventories += usize::from(record.has_inventory && *offset > 0);
                self.needs.insert(*digest, record.needs());
            }
            DiskOp::Append { file, offset, bytes, ends: Ends::File(hash) } => {
                let before = files.0.get(file).map_or(&[][..], |it| it);
                // A fenced instance's file may have been deleted.
                if before.len() as u64 == *offset {
                    assert_eq!(
                        blake3::Hasher::new().update(before).update(bytes).finalize(),
                        hash.0
                    );
                }
            }
            DiskOp::Remove(_) | DiskOp::Trim { .. } => return Ok(DiskReply::Done),
            _ => {}
        }
        files.perform(op)
    }

    pub fn note(&mut self, program: usize, news: News, files: &mut Files) {
        let head = match news {
            News::Claimed { epoch } => {
                let before = self.epochs.insert(program, epoch);
                assert!(before.is_none_or(|it| generation_of(it) < generation_of(epoch)));
                self.listed_for[&program]
            }
            News::Acked(digest) => digest,
            News::StandsBy { .. }
            | News::Challenges(_)
            | News::WritesWait(_)
            | News::MeshIsSilent(_) => return,
            News::Ended => return assert!(self.listed_for.remove(&program).is_some()),
            _ => return,
        };
        let needs =
            if head == Digest::EMPTY { Needs::default() } else { self.needs[&head].clone() };
        self.readings.push((self.epochs[&program], needs));
        let is_dead = |file| self.readings.iter().any(|(epoch, it)| it.is_dead(file, *epoch));
        files.0.retain(|file, _| !is_dead(*file));
    }
}
