//! Finds an owner's links that carry its beats but bring nothing back, as through a tunnel that hangs one way.
//!
//! Such an owner gets no write acked, and keeps its standbys out. So a store that a write waits for, and that says
//! nothing, is sent a read of no bytes. It answers that without its disk or the mesh.
//!
//! The same read tells an owner which stores it is in touch with, which the stage of a link cannot.

use super::links::{GroupLinks, LinkUse, StoreLinkId, StoreSet};
use crate::disk::{FileKind, FileName};
use tallyguard_protocol::planted::Bug;

const TICKS_BEFORE_A_PING: usize = 4;
const TICKS_FOR_AN_ANSWER: usize = 12;
/// A ping waits behind the link's appends, which get a tick for this many bytes.
const BYTES_A_TICK: usize = 16 << 10;
const MOST_TICKS_FOR_APPENDS: usize = 80;
const ROUND_TICKS: u8 = 4;
/// No volume has it, since a claim comes first.
const NO_FILE: FileName = FileName { counter: 0, kind: FileKind::Log };

/// Pings the whole group once a second. All stores are judged at once, so that one cut never looks like two.
pub(super) struct PingRounds {
    ticks: u8,
    /// Those that have spoken on their present main links in the last round, and in this one.
    answered: StoreSet,
    answering: StoreSet,
}

impl PingRounds {
    /// A boot has only just heard its stores.
    pub fn new(links: &GroupLinks) -> Self {
        Self { ticks: 0, answered: links.all(), answering: links.all() }
    }

    pub fn hear(&mut self, store: u8) {
        self.answering.set(store, true);
    }

    pub fn link_down(&mut self, store: u8) {
        self.answered.set(store, false);
        self.answering.set(store, false);
    }

    pub fn tick(&mut self, links: &mut GroupLinks) {
        self.ticks = (self.ticks + 1) % ROUND_TICKS;
        // With no spare, an owner that misses two zones cannot write, and so has no pulse to decide on.
        if self.ticks == 0 && !links.those(|it| !it.is_home).is_empty() {
            self.answered = std::mem::take(&mut self.answering);
            for store in links.all().iter() {
                links.link(store, LinkUse::Main).and_then(|it| links.read(it, NO_FILE, 0, 0));
            }
        }
    }

    /// Those that may not be getting the owner's beats.
    pub fn in_doubt(&self, links: &GroupLinks) -> StoreSet {
        links.all().without(links.linked().without(links.all().without(self.answered)))
    }

    /// Those that have said nothing in this round either.
    pub fn silent(&self, links: &GroupLinks) -> StoreSet {
        links.all().without(self.answered).without(self.answering)
    }
}

/// For how many ticks each link has been awaited and silent.
#[derive(Default)]
pub(super) struct LinkSilences(Vec<(StoreLinkId, usize)>);

impl LinkSilences {
    pub fn hear(&mut self, link: StoreLinkId) {
        self.0.retain(|it| it.0 != link);
    }

    /// Returns the links to hang up.
    pub fn tick(&mut self, awaited: Vec<StoreLinkId>, links: &mut GroupLinks) -> Vec<StoreLinkId> {
        let ticks_of = |link| self.0.iter().find(|it| it.0 == link).map_or(0, |it| it.1);
        self.0 = awaited.into_iter().map(|link| (link, ticks_of(link) + 1)).collect();
        let mut deaf = Vec::new();
        for &(link, ticks) in self.0.iter().filter(|_| !Bug::OwnerNeverPings.is_planted()) {
            let ahead = links.with_queue(link, |queue| queue.weight) / BYTES_A_TICK;
            let patience = TICKS_FOR_AN_ANSWER + ahead.min(MOST_TICKS_FOR_APPENDS);
            if ticks == TICKS_BEFORE_A_PING {
                links.read(link, NO_FILE, 0, 0);
            } else if ticks >= TICKS_BEFORE_A_PING + patience {
                deaf.push(link);
            }
        }
        deaf
    }
}
