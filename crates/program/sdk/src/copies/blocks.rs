//! Reads of segments' blocks. Each goes to one store, and to the next if that is slow or wrong.
//!
//! A store that has just started, or is mending, gives nothing for now. So a read goes round the stores once a tick
//! until its reader gives up, and only then is the block called damaged.

use super::links::{BlockTicket, CopiesOutput, GroupLinks, LinkUse, StoreLinkId, StoreSet};
use super::range::RangeRead;
use crate::disk::FileName;
use bytes::Bytes;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::planted::Bug;

/// A longer answer would hold up the receipts behind it.
const MOST_ON_THE_MAIN_LINK: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct BlockReads {
    reads: BTreeMap<BlockTicket, WantedBlock>,
    next_ticket: u64,
    /// Each has been overtaken in a read, and has not had a moment with none to answer since.
    slow: StoreSet,
}

struct WantedBlock {
    file: FileName,
    range: Range<u64>,
    hash: Hash,
    attempts: SmallVec<[RangeRead; 1]>,
    /// These have given wrong bytes or too few: in this round, and ever.
    failed: StoreSet,
    suspected: StoreSet,
}

impl BlockReads {
    pub fn start(
        &mut self,
        file: FileName,
        range: Range<u64>,
        hash: Hash,
        links: &mut GroupLinks,
    ) -> BlockTicket {
        let ticket = BlockTicket(self.next_ticket);
        self.next_ticket += 1;
        let (attempts, failed, suspected) = Default::default();
        self.reads.insert(ticket, WantedBlock { file, range, hash, attempts, failed, suspected });
        self.hedge(ticket, links);
        ticket
    }

    pub fn hedge(&mut self, ticket: BlockTicket, links: &mut GroupLinks) {
        if let Some(block) = self.reads.get_mut(&ticket) {
            block.ask_another(self.slow, links);
        }
    }

    pub fn give_up(&mut self, ticket: BlockTicket, links: &GroupLinks) -> io::Error {
        match self.reads.remove(&ticket) {
            Some(block) if links.all().without(block.suspected).is_empty() => {
                let why = "no store of the volume's group has a sound copy of the block";
                io::Error::new(io::ErrorKind::InvalidData, why)
            }
            _ => no_store_answered(),
        }
    }

    pub fn link_down(&mut self, link: StoreLinkId) {
        for block in self.reads.values_mut() {
            block.attempts.retain(|it| it.link != link);
            block.suspected.set(link.store, false);
        }
    }

    /// A store that failed may have mended the file since.
    pub fn tick(&mut self) {
        self.reads.values_mut().for_each(|block| block.failed = StoreSet::default());
    }

    pub fn hear_bytes(
        &mut self,
        link: StoreLinkId,
        id: u64,
        bytes: &mut Bytes,
        links: &mut GroupLinks,
    ) {
        if links.unanswered_reads(link.store) == 0 {
            self.slow.set(link.store, false);
        }
        let attempts = self.reads.values_mut().flat_map(|block| &mut block.attempts);
        attempts.filter(|it| it.link == link).for_each(|it| it.hear(id, bytes, links));
    }

    pub fn drive(&mut self, links: &mut GroupLinks) {
        let slow = &mut self.slow;
        self.reads.retain(|&ticket, block| {
            let Some(bytes) = block.drive(slow, links) else { return true };
            links.outputs.push_back(CopiesOutput::Block(ticket, Ok(bytes)));
            false
        });
    }

    pub fn end_all(&mut self, links: &mut GroupLinks) {
        for ticket in std::mem::take(&mut self.reads).into_keys() {
            links.outputs.push_back(CopiesOutput::Block(ticket, Err(no_store_answered())));
        }
    }
}

fn no_store_answered() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "no store gave the block in time")
}

impl WantedBlock {
    fn ask_another(&mut self, slow: StoreSet, links: &mut GroupLinks) {
        let asked = self.attempts.iter().map(|attempt| attempt.link.store).collect();
        let cost = |&store: &u8| {
            let member = links.member(store);
            let is_slow = slow.contains(store) && links.unanswered_reads(store) > 0;
            (!member.is_holder, is_slow, !member.is_local, links.unanswered_reads(store))
        };
        let unasked = links.linked().without(asked).without(self.failed);
        let Some(store) = unasked.iter().min_by_key(cost) else { return };
        let is_large = self.range.end - self.range.start > MOST_ON_THE_MAIN_LINK;
        let purpose = if is_large { LinkUse::Bulk } else { LinkUse::Main };
        links.need(store, purpose);
        let link = links.link(store, purpose).or(links.link(store, LinkUse::Main));
        let start = |link| RangeRead::start(link, self.file, self.range.clone(), links);
        self.attempts.extend(link.map(start));
    }

    fn drive(&mut self, slow: &mut StoreSet, links: &mut GroupLinks) -> Option<Vec<u8>> {
        while let Some(at) = self.attempts.iter().position(RangeRead::has_ended) {
            let attempt = self.attempts.remove(at);
            let link = attempt.link;
            let is_right = |bytes: &Vec<u8>| {
                blake3::hash(bytes) == self.hash.0 || Bug::BlockIsNotHashed.is_planted()
            };
            if let Some(bytes) = attempt.into_bytes().filter(is_right) {
                self.attempts[..at].iter().for_each(|it| slow.set(it.link.store, true));
                return Some(bytes);
            }
            self.failed.set(link.store, true);
            if links.member(link.store).is_holder && !self.suspected.contains(link.store) {
                links.suspect(link, self.file);
            }
            self.suspected.set(link.store, true);
            self.ask_another(*slow, links);
        }
        if self.attempts.is_empty() {
            self.ask_another(*slow, links);
        }
        None
    }
}
