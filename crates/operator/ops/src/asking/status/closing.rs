//! A view shows a floor before it holds for every write, and a node's own view is its host's word.

use super::survey::signed_review;
use crate::asking::inquiry::AnySeat;
use crate::asking::latest::SLOW_LINK;
use crate::asking::seat_line::SeatLine;
use crate::cell::Cell;
use crate::records::floor_advice::shut_out_by;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, CLOSED_FLOORS_FROM_LEVEL};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{CellId, Hash};
use tallyguard_protocol::status::CellView;

/// Whether `view` has floors, and says that its cell is too old to sign for them in any other way.
pub(super) fn needs_a_review(view: &CellView) -> bool {
    view.level < CLOSED_FLOORS_FROM_LEVEL && FloorLevels::from(view) != FloorLevels::default()
}

/// A warning for each floor or revocation in `view` that the identity `id` has not signed as closed.
pub(super) fn unproved_floors(cell: &Cell, id: CellId, view: &CellView) -> Vec<String> {
    let shown = FloorLevels::from(view);
    if shown == FloorLevels::default() {
        return Vec::new();
    }
    let closed = closed_floors(cell, id, 0).and_then(|closed| match closed.cover(&shown) {
        true => Some(closed),
        // That member may lag.
        false => closed_floors(cell, id, signed_review(cell, id)?.index),
    });
    let warning =
        |floor: &_| format!("the cell has yet to sign that it shuts out {}", shut_out_by(floor));
    closed.unwrap_or_default().orders_to_reach(&shown).iter().map(warning).collect()
}

fn closed_floors(cell: &Cell, id: CellId, index: u64) -> Option<FloorLevels> {
    let request = AdminRequest::ClosedFloors { nonce: Hash::random() };
    let floors = |reply: &AdminReply| {
        let AdminReply::ClosedFloors(signed) = reply else { return None };
        let (signer, page) = signed.verify(&cell.authority).ok()?;
        let is_its = signer.id() == id && page.request == request.hash() && page.index >= index;
        page.items.first().filter(|_| is_its).cloned()
    };
    let mut seats = AnySeat::new(cell.seats.iter().map(SeatLine::open).collect());
    seats.ask(&request, SLOW_LINK, || true, floors).ok()
}
