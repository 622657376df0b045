//! Keeps the program's exit code from the host, whose every user can ask the kernel how a process has ended.
//!
//! Only this process needs the codes of its own children. So it takes each at the exit, and has the child exit with 0.
//! Any other process keeps its code, which its parent needs. See `journal/exit-codes.md`.

use crate::process_facts::ProcessFacts;
use crate::sys::{ExitListener, HeldExit, TracedThread};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

#[derive(Clone, Default)]
pub struct HiddenCodes(Arc<Mutex<HashMap<Pid, u8>>>);

impl HiddenCodes {
    /// For all that this thread starts from now on. The thread itself may exit only with 0.
    pub fn begin() -> io::Result<Self> {
        let codes = Self::default();
        let listener = match ExitListener::install() {
            // So old a kernel tells an ordinary user no status.
            Err(why) if why.kind() == ErrorKind::InvalidInput => return Ok(codes),
            listener => listener?,
        };
        let hidden = codes.clone();
        std::thread::Builder::new().spawn(move || {
            loop {
                // It fails if a signal has reached the thread first.
                let _ = listener.next_exit().and_then(|exit| hidden.attend(&listener, &exit));
            }
        })?;
        Ok(codes)
    }

    /// How a child has really ended. Call it for each, since process ids are used again.
    pub fn reveal(&self, child: Pid, shown: ExitStatus) -> ExitStatus {
        self.codes().remove(&child).map_or(shown, |code| ExitStatus::from_raw(i32::from(code) << 8))
    }

    fn attend(&self, listener: &ExitListener, exit: &HeldExit) -> io::Result<()> {
        let facts = ProcessFacts::of(exit.thread).ok();
        let fact = |name| facts.as_ref()?.last(name);
        let Some(process) = fact("Tgid").and_then(|it| Pid::from_raw(it as i32)) else {
            return listener.allow(exit);
        };
        let (is_own_child, is_main_thread) =
            (fact("PPid") == Some(1), fact("Tgid") == Some(exit.thread));
        if is_own_child && (exit.ends_its_process || is_main_thread) {
            self.codes().entry(process).or_insert(exit.code);
        }
        // If a signal interrupts the exit of a process, some C libraries end only its thread. It must not live on.
        if !exit.ends_its_process && is_main_thread && fact("Threads") > Some(1) {
            return Ok(kill_process(process, Signal::KILL)?);
        }
        if !is_own_child {
            return listener.allow(exit);
        }
        let traced = match TracedThread::stop(exit.thread) {
            Ok(traced) => traced,
            // If it may not be traced, this at least hides which code it was.
            Err(_) if exit.ends_its_process => return Ok(kill_process(process, Signal::KILL)?),
            Err(_) => return listener.allow(exit),
        };
        listener.have_repeated(exit)?;
        // The news of its stop goes to the thread that waits for every child.
        let is_traced =
            || ProcessFacts::of(exit.thread).is_ok_and(|it| it.last("TracerPid") > Some(0));
        while traced.resume_with_zero().is_err() && is_traced() {
            std::thread::sleep(Duration::from_micros(100));
        }
        Ok(())
    }

    fn codes(&self) -> MutexGuard<'_, HashMap<Pid, u8>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
