//! Reading a cell's long lists, a signed page at a time. Each shows all that was committed before
//! the reading began.

use crate::asking::leader::{Leader, check_level};
use crate::cell::Cell;
use anyhow::Result;
use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;
use tallyguard_protocol::admin::{
    AdminReply, AdminRequest, ListedState, ListedVolume, PAGE_ITEMS, Review,
};
use tallyguard_protocol::census::ReleaseCount;
use tallyguard_protocol::event::DetailedEvent;
use tallyguard_protocol::ids::{Hash, VolumeId};

/// A node rests after each page, so a long list asks the members in turn. A short one does not,
/// since it would gain less than it could lose by waiting for a node that is frozen.
const PAGES_FROM_ONE_NODE: usize = 32;
const PAGES_AHEAD: usize = 32;

pub struct CellEvents {
    /// The oldest first.
    pub events: Vec<DetailedEvent>,
    /// How many the cell has dropped to make room.
    pub dropped: u64,
}

pub fn events(cell: &Cell, review: &Review, timeout: Duration) -> Result<CellEvents> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    let (mut events, mut end) = (Vec::<DetailedEvent>::new(), None);
    loop {
        let after = events.last().map_or(0, |event| event.recorded.number);
        let (total, items) = page_of_events(&mut leader, review, after)?;
        // A flood may add events faster than they are read, so the first page fixes the end.
        let (end, before) = (*end.get_or_insert(total), events.len());
        events.extend(items.into_iter().filter(|event| event.recorded.number <= end));
        if events.len() - before < PAGE_ITEMS {
            return Ok(CellEvents { dropped: end - events.len() as u64, events });
        }
    }
}

/// How many events there have been, and the first of those above `after`.
fn page_of_events(
    leader: &mut Leader,
    review: &Review,
    after: u64,
) -> Result<(u64, Vec<DetailedEvent>)> {
    check_level(&review.view)?;
    let request = AdminRequest::DetailedEvents { nonce: Hash::random(), after };
    let page = leader.page(&request, review.index, |reply| match reply {
        AdminReply::DetailedEvents(page) => Some(page),
        _ => None,
    })?;
    Ok((page.total, page.items))
}

/// How many live volumes each release has, at `review` or later.
pub fn releases(cell: &Cell, review: &Review, timeout: Duration) -> Result<Vec<ReleaseCount>> {
    if review.view.level >= 5
        && let census = Leader::of(cell.clone(), timeout)?.census(review.index)?
        && census.items.len() < PAGE_ITEMS
    {
        return Ok(census.items);
    }
    let (mut pages, mut counts) = (VolumePages::after(cell, review, timeout)?, BTreeMap::new());
    while let Some(page) = pages.next_page()? {
        for listed in page {
            if let ListedState::Live { security_version } = listed.state {
                let has_booted = listed.machine.is_some() || security_version > 0;
                let release = (listed.program, has_booted.then_some(security_version));
                *counts.entry(release).or_default() += 1;
            }
        }
    }
    let count = |((program, security_version), volumes)| ReleaseCount {
        program,
        security_version,
        volumes,
    };
    Ok(counts.into_iter().map(count).collect())
}

/// A cell's volumes, in an order that their ids fix. One that is created meanwhile may be missed.
pub struct VolumePages {
    leader: Leader,
    index: u64,
    after: Option<VolumeId>,
    pages_read: usize,
    has_ended: bool,
}

impl VolumePages {
    pub fn open(cell: &Cell, after: Option<VolumeId>, timeout: Duration) -> Result<Self> {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        Ok(Self { index: leader.review()?.index, leader, after, pages_read: 0, has_ended: false })
    }

    /// All of them, at `review` or later. It asks nothing until a page is read.
    pub fn after(cell: &Cell, review: &Review, timeout: Duration) -> Result<Self> {
        let leader = Leader::of(cell.clone(), timeout)?;
        Ok(Self { index: review.index, leader, after: None, pages_read: 0, has_ended: false })
    }

    /// Leaves out the volumes up to this one.
    pub fn skipping_to(self, after: Option<VolumeId>) -> Self {
        Self { after, ..self }
    }

    /// Reads on a thread of its own, so that several cells can be read at once. The pages end with
    /// the first error, or once they have had more than `wanted` volumes.
    pub fn read_ahead(mut self, wanted: usize) -> mpsc::Receiver<Result<Vec<ListedVolume>>> {
        let (sender, pages) = mpsc::sync_channel(PAGES_AHEAD);
        std::thread::spawn(move || {
            let read = std::iter::from_fn(|| self.next_page().transpose());
            for page in read.take(wanted / PAGE_ITEMS + 1) {
                let has_failed = page.is_err();
                if sender.send(page).is_err() || has_failed {
                    break;
                }
            }
        });
        pages
    }

    /// None after the last page, which may be empty.
    pub fn next_page(&mut self) -> Result<Option<Vec<ListedVolume>>> {
        if self.has_ended {
            return Ok(None);
        }
        let request = AdminRequest::Volumes { nonce: Hash::random(), after: self.after };
        let page = self.leader.page(&request, self.index, |reply| match reply {
            AdminReply::Volumes(page) => Some(page),
            _ => None,
        })?;
        self.pages_read += 1;
        if self.pages_read >= PAGES_FROM_ONE_NODE {
            self.leader.turn_to_next_seat();
        }
        self.after = page.items.last().map(|listed| listed.volume);
        self.has_ended = page.items.len() < PAGE_ITEMS;
        Ok(Some(page.items))
    }
}
