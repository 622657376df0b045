//! Everything that a run holds, and the virtual time that moves it.

use crate::audit::Audit;
use crate::fleet::{Connection, Program, Relay, Volume};
use crate::hard::Hard;
use crate::mesh::{AdminCaller, Cell, Process};
use crate::parking::KeeperProcess;
use crate::plan::{FaultRates, Plan};
use crate::rng::{SeededRng, ms};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::{Duration, Instant};
use tallyguard_check::Call;

pub type Event = Box<dyn FnOnce(&mut World)>;
/// An error says which promise or invariant broke.
pub type Checked<T = ()> = Result<T, String>;

/// Logs an event of the run, for whoever replays a seed.
macro_rules! log {
    ($world:expr, $($text:tt)*) => {
        tracing::debug!("{:9.3} ms  {}", $world.now.as_secs_f64() * 1e3, format_args!($($text)*))
    };
}
pub(crate) use log;

pub struct World {
    pub plan: Plan,
    pub rng: SeededRng,
    pub now: Duration,
    began: Instant,
    /// No fault outlasts this.
    pub calm_at: Duration,
    pub cells: Vec<Cell>,
    /// Every launch of a node, a program or a keeper, dead or alive.
    pub nodes: Vec<Process>,
    pub programs: Vec<Program>,
    pub keepers: Vec<KeeperProcess>,
    pub volumes: Vec<Volume>,
    pub relays: Vec<Relay>,
    pub connections: Vec<Connection>,
    /// Admin requests, by ticket.
    pub admin_callers: Vec<AdminCaller>,
    /// What new launches run.
    pub release: u32,
    pub level: u8,
    pub history: Vec<Call>,
    pub audit: Audit,
    pub reached: BTreeSet<Hard>,
    violation: Option<String>,
    pub deferred_violation: Option<String>,
    /// Times, each with its event's place in `events`.
    agenda: BinaryHeap<Reverse<(u64, usize)>>,
    events: Vec<Option<Event>>,
}

impl World {
    pub fn new(plan: Plan, rng: SeededRng) -> Self {
        Self {
            level: plan.level,
            plan,
            rng,
            now: Duration::ZERO,
            began: Instant::now(),
            calm_at: Duration::ZERO,
            cells: Vec::new(),
            nodes: Vec::new(),
            programs: Vec::new(),
            keepers: Vec::new(),
            volumes: Vec::new(),
            relays: Vec::new(),
            connections: Vec::new(),
            admin_callers: Vec::new(),
            release: 1,
            history: Vec::new(),
            audit: Audit::default(),
            reached: BTreeSet::new(),
            violation: None,
            deferred_violation: None,
            agenda: BinaryHeap::new(),
            events: Vec::new(),
        }
    }

    /// Events for one instant happen in the order in which they were set.
    pub fn at(&mut self, time: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.agenda.push(Reverse((time.max(self.now).as_nanos() as u64, self.events.len())));
        self.events.push(Some(Box::new(event)));
    }

    pub fn after(&mut self, delay: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.at(self.now + delay, event);
    }

    /// The virtual time, for code that wants an `Instant`. Only differences between these matter.
    pub fn instant(&self) -> Instant {
        self.began + self.now
    }

    pub fn events(&self) -> usize {
        self.events.len()
    }

    /// Plays the next event, if it is due by `limit`.
    pub fn step(&mut self, limit: Duration) -> Checked<bool> {
        if let Some(violation) = self.violation.take() {
            return Err(violation);
        }
        let next = self.agenda.peek().map(|&Reverse((time, at))| (Duration::from_nanos(time), at));
        let Some((time, at)) = next.filter(|&(time, _)| time <= limit) else {
            self.now = limit;
            return Ok(false);
        };
        self.agenda.pop();
        self.now = time;
        self.events[at].take().expect("an event happens once")(self);
        Ok(true)
    }

    pub fn run_for(&mut self, time: Duration) -> Checked {
        let limit = self.now + time;
        while self.step(limit)? {}
        Ok(())
    }

    /// Returns whether `done` came true within `timeout`. It is asked ever less often.
    pub fn run_until(&mut self, timeout: Duration, done: impl Fn(&Self) -> bool) -> Checked<bool> {
        let start = self.now;
        while !done(self) {
            if self.now - start >= timeout {
                return Ok(false);
            }
            self.run_for(ms(1) + (self.now - start) / 8)?;
        }
        Ok(true)
    }

    /// Ends the run after this event.
    pub fn violate(&mut self, violation: String) {
        self.violation.get_or_insert(violation);
    }

    /// Fails the run at its end, so that the harm that follows can show first.
    pub fn violate_later(&mut self, violation: String) {
        self.deferred_violation.get_or_insert(violation);
    }

    pub fn reach(&mut self, state: Hard) {
        self.reached.insert(state);
    }

    pub fn is_calm(&self) -> bool {
        self.now >= self.calm_at
    }

    /// When a fault that begins now is over.
    pub fn spell_end(&mut self) -> Duration {
        (self.now + self.rng.spell()).min(self.calm_at)
    }

    pub fn hop(&mut self) -> Duration {
        self.rng.about(self.plan.hop)
    }

    /// A hop within a host, or to a gateway beside it.
    pub fn short_hop(&mut self) -> Duration {
        self.rng.about(self.plan.hop / 20)
    }

    /// Sends something that is `due` then, on a link whose `last` message arrives at that time.
    /// Returns when this one does, unless a fault loses it or holds it back.
    pub fn send_in_order(
        &mut self,
        fault_rates: FaultRates,
        due: Duration,
        last: Duration,
        arrive: impl FnOnce(&mut Self) + Clone + 'static,
    ) -> Option<Duration> {
        let fault_rates = if self.is_calm() { FaultRates::default() } else { fault_rates };
        let is_late = self.rng.chance(fault_rates.late);
        if is_late || self.rng.chance(fault_rates.repeated) {
            let time = self.spell_end().max(due);
            self.at(time, arrive.clone());
        }
        if is_late || self.rng.chance(fault_rates.lost) {
            return None;
        }
        let time = last.max(due);
        self.at(time, arrive);
        Some(time)
    }

    /// Sends something that hosts may lose, hold or repeat. `arrive` runs for each copy.
    pub fn send(&mut self, arrive: impl FnOnce(&mut Self) + Clone + 'static) {
        let due = self.now + self.hop();
        self.send_in_order(self.plan.host_fault_rates, due, due, arrive);
    }
}
