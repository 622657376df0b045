//! A cordon is a limit of 0 records, so the mesh directory keeps the limit that it replaces.

use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::document::Document;
use crate::{MeshDir, invalid, orders};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::{Action, ListedOrder, Order, OrderRefused};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::status::CellView;

const FILE: &str = "cordon.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CordonNote {
    limit_before: u64,
    /// The cell's identity and its next order number, at that time.
    cell: CellId,
    next_order: u64,
}

impl Document for CordonNote {
    const FORMAT: &'static str = "cordon";
}

/// Gives a `limit` to the cell that has just signed this view.
pub fn set_limit(
    mesh: &MeshDir,
    signer: &Signer,
    (cell, view): (&Cell, &CellView),
    limit: u64,
    timeout: Duration,
) -> Result<()> {
    if limit == 0 && view.takes_volumes() {
        let (limit_before, next_order) = (view.volume_limit, view.next_order);
        CordonNote { limit_before, cell: cell.charter()?.id(), next_order }
            .replace(&cell.dir.join(FILE))?;
    }
    orders::give(mesh, signer, vec![(cell.clone(), Action::VolumeLimit(limit))], timeout).map(drop)
}

/// The limit that a cordoned cell had. It fails unless the cell's list of orders shows that none has changed that.
pub fn limit_before(leader: &mut Leader) -> Result<u64> {
    if FloorLevels::from(&leader.review()?.view).is_leaving(leader.cell().rules()?.lineage()) {
        return Err(OrderRefused::CellIsLeaving.into());
    }
    if let Some(note) = CordonNote::load_if_there(&leader.cell().dir.join(FILE))? {
        let outdates_it = |it: &ListedOrder| {
            let cordon =
                Order { cell: note.cell, sequence: it.sequence, action: Action::VolumeLimit(0) };
            it.sequence >= note.next_order
                && it.kind == Some(OrderKind::VolumeLimit)
                && !matches!(it.outcome, Some(Err(_)))
                && it.hash != cordon.hash()
        };
        let listed = leader.order_history()?.latest;
        let reaches_back = listed.first().is_some_and(|it| it.sequence <= note.next_order);
        if reaches_back && !listed.iter().any(outdates_it) {
            return Ok(note.limit_before);
        }
    }
    Err(invalid!(
        "this mesh directory does not know the limit on records that cell {} had before its cordon; \
         give one with --limit",
        leader.cell().name
    ))
}
