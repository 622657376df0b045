//! How a thread waits for its sockets and for messages from other threads at once.
//!
//! Waking a thread costs more than checking a dozen MACs, so a sender rings only if it must.

use crate::threads::lock;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use rustix::event::{EventfdFlags, eventfd};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

const BELL: Token = Token(usize::MAX);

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
    bell: OwnedFd,
    /// Does the owner's work on the caller's thread, or returns false.
    stand_in: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl<T> Mailbox<T> {
    pub fn post(&self, message: T) {
        self.deliver(Urgency::Urgent, |messages| messages.push(message));
    }

    /// As [`Self::post`], but the sender does the owner's work itself if it may, and wakes nobody.
    pub fn post_and_stand_in(&self, message: T) {
        lock(&self.contents).messages.push(message);
        if !self.stand_in.get().is_some_and(|stand_in| stand_in()) {
            self.deliver(Urgency::Urgent, |_| {});
        }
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
            self.ring();
        }
    }

    /// Ends the owner's sleep, or its next one.
    pub fn ring(&self) {
        rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("an open eventfd takes a write");
    }

    /// It is readable from a ring until the owner next polls.
    pub fn bell(&self) -> &OwnedFd {
        &self.bell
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
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        poll.registry().register(&mut SourceFd(&bell.as_raw_fd()), BELL, Interest::READABLE)?;
        let mailbox = Mailbox { contents, bell, stand_in: OnceLock::new() };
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

    /// See [`Mailbox::post_and_stand_in`].
    pub fn allow_stand_in(&self, stand_in: impl Fn() -> bool + Send + Sync + 'static) {
        self.mailbox.stand_in.get_or_init(|| Box::new(stand_in));
    }

    /// Has the next message as urgent as `least` ring. False if one is waiting already.
    pub fn listen(&self, least: Urgency) -> bool {
        let mut contents = lock(&self.mailbox.contents);
        contents.wakes_for = (contents.highest < Some(least)).then_some(least);
        contents.wakes_for.is_some()
    }

    /// Sleeps until a socket is ready, a message as urgent as `least` is waiting, or `timeout`
    /// ends, which it rounds up to milliseconds.
    pub fn wait(&mut self, timeout: Option<Duration>, least: Urgency) -> io::Result<&Events> {
        match timeout != Some(Duration::ZERO) && self.listen(least) {
            true => self.poll(timeout),
            false => self.ready_sockets(),
        }
    }

    /// Stops listening, and does not sleep.
    pub fn ready_sockets(&mut self) -> io::Result<&Events> {
        self.poll(Some(Duration::ZERO))
    }

    fn poll(&mut self, timeout: Option<Duration>) -> io::Result<&Events> {
        // After a signal it polls again, so that a thread that was frozen reads its sockets
        // before it looks at its timers.
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        lock(&self.mailbox.contents).wakes_for = None;
        if self.events.iter().any(|event| event.token() == BELL) {
            rustix::io::read(&self.mailbox.bell, &mut [0; 8])?;
        }
        Ok(&self.events)
    }
}
