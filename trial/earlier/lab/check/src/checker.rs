//! Collects a history, then runs every check on each of its volumes.

use crate::history::{Call, Op, Outcome};
use crate::report::{Findings, Kind, Report, Violation};
use crate::volume::{Keys, Volume, entry};
use crate::{counters, fencing, progress, state};
use std::collections::BTreeMap;
use std::io::BufRead;

/// What the recorder knows of the end of its run. The lines themselves cannot say.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// Faults may still have held, so a volume may rightly be down.
    Any,
    /// Every fault was undone, so each volume's last boot must have succeeded.
    Healed,
}

#[derive(Debug, thiserror::Error)]
pub enum BadHistory {
    #[error("line {line}: {reason}")]
    Line { line: u64, reason: String },
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

#[derive(Default)]
pub struct Checker {
    volumes: BTreeMap<String, Volume>,
    keys: Keys,
    lines: u64,
    report: Report,
}

impl Checker {
    /// Reads JSON lines, in any order. Blank lines, CRLF and a byte order mark are fine.
    ///
    /// A history may come in parts. Violations count lines on through them, as `cat` would.
    pub fn read(&mut self, part: impl BufRead) -> Result<(), BadHistory> {
        for (text, line) in part.split(b'\n').zip(1..) {
            let text = text?;
            let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).trim_ascii_end();
            if text.is_empty() {
                self.lines += 1;
                continue;
            }
            let call = serde_json::from_slice(text).map_err(|error| BadHistory::Line {
                line,
                // The parser sees one line at a time, so its own line number would mislead.
                reason: error.to_string().replace(" at line 1 column ", " at column "),
            })?;
            self.add(&call);
        }
        Ok(())
    }

    /// Takes the history's next line.
    pub fn add(&mut self, call: &Call) {
        self.lines += 1;
        self.report.calls += 1;
        *match call.op {
            Op::Boot { .. } => &mut self.report.boots,
            Op::Write { .. } => &mut self.report.writes,
            Op::Read { .. } => &mut self.report.reads,
        } += u64::from(call.outcome == Outcome::Ok);
        entry(&mut self.volumes, &call.volume).add(self.lines, call, &mut self.keys);
    }

    pub fn finish(self, ending: Ending) -> Report {
        let Self { volumes, keys, mut report, .. } = self;
        for (name, mut volume) in volumes {
            volume.sort();
            report.volumes += 1;
            check(&volume, &keys, ending, &mut Findings { volume: &name, report: &mut report });
        }
        if report.boots == 0 {
            let message =
                "no boot succeeded; refusing everything is safe, but shows nothing".into();
            report.add(Violation { kind: Kind::NoProgress, volume: None, line: None, message });
        }
        report
    }
}

fn check(volume: &Volume, keys: &Keys, ending: Ending, findings: &mut Findings) {
    let reigns = volume.reigns();
    fencing::check(volume, &reigns, findings);
    state::check(volume, &reigns, keys, findings);
    counters::check(&reigns, findings);
    findings.report.volumes_down += u64::from(volume.left_down().is_some());
    if ending == Ending::Healed {
        progress::check(volume, &reigns, findings);
    }
}
