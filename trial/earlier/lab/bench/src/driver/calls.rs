//! The unanswered calls of one thread, each under the tag of its envelopes.

use super::program::Sealed;
use crate::fleet::Intent;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_protocol::handshake::Initiator;

pub struct Call {
    /// Its program's place among the thread's.
    pub slot: usize,
    pub made: Duration,
    pub purpose: Purpose,
}

pub enum Purpose {
    Handshake(Box<Initiator>),
    /// The request that follows a handshake.
    Boot(Sealed),
    /// Its program keeps the intent, since a later write's ack may come first.
    Write(Sealed),
    Read(Sealed, Intent),
}

/// Tags count up, so the oldest call is at the front and none is searched for.
#[derive(Default)]
pub struct Calls {
    calls: VecDeque<Option<Call>>,
    first_tag: u64,
}

impl Calls {
    pub fn next_tag(&self) -> u64 {
        self.first_tag + self.calls.len() as u64
    }

    pub fn push(&mut self, call: Call) {
        self.calls.push_back(Some(call));
    }

    pub fn get_mut(&mut self, tag: u64) -> Option<&mut Call> {
        self.place(tag)?.as_mut()
    }

    pub fn take(&mut self, tag: u64) -> Option<Call> {
        self.place(tag)?.take()
    }

    pub fn take_all(&mut self, is_taken: impl Fn(&Call) -> bool) -> impl Iterator<Item = Call> {
        self.calls.iter_mut().filter_map(move |call| call.take_if(|call| is_taken(call)))
    }

    /// The oldest call, if it was made before `time`.
    pub fn take_older(&mut self, time: Duration) -> Option<Call> {
        while self.calls.pop_front_if(|call| call.is_none()).is_some() {
            self.first_tag += 1;
        }
        self.calls.front_mut()?.take_if(|call| call.made < time)
    }

    pub fn is_empty(&self) -> bool {
        self.calls.iter().all(Option::is_none)
    }

    fn place(&mut self, tag: u64) -> Option<&mut Option<Call>> {
        self.calls.get_mut(tag.checked_sub(self.first_tag)? as usize)
    }
}
