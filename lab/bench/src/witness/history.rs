//! Writes calls in the format that `tallyguard check` reads.

use super::acked_writes::Entry;
use super::{Answer, Call, SharedFile, Tag, What};
use std::io;
use std::time::Duration;
use tallyguard_check::{Op, Outcome};

const CHUNK: usize = 64 << 10;

/// One thread's way into a history file.
pub struct History {
    file: SharedFile,
    lines: Vec<u8>,
    /// What the volumes' names start with.
    run: String,
    every: usize,
}

impl History {
    /// Records every `every`th volume.
    pub fn new(file: SharedFile, run: &str, every: usize) -> Self {
        Self { file, lines: Vec::new(), run: run.into(), every }
    }

    pub(super) fn covers(&self, program: usize) -> bool {
        program.is_multiple_of(self.every)
    }

    pub(super) fn boot(
        &mut self,
        program: usize,
        instance: u32,
        start: Duration,
        at: Duration,
        what: &What,
    ) {
        let unbooted = Op::Boot { counter: None, content: None };
        let (op, end) = match what {
            What::Booted { counter, content } => {
                let content = content.tags().iter().map(|(key, &tag)| (key.to_string(), text(tag)));
                let op = Op::Boot { counter: Some(*counter), content: Some(content.collect()) };
                (op, Some((at, Answer::Wrote { counter: *counter })))
            }
            What::BootFailed(answer) => (unbooted, Some((at, answer.clone()))),
            _ => (unbooted, None),
        };
        self.write(program, instance, op, start, &end);
    }

    pub(super) fn call(&mut self, program: usize, instance: u32, entry: &Entry) {
        let (counter, read) = match entry.end {
            Some((_, Answer::Wrote { counter })) => (Some(counter), None),
            Some((_, Answer::Read { tag })) => (None, tag),
            _ => (None, None),
        };
        let op = match entry.call {
            Call::Write { key, tag } => {
                Op::Write { seq: entry.seq, key: key.to_string(), value: tag.map(text), counter }
            }
            Call::Read { key } => Op::Read { key: key.to_string(), value: read.map(text) },
        };
        self.write(program, instance, op, entry.start, &entry.end);
    }

    fn write(
        &mut self,
        program: usize,
        instance: u32,
        op: Op,
        start: Duration,
        end: &Option<(Duration, Answer)>,
    ) {
        let (outcome, error) = match end {
            Some((_, Answer::Wrote { .. } | Answer::Read { .. })) => (Outcome::Ok, None),
            Some((_, Answer::Refused(error))) => (Outcome::Refused, Some(error.clone())),
            Some((_, Answer::InDoubt(error))) => (Outcome::Unknown, Some(error.clone())),
            None => (Outcome::Unknown, None),
        };
        let volume = crate::volume_name(&self.run, program);
        let call = tallyguard_check::Call {
            op,
            instance: format!("{volume}.{instance}"),
            volume,
            start_ns: start.as_nanos() as u64,
            end_ns: end.as_ref().map(|(at, _)| at.as_nanos() as u64),
            outcome,
            error,
        };
        call.write_line(&mut self.lines).expect("memory takes any line");
    }

    pub(super) fn flush_if_full(&mut self) -> io::Result<()> {
        if self.lines.len() < CHUNK { Ok(()) } else { self.flush() }
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.file.drain(&mut self.lines)
    }
}

fn text(Tag(tag): Tag) -> String {
    format!("{tag:016x}")
}
