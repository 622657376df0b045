//! Writes checkpoints in the background, and then clears away what they replace.

use super::blocks::{Fingerprint, GENTLE_PAUSE, create_file};
use super::format::{Frame, LogKeys, Position};
use super::names::FileKind;
use super::segments::{Recycler, Segment};
use crate::threads::spawn;
use serde::Serialize;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;
use tallyguard_enclave::Dir;

const WRITE_STEP: usize = 64 << 10;

pub struct Checkpoint<R> {
    /// One more than that of the checkpoint that it replaces.
    pub number: u64,
    pub record: R,
    /// Where the log goes on.
    pub resume: Position,
    /// The segments that end before that.
    pub replaces: Vec<Segment>,
    /// The log stands still until it is written.
    pub awaited: bool,
}

/// A failure comes back from the next call that asks how it is getting on.
pub struct Checkpointer<R> {
    queue: Sender<Checkpoint<R>>,
    finished: Receiver<io::Result<Fingerprint>>,
    unfinished: usize,
    newest: Fingerprint,
    thread: JoinHandle<()>,
}

impl<R: Serialize + Send + 'static> Checkpointer<R> {
    /// `newest` is the checkpoint that the log starts from.
    pub fn start(
        dir: Dir,
        keys: LogKeys,
        recycler: Recycler,
        newest: Fingerprint,
    ) -> io::Result<Self> {
        let (queue, checkpoints) = channel();
        let (finish, finished) = channel();
        let carry_out = move |Checkpoint::<R> { number, record, resume, replaces, awaited }| {
            let written = write(&dir, &keys, number, (resume, record), awaited)?;
            dir.remove(&keys.name(FileKind::Checkpoint, number - 1).to_string())?;
            replaces.into_iter().try_for_each(|segment| recycler.recycle(segment))?;
            Ok(written)
        };
        let thread = spawn("log checkpoints", move || {
            for checkpoint in checkpoints {
                let outcome = carry_out(checkpoint);
                let failed = outcome.is_err();
                if finish.send(outcome).is_err() || failed {
                    return;
                }
            }
        })?;
        Ok(Self { queue, finished, unfinished: 0, newest, thread })
    }

    /// The checkpoint that the log rests on, or none while another is taking its place.
    pub fn settled(&mut self) -> io::Result<Option<&Fingerprint>> {
        for outcome in self.finished.try_iter() {
            self.newest = outcome?;
            self.unfinished -= 1;
        }
        Ok((self.unfinished == 0).then_some(&self.newest))
    }

    pub fn submit(&mut self, checkpoint: Checkpoint<R>) {
        self.unfinished += 1;
        // If the thread has stopped, its failure is waiting in `finished`.
        self.queue.send(checkpoint).ok();
    }

    /// Returns once every submitted checkpoint is durable.
    pub fn wait(&mut self) -> io::Result<()> {
        for _ in 0..std::mem::take(&mut self.unfinished) {
            self.newest = self.finished.recv().map_err(io::Error::other)??;
        }
        Ok(())
    }

    /// Returns once it touches the disk no more.
    pub fn stop(self) {
        drop((self.queue, self.finished));
        self.thread.join().expect("a panic ends the process");
    }
}

/// The file is one frame, so a reader can tell a whole one from a part without a temporary name.
pub fn write(
    dir: &Dir,
    keys: &LogKeys,
    number: u64,
    contents: impl Serialize,
    awaited: bool,
) -> io::Result<Fingerprint> {
    let (name, mut frame) = (keys.name(FileKind::Checkpoint, number), Frame::default());
    let size = frame.fill(&contents);
    drop(contents);
    let blocks = frame.seal(&keys.cipher(name), 0);
    let file = match awaited {
        true => create_file(dir, name, [blocks].into_iter(), Duration::ZERO)?,
        false => create_file(dir, name, blocks.chunks(WRITE_STEP), GENTLE_PAUSE)?,
    };
    Fingerprint::new(name, &file, size)
}
