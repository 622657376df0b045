//! A shard's alarms.

use super::host_faults::HostStep;
use super::port::{Address, Event};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallyguard_sdk::TICK;

pub enum Alarm {
    Instance(Address, Event),
    /// The script of the program in this slot may go on.
    Script(usize),
    /// The program in this slot may lack a standby.
    Homes(usize),
    Host(HostStep),
}

#[derive(Default)]
pub struct Timers {
    /// By due time, then by arrival.
    alarms: BTreeMap<(Duration, u64), Alarm>,
    arrivals: u64,
    /// Ticks are many and all of one length, so a queue keeps them in order.
    ticks: VecDeque<(Duration, Address)>,
    /// Instances' own alarms. They are kept apart, since the others' map should stay small.
    rings: BTreeMap<(Duration, u64), Address>,
}

impl Timers {
    pub fn set(&mut self, due: Duration, alarm: Alarm) {
        self.arrivals += 1;
        self.alarms.insert((due, self.arrivals), alarm);
    }

    pub fn set_tick(&mut self, now: Duration, address: Address) {
        self.ticks.push_back((now + TICK, address));
    }

    pub fn set_ring(&mut self, due: Duration, address: Address) {
        self.arrivals += 1;
        self.rings.insert((due, self.arrivals), address);
    }

    /// Ticks and rings are left out: nothing is measured by them, so they can wait for the next turn.
    pub fn next_due(&self) -> Option<Duration> {
        self.alarms.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn take_due(&mut self, now: Duration) -> Option<Alarm> {
        if let Some(first) = self.alarms.first_entry().filter(|first| first.key().0 <= now) {
            return Some(first.remove());
        }
        if let Some(first) = self.rings.first_entry().filter(|first| first.key().0 <= now) {
            return Some(Alarm::Instance(first.remove(), Event::Ring));
        }
        let (_, address) = self.ticks.pop_front_if(|tick| tick.0 <= now)?;
        Some(Alarm::Instance(address, Event::Tick))
    }
}
