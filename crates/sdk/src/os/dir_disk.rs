//! A volume's files in a real directory, served by a few blocking threads.

use crate::{Completion, Disk, DiskOp, DiskReply, DiskResult, FileKind, FileName};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use tallyguard_enclave::Dir;

/// A log is filled with zeros this far ahead, more as it grows. A sync then has no size or
/// extent to record, and takes half as long.
const LEAST_AHEAD: u64 = 48 << 10;
const MOST_AHEAD: u64 = 1 << 20;

type Job = (Arc<Directory>, DiskOp, Completion);

/// Threads that any number of volumes may share. They end when the last disk is dropped.
#[derive(Clone)]
pub struct DiskThreads(Sender<Job>);

impl DiskThreads {
    /// A volume keeps at most two busy.
    pub fn spawn(count: usize) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..count {
            let queue = queue.clone();
            let next = move || queue.lock().ok()?.recv().ok();
            std::thread::Builder::new().name("volume-disk".into()).spawn(move || {
                while let Some((files, op, done)) = next() {
                    done.finish(files.perform(op));
                }
            })?;
        }
        Ok(Self(jobs))
    }

    pub fn disk(&self, dir: Dir) -> DirDisk {
        DirDisk { files: Arc::new(Directory::new(dir)), threads: self.clone() }
    }
}

/// One volume's directory. It holds that and its log open, and a checkpoint while one is written.
pub struct DirDisk {
    files: Arc<Directory>,
    threads: DiskThreads,
}

impl Disk for DirDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        if let Err(mpsc::SendError((.., done))) =
            self.threads.0.send((self.files.clone(), op, done))
        {
            done.finish(Err(io::Error::other("no disk thread is running")));
        }
    }
}

/// Carries out one volume's disk operations, blocking, for a [`Disk`] with threads of its own.
pub struct Directory {
    dir: Dir,
    log: Mutex<Option<Growing>>,
    checkpoint: Mutex<Option<Growing>>,
}

/// A file that this instance created. No other file is ever open for writing.
struct Growing {
    name: FileName,
    file: File,
    /// With the zeros.
    length: u64,
}

impl Directory {
    pub fn new(dir: Dir) -> Self {
        Self { dir, log: Mutex::new(None), checkpoint: Mutex::new(None) }
    }

    pub fn perform(&self, op: DiskOp) -> DiskResult {
        match op {
            DiskOp::List => {
                let names = self.dir.list()?;
                Ok(DiskReply::Files(names.iter().filter_map(|it| FileName::parse(it)).collect()))
            }
            DiskOp::Read { file, offset, length } => {
                self.read(file, offset, length).map(DiskReply::Bytes).map_err(about(file))
            }
            DiskOp::Append { file, offset, bytes } => {
                self.append(file, offset, &bytes).map(|()| DiskReply::Done).map_err(about(file))
            }
            DiskOp::Sync(files) => {
                files.into_iter().try_for_each(|file| self.sync(file).map_err(about(file)))?;
                self.dir.sync().map(|()| DiskReply::Done)
            }
            DiskOp::Trim { file, length } => {
                let log = self.slot(file.kind).take_if(|log| log.name == file);
                log.map_or(Ok(()), |log| log.file.set_len(length)).map_err(about(file))?;
                Ok(DiskReply::Done)
            }
            DiskOp::Remove(files) => {
                *self.slot(FileKind::Checkpoint) = None;
                files.into_iter().try_for_each(|file| self.remove(file).map_err(about(file)))?;
                Ok(DiskReply::Done)
            }
        }
    }

    fn slot(&self, kind: FileKind) -> std::sync::MutexGuard<'_, Option<Growing>> {
        let slot = if kind == FileKind::Log { &self.log } else { &self.checkpoint };
        slot.lock().expect("no disk operation panics")
    }

    /// None if the name is gone, or is a link or some other trap: it holds nothing sealed.
    fn open(&self, name: FileName) -> io::Result<Option<File>> {
        match self.dir.open(&name.to_string()) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                Ok(None)
            }
            opened => opened.map(Some),
        }
    }

    fn read(&self, name: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        if let Some(mut file) = self.open(name)? {
            file.seek(SeekFrom::Start(offset))?;
            file.take(length as u64).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }

    fn append(&self, name: FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut slot = self.slot(name.kind);
        if offset == 0 {
            *slot = Some(Growing { name, file: self.dir.create(&name.to_string())?, length: 0 });
        }
        let Growing { file, length, .. } =
            slot.as_mut().filter(|open| open.name == name).ok_or(ErrorKind::NotFound)?;
        file.write_all_at(bytes, offset)?;
        let end = offset + bytes.len() as u64;
        if name.kind == FileKind::Log && end > *length {
            let ahead = end.clamp(LEAST_AHEAD, MOST_AHEAD);
            file.write_all_at(&vec![0; ahead as usize], end)?;
            *length = end + ahead;
        }
        file.sync_data()?;
        if offset == 0 { self.dir.sync() } else { Ok(()) }
    }

    fn sync(&self, name: FileName) -> io::Result<()> {
        self.open(name)?.map_or(Ok(()), |file| file.sync_data())
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        match self.dir.remove(&name.to_string()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

fn about(file: FileName) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{file}: {error}"))
}
