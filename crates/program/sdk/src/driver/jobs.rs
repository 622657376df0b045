//! The threads that seal spills and merges. A volume that never spills has neither.
//! One more, which ends at once, leaves the proof of an ack for a program that keeps its own files.

use super::{Driver, DriverState};
use crate::Error;
use crate::disk::Lane;
use crate::instance::VolumeJob;
use crate::signals::with_signals_blocked;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock, Weak};

/// Each ends when the driver is dropped.
#[derive(Default)]
pub(super) struct JobThreads {
    senders: OnceLock<Box<Result<[Sender<LayerChore>; 2], Error>>>,
    has_asked_for_room: AtomicBool,
    when_idle: OnceLock<Arc<dyn Fn(u64) + Send + Sync>>,
}

enum LayerChore {
    Job(VolumeJob),
    AskForRoom,
}

/// What a step leaves to be done once the lock is released.
pub(super) struct LayerChores {
    jobs: Vec<VolumeJob>,
    wants_room: bool,
    idle_ack: Option<u64>,
}

impl LayerChores {
    pub fn take(DriverState { instance, .. }: &mut DriverState) -> Self {
        let jobs = std::iter::from_fn(|| instance.next_job()).collect();
        Self {
            jobs,
            wants_room: !instance.room_can_wait() && instance.take_room_request(),
            idle_ack: instance.take_idle_ack(),
        }
    }
}

impl Driver {
    /// Has `prove` called with the last ack, each time that the owner has become idle. It may block.
    pub fn when_idle(&self, prove: impl Fn(u64) + Send + Sync + 'static) {
        self.job_threads.when_idle.get_or_init(|| Arc::new(prove));
    }

    pub(super) fn do_chores(self: &Arc<Self>, chores: LayerChores) {
        let LayerChores { jobs, wants_room, idle_ack } = chores;
        if let Some((acked, prove)) =
            idle_ack.and_then(|it| Some((it, self.job_threads.when_idle.get()?.clone())))
        {
            // Without a thread the proof waits for the close.
            let thread = std::thread::Builder::new().name("volume-proof".into());
            drop(with_signals_blocked(|| thread.spawn(move || prove(acked))));
        }
        // The answer can take a while, and this thread may be carrying an ack. But writes need the first one.
        let is_first = wants_room && !self.job_threads.has_asked_for_room.swap(true, Relaxed);
        if is_first {
            self.ask_for_room();
        }
        let asking =
            (wants_room && !is_first).then_some((Lane::Background, LayerChore::AskForRoom));
        let jobs = jobs.into_iter().map(|job| (job.lane(), LayerChore::Job(job)));
        for (lane, chore) in asking.into_iter().chain(jobs) {
            match &**self.job_threads.senders.get_or_init(|| Box::new(self.start_job_threads())) {
                Ok([_, merges]) if lane == Lane::Merge => drop(merges.send(chore)),
                Ok([spills, _]) => drop(spills.send(chore)),
                Err(error) => self.tell(|state| {
                    state.instance.with_bare(|bare| bare.storage_failed(error.clone()));
                }),
            }
        }
    }

    pub(crate) fn ask_for_room(self: &Arc<Self>) {
        if let Some(room) = self.disk.as_ref().map(|disk| disk.room()) {
            self.tell(|state| state.instance.note_room(room));
        }
    }

    fn start_job_threads(self: &Arc<Self>) -> Result<[Sender<LayerChore>; 2], Error> {
        let start = |name| start_thread(name, Arc::downgrade(self));
        let both = with_signals_blocked(|| Ok([start("volume-spill")?, start("volume-merge")?]));
        both.map_err(|error| Error::io("cannot start the volume's threads", error))
    }
}

fn start_thread(name: &str, driver: Weak<Driver>) -> io::Result<Sender<LayerChore>> {
    let (sender, chores) = channel();
    let serve = move || {
        for chore in chores {
            let Some(driver) = driver.upgrade() else { return };
            match chore {
                LayerChore::AskForRoom => driver.ask_for_room(),
                LayerChore::Job(job) => {
                    let done = job.run(&driver);
                    driver.tell(|state| state.instance.job_done(done));
                }
            }
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(serve).map(|_| sender)
}
