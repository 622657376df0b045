//! The logs and the checkpoint of a head, in memory. No byte enters before its hash has led to that head.

use crate::disk::{FileKind, FileName};
use std::collections::BTreeMap;
use std::ops::Range;
use tallyguard_layout::{FileCheck, Listed, LogScanner, Needs};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::planted::Bug;

/// No owner writes a log of half this length.
const MAX_LOG: u64 = 1 << 30;

/// They outlast a head, so that the next one's load fetches only what has been written since.
#[derive(Default)]
pub(super) struct CheckedFiles {
    files: BTreeMap<FileName, (Listed, Vec<u8>)>,
    head: Option<Digest>,
    /// Known once the head's log has come. An empty volume needs nothing.
    needs: Option<Needs>,
}

impl CheckedFiles {
    pub fn aim_at(&mut self, head: Digest) {
        if head == Digest::EMPTY {
            self.needs = Some(Needs::default());
        } else if Some(head) != self.head {
            self.needs = None;
        }
        self.head = Some(head);
    }

    /// What the head needs, once all of that but its segments is here.
    pub fn whole(&self) -> Option<&Needs> {
        self.needs.as_ref().filter(|_| self.first_lacking().is_none())
    }

    pub fn has_the_log(&self) -> bool {
        self.needs.is_some()
    }

    fn first_lacking(&self) -> Option<Listed> {
        let is_here = |it: &Listed| self.files.get(&it.file).is_some_and(|held| held.0 == *it);
        self.needs.as_ref()?.files().find(|it| !it.file.is_segment() && !is_here(it))
    }

    /// What to fetch next from a store that says where the head's record is. None if that cannot be true.
    pub fn wanted(&self, log: Option<Listed>) -> Option<Listed> {
        match self.needs {
            Some(_) => self.first_lacking(),
            None => log.filter(|it| it.file.kind == FileKind::Log && it.length <= MAX_LOG),
        }
    }

    /// The part of `wanted` that an earlier head did not bring.
    pub fn range_of(&self, wanted: Listed) -> Range<u64> {
        self.start_of(wanted).len() as u64..wanted.length
    }

    /// The part that it did.
    pub fn start_of(&self, wanted: Listed) -> &[u8] {
        let held = self.files.get(&wanted.file).map_or(&[][..], |held| &held.1);
        &held[..held.len().min(wanted.length as usize)]
    }

    /// Takes that part if it is right, and returns whether it was.
    pub fn take(&mut self, volume: VolumeId, wanted: Listed, rest: Vec<u8>) -> bool {
        let parts = [self.start_of(wanted), &rest];
        let kept = parts[0].len();
        if self.needs.is_some() {
            let mut check = FileCheck::new(volume, wanted);
            parts.iter().for_each(|part| check.feed(part));
            if check.finish().is_err() && !Bug::BootTakesAnyBytes.is_planted() {
                return false;
            }
        } else {
            let found = self.head.and_then(|head| find_head(volume, wanted, head, parts));
            let Some(needs) = found else { return false };
            self.files.retain(|file, _| needs.get(*file).is_some());
            self.needs = Some(needs);
        }
        let (listed, bytes) = self.files.entry(wanted.file).or_insert((wanted, Vec::new()));
        *listed = wanted;
        if kept == 0 {
            *bytes = rest;
        } else {
            bytes.truncate(kept);
            bytes.extend(rest);
        }
        true
    }

    pub fn read(&self, file: FileName, offset: u64, length: usize) -> Vec<u8> {
        let rest = self.files.get(&file).and_then(|held| held.1.get(offset as usize..));
        let rest = rest.unwrap_or_default();
        rest[..length.min(rest.len())].to_vec()
    }
}

/// What the head needs, if its record is the last in `parts`.
fn find_head(volume: VolumeId, log: Listed, head: Digest, parts: [&[u8]; 2]) -> Option<Needs> {
    let (mut scanner, mut last) = (LogScanner::new(volume, log.file), None);
    for mut part in parts {
        while let Some(record) = scanner.next_record(&mut part).ok()? {
            last = Some(record);
        }
    }
    last.filter(|record| record.digest == head && record.log == log).map(|record| record.needs())
}
