//! How a thread waits for its sockets and for messages from other threads at once.
//!
//! Waking a thread costs more than checking a dozen MACs, so a sender rings only if it must.

use crate::threads::lock;
use mio::{Events, Poll, Registry, Token, Waker};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The shortest wait that a [`Poll`] can time.
const POLL_STEP: Duration = Duration::from_millis(1);

/// How much a message matters, and how much it takes to wake a thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Routine,
    Urgent,
}

struct MailboxState<T> {
    messages: Vec<T>,
    /// Of all that has been posted since the last collection.
    highest: Option<Urgency>,
    /// What would wake the owner, if it sleeps and has not been rung.
    wakes_for: Option<Urgency>,
}

/// Senders bound what they post by their own budgets.
pub struct Mailbox<T> {
    contents: Mutex<MailboxState<T>>,
    waker: Waker,
}

impl<T> Mailbox<T> {
    pub fn post(&self, message: T) {
        self.deliver(Urgency::Urgent, |messages| messages.push(message));
    }

    /// Leaves `batch` empty. Its buffer is swapped where it can be, so nothing is copied.
    pub fn post_all(&self, batch: &mut Vec<T>, urgency: Urgency) {
        if !batch.is_empty() {
            self.deliver(urgency, |messages| match messages.is_empty() {
                true => std::mem::swap(messages, batch),
                false => messages.append(batch),
            });
        }
    }

    fn deliver(&self, urgency: Urgency, add: impl FnOnce(&mut Vec<T>)) {
        let mut contents = lock(&self.contents);
        add(&mut contents.messages);
        contents.highest = contents.highest.max(Some(urgency));
        let must_ring = contents.wakes_for.take_if(|least| urgency >= *least).is_some();
        drop(contents);
        if must_ring {
            self.waker.wake().expect("an open eventfd takes a write");
        }
    }
}

/// The owner's side of a [`Mailbox`], and the poll for its sockets.
pub struct MailboxReceiver<T> {
    pub mailbox: Arc<Mailbox<T>>,
    poll: Poll,
    events: Events,
}

impl<T> MailboxReceiver<T> {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let contents =
            Mutex::new(MailboxState { messages: Vec::new(), highest: None, wakes_for: None });
        let mailbox = Mailbox { contents, waker: Waker::new(poll.registry(), Token(usize::MAX))? };
        Ok(Self { mailbox: Arc::new(mailbox), poll, events: Events::with_capacity(1024) })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Exchanges the waiting messages for `spare`, which is empty.
    pub fn collect(&self, spare: &mut Vec<T>) {
        let mut contents = lock(&self.mailbox.contents);
        std::mem::swap(&mut contents.messages, spare);
        contents.highest = None;
    }

    /// Sleeps until a socket is ready, a message as urgent as `least` is waiting, or `timeout`
    /// ends.
    pub fn wait(&mut self, timeout: Option<Duration>, least: Urgency) -> io::Result<&Events> {
        let mut contents = lock(&self.mailbox.contents);
        let timeout = if contents.highest >= Some(least) { Some(Duration::ZERO) } else { timeout };
        contents.wakes_for = (timeout != Some(Duration::ZERO)).then_some(least);
        drop(contents);
        // After a signal it polls again, so that a thread that was frozen reads its sockets
        // before it looks at its timers.
        while let Err(error) = self.poll_once(timeout) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        lock(&self.mailbox.contents).wakes_for = None;
        Ok(&self.events)
    }

    fn poll_once(&mut self, mut timeout: Option<Duration>) -> io::Result<()> {
        if let Some(short) = timeout.as_mut().filter(|wait| !wait.is_zero() && **wait < POLL_STEP) {
            let wait = Timespec { tv_sec: 0, tv_nsec: std::mem::take(short).subsec_nanos().into() };
            let polled = PollFd::from_borrowed_fd(self.poll.registry().as_fd(), PollFlags::IN);
            rustix::event::poll(&mut [polled], Some(&wait))?;
        }
        self.poll.poll(&mut self.events, timeout)
    }
}
