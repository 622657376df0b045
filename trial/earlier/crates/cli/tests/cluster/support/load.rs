//! `kv` programs that write without a pause, and a record of what was acked.

use super::{Program, Signal, eventually, signal};
use serde_json::{Value, json};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

/// How many writes each program has in flight.
const PIPELINE: u64 = 4;
const KEY: &str = "writes";

pub struct Load {
    stop: Arc<AtomicBool>,
    writers: Vec<(Arc<Progress>, JoinHandle<Written>)>,
}

#[derive(Default)]
struct Progress {
    acks: AtomicU64,
    pid: OnceLock<u32>,
}

/// What one program did. Its nth write set one key to n.
#[derive(Debug, Default)]
pub struct Written {
    pub sent: u64,
    pub acked: u64,
    /// The last that was acked.
    pub counter: u64,
    /// The first answer that was no ack, or null if the program died.
    pub failure: Option<Value>,
}

impl Load {
    /// Returns once each program has had a write acked.
    pub fn start(programs: impl IntoIterator<Item = Command>) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let spawn = |mut command: Command| {
            let progress = Arc::new(Progress::default());
            let (stop, shared) = (stop.clone(), progress.clone());
            (
                progress,
                thread::spawn(move || write(Program::start(&mut command).booted(), &stop, &shared)),
            )
        };
        let load = Self { writers: programs.into_iter().map(spawn).collect(), stop };
        load.progress(1);
        load
    }

    /// How many writes each program has had acked so far.
    pub fn acked(&self) -> Vec<u64> {
        self.writers.iter().map(|(progress, _)| progress.acks.load(SeqCst)).collect()
    }

    /// Waits until each program has had this many more writes acked, or has failed.
    pub fn progress(&self, writes: u64) {
        for (progress, writer) in &self.writers {
            let goal = progress.acks.load(SeqCst) + writes;
            let done =
                || (progress.acks.load(SeqCst) >= goal || writer.is_finished()).then_some(());
            eventually("writes are acked", done);
        }
    }

    pub fn stop(mut self) -> Vec<Written> {
        self.stop.store(true, SeqCst);
        self.writers.drain(..).map(|(_, writer)| writer.join().unwrap()).collect()
    }

    /// Kills the programs with their writes in flight.
    pub fn kill(self) -> Vec<Written> {
        for (progress, _) in self.writers.iter().filter(|(_, writer)| !writer.is_finished()) {
            signal(*progress.pid.wait(), Signal::KILL);
        }
        self.stop()
    }

    /// Asserts that writes are still being acked, and that none has failed.
    #[track_caller]
    pub fn stop_unharmed(self) -> Vec<Written> {
        self.progress(2 * PIPELINE);
        let written = self.stop();
        assert!(written.iter().all(|it| it.failure.is_none()), "{written:#?}");
        written
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.store(true, SeqCst);
    }
}

fn write(mut kv: Program, stop: &AtomicBool, progress: &Progress) -> Written {
    progress.pid.get_or_init(|| kv.pid());
    let mut written = Written::default();
    loop {
        while written.sent < written.acked + PIPELINE && !stop.load(SeqCst) {
            written.sent += 1;
            kv.send(&json!({"op": "put", "key": KEY, "value": written.sent.to_string()}));
        }
        if written.acked == written.sent {
            return written;
        }
        let answer = kv.receive().unwrap_or_default();
        let Some(counter) = answer["counter"].as_u64() else {
            return Written { failure: Some(answer), ..written };
        };
        assert!(counter > written.counter, "{counter} came after {written:?}");
        written.counter = counter;
        written.acked += 1;
        progress.acks.store(written.acked, SeqCst);
    }
}

impl Written {
    /// Asserts that a later boot has every acked write, and a counter that no write has used.
    #[track_caller]
    pub fn survives_in(&self, kv: Program) -> Program {
        let mut kv = kv.booted();
        let found: u64 = kv.get(KEY).unwrap().parse().unwrap();
        assert!((self.acked..=self.sent).contains(&found), "write {found}, after {self:?}");
        let highest_used = self.counter + (self.sent - self.acked);
        assert!(kv.boot["counter"].as_u64().unwrap() > highest_used, "{} {self:?}", kv.boot);
        kv
    }
}
