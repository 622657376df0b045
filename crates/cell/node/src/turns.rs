//! Which thread takes the core's next turn, and when.
//!
//! Waking a thread costs as much as dozens of writes, and delays them all. So the thread that has
//! the news takes the turn: the main thread for packets and timers, and the log's thread when a sync
//! ends. That one then finds its next batch waiting, and under load sleeps only on the disk.

use crate::driver::{CoreLoop, TurnBuffers};
use crate::sleep::Sleep;
use crate::threads::lock;
use mio::Registry;
use std::io;
use std::sync::{Arc, Mutex};
use tallyguard_io::BusyPoll;
use tallyguard_node_core::ExitReason;

struct CoreTurns {
    core: CoreLoop,
    buffers: TurnBuffers,
    /// The main thread's.
    sleep: Option<Sleep>,
    /// No turn follows the one that set this.
    end: Option<io::Result<ExitReason>>,
    has_ended: bool,
}

impl CoreTurns {
    /// None if the node must exit.
    fn take(&mut self) -> Option<Sleep> {
        if !self.has_ended {
            self.end = self.core.turn(&mut self.buffers).transpose();
            self.has_ended = self.end.is_some();
        }
        (!self.has_ended).then(|| self.core.plan_sleep())
    }

    /// A busy node's turns are long, and the disk must not stand idle for them.
    fn stand_in(&mut self) -> bool {
        if self.core.is_busy() {
            return false;
        }
        if !self.take().zip(self.sleep).is_some_and(|(wanted, it)| it.ends_in_time_for(wanted)) {
            self.core.inbox.mailbox.ring();
        }
        true
    }
}

impl CoreLoop {
    pub fn run(self) -> io::Result<ExitReason> {
        let polls = [self.inbox.registry()].into_iter().chain(self.io_threads.polls());
        let polls = polls.map(Registry::try_clone).collect::<io::Result<Vec<_>>>()?;
        let (buffers, sleep, end, has_ended) = Default::default();
        let mailbox = self.inbox.mailbox.clone();
        let turns = Arc::new(Mutex::new(CoreTurns { core: self, buffers, sleep, end, has_ended }));
        let lent = Arc::downgrade(&turns);
        lock(&turns).core.inbox.allow_stand_in(move || {
            lent.upgrade().is_some_and(|turns| turns.try_lock().is_ok_and(|mut it| it.stand_in()))
        });
        let mut busy_poll = BusyPoll::default();
        loop {
            let mut turns = lock(&turns);
            turns.sleep = turns.take();
            let Some(sleep) = turns.sleep else {
                return turns.end.take().expect("only this thread takes it");
            };
            busy_poll.note_batch(turns.core.node.take_largest_round(), turns.core.last_turn);
            drop(turns);
            sleep.take(&polls, mailbox.bell(), &mut busy_poll)?;
        }
    }
}
