//! A cell's margin after the loss of a zone, in words.

use tallyguard_protocol::zone_margin::ZoneLayout;

/// The margin, and a warning if there is none.
pub fn lines(layout: &ZoneLayout) -> Vec<String> {
    let (at_once, later) = (layout.margin_at_once(), layout.margin_with_spares());
    let mut lines = vec![format!(
        "after the worst zone's loss, {at_once} more voters may fail at once, and {later} once \
         spares have come in"
    )];
    if later == 0 {
        let zones = layout.zones_for_a_spare().into_iter().map(|zone| format!("zone {zone:?}"));
        let places = Vec::from_iter(zones.chain(["a new zone".into()])).join(" or ");
        let idle = match layout.spares_in_full_zones() {
            seats if seats.is_empty() => String::new(),
            seats => format!("; seats {seats:?} can only replace a voter of their own zone"),
        };
        lines.push(format!(
            "WARNING: a zone's loss and one crash would close the cell; run a spare in {places}{idle}"
        ));
    }
    lines
}
