//! Every read and boot shows a state that the values written lead to, and never an older one.

use crate::history::Outcome;
use crate::report::{Findings, Kind};
use crate::timeline::Timeline;
use crate::volume::{Boot, Key, Keys, Reign, Span, Tag, Volume, Write};
use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

pub fn check(volume: &Volume, reigns: &[Reign], keys: &Keys, findings: &mut Findings) {
    let mut judge = Judge { volume, keys, findings, writers: OnceCell::new() };
    if let Some(first) = reigns.first() {
        judge.first_boot(first.boot);
    }
    for (at, reign) in reigns.iter().enumerate() {
        let timeline = Timeline::new(reign);
        let settled = judge.reads(reign, &timeline);
        if let Some(next) = reigns.get(at + 1) {
            judge.next_boot(reign, &timeline, settled, next.boot);
        }
    }
}

/// A point that the volume is known to have reached, and the line of the ack or read that says so.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Reached {
    point: usize,
    line: u64,
}

/// A value that a boot or a read showed, and should not have.
struct Sighting {
    span: Span,
    key: Key,
    value: Option<Tag>,
}

struct Judge<'a, 'f> {
    volume: &'a Volume,
    keys: &'a Keys,
    findings: &'a mut Findings<'f>,
    /// Who wrote each value. Only explaining a violation needs it.
    writers: OnceCell<HashMap<(Key, Tag), &'a Write>>,
}

impl<'a> Judge<'a, '_> {
    fn first_boot(&mut self, boot: &Boot) {
        if let Some((&key, _)) = boot.content.first_key_value() {
            let key = self.keys.name(key);
            let message = format!("the volume's first boot is not empty: it shows key {key:?}");
            self.findings.add(Kind::PhantomValue, boot.span.line, message);
        }
    }

    /// Places each read at the earliest point that it can have seen, which leaves the most room
    /// for later calls. Returns the furthest point that any ack or read settled.
    fn reads(&mut self, reign: &Reign, timeline: &Timeline) -> Reached {
        let mut reached = Reached { point: 0, line: reign.boot.span.line };
        let mut results: BinaryHeap<_> = timeline
            .acked()
            .map(|(write, point)| {
                Reverse((write.span.end, Reached { point, line: write.span.line }))
            })
            .collect();
        for read in &reign.instance.reads {
            while let Some(&Reverse((end, result))) = results.peek()
                && end < read.span.start
            {
                reached = reached.max(result);
                results.pop();
            }
            let (span, key, value) = (read.span, read.key, read.value);
            match timeline.find_value(key, value, reached.point, timeline.reach(span.end)) {
                Some(point) if point > reached.point => {
                    results.push(Reverse((span.end, Reached { point, line: span.line })));
                }
                Some(_) => {}
                None => {
                    let sighting = Sighting { span, key, value };
                    self.explain(&sighting, Kind::StaleRead, reign, timeline, reached);
                }
            }
        }
        results.into_iter().map(|Reverse((_, result))| result).fold(reached, Reached::max)
    }

    fn next_boot(&mut self, old: &Reign, timeline: &Timeline, settled: Reached, boot: &Boot) {
        let (span, reach) = (boot.span, timeline.reach(boot.span.end).max(settled.point));
        if timeline.find_state(&boot.content, settled.point, reach).is_some() {
            return;
        }
        let differing = timeline.differing(&boot.content, settled.point).into_iter();
        let impossible = differing
            .map(|key| Sighting { span, key, value: boot.content.get(&key).copied() })
            .find(|seen| timeline.find_value(seen.key, seen.value, settled.point, reach).is_none());
        match impossible {
            Some(sighting) => self.explain(&sighting, Kind::LostWrite, old, timeline, settled),
            None => {
                let message = format!(
                    "the boot shows a write of instance {:?} without one that it took earlier",
                    old.name
                );
                self.findings.add(Kind::ForkedState, span.line, message);
            }
        }
    }

    /// Names what is wrong with a value that `timeline` does not have from `reached` on.
    fn explain(
        &mut self,
        seen: &Sighting,
        too_old: Kind,
        reign: &Reign,
        timeline: &Timeline,
        reached: Reached,
    ) {
        let last_change = timeline.write(timeline.changes(seen.key, reached.point).0);
        let lacks = match last_change {
            Some(write) if write.outcome == Outcome::Ok => {
                format!("lacks the write acked on line {}", write.span.line)
            }
            Some(write) => format!(
                "lacks the write on line {}, which line {} settled as in",
                write.span.line, reached.line
            ),
            None => format!("is older than the boot on line {} showed", reign.boot.span.line),
        };
        let has = |write: &Write, why| format!("has the value of line {}, {why}", write.span.line);
        let (kind, fault) = match seen.value.map(|tag| self.writer(seen.key, tag)) {
            Some(None) => (Kind::PhantomValue, "has a value that no call wrote to it".into()),
            Some(Some(write)) if write.outcome == Outcome::Refused => {
                (Kind::RefusedWriteApplied, has(write, "a write that was refused"))
            }
            Some(Some(write)) if seen.span.precedes(&write.span) => {
                (Kind::PhantomValue, has(write, "a write that had not begun"))
            }
            Some(Some(write)) if write.outcome == Outcome::Unknown && last_change.is_none() => {
                (Kind::RevivedWrite, has(write, "an unacked write that the last boot lacked"))
            }
            _ => (too_old, lacks),
        };
        let message = format!("key {:?} {fault}", self.keys.name(seen.key));
        self.findings.add(kind, seen.span.line, message);
    }

    fn writer(&self, key: Key, tag: Tag) -> Option<&'a Write> {
        let writers = self.writers.get_or_init(|| {
            let writes = self.volume.instances.values().flat_map(|instance| &instance.writes);
            writes.filter_map(|write| Some(((write.key, write.value?), write))).collect()
        });
        writers.get(&(key, tag)).copied()
    }
}
