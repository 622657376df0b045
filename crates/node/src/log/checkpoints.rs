//! Writes checkpoints in the background, and then clears away what they replace.

use super::blocks::{GENTLE_PAUSE, create_file};
use super::format::{Frame, LogKeys, Position};
use super::names::FileKind;
use super::segments::{Recycler, Segment};
use crate::threads::spawn;
use serde::Serialize;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use tallyguard_enclave::Dir;

const WRITE_STEP: usize = 64 << 10;

pub struct Checkpoint<R> {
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
    finished: Receiver<io::Result<()>>,
    unfinished: usize,
}

impl<R: Serialize + Send + 'static> Checkpointer<R> {
    pub fn start(dir: Dir, keys: LogKeys, recycler: Recycler) -> Self {
        let (queue, checkpoints) = channel();
        let (finish, finished) = channel();
        let carry_out =
            move |number: u64, Checkpoint::<R> { record, resume, replaces, awaited }| {
                write(&dir, &keys, number, (resume, record), awaited)?;
                if let Some(previous) = number.checked_sub(1) {
                    dir.remove(&keys.name(FileKind::Checkpoint, previous).to_string())?;
                }
                replaces.into_iter().try_for_each(|segment| recycler.recycle(segment))
            };
        spawn("log checkpoints", move || {
            for (number, checkpoint) in (0..).zip(checkpoints) {
                let outcome = carry_out(number, checkpoint);
                let failed = outcome.is_err();
                if finish.send(outcome).is_err() || failed {
                    return;
                }
            }
        });
        Self { queue, finished, unfinished: 0 }
    }

    pub fn is_busy(&mut self) -> io::Result<bool> {
        for outcome in self.finished.try_iter() {
            outcome?;
            self.unfinished -= 1;
        }
        Ok(self.unfinished > 0)
    }

    pub fn submit(&mut self, checkpoint: Checkpoint<R>) {
        self.unfinished += 1;
        // If the thread has stopped, its failure is waiting in `finished`.
        self.queue.send(checkpoint).ok();
    }

    /// Returns once every submitted checkpoint is durable.
    pub fn wait(&mut self) -> io::Result<()> {
        self.finished.iter().take(std::mem::take(&mut self.unfinished)).collect()
    }
}

/// The file is one frame, so a reader can tell a whole one from a part without a temporary name.
fn write(
    dir: &Dir,
    keys: &LogKeys,
    number: u64,
    contents: impl Serialize,
    awaited: bool,
) -> io::Result<()> {
    let (name, mut frame) = (keys.name(FileKind::Checkpoint, number), Frame::default());
    frame.fill(&contents);
    drop(contents);
    let blocks = frame.seal(&keys.cipher(name), 0);
    match awaited {
        true => create_file(dir, name, [blocks].into_iter(), Duration::ZERO)?,
        false => create_file(dir, name, blocks.chunks(WRITE_STEP), GENTLE_PAUSE)?,
    };
    dir.sync()
}
