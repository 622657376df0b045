//! The table of tips, behind a queue of accepted rounds that another thread may work off.
//!
//! Raising a tip is mostly waiting for memory, and no vote depends on it. The table can be reached
//! only through [`TipsLane::table`], which first raises all that is queued. So no reader can tell
//! whether a [`TipsWorker`] runs, or how far it has got.

use super::Held;
use crate::state::Tip;
use crate::volume_map::VolumeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use tallyguard_protocol::ids::VolumeId;

/// So many queued tips are worth waking the worker for.
const WORTH_WAKING: usize = 1024;

type Advances = Arc<Vec<(VolumeId, Tip)>>;

#[derive(Default)]
struct QueuedRounds {
    /// Each with the time at which it was accepted.
    rounds: Vec<(Advances, Duration)>,
    tips: usize,
}

#[derive(Default)]
struct LaneState {
    /// Where both are locked, this is locked first.
    table: Mutex<VolumeMap<Held>>,
    queue: Mutex<QueuedRounds>,
    is_worth_waking: Condvar,
    /// The table's length when the queue was last worked off.
    recent_len: AtomicUsize,
    ever_queued: AtomicUsize,
}

impl LaneState {
    fn table(&self) -> MutexGuard<'_, VolumeMap<Held>> {
        let mut table = self.table.lock().expect("a panic ends the process");
        let QueuedRounds { rounds, .. } = std::mem::take(&mut *self.queue());
        for (advances, accepted) in rounds {
            Held::raise_each(&mut table, &advances, accepted);
        }
        self.recent_len.store(table.len(), Relaxed);
        table
    }

    fn queue(&self) -> MutexGuard<'_, QueuedRounds> {
        self.queue.lock().expect("a panic ends the process")
    }
}

/// A clone is a snapshot, with a queue of its own.
#[derive(Default)]
pub(super) struct TipsLane(Arc<LaneState>);

impl TipsLane {
    pub fn new(table: VolumeMap<Held>) -> Self {
        Self(Arc::new(LaneState { table: Mutex::new(table), ..LaneState::default() }))
    }

    pub fn table(&self) -> MutexGuard<'_, VolumeMap<Held>> {
        self.0.table()
    }

    /// It never waits for the worker.
    pub fn recent_len(&self) -> usize {
        self.0.recent_len.load(Relaxed)
    }

    pub fn ever_queued(&self) -> usize {
        self.0.ever_queued.load(Relaxed)
    }

    /// Whether [`Self::table`] would have to wait for the worker.
    pub fn is_busy(&self) -> bool {
        self.0.table.try_lock().is_err()
    }

    pub fn push(&self, advances: Advances, now: Duration) {
        self.0.ever_queued.fetch_add(advances.len(), Relaxed);
        let mut queue = self.0.queue();
        let before = queue.tips;
        queue.tips += advances.len();
        queue.rounds.push((advances, now));
        let is_worth_waking = before < WORTH_WAKING && queue.tips >= WORTH_WAKING;
        drop(queue);
        if is_worth_waking {
            self.0.is_worth_waking.notify_one();
        }
    }

    pub fn worker(&self) -> TipsWorker {
        TipsWorker(self.0.clone())
    }
}

impl Clone for TipsLane {
    fn clone(&self) -> Self {
        Self::new(self.table().clone())
    }
}

impl std::fmt::Debug for TipsLane {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.table().fmt(f)
    }
}

/// Takes the raising of tips off the thread that runs a node. The node needs none.
pub struct TipsWorker(Arc<LaneState>);

impl TipsWorker {
    /// Sleeps until many tips are queued, and raises them.
    pub fn raise_next(&self) {
        let is_short = |queue: &mut QueuedRounds| queue.tips < WORTH_WAKING;
        drop(self.0.is_worth_waking.wait_while(self.0.queue(), is_short));
        drop(self.0.table());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::record::Record;

    fn round(counter: u64) -> Advances {
        let tip = Tip { counter, ..Tip::of(&Record::UNBORN) };
        let volume = |number: u128| {
            VolumeId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835).to_le_bytes())
        };
        Arc::new((0..WORTH_WAKING as u128).map(|number| (volume(number), tip)).collect())
    }

    fn counters(table: &VolumeMap<Held>) -> Vec<u64> {
        table.iter().map(|(_, held)| held.tip.counter).collect()
    }

    #[test]
    fn the_worker_raises_what_is_queued() {
        let lane = TipsLane::default();
        let worker = lane.worker();
        let worker = std::thread::spawn(move || worker.raise_next());
        lane.push(round(1), Duration::ZERO);
        worker.join().unwrap();
        assert_eq!(counters(&lane.0.table.lock().unwrap()), [1; WORTH_WAKING]);
    }

    #[test]
    fn readers_and_snapshots_have_exactly_the_earlier_rounds_however_far_the_worker_is() {
        let lane = TipsLane::default();
        let worker = lane.worker();
        std::thread::spawn(move || {
            loop {
                worker.raise_next()
            }
        });
        for counter in (1..400).step_by(2) {
            lane.push(round(counter), Duration::ZERO);
            let snapshot = lane.clone();
            lane.push(round(counter + 1), Duration::ZERO);
            assert_eq!(counters(&snapshot.table()), [counter; WORTH_WAKING]);
            assert_eq!(counters(&lane.table()), [counter + 1; WORTH_WAKING]);
        }
    }
}
