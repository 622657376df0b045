//! The logs and checkpoints that prove that the mesh has lost writes. A store shows them to boots, and never lets go of them.
//!
//! A volume may go on from the older state while this store is away. The head then passes those logs, and they are
//! dead. So each gets a second name first, which the store removes only with the whole volume.

use super::files::{KeptFile, ScanStart};
use super::{DiskTask, Replica};
use crate::surroundings::Surroundings;
use crate::{LinkNumber, VolumeOp};
use std::collections::btree_map::{BTreeMap, Entry};
use tallyguard_copies::{FromStore, GroupNews};
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_layout::{FileName, Listed, Witness, counter_of};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Digest, Hash};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

#[derive(Debug, Default)]
pub(super) struct LossProofs {
    /// Whether each has its second name yet.
    logs: BTreeMap<FileName, bool>,
    /// The last of those that the last reading was behind.
    against_the_head: Option<Listed>,
}

impl LossProofs {
    pub fn may_go(&self, file: FileName) -> bool {
        self.logs.get(&file) != Some(&false)
    }

    pub fn note_kept(&mut self, log: FileName) {
        self.logs.insert(log, true);
    }
}

fn witness_of((file, kept): (FileName, &KeptFile)) -> Witness {
    let mut witness = Witness::default();
    kept.testify(file, &mut witness);
    witness
}

impl Replica {
    /// Whether a recovery may have put the head back, while a file that could show it cannot be read. A recovery clears the owner.
    pub(super) fn may_have_unread_proof(&self) -> bool {
        self.heads.known.is_some_and(|it| it.owner.is_none())
            && (self.looks.has_unreadable_evidence || self.files.iter().any(|it| it.1.is_cut_short))
            && !Bug::UnreadLogProvesNothing.is_planted()
    }

    /// Tries those reads again.
    pub(super) fn seek_unread_proof(&mut self) {
        if !self.may_have_unread_proof() {
            return;
        }
        for file in Vec::from_iter(self.files.iter().filter(|it| it.1.is_cut_short).map(|it| it.0))
        {
            let kept = self.files.change(file).expect("it was just seen");
            kept.unread.get_or_insert(ScanStart::EndOfIndex);
            self.may_have_chores = true;
        }
    }

    /// Call it after each reading.
    pub(super) fn find_proofs(&mut self, head: &Record, around: &mut Surroundings) {
        let files = self.files.iter().filter(|_| self.heads.is_frozen);
        let against =
            files.filter(|it| witness_of(*it).check(head).is_err()).map(|(file, kept)| {
                let length = kept.index.as_ref().map_or(0, |it| it.length).max(HEADER_LEN as u64);
                Listed { file, length, hash: Hash([0; 32]) }
            });
        let against = Vec::from_iter(against);
        self.proofs.against_the_head = against.last().copied();
        against.into_iter().for_each(|log| self.keep_proof(log.file, around));
    }

    /// Call it before files are swept. A claim skips only counters that were never acked, so a log that names an
    /// ack among those proves a loss, even to a store that never saw the head behind it.
    pub(super) fn find_passed_proofs(&mut self, around: &mut Surroundings) {
        let logs = || self.files.iter().filter_map(|(file, it)| Some((file, it.index.as_ref()?)));
        let is_skipped = |acked| {
            let starts = logs().filter_map(|(log, it)| Some((it.start()?, log)));
            starts.into_iter().any(|(from, log)| counter_of(from) < acked && acked < log.counter)
        };
        let passed = (self.files.iter())
            .filter(|it| self.is_dead(it.0) && is_skipped(witness_of(*it).acked_write()));
        for log in Vec::from_iter(passed.map(|it| it.0)) {
            self.keep_proof(log, around);
        }
    }

    /// If the disk fails at that, the log keeps its first name.
    fn keep_proof(&mut self, log: FileName, around: &mut Surroundings) {
        if let Entry::Vacant(entry) = self.proofs.logs.entry(log) {
            entry.insert(false);
            self.submit(DiskTask::KeepProof(log), VolumeOp::KeepProof(log), around);
        }
    }

    /// With no key the store cannot tell a true proof from rot, but the boot can.
    pub(super) fn show_proof(&self, link: LinkNumber, head: Digest, around: &mut Surroundings) {
        if let log @ Some(_) = self.proofs.against_the_head {
            around.send(link, FromStore::Located { volume: self.id, head, log });
        }
    }

    /// A recovery may have lost writes that a later group took, so each boot must know where that one differs. It may
    /// also be waiting for the host's new export. Call it before any answer to a boot.
    pub fn tell_group_news(&mut self, around: &mut Surroundings) {
        for (&link, launch) in &mut self.launches {
            let Some((reading, told)) = &mut launch.news else { continue };
            // Only a reading shows the store that the cell has been recovered.
            let has_read = self.heads.has(*reading) || Bug::UnaskedStoreHasTheExport.is_planted();
            let news = GroupNews {
                changed_zones: changed_zones(&launch.manifest, self.manifests.latest(), around),
                has_new_export: has_read
                    && !around.is_export_old
                    && !around.suspect_arrivals.contains(&self.id),
            };
            if told.replace(news) != Some(news) {
                around.send(link, FromStore::Superseded(news.encode()));
            }
        }
    }
}

fn changed_zones(
    own: &CopiedVolume,
    latest: &CopiedVolume,
    around: &Surroundings,
) -> [bool; COPIES] {
    let (group, latest) = (own.group(), latest.group());
    let signed = (latest.number > group.number).then(|| group.zones_changed_by([latest]));
    let planned = around.changed_zones.get(&own.group_id().hash).copied();
    planned.or(signed).unwrap_or_default()
}
