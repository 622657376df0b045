//! Calls in flight, and the descriptor that says when one has ended.

use crate::error::CallFailure;
use rustix::event::{EventfdFlags, eventfd};
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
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

/// The SDK ends calls in the order in which they were made, so only the oldest is watched.
#[derive(Default)]
pub(super) struct Calls {
    calls: VecDeque<Call>,
    /// The calls of the last take or wait, by their contexts. They may still be abandoned.
    given: Vec<(usize, CallWatch)>,
    /// None until the caller asks for it. One that only ever waits needs no descriptor.
    event: Option<Arc<ReadySignal>>,
}

struct ReadySignal(OwnedFd);

impl Wake for ReadySignal {
    fn wake(self: Arc<Self>) {
        // It fails only if its counter is full, and is then readable already.
        rustix::io::write(&self.0, &1_u64.to_ne_bytes()).ok();
    }
}

impl Calls {
    pub fn descriptor(&mut self) -> io::Result<RawFd> {
        let event = match &self.event {
            Some(event) => event.clone(),
            None => {
                Arc::new(ReadySignal(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
            }
        };
        let descriptor = self.event.insert(event).0.as_raw_fd();
        self.watch_oldest();
        Ok(descriptor)
    }

    pub fn push(&mut self, call: Call) {
        self.calls.push_back(call);
        if self.calls.len() == 1 {
            self.watch_oldest();
        }
    }

    /// The oldest call, whether or not it has ended.
    pub fn pop(&mut self) -> Option<Call> {
        let call = self.calls.pop_front()?;
        self.given.clear();
        self.given.push((call.context, call.watch.clone()));
        self.watch_oldest();
        Some(call)
    }

    /// Gives `take` each call that has ended, up to `room` of them.
    pub fn take_ended(&mut self, room: usize, mut take: impl FnMut(usize, CallResult)) {
        if let Some(event) = &self.event {
            rustix::io::read(&event.0, &mut [0; 8]).ok();
        }
        let waker = self.waker();
        self.given.clear();
        for _ in 0..room {
            let Some(Poll::Ready(result)) = self.poll_oldest(&waker) else { return };
            let Call { context, watch, .. } = self.calls.pop_front().expect("it was just polled");
            self.given.push((context, watch));
            take(context, result);
        }
        self.watch_oldest();
    }

    /// Abandons the latest call with this context.
    pub fn abandon(&self, context: usize) -> Result<(), Error> {
        let given = self.given.iter().map(|(context, watch)| (*context, watch));
        let mut known = given.chain(self.calls.iter().map(|call| (call.context, &call.watch)));
        known.rfind(|it| it.0 == context).map_or(Ok(()), |(_, watch)| watch.abandon())
    }

    /// Has the descriptor become readable once the oldest call has ended, which may be now.
    fn watch_oldest(&self) {
        let waker = self.waker();
        if self.event.is_some() && self.calls.front().is_some_and(|it| it.watch.has_ended(&waker)) {
            waker.wake();
        }
    }

    fn poll_oldest(&mut self, waker: &Waker) -> Option<Poll<CallResult>> {
        Some(self.calls.front_mut()?.result.as_mut().poll(&mut Context::from_waker(waker)))
    }

    fn waker(&self) -> Waker {
        self.event.clone().map_or_else(|| Waker::noop().clone(), Waker::from)
    }
}
