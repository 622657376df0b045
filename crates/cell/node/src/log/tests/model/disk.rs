//! What a power cut can leave of a directory, and what one fault can then make of that.

use super::trace::{BlockId, Files, GARBAGE, Inode, Name, ZEROS};
use super::*;
use std::collections::{BTreeMap, BTreeSet};

pub type Disk = BTreeMap<Name, Vec<BlockId>>;

/// Something that has been written, and may or may not have reached the disk.
#[derive(Clone, Copy)]
enum Change {
    Name(Name),
    Length(Inode),
    Block(Inode, usize),
}

/// Each subset of the unsynced changes. The sectors of the blocks that it lacks are as they were,
/// or else garbage. A `sector` has so many blocks.
pub fn power_cuts(synced: &Files, seen: &Files, sector: usize) -> Vec<Disk> {
    let changes = changes(synced, seen);
    let mut disks = Vec::new();
    for (subset, tears) in (0..1_u64 << changes.len()).flat_map(|it| [(it, false), (it, true)]) {
        let mut left = synced.clone();
        let mut torn = Vec::new();
        for (at, &change) in changes.iter().enumerate() {
            match (change, subset >> at & 1 == 1) {
                (Change::Name(name), true) => match seen.names.get(&name) {
                    Some(&inode) => _ = left.names.insert(name, inode),
                    None => _ = left.names.remove(&name),
                },
                (Change::Length(inode), true) => left
                    .contents
                    .entry(inode)
                    .or_default()
                    .resize(seen.contents[&inode].len(), ZEROS),
                (Change::Block(inode, at), true) => {
                    let block = left.contents.entry(inode).or_default().get_mut(at);
                    block.into_iter().for_each(|block| *block = seen.contents[&inode][at]);
                }
                (Change::Block(inode, at), false) if tears => torn.push((inode, at)),
                _ => {}
            }
        }
        for &(inode, at) in &torn {
            let file = left.contents.entry(inode).or_default();
            file.chunks_mut(sector).nth(at / sector).into_iter().for_each(|it| it.fill(GARBAGE));
        }
        if tears != torn.is_empty() {
            let file = |inode| left.contents.get(inode).cloned().unwrap_or_default();
            disks.push(left.names.iter().map(|(&name, inode)| (name, file(inode))).collect());
        }
    }
    disks
}

fn changes(synced: &Files, seen: &Files) -> Vec<Change> {
    let named = || synced.names.iter().chain(&seen.names);
    let names: BTreeSet<_> = named().map(|(&name, _)| name).collect();
    let is_changed = |name: &Name| synced.names.get(name) != seen.names.get(name);
    let mut changes: Vec<_> = names.into_iter().filter(is_changed).map(Change::Name).collect();
    for inode in BTreeSet::from_iter(named().map(|(_, &inode)| inode)) {
        let (old, new) =
            (synced.contents.get(&inode).map_or(&[][..], |it| it), &seen.contents[&inode]);
        changes.extend((old.len() != new.len()).then_some(Change::Length(inode)));
        let differs = |&at: &usize| *old.get(at).unwrap_or(&ZEROS) != new[at];
        changes.extend((0..new.len()).filter(differs).map(|at| Change::Block(inode, at)));
    }
    changes
}

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    /// The sector from this block on.
    Spoilt(Name, usize),
    CutAt(Name, usize),
    /// As in a copy that was given its size, and then interrupted.
    ZerosFrom(Name, usize),
    ZerosBefore(Name, usize),
    Lost(Name),
    SegmentsLostFrom(u64),
}

impl Fault {
    pub fn all(disk: &Disk, sector: usize) -> Vec<Self> {
        let mut faults = Vec::new();
        for (&name, blocks) in disk {
            faults.push(Self::Lost(name));
            faults
                .extend((name.0 == LogFileKind::Segment).then_some(Self::SegmentsLostFrom(name.1)));
            for at in (0..blocks.len()).filter(|&at| ![ZEROS, GARBAGE].contains(&blocks[at])) {
                faults.extend([
                    Self::Spoilt(name, at - at % sector),
                    Self::CutAt(name, at),
                    Self::ZerosFrom(name, at),
                    Self::ZerosBefore(name, at + 1),
                ]);
            }
        }
        faults
    }

    pub fn strike(self, disk: &Disk, sector: usize) -> Disk {
        let mut disk = disk.clone();
        match self {
            Self::Spoilt(name, at) => {
                let blocks = disk.get_mut(&name).unwrap().iter_mut().skip(at).take(sector);
                blocks.for_each(|block| *block = GARBAGE)
            }
            Self::CutAt(name, at) => disk.get_mut(&name).unwrap().truncate(at),
            Self::ZerosFrom(name, at) => disk.get_mut(&name).unwrap()[at..].fill(ZEROS),
            Self::ZerosBefore(name, at) => disk.get_mut(&name).unwrap()[..at].fill(ZEROS),
            Self::Lost(name) => _ = disk.remove(&name),
            Self::SegmentsLostFrom(first) => {
                disk.retain(|&(kind, number), _| kind != LogFileKind::Segment || number < first)
            }
        }
        disk
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Verdict {
    Missing,
    Damaged,
    /// With the number of its last record.
    Whole(u64),
}

/// A real directory, for the real reader.
pub struct Stage {
    scratch: tempfile::TempDir,
    dir: Dir,
    shown: Disk,
    segment_size: u64,
}

impl Stage {
    pub fn new(segment_size: u64) -> Self {
        let scratch = scratch_in_memory();
        Self { dir: Dir::at(scratch.path()).unwrap(), scratch, shown: Disk::new(), segment_size }
    }

    pub fn read(&mut self, disk: Disk) -> (Verdict, LogEnding) {
        self.show(disk);
        let Self { dir, segment_size, .. } = self;
        let files = FrameReader { dir, keys: &KEYS, format: NODE_LOG, segment_size: *segment_size };
        let checkpoints = self.shown.keys().filter(|(kind, _)| *kind == LogFileKind::Checkpoint);
        let mut log = LogReader::<Loggable>::new(files, &checkpoints.map(|it| it.1).collect());
        let mut last: Option<Loggable> = None;
        for record in &mut log {
            let record = match record {
                Err(CutShort::Damaged(_)) => return (Verdict::Damaged, LogEnding::Sound),
                record => record.unwrap(),
            };
            assert!(last.is_none_or(|last| last.0 + 1 == record.0), "a record is left out");
            last = Some(record);
        }
        let verdict = match last {
            None => Verdict::Missing,
            Some((_, text)) if log.ending() == LogEnding::WithoutSegments && text != HALTED => {
                Verdict::Damaged
            }
            Some((last, _)) => Verdict::Whole(last),
        };
        (verdict, log.ending())
    }

    fn show(&mut self, disk: Disk) {
        let path =
            |&(kind, number): &Name| self.scratch.path().join(KEYS.name(kind, number).to_string());
        for name in self.shown.keys().filter(|name| !disk.contains_key(name)) {
            fs::remove_file(path(name)).unwrap();
        }
        for (name, blocks) in disk.iter().filter(|(name, it)| self.shown.get(name) != Some(it)) {
            let file =
                File::options().write(true).create(true).truncate(false).open(path(name)).unwrap();
            file.set_len((blocks.len() * BLOCK) as u64).unwrap();
            let old = self.shown.get(name).map_or(&[][..], |it| it);
            for (at, block) in blocks.iter().enumerate() {
                if block != old.get(at).unwrap_or(&ZEROS) {
                    file.write_all_at(&*block.bytes(), (at * BLOCK) as u64).unwrap();
                }
            }
        }
        self.shown = disk;
    }
}
