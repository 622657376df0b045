//! Writes the cell's events to the log, on a thread of its own and at a rate that each machine has
//! to itself. So a flooding host fills no disk, and crowds out no other host's lines.

use crate::threads::spawn;
use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};
use tallyguard_protocol::event::{Event, EventKind, RecordedEvent};
use tallyguard_protocol::ids::MachineTag;

const PERIOD: Duration = Duration::from_secs(10);
/// In each period, for a machine's claims and again for its other events.
const MAX_LINES: u64 = 100;
const MAX_WAITING_BATCHES: usize = 256;

pub struct EventLog(SyncSender<Vec<RecordedEvent>>);

impl EventLog {
    pub fn start() -> io::Result<Self> {
        let (batches, waiting) = mpsc::sync_channel(MAX_WAITING_BATCHES);
        spawn("events", move || while write_for_a_period(&waiting) {})?;
        Ok(Self(batches))
    }

    pub fn write(&self, events: Vec<RecordedEvent>) {
        let lines = events.len() as u64;
        if self.0.try_send(events).is_err() {
            tallyguard_serve::logging::lost_lines().inc_by(lines);
        }
    }
}

/// False once the node has gone.
fn write_for_a_period(waiting: &Receiver<Vec<RecordedEvent>>) -> bool {
    let (end, mut quotas) = (Instant::now() + PERIOD, LineCounts::default());
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        match waiting.recv_timeout(left) {
            Ok(batch) => batch.iter().filter(|it| quotas.admit(&it.event)).for_each(write_line),
            Err(RecvTimeoutError::Timeout) => break,
            Err(RecvTimeoutError::Disconnected) => return false,
        }
    }
    for (machine, events) in quotas.excesses() {
        tracing::warn!(%machine, events, "a machine had more events than are logged");
    }
    true
}

fn write_line(&RecordedEvent { number, event }: &RecordedEvent) {
    let Event { volume, program, machine, launch, .. } = event;
    let (kind, reason) = (event.kind.as_str(), event.kind.reason());
    // A level must be a constant.
    macro_rules! line_at {
        ($level:ident, $message:literal) => {
            tracing::$level!(number, kind, reason, %volume, %program, %machine, %launch, $message)
        };
    }
    match event.kind {
        EventKind::Claimed => line_at!(info, "a program claimed its volume"),
        EventKind::Interrupted => line_at!(info, "a program stopped the owner of its volume"),
        EventKind::Fenced => line_at!(warn, "an instance was fenced"),
        EventKind::Refused(_) => line_at!(warn, "a program was refused"),
    }
}

/// How many events each machine has had in this period, its claims apart from the rest.
#[derive(Default)]
struct LineCounts(BTreeMap<(MachineTag, bool), u64>);

impl LineCounts {
    fn admit(&mut self, event: &Event) -> bool {
        let count = self.0.entry((event.machine, event.kind == EventKind::Claimed)).or_default();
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
        let event = |kind, machine| Event {
            kind,
            volume: VolumeId([0; 16]),
            program: ProgramId([0; 8]),
            machine: MachineTag([machine; 8]),
            launch: OwnerId([0; 16]),
        };
        let mut quotas = LineCounts::default();
        let logged = (0..1_000).filter(|_| quotas.admit(&event(EventKind::Claimed, 1))).count();
        assert_eq!(logged as u64, MAX_LINES);
        assert!(quotas.admit(&event(EventKind::Fenced, 1)));
        assert!(quotas.admit(&event(EventKind::Claimed, 2)));
        assert!(quotas.excesses().eq([(MachineTag([1; 8]), 1_000 - MAX_LINES)]));
    }
}
