//! The node's directory: its own log, its predecessors', and the host's say in the disk's speed.

use crate::driver::Input;
use crate::log::{CellLabel, FileName, Job, Log, LogKeys};
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use crate::settings::Knob;
use crate::threads::spawn;
use crate::trace::Trace;
use std::io::{self, BufRead, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tallyguard_enclave::Dir;
use tallyguard_mesh::LogRecord;
use tallyguard_protocol::cell::CellCard;
use tallyguard_protocol::token::Credentials;

const MAX_KNOB_LINE: u64 = 256;

pub struct Disk {
    dir: Dir,
    trace_syncs: bool,
    /// The log files that were there before this launch.
    predecessors: Vec<FileName>,
    sync_delay_ms: Arc<AtomicU64>,
    log: Option<Log<LogRecord>>,
    /// This turn's jobs, which will share a sync.
    batch: Vec<Job<LogRecord>>,
}

impl Disk {
    pub fn new(dir: Dir, trace_syncs: bool) -> io::Result<Self> {
        let sync_delay_ms = Arc::<AtomicU64>::default();
        let delay = sync_delay_ms.clone();
        spawn("host's knob", move || follow_knob(io::stdin().lock(), &delay));
        let predecessors = FileName::list(&dir)?;
        Ok(Self { dir, trace_syncs, predecessors, sync_delay_ms, log: None, batch: Vec::new() })
    }

    pub fn open_log(
        &mut self,
        credentials: &Credentials,
        cell: &CellCard,
        core: Arc<Mailbox<Input>>,
        metrics: Arc<Metrics>,
    ) -> io::Result<()> {
        // Another identity may yet need its logs for a recovery of its own.
        let label = CellLabel::new(cell);
        self.predecessors.retain(|file| label.continues(file.cell));
        let member = credentials.identity().key.member_id();
        let mut trace = self.trace_syncs.then(|| Trace::create(&self.dir, member)).transpose()?;
        let keys = LogKeys::new(&credentials.sealing_key, cell, member);
        let delay_ms = self.sync_delay_ms.clone();
        self.log = Some(Log::start(self.dir.clone(), keys, move |synced| {
            std::thread::sleep(Duration::from_millis(delay_ms.load(Ordering::Relaxed)));
            if let Some(trace) = &mut trace {
                trace.record(synced.appended)?;
            }
            core.post(Input::Synced(synced.mark));
            metrics.sync_seconds.observe(synced.started.elapsed().as_secs_f64());
            Ok(())
        }));
        Ok(())
    }

    pub fn write(&mut self, mark: u64, record: LogRecord) {
        self.batch.push(match record.is_checkpoint() {
            true => Job::Replace { mark, record },
            false => Job::Append { mark, record },
        });
    }

    pub fn compact(&mut self, checkpoint: LogRecord) {
        self.batch.push(Job::Compact(checkpoint));
    }

    pub fn flush(&mut self) {
        if !self.batch.is_empty() {
            let log = self.log.as_ref().expect("the charter comes before any write");
            log.submit(std::mem::take(&mut self.batch));
        }
    }

    pub fn forget_predecessors(&mut self) {
        let (dir, files) = (self.dir.clone(), std::mem::take(&mut self.predecessors));
        spawn("old logs", move || {
            for file in files {
                // A leftover only takes space, and the next launch tries again.
                if let Err(why) = dir.remove(&file.to_string()) {
                    tracing::warn!(%file, %why, "cannot delete an old log file");
                }
            }
        });
    }
}

/// Returns at the end of `input`, or if it cannot be read.
fn follow_knob(mut input: impl BufRead, sync_delay_ms: &AtomicU64) {
    let mut line = Vec::new();
    while input.by_ref().take(MAX_KNOB_LINE).read_until(b'\n', &mut line).is_ok_and(|read| read > 0)
    {
        match serde_json::from_slice::<Knob>(&line) {
            Ok(knob) => {
                tracing::warn!(ms = knob.sync_delay_ms, "the host has set a delay for each sync");
                sync_delay_ms.store(knob.sync_delay_ms, Ordering::Relaxed);
            }
            Err(why) => tracing::warn!(%why, "ignored a line on standard input"),
        }
        line.clear();
    }
}
