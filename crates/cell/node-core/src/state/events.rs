//! The cell's bounded record of events.
//!
//! Room is always made at the cost of whoever holds the most, so no machine can push another's
//! events out. Claims have room of their own, since a boot storm is nothing but claims.

use super::invariants::{Checked, ensure};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tallyguard_protocol::event::{Event, EventKind, RecordedEvent};
use tallyguard_protocol::ids::MachineTag;

/// These limits hold for each store.
pub(super) const MAX_EVENTS: usize = 16 << 10;
const MAX_OF_A_MACHINE: usize = 1 << 10;
/// Of one machine's events that have the same volume, kind and reason.
const MAX_ALIKE: usize = 32;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Events {
    last_number: u64,
    claims: Arc<FairStore>,
    incidents: Arc<FairStore>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct FairStore {
    /// The events that count against each machine, the oldest first. A machine with none is left out.
    by_machine: BTreeMap<MachineTag, Arc<Vec<RecordedEvent>>>,
    /// The last is the next to lose an event.
    ranking: BTreeSet<Rank>,
    len: usize,
}

/// How many events a machine holds, and the number of its oldest.
type Rank = (usize, Reverse<u64>, MachineTag);

fn rank_of(machine: MachineTag, held: &[RecordedEvent]) -> Option<Rank> {
    Some((held.len(), Reverse(held.first()?.number), machine))
}

impl Events {
    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    pub(super) fn check(&self) -> Checked {
        self.claims.check(self.last_number).and(self.incidents.check(self.last_number))
    }

    pub fn contains(&self, event: &Event) -> bool {
        let store = if event.kind == EventKind::Claimed { &self.claims } else { &self.incidents };
        let held = store.by_machine.get(&event.machine);
        held.is_some_and(|held| held.iter().rev().any(|recorded| recorded.event == *event))
    }

    pub(super) fn record(&mut self, event: Event) -> RecordedEvent {
        self.last_number += 1;
        let recorded = RecordedEvent { number: self.last_number, event };
        let is_claim = event.kind == EventKind::Claimed;
        let store = if is_claim { &mut self.claims } else { &mut self.incidents };
        Arc::make_mut(store).push(event.machine, recorded);
        recorded
    }

    /// The first `limit` events whose numbers are above `number`, in order.
    pub fn after(&self, number: u64, limit: usize) -> Vec<RecordedEvent> {
        let later = self.claims.after(number).chain(self.incidents.after(number));
        let mut later: Vec<&RecordedEvent> = later.map(|(_, recorded)| recorded).collect();
        if later.len() > limit {
            later.select_nth_unstable_by_key(limit, |recorded| recorded.number);
            later.truncate(limit);
        }
        later.sort_unstable_by_key(|recorded| recorded.number);
        later.into_iter().copied().collect()
    }
}

impl FairStore {
    /// The events whose numbers are above `number`, each with the machine that it counts against.
    pub fn after(&self, number: u64) -> impl Iterator<Item = (MachineTag, &RecordedEvent)> {
        self.by_machine.iter().flat_map(move |(&machine, held)| {
            let first = held.partition_point(|recorded| recorded.number <= number);
            held[first..].iter().map(move |recorded| (machine, recorded))
        })
    }

    pub fn check(&self, last_number: u64) -> Checked {
        let ranks = self.by_machine.iter().map(|(&machine, held)| rank_of(machine, held));
        let is_ranked = ranks.collect::<Option<_>>().as_ref() == Some(&self.ranking);
        let held = || self.by_machine.values().flat_map(|held| held.iter());
        ensure(is_ranked && held().count() == self.len, "events are counted as they are kept")?;
        ensure(held().all(|it| it.number <= last_number), "events are numbered in turn")
    }

    pub fn push(&mut self, counts_against: MachineTag, new: RecordedEvent) {
        let likeness = |event: &Event| (event.volume, event.kind, event.machine);
        let is_alike = |old: &RecordedEvent| likeness(&old.event) == likeness(&new.event);
        self.change(counts_against, |held| {
            let mut alike = held.iter().enumerate().filter(|(_, old)| is_alike(old));
            match alike.next() {
                Some((oldest, _)) if 1 + alike.count() == MAX_ALIKE => drop(held.remove(oldest)),
                _ if held.len() == MAX_OF_A_MACHINE => drop(held.remove(0)),
                _ => {}
            }
            held.push(new);
        });
        if let Some(&(_, _, largest)) = self.ranking.last().filter(|_| self.len > MAX_EVENTS) {
            self.change(largest, |held| {
                held.remove(0);
                held.shrink_to(2 * held.len());
            });
        }
    }

    fn change(&mut self, machine: MachineTag, edit: impl FnOnce(&mut Vec<RecordedEvent>)) {
        let held = Arc::make_mut(self.by_machine.entry(machine).or_default());
        if let Some(before) = rank_of(machine, held) {
            self.ranking.remove(&before);
        }
        self.len -= held.len();
        edit(held);
        self.len += held.len();
        match rank_of(machine, held) {
            Some(after) => drop(self.ranking.insert(after)),
            None => drop(self.by_machine.remove(&machine)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::event::Reason;
    use tallyguard_protocol::ids::{OwnerId, ProgramId, VolumeId};
    use tallyguard_protocol::record::AlarmReason;

    const STALE: EventKind = EventKind::Refused(Reason::Reported(AlarmReason::Stale));

    /// Records an event of a new launch.
    fn add(events: &mut Events, kind: EventKind, machine: usize, volume: usize) -> Event {
        let event = Event {
            kind,
            volume: VolumeId((volume as u128).to_le_bytes()),
            program: ProgramId([0; 8]),
            machine: MachineTag((machine as u64).to_le_bytes()),
            launch: OwnerId(u128::from(events.last_number).to_le_bytes()),
        };
        events.record(event);
        assert!(events.contains(&event));
        event
    }

    fn all(events: &Events) -> Vec<RecordedEvent> {
        events.after(0, usize::MAX)
    }

    #[test]
    fn a_flood_on_one_volume_costs_its_machine_no_other_event() {
        let mut events = Events::default();
        let earlier = [add(&mut events, STALE, 1, 7), add(&mut events, EventKind::Fenced, 1, 8)];
        let flood: Vec<Event> = (0..5_000).map(|_| add(&mut events, STALE, 1, 8)).collect();
        let kept: Vec<Event> = all(&events).iter().map(|recorded| recorded.event).collect();
        assert_eq!(kept, [&earlier, &flood[flood.len() - MAX_ALIKE..]].concat());
    }

    #[test]
    fn flooding_machines_and_a_boot_storm_leave_every_other_machine_its_events() {
        let mut events = Events::default();
        let honest: Vec<Event> = (0..8_000).map(|it| add(&mut events, STALE, it / 4, it)).collect();
        let snapshot = events.clone();
        for volume in 0..40_000 {
            add(&mut events, STALE, 10_000 + volume % 100, volume);
            add(&mut events, EventKind::Claimed, volume % 2_000, volume);
        }
        assert!(honest.iter().all(|event| events.contains(event)));
        assert!(tallyguard_protocol::wire::LOG_ENTRY.encode(&events).len() < 3 << 20);
        assert_eq!((all(&events).len(), all(&snapshot).len()), (2 * MAX_EVENTS, honest.len()));
    }

    #[test]
    fn one_machine_and_any_number_of_machines_stay_within_the_limits() {
        for (machines, limit) in [(1, MAX_OF_A_MACHINE), (usize::MAX, MAX_EVENTS)] {
            let (mut events, added) = (Events::default(), limit + 500);
            for it in 0..added {
                add(&mut events, STALE, it % machines, it);
            }
            let numbers: Vec<u64> = all(&events).iter().map(|recorded| recorded.number).collect();
            assert_eq!(numbers, Vec::from_iter(501..=added as u64), "the newest are kept");
            assert_eq!(events.incidents.by_machine.len(), machines.min(limit));
        }
    }

    #[test]
    fn pages_give_every_event_once_and_in_order() {
        let mut events = Events::default();
        for it in 0..1_000 {
            add(&mut events, [STALE, EventKind::Claimed][it % 3 % 2], it % 7, it);
        }
        let mut paged: Vec<RecordedEvent> = Vec::new();
        while let page @ [_, ..] = &events.after(paged.last().map_or(0, |it| it.number), 64)[..] {
            paged.extend(page);
        }
        assert!(paged.iter().map(|recorded| recorded.number).eq(1..=1_000));
    }
}
