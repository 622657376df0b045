//! The link that a store keeps to each store with which it shares a volume.

use crate::StoreOutput;
use crate::reads::{PEER_PATIENCE, PeerReads};
use crate::wake::NextWake;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallyguard_copies::ToStore;
use tallyguard_protocol::ids::PublicKey;

/// How long a peer that has failed is asked last.
const DISGRACE: Duration = Duration::from_secs(60);
const PING_INTERVAL: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct PeerStores {
    stores: BTreeMap<PublicKey, PeerStore>,
    pub reads: PeerReads,
    /// Whether a link has come up or gone down since the volumes were last told.
    pub have_changed: bool,
    pub wake_at: Duration,
}

#[derive(Debug)]
struct PeerStore {
    link: PeerLinkStage,
    /// When that stage has lasted too long.
    deadline: Duration,
    pause: Duration,
    heard_at: Duration,
    /// Some dial has ended, well or badly.
    is_tried: bool,
    failed_at: Option<Duration>,
    /// Some volume has named it since the unwanted were last dropped.
    is_wanted: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PeerLinkStage {
    Down,
    Dialling,
    Up,
    Pinged,
}

impl PeerStore {
    fn is_up(&self) -> bool {
        matches!(self.link, PeerLinkStage::Up | PeerLinkStage::Pinged)
    }

    fn go_down(&mut self, now: Duration) -> bool {
        let is_news = self.is_up() || !self.is_tried;
        (self.link, self.deadline, self.is_tried) = (PeerLinkStage::Down, now + self.pause, true);
        self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        is_news
    }
}

impl PeerStores {
    pub fn add(&mut self, machine: PublicKey, now: Duration) {
        let peer = self.stores.entry(machine).or_insert_with(|| {
            self.wake_at = now;
            PeerStore {
                link: PeerLinkStage::Down,
                deadline: now,
                pause: FIRST_PAUSE,
                heard_at: now,
                is_tried: false,
                failed_at: None,
                is_wanted: true,
            }
        });
        peer.is_wanted = true;
    }

    /// Keeps only those that have been added since the last call.
    pub fn drop_the_unwanted(&mut self, out: &mut VecDeque<StoreOutput>) {
        let is_unwanted = |_: &_, peer: &mut PeerStore| !std::mem::take(&mut peer.is_wanted);
        for (machine, peer) in self.stores.extract_if(.., is_unwanted) {
            self.reads.forget(machine);
            if peer.link != PeerLinkStage::Down {
                out.push_back(StoreOutput::HangUp(machine));
            }
        }
    }

    pub fn machines(&self) -> impl Iterator<Item = PublicKey> {
        self.stores.keys().copied()
    }

    pub fn has(&self, machine: PublicKey) -> bool {
        self.stores.contains_key(&machine)
    }

    pub fn is_up(&self, machine: PublicKey) -> bool {
        self.stores.get(&machine).is_some_and(PeerStore::is_up)
    }

    pub fn is_untried(&self, machine: PublicKey) -> bool {
        self.stores.get(&machine).is_some_and(|peer| !peer.is_tried)
    }

    /// How long it has been down and unheard.
    pub fn silence(&self, machine: PublicKey, now: Duration) -> Duration {
        let down = self.stores.get(&machine).filter(|peer| !peer.is_up());
        down.map_or(Duration::ZERO, |peer| now.saturating_sub(peer.heard_at))
    }

    /// When it last stalled a fetch or gave wrong bytes. Others are asked first.
    pub fn failed_lately(&self, machine: PublicKey, now: Duration) -> Option<Duration> {
        self.stores.get(&machine)?.failed_at.filter(|at| now < *at + DISGRACE)
    }

    pub fn blame(&mut self, machine: PublicKey, now: Duration) {
        self.stores.entry(machine).and_modify(|peer| peer.failed_at = Some(now));
    }

    /// False unless the core was dialling it.
    pub fn came_up(&mut self, machine: PublicKey, now: Duration) -> bool {
        let dialled = self.stores.get_mut(&machine).filter(|it| it.link == PeerLinkStage::Dialling);
        let Some(peer) = dialled else { return false };
        (peer.link, peer.deadline) = (PeerLinkStage::Up, now + PING_INTERVAL);
        (peer.heard_at, peer.is_tried, self.have_changed) = (now, true, true);
        true
    }

    /// False unless its link is up.
    pub fn hear(&mut self, machine: PublicKey, now: Duration) -> bool {
        let Some(peer) = self.stores.get_mut(&machine).filter(|it| it.is_up()) else {
            return false;
        };
        (peer.link, peer.deadline) = (PeerLinkStage::Up, now + PING_INTERVAL);
        (peer.heard_at, peer.pause) = (now, FIRST_PAUSE);
        true
    }

    pub fn went_down(&mut self, machine: PublicKey, now: Duration) {
        if let Some(peer) = self.stores.get_mut(&machine) {
            self.reads.forget(machine);
            self.have_changed |= peer.go_down(now);
            self.wake_at = self.wake_at.min(peer.deadline);
        }
    }

    pub fn hang_up(&mut self, machine: PublicKey, now: Duration, out: &mut VecDeque<StoreOutput>) {
        out.push_back(StoreOutput::HangUp(machine));
        self.blame(machine, now);
        self.went_down(machine, now);
    }

    pub fn tick(&mut self, now: Duration, out: &mut VecDeque<StoreOutput>) {
        let mut wake = NextWake::new(now);
        for (&machine, peer) in &mut self.stores {
            if wake.is_due(peer.deadline) {
                match peer.link {
                    PeerLinkStage::Down => {
                        out.push_back(StoreOutput::Dial(machine));
                        (peer.link, peer.deadline) = (PeerLinkStage::Dialling, now + PEER_PATIENCE);
                    }
                    PeerLinkStage::Up => {
                        let message = ToStore::Offer(Vec::new());
                        out.push_back(StoreOutput::ToPeer { machine, message });
                        (peer.link, peer.deadline) = (PeerLinkStage::Pinged, now + PEER_PATIENCE);
                    }
                    PeerLinkStage::Dialling | PeerLinkStage::Pinged => {
                        out.push_back(StoreOutput::HangUp(machine));
                        self.reads.forget(machine);
                        self.have_changed |= peer.go_down(now);
                    }
                }
                wake.is_due(peer.deadline);
            }
        }
        self.wake_at = wake.at;
    }
}
