//! A boot's search for one head among the stores.
//!
//! Each file is fetched from every store that has given a receipt, and the first right copy wins. So one
//! store's junk or silence costs no time, and needs no timer. The search ends well only once two zones have
//! given receipts, since a launch that could not write must not fence an owner that can.
//!
//! After a recovery that is too little. The writes that it lost may have had the receipts of any two stores in
//! different zones, spares included. Only every store of two zones is sure to include one of those. A zone to
//! which a later group has added a machine is not whole without it, so it cannot be one of the two. The boot then
//! hears out [the other stores](super::disputes).

use super::boot_files::CheckedFiles;
use super::disputes::Disputes;
use super::links::{GroupLinks, LinkUse, StoreLinkId, StoreSet};
use super::range::RangeRead;
use crate::disk::DiskReply;
use crate::{Error, Refusal, Stall};
use bytes::Bytes;
use std::collections::BTreeMap;
use tallyguard_copies::{FromStore, GroupNews, LargerSpace, LinkRefusal, Shortfall, ToStore};
use tallyguard_layout::{Listed, Needs, counter_of};
use tallyguard_protocol::group::{RecoveredHeadWord, ZoneIndex, vouching_pairs};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;

/// A log is checked only once it has all come. So a longer one is fetched only if two zones name it.
const MOST_ON_ONE_STORES_WORD: u64 = 64 << 20;
/// Two seconds.
const TICKS_FOR_A_SECOND_RECEIPT: u32 = 8;
const TICKS_FOR_A_NEW_HOME: u32 = 6;

pub(super) struct HeadSearch {
    head: Digest,
    is_recovered: bool,
    /// What each store has said on its present link.
    standings: BTreeMap<u8, StoreStanding>,
    fetches: Vec<(Listed, RangeRead)>,
    /// By store. One of release 0.7 has none to give.
    news: BTreeMap<u8, GroupNews>,
    /// Each knows of a manifest with more space than this launch's.
    pub with_more_space: StoreSet,
    disputes: Disputes,
    /// Some bytes have come since the last tick.
    is_fetching: bool,
    /// Those in which some store's receipt has stood.
    ticks_with_a_receipt: u32,
    /// A standby that may not claim yet fetches nothing, and only gathers receipts.
    pub is_held: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum StoreStanding {
    /// It has given a receipt, and says that the head's record ends this log.
    Holds(Option<Listed>),
    /// It has given a receipt, and then wrong bytes.
    Spoiled,
    Lacks(Shortfall),
}

impl HeadSearch {
    pub fn start(
        head: Digest,
        is_recovered: bool,
        files: &mut CheckedFiles,
        links: &mut GroupLinks,
    ) -> Self {
        files.aim_at(head);
        links.tell(links.all(), &ToStore::Ask { head });
        Self {
            head,
            is_recovered,
            standings: BTreeMap::new(),
            fetches: Vec::new(),
            news: BTreeMap::new(),
            with_more_space: StoreSet::default(),
            disputes: Disputes::default(),
            is_fetching: false,
            ticks_with_a_receipt: 0,
            is_held: false,
        }
    }

    pub fn link_up(&self, link: StoreLinkId, links: &mut GroupLinks) {
        links.send(link, ToStore::Ask { head: self.head });
    }

    pub fn link_down(&mut self, link: StoreLinkId) {
        self.standings.remove(&link.store);
        self.news.entry(link.store).and_modify(|it| it.has_new_export = false);
        self.fetches.retain(|fetch| fetch.1.link != link);
        self.disputes.link_down(link);
    }

    /// Returns whether the time since the last tick was well spent, so that it does not count towards a timeout.
    pub fn tick(&mut self) -> bool {
        self.ticks_with_a_receipt += u32::from(self.has_a_receipt());
        std::mem::take(&mut self.is_fetching) | self.disputes.tick()
    }

    pub fn hear(&mut self, store: u8, message: &FromStore) {
        let standing = match *message {
            FromStore::Receipt { digest, log } if digest == self.head => StoreStanding::Holds(log),
            FromStore::Lacks { digest, why } if digest == self.head => StoreStanding::Lacks(why),
            FromStore::Located { log: Some(log), .. } => return self.disputes.note(store, log),
            FromStore::Superseded(ref space) if LargerSpace::decode(space).is_some() => {
                return self.with_more_space.set(store, true);
            }
            FromStore::Superseded(ref news) => {
                return self.news.extend(GroupNews::decode(news).map(|it| (store, it)));
            }
            _ => return,
        };
        self.standings.insert(store, standing);
    }

    pub fn hear_bytes(
        &mut self,
        link: StoreLinkId,
        id: u64,
        bytes: &mut Bytes,
        links: &mut GroupLinks,
    ) {
        self.is_fetching = true;
        let on_it = self.fetches.iter_mut().filter(|fetch| fetch.1.link == link);
        on_it.for_each(|fetch| fetch.1.hear(id, bytes, links));
        self.disputes.hear_bytes(link, id, bytes, links);
    }

    fn those(&self, is_in: impl Fn(StoreStanding) -> bool) -> StoreSet {
        self.standings.iter().filter(|it| is_in(*it.1)).map(|it| *it.0).collect()
    }

    fn has_a_receipt(&self) -> bool {
        self.standings.values().any(|it| matches!(it, StoreStanding::Holds(_)))
    }

    pub fn lacking(&self, why: Shortfall) -> StoreSet {
        self.those(|standing| standing == StoreStanding::Lacks(why))
    }

    /// The stores that have given receipts.
    pub fn vouchers(&self) -> StoreSet {
        self.those(|standing| !matches!(standing, StoreStanding::Lacks(_)))
    }

    /// Whether the stores have said all that a claim needs, so that only the files may be lacking.
    pub fn may_end(&self, links: &GroupLinks) -> bool {
        let is_vouched_for = links.span_two_zones(self.vouchers())
            || Bug::BootNeedsOneReceipt.is_planted() && !self.vouchers().is_empty();
        is_vouched_for && self.is_undisputed(links)
    }

    /// Checks what has come, and fetches what is next. Returns the answer to the listing, once there is one.
    pub fn drive(&mut self, files: &mut CheckedFiles, links: &mut GroupLinks) -> Option<DiskReply> {
        self.fetch(files, links);
        while let Some(at) = self.fetches.iter().position(|fetch| fetch.1.has_ended()) {
            let (wanted, read) = self.fetches.swap_remove(at);
            let link = read.link;
            if read.into_bytes().is_some_and(|bytes| files.take(links.volume, wanted, bytes)) {
                self.fetches.clear();
            } else {
                self.standings.insert(link.store, StoreStanding::Spoiled);
                links.suspect(link, wanted.file);
            }
            self.fetch(files, links);
        }
        if let Some(needs) = files.whole().filter(|_| !self.is_held && self.may_end(links)) {
            if self.awaits_a_new_home(needs, links) {
                self.is_fetching = true;
                return None;
            }
            links.unheard_group = None;
            let names = needs.files().map(|listed| listed.file).collect();
            if !self.is_recovered || Bug::OneZonesProofIsOnlyAVote.is_planted() {
                return Some(DiskReply::Files(names));
            }
            let spoken = self.those(|it| it != StoreStanding::Lacks(Shortfall::Mending));
            let logs = self.disputes.hear_out(spoken == links.all(), files, links)?;
            return Some(DiskReply::DisputedFiles(names, logs));
        }
        self.disputes.pause();
        let have_all_spoken = links.linked().without(self.those(|_| true)).is_empty();
        self.is_passed(links).filter(|_| have_all_spoken).map(DiskReply::Lacking)
    }

    /// A store answers only once it has read the head. One that first does so after the claim cannot tell its new
    /// disk from a lost one, so a launch that moves the volume to another group waits for its homes, once.
    fn awaits_a_new_home(&self, needs: &Needs, links: &GroupLinks) -> bool {
        let groups = needs.inventory.group.zip(links.unheard_group);
        groups.is_some_and(|(named, own)| named.hash != own)
            && self.ticks_with_a_receipt < TICKS_FOR_A_NEW_HOME
            && !links.those(|it| it.is_home).without(self.those(|_| true)).is_empty()
    }

    /// Whether enough stores have checked the head against their files, and found no later ack.
    fn is_undisputed(&self, links: &GroupLinks) -> bool {
        use Shortfall::{Behind, Damaged, Nothing, Spare};
        if !self.is_recovered || Bug::RecoveredHeadNeedsOnlyReceipts.is_planted() {
            return !links.span_two_zones(self.lacking(Shortfall::Frozen));
        }
        let content = self.those(|standing| match standing {
            StoreStanding::Lacks(why) => matches!(why, Nothing | Behind | Damaged | Spare),
            StoreStanding::Holds(_) | StoreStanding::Spoiled => true,
        });
        let news = |store| self.news.get(&store).copied().unwrap_or_default();
        let words = Vec::from_iter(links.all().iter().map(|store| RecoveredHeadWord {
            zone: ZoneIndex::ALL[usize::from(links.member(store).zone)],
            is_content: content.contains(store),
            changed_zones: news(store).changed_zones,
            is_export_old: !news(store).has_new_export,
        }));
        vouching_pairs(&words).next().is_some()
    }

    fn fetch(&mut self, files: &CheckedFiles, links: &mut GroupLinks) {
        if self.is_held {
            return;
        }
        let must_wait = |standing| match standing {
            StoreStanding::Holds(Some(log))
                if !files.has_the_log() && log.length > MOST_ON_ONE_STORES_WORD =>
            {
                !links.span_two_zones(self.those(|it| it == standing))
                    && !Bug::OneStoreSizesTheLog.is_planted()
            }
            _ => false,
        };
        let waiting = self.those(must_wait);
        for (&store, standing) in self.standings.iter_mut().filter(|_| files.whole().is_none()) {
            let (StoreStanding::Holds(log), Some(link)) =
                (*standing, links.link(store, LinkUse::Main))
            else {
                continue;
            };
            match files.wanted(log) {
                _ if waiting.contains(store) || self.fetches.iter().any(|it| it.1.link == link) => {
                }
                Some(wanted) => {
                    let read = RangeRead::start(link, wanted.file, files.range_of(wanted), links);
                    self.fetches.push((wanted, read));
                }
                None => *standing = StoreStanding::Spoiled,
            }
        }
    }

    /// The owner has written since, so a later head may fare better. What is on its way is of use for that too.
    ///
    /// But a store that the owner skips is always behind, and gives this head's receipt once it has fetched a later one.
    fn is_passed(&self, links: &GroupLinks) -> Option<Error> {
        let may_get_a_second =
            self.has_a_receipt() && self.ticks_with_a_receipt < TICKS_FOR_A_SECOND_RECEIPT;
        let may_yet_end = may_get_a_second || self.is_held && self.may_end(links);
        let is_passed =
            !self.lacking(Shortfall::Passed).is_empty() && self.fetches.is_empty() && !may_yet_end;
        is_passed.then_some(Error::Unavailable(Stall::Contested))
    }

    /// Why the head will not be found, if the stores' answers show that. Until they do, the boot waits, and
    /// ends `unavailable`: a store that is silent or mending may have it.
    pub fn failure(&self, links: &GroupLinks) -> Option<Error> {
        use Shortfall::{Behind, Damaged, Frozen, Nothing, Spare};
        // The mesh's own word then says whether the volume is destroyed, or has another owner.
        let is_final = |why| matches!(why, LinkRefusal::Destroyed | LinkRefusal::GroupIsReplaced);
        if links.span_two_zones(links.those(|it| it.refusal.is_some_and(is_final))) {
            return Some(Error::Unavailable(Stall::Contested));
        }
        let without = self.those(|standing| {
            matches!(
                standing,
                StoreStanding::Spoiled
                    | StoreStanding::Lacks(Nothing | Behind | Damaged | Frozen | Spare)
            )
        });
        let awaited =
            if Bug::SilentStoreLacksTheHead.is_planted() { links.linked() } else { links.all() };
        let none_has_it = awaited.without(without).is_empty() && !without.is_empty();
        let (frozen, head) = (self.lacking(Frozen), counter_of(self.head));
        let is_damaged = |it| matches!(it, StoreStanding::Spoiled | StoreStanding::Lacks(Damaged));
        Some(if links.span_two_zones(frozen) || none_has_it && !frozen.is_empty() {
            Refusal::MeshBehind.because(format_args!(
                "the stores' files prove a later ack than write {head}, which is the mesh's last: the \
                 mesh has lost writes, as after a recovery from old logs. Keep the stores' disks as they are"
            ))
        } else if !none_has_it {
            return self.is_passed(links);
        } else if !self.those(is_damaged).is_empty() {
            Refusal::Corrupt.because(format_args!(
                "no store of the volume's group has a sound copy of write {head}, which the mesh has acked"
            ))
        } else if !self.lacking(Behind).is_empty() {
            Refusal::Stale.because(format_args!(
                "the mesh has acked write {head}, but the stores of the volume's group have only older copies"
            ))
        } else {
            Refusal::Missing.because(
                "the mesh knows this volume, but no store of its group has any of its files",
            )
        })
    }
}
