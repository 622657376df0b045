//! Reading a cell's long lists, a signed page at a time. Each shows all that was committed before
//! the reading began.

use crate::cell::Cell;
use crate::orders::Leader;
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, PAGE_ITEMS};
use tallyguard_protocol::event::RecordedEvent;
use tallyguard_protocol::ids::Hash;

pub struct CellEvents {
    /// The oldest first.
    pub events: Vec<RecordedEvent>,
    /// How many the cell has dropped to make room.
    pub dropped: u64,
}

pub fn events(cell: &Cell, timeout: Duration) -> Result<CellEvents> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    let index = leader.review()?.index;
    let (mut events, mut end) = (Vec::<RecordedEvent>::new(), None);
    loop {
        let after = events.last().map_or(0, |recorded| recorded.number);
        let request = AdminRequest::Events { nonce: Hash::random(), after };
        let page = leader.page(&request, index, |reply| match reply {
            AdminReply::Events(page) => Some(page),
            _ => None,
        })?;
        // A flood may add events faster than they are read, so the first page fixes the end.
        let (end, before) = (*end.get_or_insert(page.total), events.len());
        events.extend(page.items.into_iter().filter(|recorded| recorded.number <= end));
        if events.len() - before < PAGE_ITEMS {
            return Ok(CellEvents { dropped: end - events.len() as u64, events });
        }
    }
}
