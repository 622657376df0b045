//! Writes and reads: making them, and what their results count as.

use super::boots::Reason;
use super::port::Event;
use super::program::{Life, Program};
use super::score::{Fate, Home, Intent};
use super::shard::Context;
use crate::traffic::Ask;
use crate::witness::{Answer, Call, Key, Tag, What};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use std::pin::Pin;
use std::task::{self, Poll};
use std::time::Duration;
use tallyguard_sdk::{Code, Error, Pending};

pub struct OpenCall {
    result: Outcome,
    ask: Ask,
    origin: Origin,
}

enum Outcome {
    Write(Pending<u64>),
    Read(Pending<Option<Vec<u8>>>),
}

/// Who made a call, which decides how it counts.
#[derive(Debug, Clone, Copy)]
pub enum Origin {
    Traffic(Intent),
    /// Traffic, to an instance that a fault has since taken.
    Spared(Intent),
    /// A fault's script, or the prefill. It is checked like any other, but not counted.
    UntimedCall,
}

/// A volume's keys are the big-endian bytes of their numbers.
pub fn key_of(bytes: &[u8]) -> Key {
    bytes.try_into().map_or(Key::MAX, Key::from_be_bytes)
}

pub fn answer_of(error: &Error) -> Answer {
    let code = error.code().to_string();
    if error.in_doubt() { Answer::InDoubt(code) } else { Answer::Refused(code) }
}

impl OpenCall {
    pub fn is_untimed_call(&self) -> bool {
        matches!(self.origin, Origin::UntimedCall)
    }

    pub fn of_traffic(&self) -> Option<(Ask, Intent)> {
        let Origin::Traffic(intent) = self.origin else { return None };
        Some((self.ask, intent))
    }

    fn poll(&mut self, task: &mut task::Context) -> Poll<Result<Answer, Error>> {
        match &mut self.result {
            Outcome::Write(it) => {
                Pin::new(it).poll(task).map_ok(|counter| Answer::Wrote { counter })
            }
            Outcome::Read(it) => Pin::new(it)
                .poll(task)
                .map_ok(|value| Answer::Read { tag: value.as_deref().map(Tag::of) }),
        }
    }
}

impl Program {
    /// Takes one arrival of the workload's traffic.
    pub fn arrive(&mut self, at: Duration, ask: Ask, cx: &mut Context) {
        let intent = Intent { at, late: cx.now - at, is_write: !matches!(ask, Ask::Get { .. }) };
        let fate = match self.owner_index() {
            None if self.trouble.is_some() => Fate::Failed,
            // This thread is so far behind that the program has given up already.
            Some(_) if !self.held && cx.now > at + cx.timeout() => Fate::Failed,
            Some(owner) if !self.held => return self.call(owner, ask, Origin::Traffic(intent), cx),
            None if !self.held
                && let Some(homes) = &mut self.homes =>
            {
                return homes.backlog.push_back((ask, intent));
            }
            _ => Fate::Skipped,
        };
        self.count(Origin::Traffic(intent), fate, cx);
    }

    pub fn call(&mut self, index: usize, ask: Ask, origin: Origin, cx: &mut Context) {
        let call = match ask {
            Ask::Put { key, value } => {
                // A resumed run repeats the seed's calls, but must not repeat their values.
                let seed = value ^ cx.setup.past.as_ref().map_or(0, |past| past.len() as u64);
                draw_value(seed, cx.setup.plan.workload.fleet.value_bytes, &mut cx.value);
                Call::Write { key, tag: Some(Tag::of(&cx.value)) }
            }
            Ask::Delete { key } => Call::Write { key, tag: None },
            Ask::Get { key } => Call::Read { key },
        };
        self.witness(index, What::Called(call), cx);
        let it = &mut self.instances[index];
        let Life::Open(volume) = &it.life else { unreachable!("only a booted instance is called") };
        let result = match ask {
            Ask::Put { key, .. } => Outcome::Write(volume.put(key.to_be_bytes(), &cx.value)),
            Ask::Delete { key } => Outcome::Write(volume.delete(key.to_be_bytes())),
            Ask::Get { key } => Outcome::Read(volume.get(key.to_be_bytes())),
        };
        it.calls.push_back(OpenCall { result, ask, origin });
        if it.calls.len() == 1 {
            cx.mailbox.post(it.address, Event::Woken);
        }
    }

    /// A write that is sure to change the volume.
    pub fn write_untimed_call(&mut self, index: usize, key: Key, cx: &mut Context) {
        let value = cx.rng.random();
        self.call(index, Ask::Put { key, value }, Origin::UntimedCall, cx);
    }

    /// Calls end in order, so only the oldest is asked.
    pub fn poll_calls(&mut self, index: usize, cx: &mut Context) {
        let mut fatal = None;
        while let Some((call, result)) = self.take_result(index) {
            let it = &mut self.instances[index];
            let number = it.settled;
            it.settled += 1;
            let fate = match &result {
                Ok(_) => Fate::Acked,
                // An owner may hear that a clone has won before the clone does.
                Err(error) if error.code() == Code::Fenced && self.rivals > 0 => Fate::Skipped,
                Err(_) => Fate::Failed,
            };
            let is_fenced = result.as_ref().is_err_and(|error| error.code() == Code::Fenced);
            let answer = result.unwrap_or_else(|error| {
                let answer = answer_of(&error);
                fatal = fatal.take().or(error.is_fatal().then_some(error));
                answer
            });
            self.witness(index, What::Answered { number, answer }, cx);
            match call.of_traffic().filter(|_| is_fenced && self.homes.is_some()) {
                Some(call) => self.repeat_on_the_successor(index, call, cx),
                None => self.count(call.origin, fate, cx),
            }
            if fate == Fate::Acked {
                self.note_ack(cx);
            }
        }
        let it = &mut self.instances[index];
        if let (None, Some(ending)) = (&fatal, &mut it.ending)
            && let Poll::Ready(error) =
                Pin::new(ending).poll(&mut task::Context::from_waker(&it.waker))
        {
            fatal = Some(error);
        }
        match fatal {
            Some(error) => self.stopped(index, &error, cx),
            // A superseded instance keeps asking, until it is told.
            None if Some(it.address.instance) != self.owner && it.calls.is_empty() => {
                self.call(index, Ask::Get { key: 0 }, Origin::UntimedCall, cx);
            }
            None => {}
        }
    }

    fn take_result(&mut self, index: usize) -> Option<(OpenCall, Result<Answer, Error>)> {
        let it = &mut self.instances[index];
        match it.calls.front_mut()?.poll(&mut task::Context::from_waker(&it.waker)) {
            Poll::Ready(result) => Some((it.calls.pop_front()?, result)),
            Poll::Pending => None,
        }
    }

    /// The SDK has ended an instance.
    fn stopped(&mut self, index: usize, error: &Error, cx: &mut Context) {
        let was_owner = self.owner_index() == Some(index);
        self.end(index, cx);
        // The only fatal error with this code is a recovery, after which a supervisor restarts. An
        // operator may recover a running mesh, so it need not be in the workload.
        if error.code() == Code::Unavailable {
            if was_owner {
                let outage_end = *cx.setup.signals.recovery_applied();
                self.deferred_boot = Some(Reason::Recovered { outage_end, epoch: self.epoch });
                self.relaunch_if_ownerless(cx);
            }
            return;
        }
        let fenced = error.code() == Code::Fenced;
        cx.score.results.fenced += u64::from(fenced);
        match (fenced, was_owner) {
            (true, false) => {}
            // The report shows how often a standby has deposed a live owner.
            (true, true) if self.homes.is_some() && self.rivals == 0 => {}
            (true, true) if self.rivals > 0 => self.relaunch_if_ownerless(cx),
            _ => self.give_up("an instance stopped", error, cx),
        }
    }

    /// From now on this instance's open calls count as skipped, however they end.
    pub fn spare_calls(&mut self, index: usize) {
        for call in &mut self.instances[index].calls {
            if let Origin::Traffic(intent) = call.origin {
                call.origin = Origin::Spared(intent);
            }
        }
    }

    pub fn abandon_calls(&mut self, index: usize, cx: &mut Context) {
        for call in std::mem::take(&mut self.instances[index].calls) {
            self.count(call.origin, Fate::Failed, cx);
        }
    }

    pub fn count(&mut self, origin: Origin, fate: Fate, cx: &mut Context) {
        let (intent, fate) = match origin {
            Origin::UntimedCall => return self.untimed_call_failed |= fate != Fate::Acked,
            Origin::Spared(intent) => (intent, Fate::Skipped),
            Origin::Traffic(intent) if self.host_flooded_since(intent.at, cx) => {
                (intent, Fate::Skipped)
            }
            Origin::Traffic(intent) => (intent, fate),
        };
        cx.score.record(Home { host: self.host, cell: self.cell }, intent, fate, cx.now);
        if self.is_unharmed && intent.is_write {
            cx.score.record_unharmed(intent, fate, cx.now);
        }
        // The wait for a takeover would hide all else.
        let is_timed =
            fate == Fate::Acked && intent.is_write && (self.is_unharmed || self.homes.is_none());
        if let Some(timing) = self.timing.filter(|_| is_timed) {
            cx.score.record_timing(intent, timing, cx.now);
        }
    }

    fn host_flooded_since(&self, since: Duration, cx: &Context) -> bool {
        let (floods, zero) = (&cx.network.hosts[self.host].floods, cx.score.measured.start);
        floods.iter().any(|flood| since < zero + flood.end && zero + flood.start <= cx.now)
    }
}

fn draw_value(seed: u64, [least, most]: [usize; 2], value: &mut Vec<u8>) {
    let mut rng = SmallRng::seed_from_u64(seed);
    value.resize(rng.random_range(least..=most), 0);
    rng.fill_bytes(value);
}
