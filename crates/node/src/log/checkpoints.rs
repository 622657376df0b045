//! Writes checkpoints in the background, and then clears away what they replace.

use super::format::{Frame, LogKeys, Position};
use super::names::FileKind;
use super::segments::{Recycler, Segment};
use crate::threads::spawn_vital;
use serde::Serialize;
use std::io::{self, Write};
use std::sync::mpsc::{Receiver, Sender, channel};
use tallyguard_enclave::Dir;

/// A checkpoint is synced in steps of this size, so that the log's own syncs never queue behind much.
const WRITE_STEP: usize = 256 << 10;

pub struct Checkpoint<R> {
    pub record: R,
    /// Where the log goes on.
    pub resume: Position,
    /// The segments that end before that.
    pub replaces: Vec<Segment>,
}

pub struct Checkpointer<R> {
    queue: Sender<Checkpoint<R>>,
    finished: Receiver<()>,
    unfinished: usize,
}

impl<R: Serialize + Send + 'static> Checkpointer<R> {
    pub fn start(dir: Dir, keys: LogKeys, recycler: Recycler) -> Self {
        let (queue, checkpoints) = channel::<Checkpoint<R>>();
        let (finish, finished) = channel();
        spawn_vital("log checkpoints", move || {
            for (number, Checkpoint { record, resume, replaces }) in (0..).zip(checkpoints) {
                write(&dir, &keys, number, (resume, record))?;
                if let Some(previous) = number.checked_sub(1) {
                    dir.remove(&keys.name(FileKind::Checkpoint, previous).to_string())?;
                }
                replaces.into_iter().try_for_each(|segment| recycler.recycle(segment))?;
                finish.send(()).ok();
            }
            Ok(())
        });
        Self { queue, finished, unfinished: 0 }
    }

    pub fn is_busy(&mut self) -> bool {
        self.unfinished -= self.finished.try_iter().count();
        self.unfinished > 0
    }

    pub fn submit(&mut self, checkpoint: Checkpoint<R>) -> io::Result<()> {
        self.unfinished += 1;
        self.queue.send(checkpoint).map_err(|_| io::Error::other("the checkpoint thread is gone"))
    }

    /// Returns once every submitted checkpoint is durable.
    pub fn wait(&mut self) -> io::Result<()> {
        for _ in 0..std::mem::take(&mut self.unfinished) {
            self.finished.recv().map_err(io::Error::other)?;
        }
        Ok(())
    }
}

/// The file is one frame, so a reader can tell a whole one from a part without a temporary name.
fn write(dir: &Dir, keys: &LogKeys, number: u64, contents: impl Serialize) -> io::Result<()> {
    let name = keys.name(FileKind::Checkpoint, number);
    let mut frame = Frame::default();
    frame.fill(&contents);
    drop(contents);
    let mut file = dir.create(&name.to_string())?;
    for step in frame.seal(&keys.cipher(name), 0).chunks(WRITE_STEP) {
        file.write_all(step)?;
        file.sync_data()?;
    }
    dir.sync()
}
