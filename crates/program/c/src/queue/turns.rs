//! Lets threads out of their waits in turn, for a runtime that runs one thread at a time.
//!
//! An ack ends many calls. If all of their threads woke, each would sleep again on the runtime's
//! lock, and be woken again on an idle core whose caches have none of the interpreter's state.
//! Here one thread has the turn. When it comes back to wait, it wakes the next on the core that it
//! is about to leave. If threads do not come back quickly, all are let out, and turns rest a while.
//!
//! Turns decide only when a thread learns that its call has ended, and never how it ended.

use crate::handles::lock;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::cell::Cell;
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use tallyguard_sdk::CallWatch;

/// Turns go on while they take less than this on average. Any slower, and the threads would do
/// better to contend for the runtime's lock.
const TURN: Duration = Duration::from_micros(125);
/// Threads that were let out together do contend, and the line waits this long for each of them.
const CONTENDED_TURN: Duration = Duration::from_micros(300);
/// How far the line may fall behind that pace before everyone in it is let out.
const SLACK: Duration = Duration::from_millis(2);
/// The rest doubles each time that happens, up to this, and shrinks with each turn.
const LONGEST_REST: Duration = Duration::from_millis(64);

static TURNS: LazyLock<Mutex<Turns>> = LazyLock::new(|| Mutex::new(Turns::new(Instant::now())));
/// Without it there are no turns, since nothing would let out those behind a thread that has left.
static WATCHDOG: LazyLock<Option<Thread>> = LazyLock::new(|| {
    let spawn = || thread::Builder::new().name("volume-turns".into()).spawn(watch);
    tallyguard_sdk::with_signals_blocked(spawn).ok().map(|it| it.thread().clone())
});

thread_local!(static HAS_WAITED: Cell<bool> = const { Cell::new(false) });

/// Blocks until `call` has ended and it is this thread's turn.
pub(super) fn block_on<F: Future>(watch: &CallWatch, call: F) -> F::Output {
    static WAITING: AtomicUsize = AtomicUsize::new(0);
    let is_alone = WAITING.fetch_add(1, Ordering::Relaxed) == 0;
    let result = if is_alone || WATCHDOG.is_none() {
        pass_turn(gettid());
        watch.block_on(call)
    } else {
        block_in_line(call)
    };
    WAITING.fetch_sub(1, Ordering::Relaxed);
    result
}

fn pass_turn(from: Pid) {
    // A stream of new threads must not keep the line waiting for one that has left.
    if HAS_WAITED.replace(true) {
        let next = lock(&TURNS).come_back(from, Instant::now());
        next.into_iter().for_each(|next| next.release_on_this_core());
    }
}

fn block_in_line<F: Future>(call: F) -> F::Output {
    let sleeper = Arc::new(Sleeper::new(gettid()));
    let (mut call, waker) = (pin!(call), Waker::from(sleeper.clone()));
    loop {
        if let Poll::Ready(result) = call.as_mut().poll(&mut Context::from_waker(&waker)) {
            return result;
        }
        pass_turn(sleeper.id);
        sleeper.sleep();
    }
}

fn watch() {
    loop {
        let (released, next_check) = lock(&TURNS).check(Instant::now());
        released.iter().for_each(|sleeper| sleeper.release(None));
        match next_check {
            Some(delay) => thread::sleep(delay),
            None => thread::park(),
        }
    }
}

struct Sleeper {
    id: Pid,
    thread: Thread,
    state: Mutex<SleeperState>,
}

enum SleeperState {
    Waiting,
    /// With the cores that it may run on, if it has been confined to one of them to wake there.
    Released(Option<CpuSet>),
}

impl Sleeper {
    fn new(id: Pid) -> Self {
        Self { id, thread: thread::current(), state: Mutex::new(SleeperState::Waiting) }
    }

    fn sleep(&self) {
        let cores_to_restore = loop {
            let state = std::mem::replace(&mut *lock(&self.state), SleeperState::Waiting);
            match state {
                SleeperState::Waiting => thread::park(),
                SleeperState::Released(cores) => break cores,
            }
        };
        if let Some(cores) = cores_to_restore {
            // This fails only if those cores are gone, and the kernel has then chosen others.
            sched_setaffinity(None, &cores).ok();
        }
    }

    fn release(&self, cores_to_restore: Option<CpuSet>) {
        *lock(&self.state) = SleeperState::Released(cores_to_restore);
        self.thread.unpark();
    }

    /// Linux would rather wake it on an idle core, and has no other way to be told not to.
    fn release_on_this_core(&self) {
        let core = sched_getcpu();
        let confine = |allowed: &CpuSet| {
            let mut only = CpuSet::new();
            only.set(core);
            allowed.is_set(core) && sched_setaffinity(Some(self.id), &only).is_ok()
        };
        self.release(sched_getaffinity(Some(self.id)).ok().filter(confine));
    }
}

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        let place = lock(&TURNS).admit(&self, Instant::now());
        match place {
            PlaceInLine::None => self.release(None),
            PlaceInLine::First => WATCHDOG.iter().for_each(Thread::unpark),
            PlaceInLine::Later => {}
        }
    }
}

enum PlaceInLine {
    /// It may go on at once.
    None,
    First,
    Later,
}

struct Turns {
    /// Threads whose calls have ended, oldest first.
    line: VecDeque<Arc<Sleeper>>,
    /// The thread that has the turn, and since when.
    holder: Option<(Pid, Instant)>,
    /// When the line is let out, unless threads come back.
    deadline: Instant,
    rest: Duration,
    rest_end: Instant,
}

impl Turns {
    fn new(now: Instant) -> Self {
        Self {
            line: VecDeque::new(),
            holder: None,
            deadline: now,
            rest: Duration::ZERO,
            rest_end: now,
        }
    }

    /// Takes a thread whose call has ended.
    fn admit(&mut self, sleeper: &Arc<Sleeper>, now: Instant) -> PlaceInLine {
        if now < self.rest_end {
            return PlaceInLine::None;
        }
        if !self.line.is_empty() {
            self.line.push_back(sleeper.clone());
            return PlaceInLine::Later;
        }
        if self.holder.is_none_or(|(_, since)| now > since + SLACK) {
            self.holder = Some((sleeper.id, now));
            return PlaceInLine::None;
        }
        self.deadline = now + SLACK;
        self.line.push_back(sleeper.clone());
        PlaceInLine::First
    }

    /// Takes a thread that is about to sleep. If it had the turn, returns the one that has it now.
    fn come_back(&mut self, thread: Pid, now: Instant) -> Option<Arc<Sleeper>> {
        let had_turn = self.holder.take_if(|(holder, _)| *holder == thread).is_some();
        let earned = if had_turn { TURN } else { CONTENDED_TURN };
        self.deadline = (self.deadline + earned).min(now + SLACK);
        let next = self.line.pop_front_if(|_| had_turn)?;
        self.holder = Some((next.id, now));
        self.rest -= self.rest / 8;
        Some(next)
    }

    /// Returns the threads to let out, and how soon to check again if any are left in line.
    fn check(&mut self, now: Instant) -> (VecDeque<Arc<Sleeper>>, Option<Duration>) {
        if self.line.is_empty() {
            return (VecDeque::new(), None);
        }
        if now < self.deadline {
            return (VecDeque::new(), Some(self.deadline - now));
        }
        self.rest_end = now + self.rest;
        self.rest = (self.rest * 2).clamp(SLACK, LONGEST_REST);
        self.holder = None;
        (std::mem::take(&mut self.line), None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Threads 1 to `count` have been acked, and the first has the turn.
    fn acked(count: i32, now: Instant) -> Turns {
        let mut turns = Turns::new(now);
        for id in 1..=count {
            assert_eq!(matches!(admit(&mut turns, id, now), PlaceInLine::None), id == 1);
        }
        turns
    }

    fn admit(turns: &mut Turns, id: i32, now: Instant) -> PlaceInLine {
        turns.admit(&Arc::new(Sleeper::new(pid(id))), now)
    }

    fn pid(id: i32) -> Pid {
        Pid::from_raw(id).unwrap()
    }

    #[test]
    fn only_the_holder_passes_the_turn_and_it_goes_in_order() {
        let mut now = Instant::now();
        let mut turns = acked(64, now);
        for id in 1..64 {
            now += TURN;
            assert!(turns.check(now).0.is_empty());
            assert!(turns.come_back(pid(99), now).is_none());
            assert_eq!(turns.come_back(pid(id), now).unwrap().id, pid(id + 1));
        }
        assert!(turns.come_back(pid(64), now).is_none());
        assert!(matches!(admit(&mut turns, 1, now), PlaceInLine::None));
    }

    #[test]
    fn slow_turns_let_everyone_out() {
        let mut now = Instant::now();
        let mut turns = acked(64, now);
        let let_out = (1..64).find_map(|id| {
            now += 2 * TURN;
            turns.come_back(pid(id), now);
            Some((id, turns.check(now).0.len())).filter(|(_, count)| *count > 0)
        });
        assert_eq!(let_out, Some((16, 47)));
    }

    #[test]
    fn threads_that_never_come_back_are_seldom_waited_for() {
        let mut now = Instant::now();
        let (mut turns, mut waited) = (Turns::new(now), 0);
        for _ in 0..1000 {
            admit(&mut turns, 1, now);
            let must_wait = !matches!(admit(&mut turns, 2, now), PlaceInLine::None);
            now += SLACK;
            assert_eq!(turns.check(now).0.len(), usize::from(must_wait));
            waited += u32::from(must_wait);
        }
        assert!(waited < 40, "{waited}");
    }
}
