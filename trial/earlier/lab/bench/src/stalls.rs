//! The longest waits of a run, and what was going on during each.

use crate::report::rounded;
use crate::results::FaultSpan;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

/// How many seconds' slowest writes a report shows.
const SHOWN: usize = 10;
/// A node rejoins, and programs boot, after their fault has ended.
const AFTERMATH_S: f64 = 3.0;

/// What can hold up a write, other than the product.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Suspect {
    /// The benchmark's own thread made the call late.
    FleetThread,
    /// A sync of one block took long, on the disk that the run uses.
    Disk,
    /// A thread that only sleeps woke late there.
    MeshCores,
    FleetCores,
    /// The machine is virtual, and its host kept a core from running.
    Hypervisor,
}

/// Times count from the start of the measured time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stall {
    /// Of the fleet, whose machine it was.
    #[serde(default)]
    pub part: usize,
    pub suspect: Suspect,
    pub within: Range<Duration>,
    pub length: Duration,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct SlowCall {
    pub at: Duration,
    pub wait: Duration,
    pub late: Duration,
}

#[derive(Debug, Clone, Serialize)]
pub struct Explained {
    pub at_s: f64,
    pub wait_ms: f64,
    /// The kinds of the workload's faults that were on, or had just ended.
    pub faults: Vec<String>,
    /// Each suspect that stalled meanwhile for a quarter of the wait or more, and for how long.
    pub stalled_ms: BTreeMap<Suspect, f64>,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct StallTotal {
    pub count: u64,
    pub total_ms: f64,
    pub max_ms: f64,
}

fn millis(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

pub fn totals(stalls: &[Stall]) -> BTreeMap<Suspect, StallTotal> {
    let mut totals = BTreeMap::<Suspect, StallTotal>::new();
    for stall in stalls {
        let total = totals.entry(stall.suspect).or_default();
        total.count += 1;
        total.total_ms = rounded(total.total_ms + millis(stall.length));
        total.max_ms = total.max_ms.max(millis(stall.length));
    }
    totals
}

/// The slowest of `calls`, the worst first.
pub fn explain(calls: &[SlowCall], stalls: &[Stall], faults: &[FaultSpan]) -> Vec<Explained> {
    let mut calls: Vec<_> = calls.iter().filter(|call| !call.wait.is_zero()).collect();
    calls.sort_by_key(|call| std::cmp::Reverse(call.wait));
    calls.into_iter().take(SHOWN).map(|call| call.explain(stalls, faults)).collect()
}

impl SlowCall {
    fn explain(&self, stalls: &[Stall], faults: &[FaultSpan]) -> Explained {
        let end = self.at + self.wait;
        let mut stalled = BTreeMap::from([(Suspect::FleetThread, self.late)]);
        let mut by_machine = BTreeMap::<_, Duration>::new();
        for Stall { part, suspect, within, length } in stalls {
            let shared = within.end.min(end).saturating_sub(within.start.max(self.at));
            *by_machine.entry((*suspect, part)).or_default() += shared.min(*length);
        }
        // Added up, the small stalls of many machines would excuse any wait.
        for ((suspect, _), time) in by_machine {
            let longest = stalled.entry(suspect).or_default();
            *longest = time.max(*longest);
        }
        stalled.retain(|_, time| *time >= self.wait / 4);
        let was_on = |fault: &&FaultSpan| {
            fault.at_s <= end.as_secs_f64()
                && self.at.as_secs_f64() <= fault.at_s + fault.for_s + AFTERMATH_S
        };
        Explained {
            at_s: rounded(self.at.as_secs_f64()),
            wait_ms: millis(self.wait),
            faults: faults.iter().filter(was_on).map(|fault| fault.kind.clone()).collect(),
            stalled_ms: stalled
                .into_iter()
                .map(|(suspect, time)| (suspect, millis(time)))
                .collect(),
        }
    }
}

impl fmt::Display for Explained {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:.1} ms at {:.3} s", self.wait_ms, self.at_s)?;
        if !self.faults.is_empty() {
            write!(f, ", with {}", self.faults.join(" and "))?;
        }
        if self.stalled_ms.is_empty() {
            return write!(f, "; no stall of the machine was seen");
        }
        self.stalled_ms
            .iter()
            .try_for_each(|(suspect, ms)| write!(f, "; {suspect} stalled {ms:.1} ms"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_put_down_only_to_what_stalled_for_much_of_it() {
        let ms = Duration::from_millis;
        let call = |at, wait, late| SlowCall { at: ms(at), wait: ms(wait), late: ms(late) };
        let stall = |suspect, from, to, length| Stall {
            part: 0,
            suspect,
            within: ms(from)..ms(to),
            length: ms(length),
        };
        let calls = [call(1000, 100, 1), call(5000, 300, 280), call(9990, 200, 0), call(0, 0, 0)];
        let stalls = [
            stall(Suspect::Disk, 950, 1060, 110),
            stall(Suspect::Disk, 1070, 1090, 20),
            stall(Suspect::Hypervisor, 1000, 1050, 20),
            Stall { part: 1, ..stall(Suspect::Hypervisor, 1000, 1050, 20) },
            stall(Suspect::MeshCores, 9000, 9995, 995),
        ];
        let faults = [FaultSpan { kind: "node-kill".into(), at_s: 10.0, for_s: 1.0 }];
        let lines = explain(&calls, &stalls, &faults).into_iter().map(|it| it.to_string());
        assert_eq!(
            Vec::from_iter(lines),
            [
                "300.0 ms at 5.000 s; fleet_thread stalled 280.0 ms",
                "200.0 ms at 9.990 s, with node-kill; no stall of the machine was seen",
                "100.0 ms at 1.000 s; disk stalled 80.0 ms",
            ]
        );
        let disk = &totals(&stalls)[&Suspect::Disk];
        assert_eq!((disk.count, disk.total_ms, disk.max_ms), (2, 130.0, 110.0));
    }
}
