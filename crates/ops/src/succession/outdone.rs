//! What is known of a successor that the old logs outdo. It is kept on file, since those logs may go
//! off offer.

use crate::cell::Cell;
use crate::files::document::Document;
use crate::records::directory::OUTDONE;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::CellId;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case", tag = "state")]
pub(super) enum Outdone {
    /// Going on from it takes the operator's word.
    Refused,
    /// The same, until the logs that it was planned from bear it out.
    InDoubt,
    /// It is current only so that its logs can show whether it served.
    BeingRead { source: Box<Charter> },
    /// Its own logs have shown that it was never activated.
    NeverServed,
    /// The old logs gave no plan that keeps as much, and the operator has chosen to go on from it.
    Kept,
}

impl Document for Outdone {
    const FORMAT: &'static str = "outdone successor";
}

impl Outdone {
    pub fn of(cell: &Cell, successor: CellId) -> Result<Option<Self>> {
        Self::load_if_there(&path(cell, successor))
    }

    pub fn note(&self, cell: &Cell, successor: CellId) -> Result<()> {
        self.replace(&path(cell, successor))
    }
}

/// Whether `plan` reaches further than `successor` did, or as far with all the logs that it read.
pub(super) fn keeps_as_much(plan: &Charter, successor: &Charter) -> bool {
    let (Some(new), Some(old)) = (&plan.body.recovery, &successor.body.recovery) else {
        return false;
    };
    let [read, needed] = [new, old]
        .map(|it| BTreeSet::from_iter(it.detail.iter().flat_map(|it| &it.tips).map(|it| it.0)));
    (new.chosen.rank(), read.is_superset(&needed)) >= (old.chosen.rank(), true)
}

fn path(cell: &Cell, successor: CellId) -> PathBuf {
    cell.dir.join(format!("{OUTDONE}{successor}.json"))
}
