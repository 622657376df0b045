//! Calls in flight, and the descriptor that says when one has ended.

use crate::error::CallFailure;
use crate::handles::lock;
use rustix::event::{EventfdFlags, eventfd};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use tallyguard_sdk::{CallWatch, Error, ScanPage};

/// What a call that succeeds gives.
pub(super) enum CallValue {
    Counter(u64),
    Value(Option<Vec<u8>>),
    Page(ScanPage),
}

pub(super) type CallResult = Result<CallValue, CallFailure>;
pub(super) type CallFuture = Pin<Box<dyn Future<Output = CallResult> + Send>>;

pub(super) struct Call {
    /// The address that the caller knows it by.
    pub context: usize,
    pub result: CallFuture,
    pub watch: CallWatch,
}

/// The SDK ends calls in the order in which they were made, so only the oldest is watched. The exception is a read
/// that waits for the disk, which steps out of the line and is watched by itself.
#[derive(Default)]
pub(super) struct Calls {
    line: VecDeque<Call>,
    /// Each is older than any in the line. Their numbers are in the order in which they left it.
    late: BTreeMap<u64, Call>,
    last_late: u64,
    /// The calls of the last take or wait, by their contexts. They may still be abandoned.
    given: Vec<(usize, CallWatch)>,
    signal: Arc<ReadySignal>,
}

#[derive(Default)]
struct ReadySignal {
    /// None until the caller asks for it. One that only ever waits needs no descriptor.
    event: OnceLock<OwnedFd>,
    /// The late reads that may have ended.
    woken: Mutex<BTreeSet<u64>>,
}

struct LateSignal(Arc<ReadySignal>, u64);

impl Wake for ReadySignal {
    fn wake(self: Arc<Self>) {
        // It fails only if its counter is full, and is then readable already.
        self.event.get().map(|event| rustix::io::write(event, &1_u64.to_ne_bytes()));
    }
}

impl Wake for LateSignal {
    fn wake(self: Arc<Self>) {
        lock(&self.0.woken).insert(self.1);
        self.0.clone().wake();
    }
}

impl Call {
    fn poll(&mut self, waker: &Waker) -> Poll<CallResult> {
        self.result.as_mut().poll(&mut Context::from_waker(waker))
    }
}

impl Calls {
    pub fn descriptor(&mut self) -> io::Result<RawFd> {
        let descriptor = match self.signal.event.get() {
            Some(event) => event.as_raw_fd(),
            None => {
                let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
                self.signal.event.get_or_init(|| event).as_raw_fd()
            }
        };
        self.watch();
        Ok(descriptor)
    }

    pub fn push(&mut self, call: Call) {
        self.line.push_back(call);
        if self.line.len() == 1 {
            self.watch();
        }
    }

    /// The oldest call, whether or not it has ended.
    pub fn pop(&mut self) -> Option<Call> {
        let call = self.late.pop_first().map(|it| it.1).or_else(|| self.line.pop_front())?;
        self.given.clear();
        self.given.push((call.context, call.watch.clone()));
        self.watch();
        Some(call)
    }

    /// Gives `take` each call that has ended, up to `room` of them.
    pub fn take_ended(&mut self, room: usize, mut take: impl FnMut(usize, CallResult)) {
        if let Some(event) = self.signal.event.get() {
            rustix::io::read(event, &mut [0; 8]).ok();
        }
        let waker = Waker::from(self.signal.clone());
        self.given.clear();
        for _ in 0..room {
            let Some((Call { context, watch, .. }, result)) = self.next_ended(&waker) else {
                return;
            };
            self.given.push((context, watch));
            take(context, result);
        }
        self.watch();
    }

    fn next_ended(&mut self, waker: &Waker) -> Option<(Call, CallResult)> {
        loop {
            let woken = (!self.late.is_empty()).then(|| lock(&self.signal.woken).pop_first());
            if let Some(number) = woken.flatten() {
                let own = Waker::from(Arc::new(LateSignal(self.signal.clone(), number)));
                if let Some(Poll::Ready(result)) =
                    self.late.get_mut(&number).map(|it| it.poll(&own))
                {
                    return self.late.remove(&number).map(|call| (call, result));
                }
            } else if let Poll::Ready(result) = self.line.front_mut()?.poll(waker) {
                return self.line.pop_front().map(|call| (call, result));
            } else {
                let call = self.line.pop_front_if(|it| it.watch.is_late(waker))?;
                self.last_late += 1;
                self.late.insert(self.last_late, call);
                lock(&self.signal.woken).insert(self.last_late);
            }
        }
    }

    /// Abandons the latest call with this context.
    pub fn abandon(&self, context: usize) -> Result<(), Error> {
        let given = self.given.iter().map(|(context, watch)| (*context, watch));
        let waiting = self.late.values().chain(&self.line).map(|call| (call.context, &call.watch));
        let mut known = given.chain(waiting);
        known.rfind(|it| it.0 == context).map_or(Ok(()), |(_, watch)| watch.abandon())
    }

    /// Has the descriptor become readable once a take has something to do, which may be now.
    fn watch(&self) {
        if self.signal.event.get().is_none() {
            return;
        }
        let waker = Waker::from(self.signal.clone());
        let is_due = |it: &Call| it.watch.has_ended(&waker) || it.watch.is_late(&waker);
        let is_woken = !self.late.is_empty() && !lock(&self.signal.woken).is_empty();
        if is_woken || self.line.front().is_some_and(is_due) {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use std::sync::RwLock;
    use tallyguard_sdk::protocol::Hash;
    use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
    use tallyguard_sdk::{
        Completion, Disk, DiskOp, FileName, Options, Pending, SpillLimits, blocking,
    };

    /// Its reads wait while the lock is written.
    #[derive(Clone, Default)]
    struct SlowReads(MemoryDisk, Arc<RwLock<()>>);

    impl Disk for SlowReads {
        fn submit(&self, op: DiskOp, done: Completion) {
            self.0.submit(op, done);
        }

        fn read_block(
            &self,
            file: FileName,
            at: u32,
            length: u32,
            hash: Hash,
        ) -> io::Result<Vec<u8>> {
            drop(self.1.read());
            self.0.read_block(file, at, length, hash)
        }
    }

    fn call<T: Send + 'static>(context: usize, pending: Pending<T>) -> Call {
        let watch = pending.watch();
        let result = Box::pin(async move { Ok(pending.await.map(|_| CallValue::Counter(0))?) });
        Call { context, result, watch }
    }

    /// It takes only when the descriptor says so, and one at a time.
    fn take(calls: &mut Calls, count: usize) -> Vec<usize> {
        let mut taken = Vec::new();
        while taken.len() < count {
            let event = calls.signal.event.get().unwrap();
            let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
            let ready = poll(&mut [PollFd::new(event, PollFlags::IN)], Some(&patience));
            assert_eq!(ready, Ok(1), "only {taken:?} have ended");
            calls.take_ended(1, |context, result| taken.extend(result.is_ok().then_some(context)));
        }
        taken
    }

    #[test]
    fn reads_that_wait_for_the_disk_hold_up_no_later_call() {
        let (mesh, disk) = (MemoryMesh::new(0), SlowReads::default());
        let open = |table_bytes| {
            let (timeout, spills) =
                (std::time::Duration::from_secs(600), SpillLimits::scaled_to(table_bytes));
            let options = Options { timeout, spills, ..Options::default() };
            blocking::Volume::open(mesh.launch("v"), disk.clone(), mesh.link(), options).unwrap()
        };
        let first = open(8 << 10);
        (0..40).for_each(|key| _ = first.put([key], [0; 1000]).unwrap());
        first.close().unwrap();

        let (volume, mut calls) = (open(1 << 20).pipelined().clone(), Calls::default());
        let held = disk.1.write().unwrap();
        calls.descriptor().unwrap();
        calls.push(call(1, volume.get([0])));
        calls.push(call(2, volume.put("hot", "1")));
        calls.push(call(3, volume.get([1])));
        calls.push(call(4, volume.get([2])));
        calls.push(call(5, volume.get("hot")));
        assert_eq!(take(&mut calls, 2), [2, 5]);
        assert_eq!(calls.pop().map(|oldest| oldest.context), Some(1));
        drop(held);
        assert_eq!(BTreeSet::from_iter(take(&mut calls, 2)), [3, 4].into());
    }
}
