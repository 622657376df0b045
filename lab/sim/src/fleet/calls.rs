//! What programs ask of their volumes, and the history of what they are told.

use super::segments::ModelBlocks;
use super::{Program, ProgramId};
use crate::hard::Hard;
use crate::world::{World, log};
use tallyguard_check::{Call, Content, Op, Outcome};
use tallyguard_sdk::instance::{Purpose, Ticket};
use tallyguard_sdk::{Code, Error, Stall, View};

const KEYS: [&str; 4] = ["a", "b", "c", "d"];

/// A call that the instance has taken, and its line in the history.
pub struct Waiting {
    ticket: Ticket,
    line: usize,
    /// Why a read could not be made. It counts if the ticket succeeds.
    unreadable: Option<Error>,
}

/// A value is its tag, padded with spaces.
fn tag(value: &[u8]) -> String {
    value.trim_ascii_end().escape_ascii().to_string()
}

pub(super) fn content(view: &View) -> Content {
    view.scan("").map(|(key, value)| (tag(key), tag(value))).collect()
}

impl World {
    pub fn make_any_call(&mut self, id: ProgramId) {
        match self.rng.within(0..3) {
            _ if !self.programs[id].has_booted => {}
            0 if self.plan.spills() && self.rng.chance(0.1) => self.begin_a_long_read(id),
            0 => self.read_a_key(id),
            _ => self.write_a_key(id),
        }
    }

    /// A few keys would fit one segment.
    fn any_key(&mut self) -> String {
        let key = self.rng.one_of(&KEYS);
        if self.plan.spills() { format!("{key}{}", self.rng.within(0..6)) } else { key.into() }
    }

    pub fn read_a_key(&mut self, id: ProgramId) {
        let (key, blocks) = (self.any_key(), ModelBlocks(self.disk(id)));
        let look = |view: &View| view.get(&key).map(tag);
        let read = if self.plan.checks_owners && !self.has_a_write_in_doubt(id, &key) {
            let found = self.instance(id).hold_state().map(|it| it.read_through(&blocks, look));
            found.and_then(|found| Ok((found, self.instance(id).check_owner()?)))
        } else {
            self.instance(id).read_through(&blocks, look)
        };
        let found = read.as_ref().map_or(Ok(None), |(found, _)| found.clone());
        let line = self.begin(id, Op::Read { key, value: found.clone().unwrap_or_default() });
        self.wait_for(id, line, read.map(|(_, ticket)| ticket), found.err());
    }

    fn has_a_write_in_doubt(&self, id: ProgramId, wanted: &str) -> bool {
        let mut in_doubt = self.history.iter().filter(|call| call.outcome == Outcome::Unknown);
        in_doubt.any(|call| {
            matches!(&call.op, Op::Write { key, .. } if key == wanted)
                && call.instance.ends_with(&format!("-{id}"))
        })
    }

    pub fn write_a_key(&mut self, id: ProgramId) {
        self.programs[id].writes += 1;
        let (seq, key) = (self.programs[id].writes, self.any_key());
        let value = self.rng.chance(0.85).then(|| format!("{id}.{seq}"));
        let width = self.rng.one_of(&[0, 0, 40, 700]);
        let taken = self.instance(id).transact(|transaction| match &value {
            Some(value) => transaction.put(&key, format!("{value:width$}")),
            None => transaction.delete(&key),
        });
        let line = self.begin(id, Op::Write { seq, key, value, counter: None });
        self.wait_for(id, line, taken.and_then(|(result, ticket)| result.map(|()| ticket)), None);
    }

    pub fn begin_boot(&mut self, id: ProgramId) {
        self.programs[id].booting = Some(self.begin(id, Op::Boot { counter: None, content: None }));
    }

    fn begin(&mut self, id: ProgramId, op: Op) -> usize {
        let kind =
            if self.programs[id].purpose == Purpose::Standby { "standby" } else { "program" };
        self.history.push(Call {
            op,
            volume: self.volumes[self.programs[id].volume].name.clone(),
            instance: format!("{kind}-{id}"),
            start_ns: self.now.as_nanos() as u64,
            end_ns: None,
            outcome: Outcome::Unknown,
            error: None,
        });
        self.history.len() - 1
    }

    fn wait_for(
        &mut self,
        id: ProgramId,
        line: usize,
        taken: Result<Ticket, Error>,
        unreadable: Option<Error>,
    ) {
        match taken {
            Ok(ticket) => self.programs[id].waiting.push(Waiting { ticket, line, unreadable }),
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
        self.reached.extend((call.outcome == Outcome::Unknown).then_some(Hard::InDoubt));
        log!(self, "line {}: {call:?}", line + 1);
    }

    /// Records every call that has ended, and the instance's own end.
    pub fn collect_results(&mut self, id: ProgramId) {
        if let (Some(line), Some(booted)) = (self.programs[id].booting, self.instance(id).booted())
        {
            self.programs[id].booting = None;
            self.programs[id].has_booted = booted.is_ok();
            self.end(line, booted.map(|booted| booted.counter));
            let shown = self.content_at_boot(id);
            if let Op::Boot { content, .. } = &mut self.history[line].op {
                *content = shown;
            }
        }
        for waiting in std::mem::take(&mut self.programs[id].waiting) {
            match self.instance(id).outcome(&waiting.ticket) {
                Some(mut result) => {
                    if let (Ok(_), Some(error)) = (&result, waiting.unreadable) {
                        self.audit_failed_read(id, &error, true);
                        result = Err(error);
                    }
                    self.programs[id].acks += u64::from(result.is_ok());
                    if let (Ok(_), &Op::Write { seq, .. }) =
                        (&result, &self.history[waiting.line].op)
                    {
                        self.audit_ack_after_damage(id, seq);
                    }
                    self.end(waiting.line, result);
                }
                None => self.programs[id].waiting.push(waiting),
            }
        }
        if let Some(error) = self.instance(id).ended().cloned() {
            self.judge_end(id, &error);
            if error == Error::Closed {
                self.audit_close_after_damage(id);
            }
            self.programs[id].ended = Some(error);
            self.kill_program(id);
        }
    }

    /// An alarm needs a cause, since a product that always refuses would keep every other promise.
    fn judge_end(&mut self, id: ProgramId, error: &Error) {
        let Program { volume, release, has_true_disk, has_booted, .. } = self.programs[id];
        // Their messages tell the operator the same.
        let code = match error {
            Error::Unavailable(Stall::OtherCell | Stall::OlderKey) => Code::WrongMesh,
            error => error.code(),
        };
        let has_cause = match code {
            // A launch is never used twice here, so it must not find itself the owner already.
            _ if matches!(error, Error::BadLaunch(_)) => false,
            Code::Unavailable | Code::Io | Code::BadRequest => true,
            Code::Fenced => {
                self.reach(Hard::Fenced);
                true
            }
            // Its first write looks for another volume's files, and a successor's damaged one is alike.
            Code::Corrupt if has_booted => {
                self.volumes[volume].owner != Some(id) && self.disk(id).has_flaws()
            }
            Code::Missing | Code::Stale | Code::Forked | Code::Corrupt => {
                self.reach(Hard::BootRefused);
                !has_true_disk && !has_booted
            }
            Code::Revoked => {
                self.reach(Hard::ProgramRevoked);
                self.may_be_revoked(self.programs[id].machine)
            }
            Code::Destroyed => self.volumes[volume].is_condemned,
            Code::NotAttested | Code::VersionTooLow => release < self.release,
            Code::WrongMesh | Code::Moved => {
                // The operator pins its present cell in the next manifest.
                self.volumes[volume].pinned = self.volumes[volume].home;
                !has_true_disk || self.reached.contains(&Hard::Recovered)
            }
            _ => false,
        };
        if !has_cause {
            self.violate(format!(
                "program {id} of volume {volume} ended for no good reason: {error}"
            ));
        }
    }
}
