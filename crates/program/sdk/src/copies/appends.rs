//! Sends each append to every holder, and says when enough of them have it.
//!
//! | The append ends | It is answered once |
//! |---|---|
//! | A record | Two zones have given receipts for that record's digest |
//! | A large file | Every holder that keeps up has filed it. Two zones do after a second, or at once if a write waits. |
//! | A small checkpoint | Two zones have filed it. It shares the records' link, so no holder gets it later than its record. |
//! | Nothing | Two zones have taken it |
//!
//! A store's word counts only while the link that it came on lasts, since the store may then have lost its disk.
//! And a finished file is kept until a record that lists it has its receipts. No store mends an unlisted file,
//! so two zones could lose it one after the other, and no record would ever get a receipt again.
//! The same goes for the proof of an ack, which is past the head, and which the next record follows.

use super::links::{CopiesOutput, GroupLinks, LinkUse, StoreLinkId, StoreSet};
use super::send_queue::weight_of;
use crate::disk::{DiskReply, Ends, FileKind, FileName, Lane};
use crate::instance::StoresWord;
use bytes::Bytes;
use smallvec::SmallVec;
use tallyguard_copies::{Completes, FilePiece, FromStore};
use tallyguard_layout::block::HEADER_LEN;
use tallyguard_layout::{Clear, Inventory};
use tallyguard_protocol::planted::{Bug, Size};

/// A link is dropped once it lacks this much of what two zones have. Its store then fetches from its peers.
const MAX_LAG: Size = Size { usual: 4 << 20, shrunk: 4 << 10 };
/// How long a finished file waits for a third store, so that its record can have three receipts.
const PATIENCE_TICKS: u8 = 4;
/// How long a store may at first stand still in the middle of a record. It doubles, since its disk may be that slow.
const STANDSTILL_TICKS: u16 = 20;

#[derive(Default)]
pub(super) struct AppendQuorums {
    /// The appends of the record that lacks two zones, and of each file that no such state lists yet. A new link is sent them all.
    unsettled: Vec<(LinkUse, FilePiece)>,
    awaited: SmallVec<[AwaitedAppend; 1]>,
    /// No file waits for these.
    laggards: StoreSet,
    /// The last large file to be finished. A laggard that files it has caught up.
    last_file: Option<FileName>,
    pub writes_wait: bool,
    /// Since the last tick, some store has got further with an awaited append than it had ever been.
    has_moved: bool,
}

struct AwaitedAppend {
    lane: Lane,
    purpose: LinkUse,
    file: FileName,
    end: u64,
    ends: Ends,
    /// If it is a record that has one.
    inventory: Option<Box<Inventory>>,
    is_ack_proof: bool,
    reply: DiskReply,
    confirmed: StoreSet,
    /// The most that each store has taken of the file, on any link.
    furthest: [u64; 6],
    ticks_without: u8,
    /// How often a link has been hung up for standing still in the middle of it.
    restarts: u8,
    ticks_with_two_zones: u8,
}

/// An append, and what to answer once the stores have it.
pub(super) struct NewAppend {
    pub lane: Lane,
    pub file: FileName,
    pub offset: u64,
    pub bytes: Bytes,
    pub ends: Ends,
    pub reply: DiskReply,
}

impl AppendQuorums {
    pub fn submit(&mut self, append: NewAppend, links: &mut GroupLinks) {
        let NewAppend { lane, file, offset, bytes, ends, reply } = append;
        let purpose = match (file.kind, offset, ends) {
            (FileKind::Log, ..) | (FileKind::Checkpoint, 0, Ends::File(_)) => LinkUse::Main,
            _ => LinkUse::Bulk,
        };
        let record = matches!(ends, Ends::State(_)).then(|| {
            let block = &bytes[if offset == 0 { HEADER_LEN } else { 0 }..];
            Clear::of_record(block).expect("the instance has just sealed it")
        });
        let (end, confirmed) = (offset + bytes.len() as u64, StoreSet::default());
        self.awaited.push(AwaitedAppend {
            lane,
            purpose,
            file,
            end,
            ends,
            is_ack_proof: record.is_some() && bytes.len() == Clear::ACK_PROOF_LEN,
            inventory: record.and_then(|clear| clear.inventory).map(Box::new),
            reply,
            confirmed,
            furthest: [0; 6],
            ticks_without: 0,
            restarts: 0,
            ticks_with_two_zones: 0,
        });
        if purpose == LinkUse::Bulk && ends != Ends::Nothing {
            self.last_file = Some(file);
        }
        let completes = match ends {
            Ends::File(hash) => Completes::File(hash),
            Ends::State(digest) => Completes::State(digest),
            Ends::Nothing => Completes::Nothing,
        };
        let piece = FilePiece { file, offset, completes, acked: None, bytes };
        for store in links.those(|member| member.is_holder).iter() {
            match links.link(store, purpose) {
                Some(link) => links.with_queue(link, |queue| queue.push(piece.clone())),
                None => links.need(store, purpose),
            }
        }
        self.unsettled.reserve_exact(usize::from(self.unsettled.capacity() == 0));
        self.unsettled.push((purpose, piece));
    }

    /// Sends all that is kept to a holder that has had none of it on this link.
    pub fn resend(&self, store: u8, purpose: LinkUse, links: &mut GroupLinks) {
        for (_, piece) in self.unsettled.iter().filter(|it| it.0 == purpose) {
            match links.link(store, purpose) {
                Some(link) => links.with_queue(link, |queue| queue.push(piece.clone())),
                None => links.need(store, purpose),
            }
        }
    }

    pub fn link_down(&mut self, link: StoreLinkId) {
        if !Bug::ReceiptOutlivesItsLink.is_planted() {
            let on_it = self.awaited.iter_mut().filter(|append| append.purpose == link.purpose);
            on_it.for_each(|append| append.confirmed.set(link.store, false));
        }
    }

    pub fn hear(&mut self, link: StoreLinkId, message: &FromStore, links: &mut GroupLinks) {
        match *message {
            FromStore::Taken { file, end } => {
                links.with_queue(link, |queue| queue.note_taken(file, end));
                for append in self.awaited.iter_mut().filter(|it| it.file == file) {
                    let furthest = &mut append.furthest[link.store()];
                    self.has_moved |= *furthest < end && end <= append.end;
                    *furthest = end.max(*furthest);
                }
            }
            FromStore::Filed { file, .. } if Some(file) == self.last_file => {
                self.laggards.set(link.store, false);
            }
            _ => {}
        }
        for append in self.awaited.iter_mut().filter(|append| append.purpose == link.purpose) {
            if append.is_confirmed_by(message) {
                append.confirmed.set(link.store, true);
            }
        }
    }

    pub fn tick(&mut self, links: &mut GroupLinks) {
        if std::mem::take(&mut self.has_moved) && !self.awaited.is_empty() {
            links.outputs.push_back(CopiesOutput::Word(StoresWord::Taking));
        }
        for append in &mut self.awaited {
            if links.span_two_zones(append.confirmed) {
                append.ticks_with_two_zones += 1;
                continue;
            }
            append.ticks_without = (append.ticks_without + 1) % PATIENCE_TICKS;
            // A successor may have the stores, and no advance will go out to show that. No call waits for a proof.
            if append.ticks_without == 0 && !append.is_ack_proof {
                links.outputs.push_back(CopiesOutput::Word(StoresWord::AskTheMesh));
            }
        }
    }

    /// Those whose word is lacking for an append that does not have two zones.
    pub fn awaited_links(&self, links: &GroupLinks) -> Vec<StoreLinkId> {
        let blocked = self.awaited.iter().filter(|it| !links.span_two_zones(it.confirmed));
        let mut awaited = Vec::from_iter(blocked.flat_map(|append| {
            let stores = links.linked_holders().without(append.confirmed);
            stores.iter().filter_map(|store| links.link(store, append.purpose))
        }));
        awaited.sort_unstable();
        awaited.dedup();
        awaited
    }

    /// The links whose stores have taken the start of the awaited record, and then no more. A store that reads its log
    /// again forgets such a start, as one of release 0.7 does after each redial, and waits for it for ever.
    pub fn links_to_restart(&mut self, links: &mut GroupLinks) -> Vec<StoreLinkId> {
        let mut records = self.awaited.iter_mut().filter(|it| it.file.kind == FileKind::Log);
        let Some(record) = records.find(|it| !links.span_two_zones(it.confirmed)) else {
            return Vec::new();
        };
        let (patience, mut stuck) = (STANDSTILL_TICKS << record.restarts, links.each());
        stuck.retain(|&link| {
            link.purpose == LinkUse::Main
                && links.with_queue(link, |queue| queue.ticks_amid_an_append()) >= patience
        });
        record.restarts = (record.restarts + u8::from(!stuck.is_empty())).min(10);
        stuck
    }

    /// Ends the appends, which no store will take any more.
    pub fn give_up(self, links: &mut GroupLinks) {
        let ended =
            self.awaited.iter().map(|it| CopiesOutput::Done(it.lane, Ok(DiskReply::Damaged)));
        links.outputs.extend(ended);
    }

    /// Lets go of files that were given up before a record listed them.
    pub fn forget(&mut self, files: &[FileName], links: &mut GroupLinks) {
        for &file in files {
            let unsettled = self.unsettled.len();
            self.unsettled.retain(|it| it.1.file != file);
            for store in links.all().iter().filter(|_| self.unsettled.len() < unsettled) {
                if let Some(link) = links.link(store, LinkUse::Bulk) {
                    links.with_queue(link, |queue| queue.forget(file));
                }
            }
        }
    }

    /// Answers the appends that enough stores have. Returns whether there were any.
    pub fn settle(&mut self, links: &mut GroupLinks) -> bool {
        let before = self.awaited.len();
        while let Some(at) = self.awaited.iter().position(|it| self.is_settled(it, links)) {
            let append = self.awaited.remove(at);
            let is_listed =
                |file| append.inventory.as_ref().is_some_and(|it| it.get(file).is_some());
            let is_over = match append.ends {
                Ends::Nothing => false,
                Ends::File(_) => Bug::FiledFileIsLetGo.is_planted(),
                Ends::State(_) => !append.is_ack_proof,
            };
            if is_over {
                self.unsettled.retain(|it| it.1.file != append.file && !is_listed(it.1.file));
            }
            // A small checkpoint's record can be first, and its receipts say more.
            for checkpoint in self.awaited.iter_mut().filter(|it| is_listed(it.file)) {
                checkpoint.confirmed = append.confirmed;
            }
            if append.ends_a_large_file() {
                let holders = links.those(|member| member.is_holder);
                holders.without(append.confirmed).iter().for_each(|it| self.laggards.set(it, true));
            }
            links.outputs.push_back(CopiesOutput::Done(append.lane, Ok(append.reply)));
        }
        self.awaited.len() < before
    }

    fn is_settled(&self, append: &AwaitedAppend, links: &GroupLinks) -> bool {
        if Bug::OneReceiptIsEnough.is_planted() && !append.confirmed.is_empty() {
            return true;
        }
        let awaits_more = || {
            let keeping_up = links.linked_holders().without(self.laggards);
            !keeping_up.without(append.confirmed).is_empty()
                && !self.writes_wait
                && append.ticks_with_two_zones < PATIENCE_TICKS
        };
        links.span_two_zones(append.confirmed) && !(append.ends_a_large_file() && awaits_more())
    }

    /// A link that is too far behind what two zones have confirmed, if there is one.
    pub fn lagging_link(&self, links: &mut GroupLinks) -> Option<StoreLinkId> {
        for purpose in [LinkUse::Main, LinkUse::Bulk] {
            let unsettled = self.unsettled.iter().filter(|it| it.0 == purpose);
            let limit = MAX_LAG.get() + unsettled.map(|it| weight_of(&it.1)).sum::<usize>();
            for store in links.all().iter() {
                if let Some(link) = links.link(store, purpose)
                    && links.with_queue(link, |queue| queue.weight) > limit
                {
                    return Some(link);
                }
            }
        }
        None
    }
}

impl AwaitedAppend {
    fn ends_a_large_file(&self) -> bool {
        self.purpose == LinkUse::Bulk && self.ends != Ends::Nothing
    }

    fn is_confirmed_by(&self, message: &FromStore) -> bool {
        match (self.ends, message) {
            (Ends::State(own), FromStore::Receipt { digest, .. }) => {
                own == *digest || Bug::AnyReceiptCounts.is_planted()
            }
            (Ends::File(own), FromStore::Filed { file, hash }) => {
                (self.file, own) == (*file, *hash)
            }
            (ends, FromStore::Taken { file, end }) => {
                (self.file, self.end) == (*file, *end)
                    && (ends == Ends::Nothing || Bug::TakenCountsAsAReceipt.is_planted())
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_copies::SMALL_PIECE;
    use tallyguard_protocol::copied_volume::CopiedVolume;
    use tallyguard_protocol::testbed::Testbed;

    #[test]
    fn only_a_store_that_stops_in_the_middle_of_a_record_is_sent_it_again_and_ever_more_seldom() {
        let bed = Testbed::new(1);
        let (charter, group) = (bed.paper_cell().charter, bed.group(1, &[0, 1, 2]));
        let launch = bed.launch_with_copies(&charter, 1, "v", &group);
        let volume = CopiedVolume::of_launch(&launch).unwrap();
        let links = &mut GroupLinks::new(&volume, launch.identity().machine);
        while let Some(CopiesOutput::Dial(link, _)) = links.outputs.pop_front() {
            links.note_up(link);
        }
        links.set_fit(true);
        let (mut appends, file) =
            (AppendQuorums::default(), FileName { counter: 1, kind: FileKind::Log });
        let (bytes, ends, reply) = (vec![0; 1 << 20].into(), Ends::Nothing, DiskReply::Done);
        appends.submit(NewAppend { lane: Lane::Main, file, offset: 0, bytes, ends, reply }, links);
        let link = links.each()[0];
        for (pieces, patience) in [(1, 20), (2, 40)] {
            let end = (pieces * SMALL_PIECE.get()) as u64;
            appends.hear(link, &FromStore::Taken { file, end }, links);
            for tick in 1..=patience {
                links.tick();
                let expected = Vec::from_iter((tick == patience).then_some(link));
                assert_eq!(appends.links_to_restart(links), expected);
            }
        }
    }
}
