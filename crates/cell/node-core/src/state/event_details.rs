//! What level 3 keeps beside the record of events: the takeovers, and when each event happened.
//!
//! A machine can push its own events out of the record. So a takeover is kept a second time, and
//! there it counts against the machine that lost the volume. Only further takeovers from that same
//! machine displace it, and each of those names its author too.

use super::State;
use super::events::{FairStore, MAX_EVENTS};
use super::invariants::{Checked, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tallyguard_protocol::event::{DetailedEvent, Event, EventKind, UnixTime};
use tallyguard_protocol::ids::MachineTag;

/// More than the three stores' events can need, so that pruning the stamps is rare.
const MAX_STAMPS: usize = 4 * MAX_EVENTS;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct EventDetails {
    takeovers: Arc<FairStore>,
    /// Each gives the time, if that is known, of the events after the stamp before it, up to its
    /// own number.
    stamps: Arc<Vec<(u64, Option<UnixTime>)>>,
}

impl EventDetails {
    pub fn check(&self, last_number: u64) -> Checked {
        let stamped = self.stamps.iter().map(|&(through, _)| through);
        ensure(stamped.chain([last_number]).is_sorted(), "events are stamped in turn")?;
        self.takeovers.check(last_number)
    }

    fn stamp_of(&self, number: u64) -> usize {
        self.stamps.partition_point(|&(through, _)| through < number)
    }

    fn is_stamped(&self, number: u64) -> bool {
        number == 0 || self.stamp_of(number) < self.stamps.len()
    }
}

impl State {
    /// `last_claimant` is where the volume was claimed before a claim or an interruption.
    ///
    /// None if it is on record already, as after a report that was resent, hedged or replayed.
    pub(super) fn record_event(
        &mut self,
        event: Event,
        last_claimant: Option<MachineTag>,
    ) -> Option<DetailedEvent> {
        // These come only of commands that took effect, and a launch that has lost its claim to a
        // recovery or an interruption may claim again. Release 0.2 drops the second event.
        let took_effect = matches!(event.kind, EventKind::Claimed | EventKind::Interrupted);
        if !(took_effect && self.level_3.is_some()) && self.events.contains(&event) {
            return None;
        }
        let recorded = self.events.record(event);
        let taken_from = last_claimant.filter(|&machine| machine != event.machine);
        if let (Some(added), Some(loser)) = (&mut self.level_3, taken_from) {
            Arc::make_mut(&mut added.event_details.takeovers).push(loser, recorded);
        }
        Some(DetailedEvent { recorded, taken_from, time: None })
    }

    pub fn has_unstamped_events(&self) -> bool {
        let last = self.events.last_number();
        self.level_3.as_ref().is_some_and(|added| !added.event_details.is_stamped(last))
    }

    /// Gives every event that has no stamp this time.
    pub(super) fn stamp_events(&mut self, time: Option<UnixTime>) {
        if !self.has_unstamped_events() {
            return;
        }
        let Some(details) = self.level_3.as_mut().map(|it| &mut it.event_details) else { return };
        Arc::make_mut(&mut details.stamps).push((self.events.last_number(), time));
        if details.stamps.len() > MAX_STAMPS {
            let kept = self.events.after(0, usize::MAX);
            let kept = kept.iter().chain(details.takeovers.after(0).map(|(_, it)| it));
            let mut needed: Vec<usize> = kept.map(|it| details.stamp_of(it.number)).collect();
            needed.sort_unstable();
            needed.dedup();
            details.stamps = Arc::new(needed.into_iter().map(|at| details.stamps[at]).collect());
        }
    }

    /// The first `limit` events above `number`, in order. One that awaits its stamp is as of `now`.
    pub fn detailed_events(
        &self,
        number: u64,
        limit: usize,
        now: Option<UnixTime>,
    ) -> Vec<DetailedEvent> {
        let plain = self.events.after(number, limit).into_iter().map(DetailedEvent::from);
        let Some(added) = &self.level_3 else { return plain.collect() };
        let details = &added.event_details;
        let mut events = BTreeMap::from_iter(plain.map(|it| (it.recorded.number, it)));
        events.extend(details.takeovers.after(number).map(|(loser, &recorded)| {
            (recorded.number, DetailedEvent { taken_from: Some(loser), ..recorded.into() })
        }));
        let timed = |(number, event)| {
            let stamp = details.stamps.get(details.stamp_of(number));
            DetailedEvent { time: stamp.map_or(now, |&(_, time)| time), ..event }
        };
        events.into_iter().take(limit).map(timed).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::event::EventKind;
    use tallyguard_protocol::ids::{OwnerId, ProgramId, VolumeId};

    fn machine(number: u64) -> MachineTag {
        MachineTag(number.to_le_bytes())
    }

    fn add(state: &mut State, kind: EventKind, volume: u64, by: u64, from: u64) -> u64 {
        let event = Event {
            kind,
            volume: VolumeId(u128::from(volume).to_le_bytes()),
            program: ProgramId([0; 8]),
            machine: machine(by),
            launch: OwnerId(u128::from(state.events.last_number()).to_le_bytes()),
        };
        state.record_event(event, Some(machine(from))).unwrap().recorded.number
    }

    #[test]
    fn nothing_that_a_host_and_its_accomplices_do_among_themselves_erases_its_takeover() {
        let mut state = State::blank_at(3);
        let kinds = [EventKind::Interrupted, EventKind::Claimed];
        let takeover = kinds.map(|kind| add(&mut state, kind, 0, 1, 99));
        for round in 0..60_000 {
            let (kind, accomplice) = (kinds[round as usize % 2], 2 + round % 41);
            add(&mut state, kind, round % 3 / 2 * round, 1, 1);
            add(&mut state, kind, round, 1, accomplice);
        }
        let kept = state.detailed_events(0, 2, None);
        let named =
            |it: &DetailedEvent| (it.recorded.number, it.recorded.event.machine, it.taken_from);
        let expected = takeover.map(|number| (number, machine(1), Some(machine(99))));
        assert_eq!(Vec::from_iter(kept.iter().map(named)), expected);
    }

    #[test]
    fn a_launchs_second_claim_is_recorded_from_level_3_on_and_its_second_report_never() {
        for (level, kind, is_recorded) in [
            (3, EventKind::Claimed, true),
            (3, EventKind::Interrupted, true),
            (3, EventKind::Fenced, false),
            (2, EventKind::Claimed, false),
        ] {
            let mut state = State::blank_at(level);
            add(&mut state, kind, 0, 1, 1);
            let again = state.events.after(0, 1)[0].event;
            assert_eq!(state.record_event(again, None).is_some(), is_recorded, "{level} {kind:?}");
        }
    }

    #[test]
    fn pages_give_each_event_once_whichever_stores_hold_it() {
        let mut state = State::blank_at(3);
        for round in 0..3_000 {
            add(&mut state, EventKind::Claimed, round, 1, round % 3);
        }
        let mut paged: Vec<DetailedEvent> = Vec::new();
        while let page @ [_, ..] =
            &state.detailed_events(paged.last().map_or(0, |it| it.recorded.number), 64, None)[..]
        {
            paged.extend(page);
        }
        let is_kept = |&number: &u64| number > 3_000 - 1_024 || (number - 1) % 3 != 1;
        assert!(paged.iter().map(|it| it.recorded.number).eq((1..=3_000).filter(is_kept)));
    }

    #[test]
    fn an_event_keeps_its_time_while_the_stamps_stay_bounded() {
        let mut state = State::blank_at(2);
        add(&mut state, EventKind::Fenced, 0, 7, 7);
        state.raise_level(3);
        add(&mut state, EventKind::Fenced, 1, 7, 7);
        state.stamp_events(Some(2));
        for time in 3..2 * MAX_STAMPS as u32 {
            add(&mut state, EventKind::Fenced, 0, 1, 1);
            state.stamp_events(Some(time));
        }
        add(&mut state, EventKind::Fenced, 0, 1, 1);
        assert!(state.level_3.as_ref().unwrap().event_details.stamps.len() <= MAX_STAMPS);
        let events = state.detailed_events(0, usize::MAX, Some(2 * MAX_STAMPS as u32));
        assert_eq!((events[0].time, events.len()), (None, 2 + 32));
        assert!(events[1..].iter().all(|it| it.time == Some(it.recorded.number as u32)));
    }
}
