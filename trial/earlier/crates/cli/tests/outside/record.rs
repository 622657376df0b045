//! What clients sent and got back. Starts are noted before, and answers after, the real event,
//! so whatever the record puts in order really happened in that order.

use crate::model::{Program, Request};
use serde_json::Value;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

pub const DISK_REFUSALS: [&str; 5] = ["missing", "stale", "forked", "corrupt", "mesh_behind"];

#[derive(Clone)]
pub struct Record {
    pub volumes: Vec<Volume>,
    /// Spans in which a majority of the nodes was surely frozen, dead or cut off.
    pub outages: Vec<Range<Instant>>,
    /// Spans from a stop of a whole cell until it was ready under its new identity.
    pub recoveries: Vec<Range<Instant>>,
}

#[derive(Clone)]
pub struct Volume {
    pub name: String,
    pub program: Program,
    pub launches: Vec<Launch>,
}

/// What the host knows of the disk that it launched a program on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    True,
    /// It may or may not hold every acked write.
    Doubtful,
    /// It must be refused, with this error.
    Wrong(&'static str),
}

#[derive(Clone)]
pub struct Launch {
    pub disk: Disk,
    pub started: Instant,
    pub boot: Option<Answer>,
    pub calls: Vec<Call>,
    /// A line that no request asked for.
    pub last_words: Option<Answer>,
    pub ended: Instant,
    /// Nothing if the host killed it.
    pub exit_code: Option<i32>,
}

#[derive(Debug, Clone)]
pub struct Call {
    pub sent: Instant,
    pub request: Request,
    pub answer: Option<Answer>,
}

#[derive(Debug, Clone)]
pub struct Answer {
    pub at: Instant,
    pub json: Value,
}

impl Answer {
    /// The error's name, or "ok".
    pub fn outcome(&self) -> &str {
        if self.json["ok"] == true { "ok" } else { self.json["error"].as_str().unwrap_or("?") }
    }

    /// Whether it tells the client something about the state, as a program's own "no" does too.
    pub fn is_served(&self) -> bool {
        matches!(self.outcome(), "ok" | "bad_request")
    }

    pub fn tells_of_a_recovery(&self) -> bool {
        let message = self.json["message"].as_str().unwrap_or_default();
        self.outcome() == "unavailable" && message.contains("recovered")
    }

    pub fn counter(&self) -> Option<u64> {
        self.json["counter"].as_u64()
    }
}

impl Call {
    pub fn served(&self) -> Option<&Answer> {
        self.answer.as_ref().filter(|answer| answer.is_served())
    }
}

impl Launch {
    /// The counter of its claim, if it booted.
    pub fn epoch(&self) -> Option<u64> {
        self.boot.as_ref()?.counter()
    }

    /// The boot and each answered call, with the time at which it was asked for.
    pub fn answers(&self) -> impl Iterator<Item = (Instant, &Answer)> {
        let calls = self.calls.iter().filter_map(|call| Some((call.sent, call.answer.as_ref()?)));
        let unasked = self.last_words.iter().map(|line| (line.at, line));
        self.boot.iter().map(|boot| (self.started, boot)).chain(calls).chain(unasked)
    }
}

impl Volume {
    /// The launches that booted, in the order of their claims.
    pub fn owners(&self) -> Vec<&Launch> {
        let mut owners: Vec<_> = self.launches.iter().filter(|it| it.epoch().is_some()).collect();
        owners.sort_by_key(|owner| owner.epoch());
        owners
    }
}

impl Record {
    pub fn tally(&self) -> BTreeMap<String, usize> {
        let mut tally = BTreeMap::from([("outages".to_owned(), self.outages.len())]);
        for volume in self.volumes.iter().filter(|it| it.program == Program::Kv) {
            let calls = volume.launches.iter().flat_map(|launch| &launch.calls);
            tally.insert(
                format!("served on {}", volume.name),
                calls.filter_map(Call::served).count(),
            );
        }
        let mut count = |kind: &str, answer: &Option<Answer>| {
            let outcome = answer.as_ref().map_or("unanswered", Answer::outcome);
            *tally.entry(format!("{kind}: {outcome}")).or_default() += 1;
        };
        for launch in self.volumes.iter().flat_map(|volume| &volume.launches) {
            count("boots", &launch.boot);
            launch.calls.iter().for_each(|call| count("calls", &call.answer));
        }
        tally
    }
}
