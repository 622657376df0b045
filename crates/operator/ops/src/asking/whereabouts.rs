//! Reading where each of a cell's volumes is, as pages that can be checked again later.

use crate::asking::leader::Leader;
use crate::cell::Cell;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Page};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::ids::{CellId, Hash, VolumeId};
use tallyguard_protocol::transfer::FromCell;

/// A node serves no write while it fills a page.
const PAGE: u16 = 512;

type Row = (VolumeId, Whereabouts);

/// All of one cell's records. One that was created during the reading may be missing.
#[derive(Serialize, Deserialize)]
pub(crate) struct SignedRows {
    nonce: Hash,
    most: u16,
    pages: Vec<FromCell<Page<Row>>>,
}

impl SignedRows {
    /// From members that have applied the entry at `index`. The cell must be at level 5.
    pub fn read(cell: &Cell, index: u64, timeout: Duration) -> Result<Self> {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        let mut read = Self { nonce: Hash::random(), most: PAGE, pages: Vec::new() };
        while let Some(request) = read.request_for(read.pages.len()) {
            read.pages.push(leader.signed_page(&request, index, |reply| match reply {
                AdminReply::Whereabouts(page) => Some(page),
                _ => None,
            })?);
        }
        Ok(read)
    }

    /// None if the page before that one was the last.
    fn request_for(&self, page: usize) -> Option<AdminRequest> {
        let after = match self.pages[..page].last().map(|it| &it.statement.unverified().items) {
            Some(items) if items.len() < self.most.into() => return None,
            items => items.and_then(|items| items.last()).map(|&(volume, _)| volume),
        };
        Some(AdminRequest::Whereabouts { nonce: self.nonce, after, most: self.most })
    }

    /// Whether `cell` signed every page, at `index` or later, and none is missing.
    pub fn are_whole(&self, authority: &Authority, cell: CellId, index: u64) -> bool {
        let is_in_place = |(at, page): (usize, &FromCell<Page<Row>>)| {
            let asked = self.request_for(at).map(|request| request.hash());
            page.verify(authority).is_ok_and(|(signer, page)| {
                signer.id() == cell && page.index >= index && Some(page.request) == asked
            })
        };
        self.pages.iter().enumerate().all(is_in_place)
            && self.request_for(self.pages.len()).is_none()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.pages.iter().flat_map(|page| page.statement.unverified().items.iter().copied())
    }
}
