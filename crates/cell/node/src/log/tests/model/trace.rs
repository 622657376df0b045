//! Runs a script on the real log, and records what its directory held at each sync and each vote.

use super::*;
use crate::log::sealed_blocks::{Label, PART_LEN};
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex, RwLock};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Job {
    /// A record whose frame has this many blocks.
    Add(usize),
    /// A background checkpoint, between two records.
    Compact,
    /// A checkpoint that restarts the log, as after a snapshot.
    Restart,
    /// The log is stopped as by an error, and starts again in new files.
    NewRun,
    Halt,
    /// Leaves time for a background checkpoint and for the empty frame, and probes the disk.
    Idle,
    ReachLevel5,
}

/// Stands for a block's bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlockId(u32);

pub const ZEROS: BlockId = BlockId(0);
pub const GARBAGE: BlockId = BlockId(1);

struct Known {
    ids: HashMap<Arc<[u8; BLOCK]>, BlockId>,
    /// With the length of its frame, if it is a block of one.
    blocks: Vec<(Arc<[u8; BLOCK]>, Option<usize>)>,
}

static KNOWN: LazyLock<RwLock<Known>> = LazyLock::new(|| {
    let blocks = [0, 0xa5].map(|byte| (Arc::new([byte; BLOCK]), None));
    let ids = [(blocks[0].0.clone(), ZEROS)].into();
    RwLock::new(Known { ids, blocks: blocks.into() })
});

impl BlockId {
    fn of(bytes: &[u8], file: LogFileName) -> Self {
        let mut block = [0; BLOCK];
        block[..bytes.len()].copy_from_slice(bytes);
        let Known { ids, blocks } = &mut *KNOWN.write().unwrap();
        *ids.entry(block.into()).or_insert_with_key(|bytes| {
            let cipher = KEYS.segment_cipher(file);
            let part = Label::of(&block).and_then(|label| cipher.open(label, &mut block));
            blocks.push((bytes.clone(), part.map(|part| part.frame_length)));
            Self(blocks.len() as u32 - 1)
        })
    }

    pub fn bytes(self) -> Arc<[u8; BLOCK]> {
        KNOWN.read().unwrap().blocks[self.0 as usize].0.clone()
    }

    pub fn is_of_a_small_frame(self) -> bool {
        KNOWN.read().unwrap().blocks[self.0 as usize].1.is_some_and(|it| it <= DOUBLED * PART_LEN)
    }
}

pub type Inode = u64;
/// A file's kind, as the end of its name, and its number.
pub type Name = (LogFileKind, u64);

/// A directory, and the files that it has or once had.
#[derive(Debug, Clone, Default)]
pub struct Files {
    pub names: BTreeMap<Name, Inode>,
    pub contents: BTreeMap<Inode, Vec<BlockId>>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Event {
    SyncNames,
    SyncData(Inode),
    /// Of that file's data, or of the names.
    FailedSync(Option<Inode>),
    Vote(u64),
}

/// An event, and all that had been written by then, synced or not.
pub type Step = (Event, Files);

#[derive(Default)]
struct Recorder {
    steps: Vec<Step>,
    syncs: usize,
    failing: Vec<usize>,
    /// They stay open, so no inode is used again.
    files: BTreeMap<Inode, (File, LogFileName)>,
}

static RECORDERS: Mutex<BTreeMap<PathBuf, Arc<Mutex<Recorder>>>> = Mutex::new(BTreeMap::new());

impl Recorder {
    fn note(&mut self, dir: &Path, event: Event) {
        let mut seen = Files::default();
        for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
            let name = LogFileName::parse(entry.file_name().to_str().unwrap()).unwrap();
            if let (Ok(file), false) = (
                File::open(entry.path()),
                matches!(name.kind, LogFileKind::Owner | LogFileKind::Home),
            ) {
                let inode = file.metadata().unwrap().ino();
                seen.names.insert((name.kind, name.number), inode);
                self.files.insert(inode, (file, name));
            }
        }
        for (&inode, (file, name)) in &mut self.files {
            let mut bytes = Vec::new();
            io::Seek::rewind(file).and_then(|()| file.read_to_end(&mut bytes)).unwrap();
            seen.contents
                .insert(inode, bytes.chunks(BLOCK).map(|it| BlockId::of(it, *name)).collect());
        }
        self.steps.push((event, seen));
    }
}

/// Called before each sync of any log. `path` is the directory or a file in it.
pub fn intercept(path: &Path, inode: Inode) -> io::Result<()> {
    let watched = |dir| Some((dir, RECORDERS.lock().unwrap().get(dir)?.clone()));
    let Some((dir, recorder)) = path.ancestors().take(2).find_map(watched) else { return Ok(()) };
    let (mut recorder, file) = (recorder.lock().unwrap(), (path != dir).then_some(inode));
    recorder.syncs += 1;
    if recorder.failing.contains(&(recorder.syncs - 1)) {
        recorder.note(dir, Event::FailedSync(file));
        return Err(ErrorKind::StorageFull.into());
    }
    recorder.note(dir, file.map_or(Event::SyncNames, Event::SyncData));
    Ok(())
}

/// The syncs with the numbers in `failing` fail. The log starts in blocks, unless the script says when.
pub fn record(script: &[Job], sizes: LogSizes, failing: &[usize]) -> Vec<Step> {
    let (scratch, (report, told)) = (scratch_in_memory(), channel());
    let (dir, path) = (Dir::at(scratch.path()).unwrap(), scratch.path().to_owned());
    let recorder = Arc::new(Mutex::new(Recorder { failing: failing.into(), ..<_>::default() }));
    RECORDERS.lock().unwrap().insert(path.clone(), recorder.clone());
    let votes = recorder.clone();
    let tell = move |event: LogEvent<Loggable>| {
        if let LogEvent::Synced { sequence_number, .. } = event {
            votes.lock().unwrap().note(&path, Event::Vote(sequence_number));
        }
        report.send(Told::of(event)).ok();
    };
    let log = LogHandle::start_sized(dir.clone(), KEYS.clone(), marker(1), sizes, tell).unwrap();
    if !script.contains(&Job::ReachLevel5) {
        log.use_blocks();
    }
    let mut written = Written { scratch, dir, keys: KEYS.clone(), log, told, last: 0 };
    [Job::Restart].iter().chain(script).for_each(|&job| carry_out(&mut written, job));
    // In this order, or a step could show the effects of a sync that was not recorded.
    let steps = std::mem::take(&mut recorder.lock().unwrap().steps);
    RECORDERS.lock().unwrap().remove(written.scratch.path());
    steps
}

fn carry_out(written: &mut Written, job: Job) {
    let text = if job == Job::Halt { HALTED } else { "" };
    let mut add = |blocks: usize| {
        written.last += 1;
        let record = (written.last, "x".repeat(blocks * PART_LEN - 100));
        LogJob::Append { sequence_number: written.last, record }
    };
    let jobs = match job {
        Job::Add(blocks) => vec![add(blocks)],
        Job::Compact => {
            let (before, after) = (add(1), add(1));
            vec![before, LogJob::Compact((written.last - 1, String::new())), after]
        }
        Job::Restart | Job::Halt => {
            written.last += 1;
            let record = (written.last, text.into());
            vec![LogJob::Replace { sequence_number: written.last, record }]
        }
        Job::NewRun => {
            written.log.move_to(written.dir.clone());
            written.last += 1;
            Vec::new()
        }
        Job::Idle => {
            std::thread::sleep(std::time::Duration::from_millis(30));
            vec![LogJob::Probe { sequence_number: written.last }]
        }
        Job::ReachLevel5 => return written.log.use_blocks(),
    };
    written.log.submit(jobs);
    super::super::failed_syncs::await_sync(written, text);
}
