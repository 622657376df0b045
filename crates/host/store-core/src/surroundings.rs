//! What all of a store's volumes share.

use crate::fitness::Fitness;
use crate::interface::JobPurpose;
use crate::peers::PeerStores;
use crate::room::RoomSearch;
use crate::turns::ChoreTurns;
use crate::{CoreSettings, JobTicket, LinkNumber, ShelfJob, ShelfOp, StoreOutput, StoreTotals};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallyguard_copies::{FromStore, LinkRefusal, MAX_READ_BYTES, MAX_READS, ToStore};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Hash, MachineTag, PublicKey, VolumeId};

#[derive(Debug)]
pub(crate) struct Surroundings {
    pub settings: CoreSettings,
    pub now: Duration,
    pub outputs: VecDeque<StoreOutput>,
    pub peers: PeerStores,
    /// For reading and fetching whole files.
    pub turns: ChoreTurns,
    /// For opening directories that nobody waits for, so that no append waits behind thousands.
    pub openings: ChoreTurns,
    pub fitness: Fitness,
    pub totals: StoreTotals,
    /// The sum of the quotas of the volumes that the store keeps.
    pub reserved: u64,
    pub room_search: RoomSearch,
    /// How many volumes the store knows.
    pub volumes: usize,
    /// A manifest with a lower serial may be a retired key's.
    pub signer_serial: u32,
    /// The hashes of the groups that the operator has planned. Such a manifest may name only these.
    pub planned_groups: Vec<Hash>,
    /// For each group that the plan has replaced, the zones that have other machines since.
    pub changed_zones: BTreeMap<Hash, [bool; COPIES]>,
    /// Those are from before a recovery.
    pub is_export_old: bool,
    /// The volumes that may have come from a later recovery in another cell.
    pub suspect_arrivals: BTreeSet<VolumeId>,
    /// The last write of each volume that the store saw acked before it started.
    pub earlier_acks: BTreeMap<VolumeId, u64>,
    pub revoked: BTreeSet<MachineTag>,
    links: BTreeMap<LinkNumber, CallerLink>,
    /// A volume has lost files, so others may have too.
    pub doubts_the_disk: bool,
    last_number: u64,
}

/// Who is at the far end of a caller's link.
#[derive(Debug, Clone, Copy)]
pub(crate) enum StoreCaller {
    Launch(VolumeId),
    Peer(PublicKey),
    Tool,
}

#[derive(Debug)]
struct CallerLink {
    caller: StoreCaller,
    reads: usize,
    read_bytes: usize,
}

impl Surroundings {
    pub fn new(settings: CoreSettings, now: Duration) -> Self {
        Self {
            settings,
            now,
            outputs: VecDeque::new(),
            peers: PeerStores::default(),
            turns: ChoreTurns::default(),
            openings: ChoreTurns::default(),
            fitness: Fitness::default(),
            totals: StoreTotals::default(),
            reserved: 0,
            room_search: RoomSearch::default(),
            volumes: 0,
            signer_serial: 0,
            planned_groups: Vec::new(),
            changed_zones: BTreeMap::new(),
            is_export_old: false,
            suspect_arrivals: BTreeSet::new(),
            earlier_acks: BTreeMap::new(),
            revoked: BTreeSet::new(),
            links: BTreeMap::new(),
            doubts_the_disk: false,
            last_number: 0,
        }
    }

    pub fn may_be_retired(&self, manifest: &CopiedVolume) -> bool {
        manifest.group_id().signer_serial < self.signer_serial
    }

    pub fn is_revoked(&self, machine: PublicKey) -> bool {
        self.revoked.contains(&MachineTag::new(machine))
    }

    /// Higher than any before it.
    pub fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn use_disk(&mut self, purpose: JobPurpose, op: ShelfOp) {
        self.outputs.push_back(StoreOutput::Disk(ShelfJob { ticket: JobTicket(purpose), op }));
    }

    pub fn send(&mut self, link: LinkNumber, message: FromStore) {
        self.outputs.push_back(StoreOutput::Send { link, message });
    }

    pub fn tell_peer(&mut self, machine: PublicKey, message: ToStore) {
        self.outputs.push_back(StoreOutput::ToPeer { machine, message });
    }

    pub fn refuse(&mut self, link: LinkNumber, why: LinkRefusal) {
        if matches!(why, LinkRefusal::NoRoom | LinkRefusal::OverQuota) {
            self.totals.refusals_for_room += 1;
        }
        self.send(link, FromStore::Refused(why));
        self.close(link);
    }

    pub fn close(&mut self, link: LinkNumber) {
        self.outputs.push_back(StoreOutput::Close(link));
        self.links.remove(&link);
    }

    pub fn open(&mut self, link: LinkNumber, caller: StoreCaller) {
        self.links.insert(link, CallerLink { caller, reads: 0, read_bytes: 0 });
    }

    pub fn caller(&self, link: LinkNumber) -> Option<StoreCaller> {
        self.links.get(&link).map(|it| it.caller)
    }

    pub fn forget(&mut self, link: LinkNumber) -> Option<StoreCaller> {
        self.links.remove(&link).map(|it| it.caller)
    }

    /// Counts a request that waits for the disk, and whose answer may have `bytes`.
    pub fn owe(&mut self, link: LinkNumber, bytes: u32) -> Result<(), LinkRefusal> {
        let link = self.links.get_mut(&link).ok_or(LinkRefusal::BadRequest)?;
        (link.reads, link.read_bytes) = (link.reads + 1, link.read_bytes + bytes as usize);
        let is_within = link.reads <= MAX_READS && link.read_bytes <= MAX_READ_BYTES;
        is_within.then_some(()).ok_or(LinkRefusal::BadRequest)
    }

    /// The same, for one with a short answer, unless that would leave little room for the link's reads.
    pub fn owe_if_idle(&mut self, link: LinkNumber) -> bool {
        self.links.get(&link).is_some_and(|it| it.reads < MAX_READS / 2)
            && self.owe(link, 0).is_ok()
    }

    /// Answers such a request, unless its link has ended.
    pub fn answer(&mut self, link: LinkNumber, bytes: u32, message: FromStore) {
        if let Some(open) = self.links.get_mut(&link) {
            (open.reads, open.read_bytes) = (open.reads - 1, open.read_bytes - bytes as usize);
            self.send(link, message);
        }
    }

    /// It differs between volumes and between launches of the store.
    pub fn lot_of(&self, volume: VolumeId) -> u16 {
        let lot = blake3::hash(&[&volume.0[..], &self.settings.seed.to_le_bytes()].concat());
        u16::from_le_bytes(*lot.as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// A moment within the coming period, by the volume's lot.
    pub fn some_time_within(&self, period: Duration, volume: VolumeId) -> Duration {
        self.now + period / (1 << 16) * (u32::from(self.lot_of(volume)) + 1)
    }
}
