//! Where writes spent their time, in a form that threads and machines can add together.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use tallyguard_protocol::timing::Timing;

/// In the order that a write passes them. `docs/operate/benchmark.md` says what each holds.
const STAGES: [&str; 9] =
    ["late", "host", "agent", "agent_link", "gateway", "gateway_link", "node", "round", "sync"];
/// How many seconds' slowest writes a report shows.
const SECONDS_SHOWN: usize = 5;

/// Microseconds in each stage, summed over some writes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    writes: u64,
    stages: [u64; STAGES.len()],
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Breakdown {
    /// By the wait, rounded down to four significant bits.
    by_wait: BTreeMap<u64, Spent>,
    /// Each second's slowest write, and when it was meant to be made.
    slowest: BTreeMap<u64, (Duration, Spent)>,
}

/// One line of the report: the mean of some writes, in milliseconds.
#[derive(Debug, Clone, Serialize)]
pub struct Row {
    pub writes: String,
    pub wait_ms: f64,
    pub stages_ms: BTreeMap<&'static str, f64>,
}

impl Spent {
    /// One write, which was made `late`, and acked `wait` after it should have been made.
    ///
    /// Each machine reports a span that lies within the one before, and a stage is the difference.
    pub fn of(wait: Duration, late: Duration, timing: Timing) -> Self {
        let [agent, gateway] = timing.relays.map(|relay| {
            let span = |total: Duration, before: Duration| [total, total.saturating_sub(before)];
            relay.map(|relay| span(relay.total.into(), relay.before_sending.into()))
        });
        let (node, round) = (Duration::from(timing.node), timing.round);
        let gateway = gateway.unwrap_or([node; 2]);
        let spans = [wait.saturating_sub(late)]
            .into_iter()
            .chain(agent.unwrap_or(gateway))
            .chain(gateway)
            .chain([node, round.total.into(), round.sync.into(), Duration::ZERO]);
        let (mut stages, mut left) = ([0; STAGES.len()], wait.as_micros() as u64);
        for (stage, span) in stages.iter_mut().zip(spans) {
            *stage = left.saturating_sub(span.as_micros() as u64);
            left -= *stage;
        }
        Self { writes: 1, stages }
    }

    fn total(&self) -> u64 {
        self.stages.iter().sum()
    }

    fn add(&mut self, other: &Self) {
        self.writes += other.writes;
        self.stages.iter_mut().zip(other.stages).for_each(|(sum, more)| *sum += more);
    }

    fn row(&self, writes: String) -> Row {
        let mean_ms = |micros: u64| (micros / self.writes) as f64 / 1e3;
        let stages_ms = STAGES.into_iter().zip(self.stages.map(mean_ms)).collect();
        Row { writes, wait_ms: mean_ms(self.total()), stages_ms }
    }
}

impl Breakdown {
    /// `at` counts from the start of the measured time.
    pub fn record(&mut self, at: Duration, write: Spent) {
        let dropped_bits = write.total().checked_ilog2().unwrap_or(0).saturating_sub(3);
        self.by_wait.entry(write.total() >> dropped_bits << dropped_bits).or_default().add(&write);
        self.keep_if_slowest(at, write);
    }

    fn keep_if_slowest(&mut self, at: Duration, write: Spent) {
        let slowest = self.slowest.entry(at.as_secs()).or_insert((at, write));
        if write.total() > slowest.1.total() {
            *slowest = (at, write);
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (wait, spent) in other.by_wait {
            self.by_wait.entry(wait).or_default().add(&spent);
        }
        other.slowest.into_values().for_each(|(at, write)| self.keep_if_slowest(at, write));
    }

    /// Empty if no write was timed.
    pub fn rows(&self) -> Vec<Row> {
        let all: u64 = self.by_wait.values().map(|spent| spent.writes).sum();
        let slowest_share = |(name, one_in): (&str, u64)| {
            let mut sum = Spent::default();
            for spent in self.by_wait.values().rev() {
                if sum.writes * one_in < all {
                    sum.add(spent);
                }
            }
            (sum.writes > 0).then(|| sum.row(name.into()))
        };
        let mut slowest: Vec<_> = self.slowest.values().collect();
        slowest.sort_by_key(|(_, write)| std::cmp::Reverse(write.total()));
        let singles = slowest.into_iter().take(SECONDS_SHOWN);
        [("all", 1), ("slowest 1%", 100), ("slowest 0.1%", 1000)]
            .into_iter()
            .filter_map(slowest_share)
            .chain(
                singles.map(|(at, write)| write.row(format!("one at {:.3} s", at.as_secs_f64()))),
            )
            .collect()
    }
}

/// Starts a new line for each row.
pub(crate) fn write_table(rows: &[Row], f: &mut fmt::Formatter) -> fmt::Result {
    if rows.is_empty() {
        return Ok(());
    }
    write!(f, "\n\n{:18}{:>8}", "mean ms of writes", "wait")?;
    STAGES.iter().try_for_each(|stage| write!(f, " {stage:>7}"))?;
    for row in rows {
        write!(f, "\n{:18}{:8.2}", row.writes, row.wait_ms)?;
        for stage in STAGES {
            write!(f, " {:1$.2}", row.stages_ms[stage], stage.len().max(7))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::timing::{Micros, RelayTiming, RoundTiming};

    const AT_THE_NODE: Timing = Timing {
        relays: [None; 2],
        node: Micros(24),
        round: RoundTiming { total: Micros(17), sync: Micros(9) },
    };

    fn relay(total: u32, before_sending: u32) -> RelayTiming {
        RelayTiming { total: Micros(total), before_sending: Micros(before_sending) }
    }

    fn stages(wait: u64, timing: Timing) -> [u64; 9] {
        Spent::of(Duration::from_micros(wait), Duration::from_micros(1), timing).stages
    }

    #[test]
    fn stages_add_up_to_the_wait_with_or_without_a_gateway() {
        let both = AT_THE_NODE.through(relay(35, 5)).through(relay(42, 3));
        assert_eq!(stages(45, both), [1, 2, 3, 4, 5, 6, 7, 8, 9]);
        assert_eq!(stages(45, AT_THE_NODE.through(relay(42, 3))), [1, 2, 3, 15, 0, 0, 7, 8, 9]);
        assert_eq!(stages(20, both), [1, 0, 0, 0, 0, 0, 2, 8, 9], "no span outlasts the wait");
    }

    #[test]
    fn the_slowest_writes_of_all_parts_are_told_apart_from_the_rest() {
        let write = |stage: usize, micros| {
            let mut spent = Spent { writes: 1, ..Spent::default() };
            spent.stages[stage] = micros;
            spent
        };
        let (mut first, mut second) = (Breakdown::default(), Breakdown::default());
        (0..990).for_each(|_| first.record(Duration::from_millis(100), write(1, 1_000)));
        (0..9).for_each(|_| second.record(Duration::from_millis(200), write(8, 10_000)));
        second.record(Duration::from_millis(300), write(4, 50_000));
        first.merge(serde_json::from_str(&serde_json::to_string(&second).unwrap()).unwrap());
        let figures = |row: &Row| ["host", "gateway", "sync"].map(|stage| row.stages_ms[stage]);
        let rows = first.rows();
        let expected = [[0.99, 0.05, 0.09], [0.0, 5.0, 9.0], [0.0, 50.0, 0.0], [0.0, 50.0, 0.0]];
        assert_eq!(rows.iter().map(figures).collect::<Vec<_>>(), expected);
        assert_eq!(rows[3].writes, "one at 0.300 s");
    }
}
