//! How a node stops, on a signal, a panic or a failed allocation. It parks if it has a keeper, and
//! otherwise, or on SIGINT, it seals its log's end.
//!
//! One thread waits for that. It closes the gates, and works only from the notes under them: the
//! core's state may be half changed, and there may be no memory to allocate.

use crate::gate::StopGate;
use crate::input::Input;
use crate::keeper_link::KeeperLink;
use crate::log::{EndSealer, LogNote};
use crate::mailbox::Mailbox;
use crate::stop_request::{EXIT_ABORTED, StopRequest};
use crate::threads::spawn;
use signal_hook::consts::SIGINT;
use signal_hook::low_level;
use std::io;
use std::mem::ManuallyDrop;
use std::net::TcpListener;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tallyguard_control::data_dir::store_end;
use tallyguard_control::settings::STOP_TIMEOUT;
use tallyguard_daemon::logging;
use tallyguard_node_core::Note;
use tallyguard_protocol::parking::{Parked, ToKeeper};

/// How long a stop waits for a baton that may be on its way.
const BATON_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a stop waits for a sound log's thread, which may be stuck in a sync.
const CHECK_TIMEOUT: Duration = Duration::from_millis(250);

pub struct Stopper {
    /// The core passes it after it has decided a turn's output, and before it sends any.
    pub gate: StopGate<StopNote>,
    pub listeners: OnceLock<[TcpListener; 3]>,
    request: &'static StopRequest,
    before_exit: fn(),
}

#[derive(Default)]
pub struct StopNote {
    pub plan: Note,
    pub unused_baton: Option<Parked>,
    pub keeper: Option<Arc<KeeperLink>>,
    pub log: Option<OpenLog>,
}

pub struct OpenLog {
    pub note: LogNote,
    pub check: Arc<dyn Fn(Duration) + Send + Sync>,
    pub end: EndSealer,
    pub parcel: Vec<u8>,
    pub core: Arc<Mailbox<Input>>,
}

enum LastAct {
    /// It had no log of level 5, or it halted.
    Vanished,
    Ended(io::Result<()>),
    Parked(io::Result<()>),
}

impl Stopper {
    /// A process has one.
    pub fn start(before_exit: fn()) -> io::Result<&'static Self> {
        let stopper = Self {
            gate: StopGate::default(),
            listeners: OnceLock::new(),
            request: StopRequest::listen()?,
            before_exit,
        };
        let stopper = &*Box::leak(Box::new(stopper));
        spawn("stopping", || stopper.run())?;
        Ok(stopper)
    }

    /// Call when the core has halted. It returns only if an order did that.
    pub fn exit_if_signalled(&self) {
        if self.request.signal().is_some() {
            tracing::info!("the node has written out its memory");
            self.exit(LastAct::Vanished)
        }
    }

    fn run(&self) {
        self.request.wait();
        if self.request.exit_code().is_none() {
            self.check_the_log();
            self.halt_if_the_log_is_broken();
        }
        let began = Instant::now();
        let mut note = self.gate.close();
        while matches!(note.plan, Note::AwaitsBaton) && began.elapsed() < BATON_TIMEOUT {
            drop(note);
            std::thread::sleep(Duration::from_millis(1));
            note = self.gate.close();
        }
        self.free_ports();
        let last_act = self.park_or_end(&mut note);
        if let (Some(link), Some(parked)) = (&note.keeper, note.unused_baton) {
            link.send(&ToKeeper::GiveBack(parked)).ok();
        }
        self.exit(last_act)
    }

    fn park_or_end(&self, note: &mut StopNote) -> LastAct {
        let keeper = self.keeper_to_park_with(note);
        let StopNote { plan, log: Some(log), .. } = note else { return LastAct::Vanished };
        // The log's gate stays closed until the process has gone.
        let noted = ManuallyDrop::new(log.note.close());
        let Some((synced, dir)) = &noted.synced else { return LastAct::Vanished };
        if let Note::Park { baton, .. } = std::mem::take(plan)
            && let Some(link) = keeper.filter(|_| noted.may_park())
        {
            let end_file = log.end.pack(*synced, std::mem::take(&mut log.parcel));
            // The host may have kept a message that seemed to fail, so the end is never written too.
            return LastAct::Parked(link.send(&ToKeeper::Park { baton, log: *synced, end_file }));
        }
        LastAct::Ended(store_end(dir, &log.end.name, &log.end.seal(*synced)))
    }

    fn keeper_to_park_with(&self, note: &StopNote) -> Option<Arc<KeeperLink>> {
        let Note::Park { keeper: adopted, .. } = note.plan else { return None };
        let link = note.keeper.clone().filter(|it| it.peer.member == adopted && it.is_open());
        link.filter(|_| self.request.signal() != Some(SIGINT))
    }

    /// Its files may have only just been deleted, and then memory is all that is left.
    fn check_the_log(&self) {
        let look = |note: &mut StopNote| {
            note.log.as_ref().map(|it| (it.check.clone(), it.note.is_broken()))
        };
        if let Some((check, is_broken)) = self.gate.pass(look) {
            check(if is_broken { STOP_TIMEOUT } else { CHECK_TIMEOUT });
        }
    }

    /// A halt writes out memory, and so repairs a log that an end file could only expose. But it
    /// ends the member, so one that can resume parks.
    fn halt_if_the_log_is_broken(&self) {
        let broken = |note: &mut StopNote| {
            let log = note.log.as_ref().filter(|log| log.note.is_broken())?;
            let parks = log.note.is_resumable() && self.keeper_to_park_with(note).is_some();
            (!parks).then(|| log.core.clone())
        };
        let Some(core) = self.gate.pass(broken) else { return };
        tracing::warn!("the node's log is broken, so it tries to write out its memory first");
        core.post(Input::Halt);
        std::thread::sleep(STOP_TIMEOUT);
        tracing::error!("the node stops, and its disk may not hold all that it acked");
        self.exit(LastAct::Vanished)
    }

    /// A thread that waits for a hung disk keeps the process and its sockets from going.
    pub fn free_ports(&self) {
        for listener in self.listeners.get().into_iter().flatten() {
            rustix::net::shutdown(listener, rustix::net::Shutdown::Both).ok();
        }
    }

    fn exit(&self, last_act: LastAct) -> ! {
        self.free_ports();
        let exit_code = self.request.exit_code();
        if exit_code != Some(EXIT_ABORTED) {
            match last_act {
                LastAct::Vanished => {}
                LastAct::Parked(Ok(())) => tracing::info!("the node has parked with its keeper"),
                LastAct::Parked(Err(why)) => {
                    tracing::warn!(%why, "cannot reach the keeper to park")
                }
                LastAct::Ended(Ok(())) => tracing::info!("the node has sealed the end of its log"),
                LastAct::Ended(Err(why)) => tracing::warn!(%why, "cannot seal the end of the log"),
            }
            logging::flush();
        }
        (self.before_exit)();
        if let (None, Some(signal)) = (exit_code, self.request.signal()) {
            low_level::emulate_default_handler(signal).ok();
        }
        low_level::exit(exit_code.unwrap_or(1))
    }
}
