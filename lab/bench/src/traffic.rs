//! Open-loop Poisson arrivals.
//!
//! Each host draws from series of its own, so a seed gives the same calls however the hosts are
//! dealt to threads and machines.

use crate::plan::Plan;
use crate::workload::Workload;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Exp1, Zipf};
use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    /// From the start of the warm-up.
    pub at: Duration,
    pub program: usize,
    pub ask: Ask,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ask {
    /// `value` is the seed of the bytes.
    Put {
        key: u32,
        value: u64,
    },
    Delete {
        key: u32,
    },
    Get {
        key: u32,
    },
}

pub struct Traffic {
    streams: Vec<Stream>,
    /// Each stream's next arrival, soonest first.
    due: BinaryHeap<Reverse<(Duration, usize)>>,
    keys: Keys,
    deletes: f64,
}

/// One host's part of the steady traffic, or of one burst.
struct Stream {
    rng: SmallRng,
    per_s: f64,
    read_share: f64,
    until: Duration,
    programs: Vec<usize>,
    weights: WeightedAliasIndex<f64>,
}

/// How a volume's keys are drawn.
struct Keys {
    count: u32,
    ranks: Option<Zipf<f64>>,
    /// From one rank's key to the next. Hot keys that were neighbours would flatter any cache of blocks.
    stride: u64,
}

/// Rates for the whole fleet, and when they apply.
struct Source {
    number: usize,
    writes_per_s: f64,
    reads_per_s: f64,
    during: Range<Duration>,
}

impl Traffic {
    pub fn new(plan: &Plan, hosts: &[usize]) -> Self {
        let workload = &plan.workload;
        let keys = Keys::new(workload.fleet.keys_per_volume, workload.traffic.key_zipf);
        let deletes = workload.traffic.deletes.0;
        let mut traffic = Self { streams: Vec::new(), due: BinaryHeap::new(), keys, deletes };
        let (warmup, end) = (workload.warmup_s.0, workload.warmup_s.0 + workload.duration_s.0);

        let (writes_per_s, reads_per_s) =
            (workload.traffic.writes_per_s, workload.traffic.reads_per_s);
        let steady = Source { number: 0, writes_per_s, reads_per_s, during: Duration::ZERO..end };
        for &host in hosts {
            let shares = workload.programs_on(host).map(|program| (program, plan.shares[program]));
            traffic.add(workload, &steady, host, shares.collect());
        }

        for (index, (burst, programs)) in workload.bursts.iter().zip(&plan.bursts).enumerate() {
            let (writes_per_s, reads_per_s) = (burst.writes_per_s, burst.reads_per_s);
            let during = warmup + burst.at_s.0..end.min(warmup + burst.at_s.0 + burst.for_s.0);
            let source = Source { number: index + 1, writes_per_s, reads_per_s, during };
            let mut by_host: BTreeMap<_, _> =
                hosts.iter().map(|&host| (host, Vec::new())).collect();
            for &program in programs {
                let shares = by_host.get_mut(&workload.host_of(program));
                shares.into_iter().for_each(|all| all.push((program, 1.0 / programs.len() as f64)));
            }
            by_host
                .into_iter()
                .for_each(|(host, shares)| traffic.add(workload, &source, host, shares));
        }
        traffic
    }

    fn add(
        &mut self,
        workload: &Workload,
        source: &Source,
        host: usize,
        shares: Vec<(usize, f64)>,
    ) {
        let (programs, shares): (Vec<usize>, Vec<f64>) = shares.into_iter().unzip();
        let fleet_per_s = source.writes_per_s + source.reads_per_s;
        let per_s = fleet_per_s * shares.iter().sum::<f64>();
        // That fails only if the host has no share at all.
        let Ok(weights) = WeightedAliasIndex::new(shares) else { return };
        let mut stream = Stream {
            rng: workload.rng("arrivals", source.number * workload.fleet.hosts + host),
            per_s,
            read_share: source.reads_per_s / fleet_per_s,
            until: source.during.end,
            programs,
            weights,
        };
        if let Some(first) = stream.after(source.during.start) {
            self.due.push(Reverse((first, self.streams.len())));
            self.streams.push(stream);
        }
    }

    pub fn next_at(&self) -> Option<Duration> {
        self.due.peek().map(|&Reverse((at, _))| at)
    }

    /// The next arrival, if it is due by `now`.
    pub fn take(&mut self, now: Duration) -> Option<Arrival> {
        let mut soonest = self.due.peek_mut().filter(|soonest| soonest.0.0 <= now)?;
        let Reverse((at, index)) = *soonest;
        let stream = &mut self.streams[index];
        match stream.after(at) {
            Some(next) => *soonest = Reverse((next, index)),
            None => drop(PeekMut::pop(soonest)),
        }
        let program = stream.programs[stream.rng.sample(&stream.weights)];
        let key = self.keys.draw(&mut stream.rng);
        let ask = if stream.rng.random_bool(stream.read_share) {
            Ask::Get { key }
        } else if stream.rng.random_bool(self.deletes) {
            Ask::Delete { key }
        } else {
            Ask::Put { key, value: stream.rng.random() }
        };
        Some(Arrival { at, program, ask })
    }
}

impl Keys {
    fn new(count: u32, skew: f64) -> Self {
        const GOLDEN_SECTION: f64 = 0.618_034;
        let ranks = Zipf::new(count.into(), skew).expect("the workload's limits were checked");
        let mut strides = (f64::from(count) * GOLDEN_SECTION) as u64..;
        let stride = strides.find(|&stride| common_divisor(stride, count.into()) == 1);
        Self {
            count,
            ranks: (skew > 0.0).then_some(ranks),
            stride: stride.expect("count - 1 is one"),
        }
    }

    fn draw(&self, rng: &mut SmallRng) -> u32 {
        match self.ranks {
            Some(ranks) => (rng.sample(ranks) as u64 * self.stride % u64::from(self.count)) as u32,
            None => rng.random_range(0..self.count),
        }
    }
}

fn common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { common_divisor(b, a % b) }
}

impl Stream {
    fn after(&mut self, at: Duration) -> Option<Duration> {
        let gap = Duration::try_from_secs_f64(self.rng.sample::<f64, _>(Exp1) / self.per_s).ok()?;
        at.checked_add(gap).filter(|&next| next < self.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn arrivals(plan: &Plan, hosts: Range<usize>) -> Vec<Arrival> {
        let mut traffic = Traffic::new(plan, &hosts.collect::<Vec<_>>());
        std::iter::from_fn(|| traffic.take(Duration::MAX)).collect()
    }

    fn plan() -> Plan {
        let smoke = include_str!("../../../workloads/smoke.toml")
            .replace("reads_per_s = 0", "reads_per_s = 1000\ndeletes = 0.25");
        let burst = "[[burst]]\nat_s = 1\nfor_s = 1\nwrites_per_s = 10000\nprograms = 3";
        Plan::new(Workload::parse(&(smoke + burst), 1.0).unwrap())
    }

    #[test]
    fn arrivals_have_the_rates_and_the_skew_of_the_file() {
        let plan = plan();
        let all = arrivals(&plan, 0..20);
        let near = |expected: f64, counts: &dyn Fn(&Arrival) -> bool| {
            let found = all.iter().filter(|arrival| counts(arrival)).count() as f64;
            assert!((found - expected).abs() < 4.0 * expected.sqrt(), "{found} is not {expected}");
        };
        assert!(all.is_sorted_by_key(|arrival| arrival.at));
        near(10_000.0, &|arrival| matches!(arrival.ask, Ask::Get { .. }));
        near(7_500.0, &|arrival| matches!(arrival.ask, Ask::Delete { .. }));
        near(13_000.0, &|arrival| arrival.at.as_secs() == 6);
        let hottest = (0..400).max_by(|&a, &b| plan.shares[a].total_cmp(&plan.shares[b])).unwrap();
        let harmonic: f64 = (1..=400).map(|rank| f64::from(rank).powf(-0.8)).sum();
        near(15_000.0 / harmonic, &|arrival| {
            arrival.program == hottest && arrival.at.as_secs() < 5
        });
    }

    #[test]
    fn skewed_keys_follow_their_ranks_reach_every_key_and_lie_apart() {
        let text = include_str!("../../../workloads/smoke.toml");
        let text = text.replace("[traffic]", "[traffic]\nkey_zipf = 1");
        let all = arrivals(&Plan::new(Workload::parse(&text, 1.0).unwrap()), 0..20);
        let mut counts: Vec<(f64, u32)> = (0..64).map(|key| (0.0, key)).collect();
        for Arrival {
            ask: Ask::Put { key, .. } | Ask::Delete { key } | Ask::Get { key }, ..
        } in &all
        {
            counts[*key as usize].0 += 1.0;
        }
        counts.sort_by(|a, b| b.0.total_cmp(&a.0));
        let harmonic: f64 = (1..=64).map(|rank| 1.0 / f64::from(rank)).sum();
        for (rank, (found, _)) in (1..).zip(&counts) {
            let expected = all.len() as f64 / harmonic / f64::from(rank);
            assert!((found - expected).abs() < 4.0 * expected.sqrt(), "{found} is not {expected}");
        }
        assert!(counts[0].1.abs_diff(counts[1].1) > 16);
    }

    #[test]
    fn keys_stay_in_range_at_the_limits() {
        let mut rng = plan().workload.rng("test", 0);
        for (count, skew) in [1, 2, 55_000_000, u32::MAX].map(|n| [(n, 1e-9), (n, 100.0)]).concat()
        {
            let keys = Keys::new(count, skew);
            assert!((0..1000).all(|_| keys.draw(&mut rng) < count));
        }
    }

    #[test]
    fn the_calls_do_not_depend_on_how_hosts_are_dealt() {
        let plan = plan();
        let mut voter_sets = [arrivals(&plan, 0..7), arrivals(&plan, 7..20)].concat();
        voter_sets.sort_by_key(|arrival| arrival.at);
        assert_eq!(voter_sets, arrivals(&plan, 0..20));
    }
}
