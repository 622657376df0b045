//! The whole store: it admits volumes, and hands each input to the one that it concerns.

mod census;
mod gossip;
mod passes;
mod recoveries;

use crate::interface::JobPurpose;
use crate::manifests::manifests_in;
use crate::replica::Replica;
use crate::surroundings::{StoreCaller, Surroundings};
use crate::{
    CoreSettings, JobTicket, LinkNumber, ShelfOp, ShelfReply, StoreInput, StoreOutput, StoreTotals,
};
use bytes::Bytes;
use passes::VolumeErrand;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{
    FromStore, LinkRefusal, MAX_VOLUMES_LISTED, SECONDING, Shortfall, ToStore,
};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::{Digest, PublicKey, VolumeId};
use tallyguard_protocol::store_link::LinkPeer;
use tallyguard_protocol::store_settings::HostBriefing;

const MAX_DESTROYED: usize = 1 << 14;
const LABELS_PAUSE: Duration = Duration::from_secs(5);

/// A store, with no socket, disk or clock.
#[derive(Debug)]
pub struct StoreCore {
    around: Surroundings,
    volumes: BTreeMap<VolumeId, Box<Replica>>,
    /// Each volume's [`Replica::wake_at`].
    wakes: BTreeSet<(Duration, VolumeId)>,
    /// When to read the labels, if that has failed.
    labels_at: Option<Duration>,
    has_read_labels: bool,
    gossip: gossip::Gossip,
    errands: passes::Errands,
    census: census::PacedCensus,
    /// Recently erased, so that a launch which redials costs no directory and no reading.
    destroyed: BTreeSet<VolumeId>,
}

impl StoreCore {
    /// Starts on whatever the shelf holds. `now` is from any clock that never goes back.
    pub fn new(settings: CoreSettings, now: Duration) -> Self {
        let around = Surroundings::new(settings, now);
        let (volumes, wakes, gossip, errands, census, destroyed) = Default::default();
        let mut core = Self {
            around,
            volumes,
            wakes,
            labels_at: Some(now),
            has_read_labels: false,
            gossip,
            errands,
            census,
            destroyed,
        };
        core.handle(now, StoreInput::Tick);
        core
    }

    /// Tells it the serial of the key that signed the store itself. An older key may be retired, so its manifests
    /// then grant no space and name only planned groups, unless the mesh names their launch as the owner.
    pub fn set_signer_serial(&mut self, serial: u32) {
        self.around.signer_serial = serial;
    }

    /// Tells it which groups the operator has planned.
    pub fn take_briefing(&mut self, briefing: &HostBriefing) {
        self.around.planned_groups.clone_from(&briefing.groups);
        self.around.changed_zones.clone_from(&briefing.changed_zones);
    }

    /// The next thing to do. Take them all after each call that changes the core.
    pub fn next_output(&mut self) -> Option<StoreOutput> {
        self.around.outputs.pop_front()
    }

    /// When it next needs a [`StoreInput::Tick`]. An early one is harmless.
    pub fn wake_at(&self) -> Option<Duration> {
        let times =
            [self.wakes.first().map(|it| it.0), self.around.peers.reads.wake_at, self.labels_at];
        let passes = [self.errands.wake_at(), self.census.pass.wake_at()];
        let own = [self.around.peers.wake_at, self.gossip.wake_at()];
        times.into_iter().chain(passes).flatten().chain(own).min()
    }

    /// Whether it believes that it has all that `head` needs.
    pub fn holds(&self, volume: VolumeId, head: Digest) -> bool {
        self.volumes.get(&volume).is_some_and(|it| it.is_holder() && it.holds(head))
    }

    /// The counter of a write that the volume's files have had since the store started, and no longer have.
    pub fn lost_write(&self, volume: VolumeId) -> Option<u64> {
        self.volumes.get(&volume)?.lost_write()
    }

    /// What it has done since it started.
    pub fn totals(&self) -> StoreTotals {
        self.around.totals
    }

    /// Takes one input.
    pub fn handle(&mut self, now: Duration, input: StoreInput) {
        (self.around.now, self.around.volumes) = (now, self.volumes.len());
        match input {
            StoreInput::Accepted { link, peer } => self.accept(link, peer),
            StoreInput::Request { link, message } => {
                if let Err(why) = self.request(link, message) {
                    self.forget(link);
                    self.around.refuse(link, why);
                }
            }
            StoreInput::Closed { link } => self.forget(link),
            StoreInput::PeerUp(machine) => {
                if self.around.peers.came_up(machine, now) {
                    self.offer_to(machine);
                }
            }
            StoreInput::FromPeer { machine, message } => self.hear_peer(machine, message),
            StoreInput::PeerDown(machine) => self.around.peers.went_down(machine, now),
            StoreInput::Head(reading) => {
                self.around.fitness.take_reading(reading.head, now);
                self.with(reading.volume, |volume, around| {
                    volume.take_reading(reading.ticket, reading.head, around);
                });
            }
            StoreInput::Disk { ticket: JobTicket(purpose), result } => match purpose {
                JobPurpose::Labels => self.take_labels(result),
                JobPurpose::Probe => self.around.fitness.take_probe(result, now),
                JobPurpose::Volume(volume, task) => {
                    self.with(volume, |volume, around| volume.job_ended(task, result, around));
                }
            },
            StoreInput::Revoked(machines) => {
                self.around.revoked = machines;
                self.errands.want(VolumeErrand::Revocations);
            }
            StoreInput::Tick => self.tick(),
        }
        self.spread_news();
        self.around.peers.reads.send(now, &mut self.around.outputs);
    }

    /// Changes a volume, if the store knows it, and lets it act.
    fn with(&mut self, id: VolumeId, change: impl FnOnce(&mut Replica, &mut Surroundings)) {
        let Some(volume) = self.volumes.get_mut(&id) else { return };
        // No revoked launch is heard while the pass is on its way to this volume.
        if self.errands.is_under_way(VolumeErrand::Revocations) {
            volume.refuse_revoked_launches(&mut self.around);
        }
        change(volume, &mut self.around);
        let wake_at = volume.advance(&mut self.around);
        if volume.is_gone() {
            self.wakes.remove(&(volume.wake_at, id));
            if self.destroyed.len() == MAX_DESTROYED {
                self.destroyed.clear();
            }
            self.destroyed.extend(volume.is_destroyed().then_some(id));
            self.volumes.remove(&id);
            self.around.outputs.push_back(StoreOutput::ForgetHead(id));
        } else if wake_at != volume.wake_at {
            self.wakes.remove(&(volume.wake_at, id));
            self.wakes.insert((wake_at, id));
            volume.wake_at = wake_at;
        }
    }

    /// Tells the volumes of whatever one of them, or a peer's link, has changed for all.
    fn spread_news(&mut self) {
        loop {
            let Surroundings { turns, openings, fitness, peers, .. } = &mut self.around;
            let called = turns.call().or_else(|| openings.call());
            if let Some(volume) =
                called.or_else(|| fitness.next_woken()).or_else(|| peers.reads.next_woken())
            {
                self.with(volume, |_, _| {});
            } else if std::mem::take(&mut self.around.peers.have_changed) {
                self.errands.want(VolumeErrand::PeersChanged);
            } else if std::mem::take(&mut self.around.doubts_the_disk) {
                self.errands.want(VolumeErrand::Look);
            } else if self.around.room_search.begins() {
                self.errands.want(VolumeErrand::FindRoom);
            } else if !self.run_an_errand() {
                return;
            }
        }
    }

    fn tick(&mut self) {
        let now = self.around.now;
        if self.labels_at.take_if(|at| *at <= now).is_some() {
            self.around.use_disk(JobPurpose::Labels, ShelfOp::Labels);
        }
        while let Some(peer) = self.around.peers.reads.stalled(now) {
            self.around.peers.hang_up(peer, now, &mut self.around.outputs);
        }
        if self.around.peers.wake_at <= now {
            self.around.peers.tick(now, &mut self.around.outputs);
        }
        while let Some(&(_, id)) = self.wakes.first().filter(|it| it.0 <= now) {
            self.wakes.pop_first();
            self.with(id, |volume, _| volume.wake_at = Duration::MAX);
        }
        self.gossip_if_due();
        self.go_on_counting();
    }

    fn take_labels(&mut self, result: io::Result<ShelfReply>) {
        let Ok(ShelfReply::Labels(labels)) = result else {
            self.around.totals.disk_failures += 1;
            return self.labels_at = Some(self.around.now + LABELS_PAUSE);
        };
        // What is on the disk is kept even if the capacity has shrunk since.
        let capacity = std::mem::replace(&mut self.around.settings.capacity, u64::MAX);
        for label in labels {
            for manifest in manifests_in(&label, &self.around.settings.authority) {
                let (id, needs_a_trial) = (manifest.id(), self.needs_a_trial(&manifest));
                _ = self.admit(&Arc::new(manifest));
                // That ends at once if the volume has files.
                if let Some(volume) = self.volumes.get_mut(&id).filter(|_| needs_a_trial) {
                    volume.put_on_trial(self.around.settings.machine, &self.around);
                }
            }
        }
        self.around.settings.capacity = capacity;
        self.has_read_labels = true;
        self.errands.want(VolumeErrand::Start);
    }

    fn needs_a_trial(&self, manifest: &CopiedVolume) -> bool {
        self.around.may_be_retired(manifest) && !self.volumes.contains_key(&manifest.id())
    }

    fn is_plausible(&self, manifest: &CopiedVolume) -> bool {
        !self.around.may_be_retired(manifest)
            || self.around.planned_groups.contains(&manifest.group_id().hash)
    }

    /// Whoever calls this must then let the volume act.
    fn admit(&mut self, manifest: &Arc<CopiedVolume>) -> Result<(), LinkRefusal> {
        if let Some(volume) = self.volumes.get_mut(&manifest.id()) {
            return volume.admit(manifest, false, &mut self.around);
        }
        if self.destroyed.contains(&manifest.id()) {
            return Err(LinkRefusal::Destroyed);
        }
        manifest.group().zone_of(self.around.settings.machine).ok_or(LinkRefusal::NotInGroup)?;
        let mut volume = Box::new(Replica::new(manifest.clone(), &self.around));
        volume.admit(manifest, false, &mut self.around)?;
        self.volumes.insert(manifest.id(), volume);
        Ok(())
    }

    fn accept(&mut self, link: LinkNumber, peer: LinkPeer) {
        let program = match peer {
            LinkPeer::Store(store) => {
                return self.around.open(link, StoreCaller::Peer(store.machine));
            }
            LinkPeer::Visitor => return self.around.open(link, StoreCaller::Tool),
            LinkPeer::Program(program) => *program,
        };
        let (launch, machine, manifest) =
            (program.launch, program.machine, Arc::new(program.volume));
        let lists = |machine| manifest.group().zone_of(machine).is_some();
        let admitted = match lists(machine) && lists(self.around.settings.machine) {
            // At that word it asks the mesh, which tells it why.
            _ if self.around.is_revoked(machine) => Err(LinkRefusal::NotOwner),
            true if self.volumes.contains_key(&manifest.id()) && !self.is_plausible(&manifest) => {
                Ok(())
            }
            true => self.admit(&manifest),
            false => Err(LinkRefusal::NotInGroup),
        };
        if let Err(why) = admitted {
            return self.around.refuse(link, why);
        }
        self.around.open(link, StoreCaller::Launch(manifest.id()));
        self.with(manifest.id(), |volume, around| {
            volume.link(link, launch, machine, manifest, around)
        });
    }

    fn forget(&mut self, link: LinkNumber) {
        if let Some(StoreCaller::Launch(volume)) = self.around.forget(link) {
            self.with(volume, |volume, _| volume.unlink(link));
        }
    }

    /// The volume, if the caller may read it.
    fn readable(&self, caller: StoreCaller, id: VolumeId) -> Option<&Replica> {
        self.volumes.get(&id).map(|it| &**it).filter(|volume| match caller {
            StoreCaller::Launch(own) => own == id,
            StoreCaller::Peer(machine) => {
                volume.manifests.lists(machine) && !self.around.is_revoked(machine)
            }
            StoreCaller::Tool => false,
        })
    }

    fn request(&mut self, link: LinkNumber, message: ToStore) -> Result<(), LinkRefusal> {
        use StoreCaller::{Launch, Peer, Tool};
        let Some(caller) = self.around.caller(link) else { return Ok(()) };
        match (caller, message) {
            (Launch(_) | Peer(_), ToStore::Read { id, volume, file, offset, length }) => {
                self.around.owe(link, length)?;
                match self.readable(caller, volume) {
                    None => self.around.answer(
                        link,
                        length,
                        FromStore::Bytes { id, bytes: Bytes::new() },
                    ),
                    Some(_) => self.with(volume, |it, around| {
                        it.serve_read(link, (id, file, offset, length), around)
                    }),
                }
            }
            (Launch(_) | Peer(_), ToStore::Suspect { volume, file }) => {
                if self.readable(caller, volume).is_some() {
                    self.with(volume, |it, _| it.suspect(file));
                }
            }
            (Launch(volume), message) => {
                self.with(volume, |it, around| it.request(link, message, around))
            }
            (Peer(_), ToStore::Locate { volume, head }) => {
                let log = self.readable(caller, volume).and_then(|it| it.locate(head));
                self.around.send(link, FromStore::Located { volume, head, log });
            }
            (Peer(machine), ToStore::Offer(volumes)) => self.answer_offer(link, machine, volumes),
            (Peer(_), ToStore::AskCover { id, volume, head }) => {
                // Too many at once must not end the link. The peer will ask again.
                if self.volumes.contains_key(&volume) && self.around.owe_if_idle(link) {
                    self.with(volume, |it, around| match id & SECONDING {
                        0 => it.count(link, head, Some(id), around),
                        _ => it.owe_a_second(link, id, head, around.now),
                    });
                } else {
                    self.around.send(link, FromStore::Covered { id, volume, cover: None });
                }
            }
            (Peer(machine), ToStore::Introduce { warrant, is_needed }) => {
                self.take_introduction(machine, &warrant, is_needed);
            }
            (Tool, ToStore::Count { volume, head }) if self.volumes.contains_key(&volume) => {
                self.around.owe(link, 0)?;
                self.with(volume, |it, around| it.count(link, head, None, around));
            }
            (Tool, ToStore::Count { volume, .. }) => {
                let why =
                    if self.has_read_labels { Shortfall::Nothing } else { Shortfall::Mending };
                let (lacks, status) = (Some(why), None);
                self.around.send(link, FromStore::Counted { volume, lacks, status });
            }
            (Tool, ToStore::Survey { after }) => {
                let start = after.map_or(Bound::Unbounded, Bound::Excluded);
                let volumes =
                    self.volumes.range((start, Bound::Unbounded)).take(MAX_VOLUMES_LISTED);
                let statuses = volumes.map(|it| it.1.status(&self.around)).collect();
                self.around.send(link, FromStore::Surveyed(statuses));
            }
            _ => return Err(LinkRefusal::BadRequest),
        }
        Ok(())
    }

    fn hear_peer(&mut self, machine: PublicKey, message: FromStore) {
        if !self.around.peers.hear(machine, self.around.now) {
            return;
        }
        match message {
            FromStore::Bytes { id, bytes } => {
                if let Some(news) =
                    self.around.peers.reads.take(machine, id, bytes, self.around.now)
                {
                    self.with(news.volume, |it, around| it.fetched(news, around));
                }
            }
            FromStore::Located { volume, head, log } => {
                self.around.peers.reads.note_answer(machine);
                self.with(volume, |it, around| {
                    if let Some(log) = log.filter(|_| !around.is_revoked(machine)) {
                        it.seconded_by_log(machine, head, log, around);
                    }
                    it.located(machine, head, log, around);
                });
            }
            // What a revoked store gives is checked by hash, and may be the last copy. But its word is worth nothing.
            FromStore::Covered { id, volume, cover: Some(cover) }
                if !self.around.is_revoked(machine) =>
            {
                self.with(volume, |it, around| match id & SECONDING {
                    0 => it.covered(machine, id, cover, around),
                    _ => it.seconded(machine, id),
                });
            }
            FromStore::Covered { .. } => {}
            FromStore::Superseded(label) => self.take_introduction(machine, &label, false),
            FromStore::Unknown(volumes) => self.introduce(machine, volumes),
            _ => self.around.peers.hang_up(machine, self.around.now, &mut self.around.outputs),
        }
    }
}
