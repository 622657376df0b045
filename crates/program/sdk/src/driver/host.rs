//! The host's network, timer and disk, as a volume sees them. None of them is trusted.

use super::{Driver, DriverState};
use crate::disk::{DiskOp, DiskResult, FileName, Lane, News};
use crate::segment::BlockAddress;
use std::io;
use std::sync::Weak;
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Hash;

/// Carries a volume's envelopes to the mesh and back. Only [`Self::block_until`] may block.
pub trait Link: Send + Sync + 'static {
    /// Called once, before anything else.
    fn attach(&mut self, inbox: Inbox);

    /// Sends an envelope, or loses it. What comes back should have the envelope's tag. Otherwise
    /// the volume cannot tell its relay of a forged answer, and gets round one only slowly.
    fn send(&self, envelope: Envelope<'_>);

    /// Asks for one call of [`Inbox::tick`], a [`TICK`](crate::TICK) from now.
    /// A volume has at most one such request open, and an idle volume has none.
    fn request_tick(&self);

    /// Whether it has [`Self::request_alarm`]. Otherwise a volume takes ticks for a second after each ack.
    #[doc(hidden)]
    fn has_alarms(&self) -> bool {
        false
    }

    /// Asks for one call of [`Inbox::ring`], this long from now. A volume has at most one such request open.
    #[doc(hidden)]
    fn request_alarm(&self, _after: Duration) {}

    /// Blocks a caller until `has_ended`, which wakes the waker that it was last given whenever it
    /// should be asked again. A link may use the thread to deliver, and so save a wake-up.
    fn block_until(&self, has_ended: &mut dyn FnMut(&Waker) -> bool) {
        sleep_until(has_ended);
    }
}

pub(crate) fn sleep_until(has_ended: &mut dyn FnMut(&Waker) -> bool) {
    pollster::block_on(std::future::poll_fn(|context| {
        if has_ended(context.waker()) { Poll::Ready(()) } else { Poll::Pending }
    }));
}

/// Carries out a volume's disk operations.
pub trait Disk: Send + Sync + 'static {
    /// Called once, before anything else. Only the disk over stores has more to say than its answers.
    #[doc(hidden)]
    fn attach(&self, _volume: Inbox) {}

    /// Follows that news once the volume's lock is released, so that an operation can finish.
    #[doc(hidden)]
    fn writes_have_begun_to_wait(&self) {}

    /// Starts `op`, and later calls [`Completion::finish`] from any thread.
    /// It must not block.
    ///
    /// Operations may finish in any order. No two that are outstanding write to one file.
    fn submit(&self, op: DiskOp, done: Completion);

    /// Takes news of the mesh, which a directory has no use for. The volume's lock is held, so it must
    /// neither block nor finish an operation.
    fn note(&self, _news: News) {}

    /// How many more bytes the disk would take, or `u64::MAX` if it cannot tell. A write is refused unless
    /// they have room for it, and for the volume's next checkpoint, spill or merge.
    fn room(&self) -> u64 {
        u64::MAX
    }

    /// The room that others have left since the last [`Self::room`], if that is much. It is asked before a write is
    /// refused. The volume's lock is held, so it may wait only for a moment. None says that it cannot tell yet,
    /// and the write is then `unavailable`.
    fn room_gained(&self) -> Option<u64> {
        Some(0)
    }

    /// Reads part of a segment whose last append has been answered, and blocks until it has. Any number of
    /// threads call it at once, none with the volume's lock. `hash` is BLAKE3 of the right bytes, so that a
    /// disk with several copies can choose. The volume checks it too.
    ///
    /// # Errors
    /// `TimedOut` if no copy can be reached for now. Any other error is taken for damage.
    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>>;

    /// The same bytes, if they are in memory, as in the kernel's cache. It must not block, since an event loop may
    /// be calling. With None, [`Self::read_block`] is called on another thread, which costs more than the read.
    fn block_at_hand(&self, _file: FileName, _offset: u32, _length: u32) -> Option<Vec<u8>> {
        None
    }

    /// A read of this segment has failed. A disk that keeps segments open closes it and returns true, and the read
    /// is then tried once more.
    fn reopen(&self, _file: FileName) -> bool {
        false
    }

    /// Whether [`Self::read_block`] always ends within the volume's timeout. If not, a call has another thread read
    /// each block that is not at hand, so that it can stop waiting.
    fn never_hangs(&self) -> bool {
        false
    }

    /// Whether it has [`Self::read_together`], which then costs less than a thread for each block.
    #[doc(hidden)]
    fn can_read_together(&self) -> bool {
        false
    }

    /// Reads these at the same time, and blocks for a moment at most. Any that it gives None for is then asked of
    /// [`Self::read_block`].
    #[doc(hidden)]
    fn read_together(&self, wanted: &[BlockAddress]) -> Vec<Option<Vec<u8>>> {
        vec![None; wanted.len()]
    }
}

/// Where a [`Link`] delivers. It does not keep the volume alive.
#[derive(Clone)]
pub struct Inbox(pub(super) Weak<Driver>);

impl Inbox {
    /// Takes an envelope from the mesh. One that is forged, repeated or late does no harm.
    pub fn receive(&self, envelope: Envelope<'_>) {
        let Some(driver) = self.0.upgrade() else { return };
        driver.tell_beside_reads(|state| match envelope.kind {
            Kind::Reply => state.reply(envelope),
            Kind::RoutingHint => state.take_hint(envelope),
            Kind::Welcome => {
                state.welcome(envelope.body);
                state.instance.close_exchange(envelope.tag);
            }
            Kind::Busy => {
                state.instance.date_the_next_request(SystemTime::now().into());
                state.instance.shed();
            }
            Kind::Redirect => state.instance.shed(),
            _ => {}
        });
    }

    /// Whether an input would have to wait now, as for a transaction.
    pub(crate) fn is_held(&self) -> bool {
        self.0.upgrade().is_some_and(|driver| driver.state.is_held())
    }

    /// Says that what was sent may have been lost, as when a connection breaks.
    pub fn envelopes_lost(&self) {
        step(&self.0, |state| state.envelopes_lost());
    }

    /// Has an owner look for damage to its files, and heal them. Call it every
    /// [`CHECK_INTERVAL`](crate::CHECK_INTERVAL), since an idle volume has no other sense of time.
    pub fn check_files(&self) {
        step(&self.0, |state| state.instance.check_files());
    }

    pub(crate) fn note_disks_progress(&self) {
        step(&self.0, |state| state.instance.note_disks_progress());
    }

    pub(crate) fn hear_stores(&self, word: crate::instance::StoresWord) {
        step(&self.0, |state| state.instance.hear_stores(word));
    }

    /// Answers [`Link::request_tick`].
    pub fn tick(&self) {
        self.keep_time(|state, has_alarms| {
            state.tick_requested = false;
            let is_waiting = state.instance.wants_tick();
            state.recovery.iter_mut().for_each(|watch| watch.tick(is_waiting));
            state.hinted.tick();
            state.instance.tick();
            if has_alarms {
                state.idle_alarm.take_over(&mut state.instance);
            }
        });
    }
}

/// Where a [`Disk`] reports on one operation. It does not keep the volume alive.
pub struct Completion {
    pub(super) driver: Weak<Driver>,
    pub(crate) lane: Lane,
}

impl Completion {
    /// Reports the operation's end. The volume's next steps run on the calling thread.
    pub fn finish(self, result: DiskResult) {
        let (Some(driver), mut wants_room) = (self.driver.upgrade(), false) else { return };
        driver.tell(|DriverState { instance, .. }| {
            instance.disk_done(self.lane, result);
            wants_room = instance.room_can_wait() && instance.take_room_request();
        });
        if wants_room {
            driver.ask_for_room();
        }
    }
}

fn step(driver: &Weak<Driver>, input: impl FnOnce(&mut DriverState)) {
    if let Some(driver) = driver.upgrade() {
        driver.tell(input);
    }
}
