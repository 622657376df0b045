//! The silent seats that the operator has been told of, since the holders confirmed a plan.
//!
//! A note is no verdict on a seat, and stops nothing. No merge takes it, since it tells only what
//! was shown here.

use crate::cell::Cell;
use crate::files::document::Document;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tallyguard_protocol::ids::{CellId, SeatId};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShownSilence {
    plan: CellId,
    seats: BTreeSet<SeatId>,
}

impl Document for ShownSilence {
    const FORMAT: &'static str = "silent seats that were shown";
}

/// Notes that just these `seats` are being shown. Returns whether the last run showed each of them.
pub(crate) fn show(cell: &Cell, plan: CellId, seats: &[SeatId]) -> Result<bool> {
    let path = cell.dir.join("silent-seats.json");
    let now = ShownSilence { plan, seats: seats.iter().copied().collect() };
    let last = ShownSilence::load_if_there(&path)?.filter(|last| last.plan == plan);
    let shown = last.map(|last| last.seats).unwrap_or_default();
    if shown != now.seats {
        now.replace(&path)?;
    }
    Ok(now.seats.is_subset(&shown))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_of_release_0_7_is_read() {
        let body = serde_json::json!({"plan": "07".repeat(32), "seats": [3]});
        let note = serde_json::json!({"format": "silent seats that were shown", "version": 1, "body": body});
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, note.to_string()).unwrap();
        assert_eq!(ShownSilence::load(file.path()).unwrap().seats, [3].into());
    }
}
