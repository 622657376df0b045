//! Writes the cell's events to the log, on a thread of its own and at a rate that each machine has
//! to itself. So a flooding host fills no disk, and crowds out no other host's lines.

use crate::threads::spawn;
use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};
use tallyguard_protocol::event::{DetailedEvent, Event, EventKind, RecordedEvent};
use tallyguard_protocol::ids::MachineTag;
use tracing::field::display;

const PERIOD: Duration = Duration::from_secs(10);
/// In each period, for each [`Quota`].
const MAX_LINES: u64 = 100;
const MAX_WAITING_BATCHES: usize = 256;

pub struct EventLog(SyncSender<Vec<DetailedEvent>>);

impl EventLog {
    pub fn start() -> io::Result<Self> {
        let (batches, waiting) = mpsc::sync_channel(MAX_WAITING_BATCHES);
        spawn("events", move || while write_for_a_period(&waiting) {})?;
        Ok(Self(batches))
    }

    pub fn write(&self, events: Vec<DetailedEvent>) {
        let lines = events.len() as u64;
        if self.0.try_send(events).is_err() {
            tallyguard_daemon::logging::lost_lines().inc_by(lines);
        }
    }
}

/// False once the node has gone.
fn write_for_a_period(waiting: &Receiver<Vec<DetailedEvent>>) -> bool {
    let (end, mut quotas) = (Instant::now() + PERIOD, LineCounts::default());
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        match waiting.recv_timeout(left) {
            Ok(batch) => batch.iter().filter(|it| quotas.admit(it)).for_each(write_line),
            Err(RecvTimeoutError::Timeout) => break,
            Err(RecvTimeoutError::Disconnected) => return false,
        }
    }
    for (machine, events) in quotas.excesses() {
        tracing::warn!(%machine, events, "a machine had more events than are logged");
    }
    true
}

fn write_line(&DetailedEvent { recorded, taken_from, .. }: &DetailedEvent) {
    let (RecordedEvent { number, event }, taken_from) = (recorded, taken_from.map(display));
    let Event { volume, program, machine, launch, .. } = event;
    let (kind, reason) = (event.kind.as_str(), event.kind.reason());
    // A level must be a constant.
    macro_rules! line_at {
        ($level:ident, $message:literal) => {
            tracing::$level!(number, kind, reason, %volume, %program, %machine, %launch, taken_from, $message)
        };
    }
    match event.kind {
        EventKind::Claimed if taken_from.is_some() => {
            line_at!(warn, "a program claimed a volume that ran on another machine")
        }
        EventKind::Claimed => line_at!(info, "a program claimed its volume"),
        EventKind::Interrupted => line_at!(info, "a program stopped the owner of its volume"),
        EventKind::Fenced => line_at!(warn, "an instance was fenced"),
        EventKind::Refused(_) => line_at!(warn, "a program was refused"),
    }
}

/// Each machine has one of each.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Quota {
    Claims,
    Incidents,
    /// Takeovers of its volumes. The machine that takes one over cannot have used this up.
    Losses,
}

/// How many events each quota has had in this period.
#[derive(Default)]
struct LineCounts(BTreeMap<(MachineTag, Quota), u64>);

impl LineCounts {
    fn admit(&mut self, detailed: &DetailedEvent) -> bool {
        let Event { kind, machine, .. } = detailed.recorded.event;
        let quota = match (detailed.taken_from, kind) {
            (Some(loser), _) => (loser, Quota::Losses),
            (None, EventKind::Claimed) => (machine, Quota::Claims),
            (None, _) => (machine, Quota::Incidents),
        };
        let count = self.0.entry(quota).or_default();
        *count += 1;
        *count <= MAX_LINES
    }

    fn excesses(self) -> impl Iterator<Item = (MachineTag, u64)> {
        let over = self.0.into_iter().filter(|&(_, count)| count > MAX_LINES);
        over.map(|((machine, _), count)| (machine, count - MAX_LINES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::{OwnerId, ProgramId, VolumeId};

    #[test]
    fn a_flood_of_claims_uses_up_no_other_quota_and_is_counted() {
        let plain = |kind, machine| Event {
            kind,
            volume: VolumeId([0; 16]),
            program: ProgramId([0; 8]),
            machine: MachineTag([machine; 8]),
            launch: OwnerId([0; 16]),
        };
        let event = |kind, machine| RecordedEvent { number: 1, event: plain(kind, machine) }.into();
        let mut quotas = LineCounts::default();
        let logged = (0..1_000).filter(|_| quotas.admit(&event(EventKind::Claimed, 1))).count();
        assert_eq!(logged as u64, MAX_LINES);
        assert!(quotas.admit(&event(EventKind::Fenced, 1)));
        assert!(quotas.admit(&event(EventKind::Claimed, 2)));
        let taken_from = Some(MachineTag([2; 8]));
        assert!(quotas.admit(&DetailedEvent { taken_from, ..event(EventKind::Claimed, 1) }));
        assert!(quotas.excesses().eq([(MachineTag([1; 8]), 1_000 - MAX_LINES)]));
    }
}
