//! What programs ask of the volume, and the history of what they are told.

use super::world::CopiesWorld;
use crate::world::log;
use tallyguard_check::{Call, Content, Op, Outcome};
use tallyguard_sdk::instance::{Purpose, Ticket};
use tallyguard_sdk::{Error, View};

const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
/// Each waits for its call, or shrunk links would be offered more than they can carry.
const CALLERS: usize = 8;

/// A call that the instance has taken, and its line in the history.
pub struct OpenCall {
    ticket: Ticket,
    line: usize,
}

/// A value is its tag, padded with spaces.
fn tag(value: &[u8]) -> String {
    value.trim_ascii_end().escape_ascii().to_string()
}

fn content(view: &View) -> Content {
    view.scan("").map(|(key, value)| (tag(key), tag(value))).collect()
}

impl CopiesWorld {
    pub fn make_any_call(&mut self, id: usize) {
        match self.rng.within(0..4) {
            _ if !self.programs[id].has_booted || self.programs[id].calls.len() >= CALLERS => {}
            0 => self.read_a_key(id),
            _ => self.write_a_key(id),
        }
    }

    fn read<T>(&mut self, id: usize, body: impl FnOnce(&View) -> T) -> Result<(T, Ticket), Error> {
        let seen = self.look(id, body)?;
        Ok((seen, self.cores(id).instance.read(|_| ())?.1))
    }

    pub fn read_a_key(&mut self, id: usize) {
        let key = self.rng.one_of(&KEYS);
        let read = self.read(id, |view| view.get(key).map(tag));
        let value = read.as_ref().ok().and_then(|(value, _)| value.clone());
        let line = self.begin(id, Op::Read { key: key.into(), value });
        self.wait_for(id, line, read.map(|(_, ticket)| ticket));
    }

    pub fn write_a_key(&mut self, id: usize) {
        self.programs[id].writes += 1;
        let (seq, key) = (self.programs[id].writes, self.rng.one_of(&KEYS));
        let value = self.rng.chance(0.85).then(|| format!("{id}.{seq}"));
        let width = self.rng.one_of(&[0, 40, self.plan.widest_value]);
        let taken = self.cores(id).instance.transact(|transaction| match &value {
            Some(value) => {
                transaction.put(key, value.clone() + &" ".repeat(width.saturating_sub(value.len())))
            }
            None => transaction.delete(key),
        });
        let line = self.begin(id, Op::Write { seq, key: key.into(), value, counter: None });
        self.wait_for(id, line, taken.and_then(|(result, ticket)| result.map(|()| ticket)));
    }

    pub fn begin_boot(&mut self, id: usize) {
        self.programs[id].booting = Some(self.begin(id, Op::Boot { counter: None, content: None }));
    }

    fn begin(&mut self, id: usize, op: Op) -> usize {
        let kind =
            if self.programs[id].purpose == Purpose::Standby { "standby" } else { "program" };
        self.history.push(Call {
            op,
            volume: self.volume.name().into(),
            instance: format!("{kind}-{id}"),
            start_ns: self.now.as_nanos() as u64,
            end_ns: None,
            outcome: Outcome::Unknown,
            error: None,
        });
        self.history.len() - 1
    }

    fn wait_for(&mut self, id: usize, line: usize, taken: Result<Ticket, Error>) {
        match taken {
            Ok(ticket) => self.programs[id].calls.push(OpenCall { ticket, line }),
            Err(error) => self.end(line, Err(error)),
        }
        self.drive(id, |_| {});
    }

    fn end(&mut self, line: usize, result: Result<u64, Error>) {
        let call = &mut self.history[line];
        call.end_ns = Some(self.now.as_nanos() as u64);
        call.error = result.as_ref().err().map(|error| error.code().to_string());
        call.outcome = match &result {
            Ok(_) => Outcome::Ok,
            Err(error) if error.in_doubt() => Outcome::Unknown,
            Err(_) => Outcome::Refused,
        };
        if let Op::Boot { counter, .. } | Op::Write { counter, .. } = &mut call.op {
            *counter = result.ok();
        }
        log!(self, "line {}: {call:?}", line + 1);
    }

    /// Records every call that has ended, and the instance's own end.
    pub fn collect_results(&mut self, id: usize) {
        if let Some(booted) = self.cores(id).instance.booted()
            && let Some(line) = self.programs[id].booting.take()
        {
            self.programs[id].has_booted = booted.is_ok();
            self.end(line, booted.map(|booted| booted.counter));
            let shown = self.read(id, content).ok().map(|read| read.0);
            match &mut self.history[line] {
                Call { op: Op::Boot { content, .. }, .. } if shown.is_some() => *content = shown,
                // A successor has replaced the segments already, so the state is lost to the history.
                call @ Call { outcome: Outcome::Ok, .. } => call.outcome = Outcome::Unknown,
                _ => {}
            }
            self.settle(id);
        }
        for call in std::mem::take(&mut self.programs[id].calls) {
            let Some(result) = self.cores(id).instance.outcome(&call.ticket) else {
                self.programs[id].calls.push(call);
                continue;
            };
            if result.is_ok() && matches!(self.history[call.line].op, Op::Write { .. }) {
                self.programs[id].acked_writes += 1;
                self.programs[id].first_ack_at.get_or_insert(self.now);
            }
            self.end(call.line, result);
        }
        if let Some(error) = self.cores(id).instance.ended().cloned() {
            self.judge_end(id, &error);
            self.programs[id].ended = Some(error);
            self.kill(id);
        }
    }
}
