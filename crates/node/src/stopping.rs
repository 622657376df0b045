//! How a node stops, on a signal, a panic or a failed allocation.
//!
//! One thread waits for that. It closes the gates, and works only from the notes under them: the
//! core's state may be half changed, and there may be no memory to allocate.

use crate::gate::Gate;
use crate::input::Input;
use crate::log::{EndSealer, LogNote};
use crate::mailbox::Mailbox;
use crate::threads::spawn;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use tallyguard_control::data_dir::store_end;
use tallyguard_control::settings::STOP_TIMEOUT;
use tallyguard_serve::logging;

/// What a shell would show after `abort`.
const EXIT_ABORTED: i32 = 134;

static STOPPER: OnceLock<Stopper> = OnceLock::new();

pub struct Stopper {
    /// The core passes it after it has decided a turn's output, and before it sends any.
    pub gate: Gate<Note>,
    bell: UnixStream,
    /// The signal that came, or zero.
    signal: Arc<AtomicUsize>,
    /// The exit code of the first thread that failed, or zero.
    failure: AtomicI32,
}

#[derive(Default)]
pub struct Note {
    pub log: Option<OpenLog>,
}

pub struct OpenLog {
    pub note: LogNote,
    pub end: EndSealer,
    pub core: Arc<Mailbox<Input>>,
}

enum Outcome {
    /// It had no log of level 5.
    Vanished,
    Ended(io::Result<()>),
}

impl Stopper {
    /// A process has one.
    pub fn start() -> io::Result<&'static Self> {
        let ((bell, mut rung), signal) = (UnixStream::pair()?, Arc::<AtomicUsize>::default());
        for number in [SIGTERM, SIGINT] {
            signal_hook::flag::register_usize(number, signal.clone(), number as usize)?;
            low_level::pipe::register(number, bell.try_clone()?)?;
        }
        let stopper =
            STOPPER.get_or_init(|| Self { gate: Gate::default(), bell, signal, failure: 0.into() });
        spawn("stopping", move || {
            rung.read_exact(&mut [0]).expect("the bell is never dropped");
            stopper.stop()
        })?;
        Ok(stopper)
    }

    fn stop(&self) {
        if self.failure.load(SeqCst) == 0 {
            self.halt_if_the_log_is_broken();
        }
        let note = self.gate.close();
        let Some(log) = &note.log else { self.exit(Outcome::Vanished) };
        let noted = log.note.close();
        let Some((synced, dir)) = &noted.synced else { self.exit(Outcome::Vanished) };
        self.exit(Outcome::Ended(store_end(dir, &log.end.name, &log.end.seal(*synced))))
    }

    /// A halt writes out memory, and so repairs a log that an end file could only expose.
    fn halt_if_the_log_is_broken(&self) {
        let broken = |note: &mut Note| {
            note.log.as_ref().filter(|log| log.note.is_broken()).map(|log| log.core.clone())
        };
        let Some(core) = self.gate.pass(broken) else { return };
        tracing::warn!(
            "the node's log is broken, so it tries to write out its memory before it stops"
        );
        core.post(Input::Halt);
        std::thread::sleep(STOP_TIMEOUT);
        tracing::error!("the node stops, and its disk may not hold all that it acked");
        self.exit(Outcome::Vanished)
    }

    fn exit(&self, outcome: Outcome) -> ! {
        let failure = self.failure.load(SeqCst);
        if failure != EXIT_ABORTED {
            match outcome {
                Outcome::Vanished => {}
                Outcome::Ended(Ok(())) => tracing::info!("the node has sealed the end of its log"),
                Outcome::Ended(Err(why)) => tracing::warn!(%why, "cannot seal the end of the log"),
            }
            logging::flush();
        }
        if failure == 0 {
            low_level::emulate_default_handler(self.signal.load(SeqCst) as i32).ok();
        }
        low_level::exit(failure)
    }
}

/// Call when the core has halted. It returns only if an order did that.
pub fn exit_if_signalled() {
    if let Some(stopper) = STOPPER.get().filter(|it| it.signal.load(SeqCst) != 0) {
        tracing::info!("the node has written out its memory");
        stopper.exit(Outcome::Vanished)
    }
}

/// Stops the node from a thread that cannot go on.
pub fn fail(exit_code: i32) -> ! {
    if let Some(stopper) = STOPPER.get() {
        stopper.failure.compare_exchange(0, exit_code, SeqCst, SeqCst).ok();
        (&stopper.bell).write_all(&[0]).ok();
        std::thread::sleep(STOP_TIMEOUT);
    }
    low_level::exit(exit_code)
}

/// The image's handler for SIGABRT, which follows a failed allocation or a stack overflow. It takes
/// no lock and allocates nothing.
pub fn stop_after_abort() {
    fail(EXIT_ABORTED)
}
