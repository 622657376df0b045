//! A launch's links to the stores of its group, and all that it asks of its driver.

use super::send_queue::{OwnerWord, SendQueue};
use crate::disk::{DiskResult, FileName, Lane};
use crate::instance::StoresWord;
use std::collections::VecDeque;
use std::io;
use tallyguard_copies::{LinkRefusal, MAX_READ_BYTES, MAX_READS, ToStore};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::group::ZoneIndex;
use tallyguard_protocol::ids::{Digest, Hash, PublicKey, VolumeId};
use tallyguard_protocol::planted::Bug;

/// The ticks between attempts to reach a store. A restarted one should soon count again.
const LONGEST_PAUSE: u8 = 2;
/// The same for a store that has refused the launch, since each attempt costs both a handshake.
const LONGEST_PAUSE_IF_REFUSED: u8 = 8;
/// The ticks that an attempt has. Whatever now has a store's old address may take the connection, and never answer.
const DIAL_PATIENCE: u8 = 40;

/// What a link carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LinkUse {
    /// Records, beats, boots and small reads.
    Main,
    /// Large files and large reads, which must not hold up a record. It is dialled when first needed.
    Bulk,
}

/// One attempt to reach a store, and the link that comes of it. A launch uses none twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoreLinkId {
    pub(super) store: u8,
    /// What it carries.
    pub purpose: LinkUse,
    serial: u32,
}

impl StoreLinkId {
    #[cfg(test)]
    pub(crate) const FIRST: Self = Self { store: 0, purpose: LinkUse::Main, serial: 0 };

    /// Tells apart the stores of a group, from 0 to 5. A store has at most one link of each use at a time.
    pub fn store(self) -> usize {
        self.store.into()
    }
}

/// Names one [`read_block`](super::CopiesCore::read_block).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockTicket(pub(super) u64);

/// What a [`CopiesCore`](super::CopiesCore) needs its driver to do.
#[derive(Debug)]
pub enum CopiesOutput {
    /// Try once to make an attested link to this machine's store, and report that it is up or down.
    Dial(StoreLinkId, PublicKey),
    /// Send this, in order. If it cannot be sent, report that the link is down.
    Send(StoreLinkId, ToStore),
    /// Close the link, which need not be reported.
    HangUp(StoreLinkId),
    /// Give this to [`Instance::disk_done`](crate::instance::Instance::disk_done).
    Done(Lane, DiskResult),
    /// Give this to [`Instance::hear_stores`](crate::instance::Instance::hear_stores).
    Word(StoresWord),
    /// The end of a [`read_block`](super::CopiesCore::read_block).
    Block(BlockTicket, io::Result<Vec<u8>>),
    /// This machine's store has begun to refuse the launch, which an operator should see.
    Refused(PublicKey, LinkRefusal),
    /// This standby hears stores in two zones, so it could take over. An operator should see that too.
    StandsBy {
        /// The owner's.
        epoch: u64,
    },
}

/// Some of a group's stores.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct StoreSet(u8);

impl StoreSet {
    pub fn contains(self, store: u8) -> bool {
        self.0 >> store & 1 == 1
    }

    pub fn set(&mut self, store: u8, is_in: bool) {
        self.0 = self.0 & !(1 << store) | u8::from(is_in) << store;
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..(u8::BITS - self.0.leading_zeros()) as u8).filter(move |&store| self.contains(store))
    }
}

impl FromIterator<u8> for StoreSet {
    fn from_iter<I: IntoIterator<Item = u8>>(stores: I) -> Self {
        Self(stores.into_iter().fold(0, |set, store| set | 1 << store))
    }
}

pub(super) struct GroupMember {
    pub machine: PublicKey,
    pub zone: u8,
    pub is_home: bool,
    /// It is on this launch's machine.
    pub is_local: bool,
    /// A home, or a spare that has said on its present link that it stands in.
    pub is_holder: bool,
    /// Why it ended the last link, until it takes the launch again.
    pub refusal: Option<LinkRefusal>,
    main: LinkSlot,
    bulk: Option<Box<LinkSlot>>,
}

#[derive(Default)]
struct LinkSlot {
    serial: u32,
    stage: LinkStage,
    /// The ticks to wait if this attempt comes to nothing.
    pause: u8,
    ticks_dialling: u8,
    appends: SendQueue,
    /// The ids and lengths of the reads that await answers, wanted or not.
    reads: Vec<(u64, u32)>,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum LinkStage {
    #[default]
    Dialling,
    Up,
    Down {
        ticks_left: u8,
    },
}

pub(super) struct GroupLinks {
    pub volume: VolumeId,
    pub members: Vec<GroupMember>,
    /// The launch's own, until a search has given its homes time to read the head.
    pub unheard_group: Option<Hash>,
    /// The owner's last write that the mesh has acked. Each append and beat carries it.
    pub acked: Option<Digest>,
    /// The owner may beat between its pieces.
    is_fit: bool,
    pub outputs: VecDeque<CopiesOutput>,
    next_read: u64,
}

impl GroupLinks {
    pub fn new(volume: &CopiedVolume, own_machine: PublicKey) -> Self {
        let homes = volume.homes();
        let member = |(zone, machine): (ZoneIndex, _)| GroupMember {
            machine,
            zone: zone.get() as u8,
            is_home: homes.contains(&machine),
            is_local: machine == own_machine,
            is_holder: homes.contains(&machine),
            refusal: None,
            main: LinkSlot::default(),
            bulk: None,
        };
        let mut members = Vec::from_iter(volume.group().machines().map(member));
        // The farther stores are sent each record first, since a write waits for one of them.
        members.sort_by_key(|member| member.is_local);
        members.shrink_to_fit();
        let mut links = Self {
            volume: volume.id(),
            members,
            unheard_group: Some(volume.group_id().hash),
            acked: None,
            is_fit: false,
            outputs: VecDeque::new(),
            next_read: 0,
        };
        links.all().iter().for_each(|store| links.dial(store, LinkUse::Main));
        links
    }

    pub fn member(&self, store: u8) -> &GroupMember {
        &self.members[usize::from(store)]
    }

    pub fn member_mut(&mut self, store: u8) -> &mut GroupMember {
        &mut self.members[usize::from(store)]
    }

    pub fn all(&self) -> StoreSet {
        (0..self.members.len() as u8).collect()
    }

    pub fn those(&self, is_in: impl Fn(&GroupMember) -> bool) -> StoreSet {
        self.all().iter().filter(|&store| is_in(self.member(store))).collect()
    }

    /// Those whose main link is up.
    pub fn linked(&self) -> StoreSet {
        self.those(|member| member.main.stage == LinkStage::Up)
    }

    pub fn linked_holders(&self) -> StoreSet {
        self.those(|member| member.is_holder && member.main.stage == LinkStage::Up)
    }

    /// Whether no one zone could lose all of these.
    pub fn span_two_zones(&self, stores: StoreSet) -> bool {
        let mut zones = stores.iter().map(|store| self.member(store).zone);
        zones.next().is_some_and(|first| {
            zones.any(|zone| zone != first || Bug::AnyTwoStoresWillDo.is_planted())
        })
    }

    fn slot(&self, store: u8, purpose: LinkUse) -> Option<&LinkSlot> {
        let member = self.members.get(usize::from(store))?;
        match purpose {
            LinkUse::Main => Some(&member.main),
            LinkUse::Bulk => member.bulk.as_deref(),
        }
    }

    fn slot_mut(&mut self, store: u8, purpose: LinkUse) -> &mut LinkSlot {
        self.member_mut(store).slot_mut(purpose)
    }

    fn stage(&self, link: StoreLinkId) -> Option<LinkStage> {
        let slot = self.slot(link.store, link.purpose)?;
        (slot.serial == link.serial).then_some(slot.stage)
    }

    pub fn is_up(&self, link: StoreLinkId) -> bool {
        self.stage(link) == Some(LinkStage::Up)
    }

    /// The present link, if it is up.
    pub fn link(&self, store: u8, purpose: LinkUse) -> Option<StoreLinkId> {
        let slot = self.slot(store, purpose).filter(|slot| slot.stage == LinkStage::Up)?;
        Some(StoreLinkId { store, purpose, serial: slot.serial })
    }

    /// Every link that is up.
    pub fn each(&self) -> Vec<StoreLinkId> {
        let of_store = |store| [LinkUse::Main, LinkUse::Bulk].map(|it| self.link(store, it));
        self.all().iter().flat_map(of_store).flatten().collect()
    }

    /// Has such a link kept up from now on.
    pub fn need(&mut self, store: u8, purpose: LinkUse) {
        if self.slot(store, purpose).is_none() {
            self.dial(store, purpose);
        }
    }

    fn dial(&mut self, store: u8, purpose: LinkUse) {
        let slot = self.slot_mut(store, purpose);
        (slot.serial, slot.stage) = (slot.serial.wrapping_add(1), LinkStage::Dialling);
        let link = StoreLinkId { store, purpose, serial: slot.serial };
        self.outputs.push_back(CopiesOutput::Dial(link, self.member(store).machine));
    }

    /// Returns whether that link was awaited.
    pub fn note_up(&mut self, link: StoreLinkId) -> bool {
        let is_awaited = self.stage(link) == Some(LinkStage::Dialling);
        if is_awaited {
            self.slot_mut(link.store, link.purpose).stage = LinkStage::Up;
        }
        is_awaited
    }

    /// Returns whether that is news.
    pub fn note_down(&mut self, link: StoreLinkId) -> bool {
        if !matches!(self.stage(link), Some(LinkStage::Dialling | LinkStage::Up)) {
            return false;
        }
        let member = self.member_mut(link.store);
        member.is_holder &= member.is_home || link.purpose == LinkUse::Bulk;
        let longest = member.refusal.map_or(LONGEST_PAUSE, |_| LONGEST_PAUSE_IF_REFUSED);
        let slot = member.slot_mut(link.purpose);
        let ticks_left = slot.pause;
        *slot = LinkSlot {
            serial: slot.serial,
            stage: LinkStage::Down { ticks_left },
            pause: (2 * ticks_left).clamp(1, longest),
            ..LinkSlot::default()
        };
        if ticks_left == 0 {
            self.dial(link.store, link.purpose);
        }
        true
    }

    pub fn note_refusal(&mut self, link: StoreLinkId, why: LinkRefusal) {
        let member = self.member_mut(link.store);
        let slot = member.slot_mut(link.purpose);
        slot.pause = slot.pause.max(1);
        if member.refusal.replace(why) != Some(why) {
            let machine = member.machine;
            self.outputs.push_back(CopiesOutput::Refused(machine, why));
        }
    }

    /// The store has served the launch, so any earlier refusal is over.
    pub fn note_service(&mut self, store: u8) {
        self.member_mut(store).refusal = None;
    }

    pub fn hang_up_all(&mut self) {
        for store in self.all().iter() {
            for purpose in [LinkUse::Main, LinkUse::Bulk] {
                if let Some(&LinkSlot { serial, .. }) = self.slot(store, purpose) {
                    let stage = LinkStage::Down { ticks_left: 0 };
                    *self.slot_mut(store, purpose) =
                        LinkSlot { serial, stage, ..LinkSlot::default() };
                    let link = StoreLinkId { store, purpose, serial };
                    self.outputs.push_back(CopiesOutput::HangUp(link));
                }
            }
        }
    }

    pub fn tick(&mut self) {
        for store in self.all().iter() {
            for purpose in [LinkUse::Main, LinkUse::Bulk] {
                let is_refused = self.member(store).refusal.is_some();
                if self.link(store, purpose).is_some() {
                    self.slot_mut(store, purpose).appends.tick();
                }
                match self.slot(store, purpose).map(|slot| slot.stage) {
                    Some(LinkStage::Down { ticks_left: ..=1 }) => self.dial(store, purpose),
                    Some(LinkStage::Down { ticks_left }) => {
                        let ticks_left = ticks_left - 1;
                        self.slot_mut(store, purpose).stage = LinkStage::Down { ticks_left };
                    }
                    Some(LinkStage::Dialling) => self.age_attempt(store, purpose),
                    Some(LinkStage::Up) if !is_refused => self.slot_mut(store, purpose).pause = 0,
                    _ => {}
                }
            }
        }
    }

    fn age_attempt(&mut self, store: u8, purpose: LinkUse) {
        let slot = self.slot_mut(store, purpose);
        slot.ticks_dialling += 1;
        if slot.ticks_dialling == DIAL_PATIENCE {
            let link = StoreLinkId { store, purpose, serial: slot.serial };
            self.outputs.push_back(CopiesOutput::HangUp(link));
            self.note_down(link);
        }
    }

    pub fn send(&mut self, link: StoreLinkId, message: ToStore) {
        self.outputs.push_back(CopiesOutput::Send(link, message));
    }

    /// Sends on the main link of each, if that is up.
    pub fn tell(&mut self, stores: StoreSet, message: &ToStore) {
        for store in stores.iter() {
            if let Some(link) = self.link(store, LinkUse::Main) {
                self.send(link, message.clone());
            }
        }
    }

    /// Changes a link's queue of appends, and sends those that it then has room for.
    pub fn with_queue<R>(
        &mut self,
        link: StoreLinkId,
        change: impl FnOnce(&mut SendQueue) -> R,
    ) -> R {
        let queue = &mut self.members[usize::from(link.store)].slot_mut(link.purpose).appends;
        let result = change(queue);
        let owner = OwnerWord { acked: self.acked, is_fit: self.is_fit };
        while let Some(message) = queue.next_to_send(link.purpose == LinkUse::Main, owner) {
            self.outputs.push_back(CopiesOutput::Send(link, message));
        }
        result
    }

    /// Says whether the owner may beat, and sends the pieces that have waited for that.
    pub fn set_fit(&mut self, is_fit: bool) {
        if is_fit != std::mem::replace(&mut self.is_fit, is_fit) {
            self.each().into_iter().for_each(|link| self.with_queue(link, |_| {}));
        }
    }

    /// Returns the read's id, unless the link has as many reads as a store allows.
    pub fn read(
        &mut self,
        link: StoreLinkId,
        file: FileName,
        offset: u64,
        length: u32,
    ) -> Option<u64> {
        let id = self.next_read;
        let reads = &mut self.slot_mut(link.store, link.purpose).reads;
        let bytes: u32 = reads.iter().map(|read| read.1).sum();
        if reads.len() >= MAX_READS || (bytes + length) as usize > MAX_READ_BYTES {
            return None;
        }
        reads.push((id, length));
        self.next_read += 1;
        self.send(link, ToStore::Read { id, volume: self.volume, file, offset, length });
        Some(id)
    }

    pub fn note_read_answered(&mut self, link: StoreLinkId, id: u64) {
        self.slot_mut(link.store, link.purpose).reads.retain(|read| read.0 != id);
    }

    /// How many reads the store has yet to answer.
    pub fn unanswered_reads(&self, store: u8) -> usize {
        let member = self.member(store);
        member.main.reads.len() + member.bulk.as_ref().map_or(0, |bulk| bulk.reads.len())
    }

    /// What the store gave of `file` was wrong, so it should check its copy.
    pub fn suspect(&mut self, link: StoreLinkId, file: FileName) {
        self.send(link, ToStore::Suspect { volume: self.volume, file });
    }
}

impl GroupMember {
    fn slot_mut(&mut self, purpose: LinkUse) -> &mut LinkSlot {
        match purpose {
            LinkUse::Main => &mut self.main,
            LinkUse::Bulk => self.bulk.get_or_insert_default(),
        }
    }
}
