//! The links that each host would rather not use, since their answers were of no use to it.
//!
//! A relay holds no key, so only a program can tell a forged answer from a real one, and a hostile
//! host can complain of real ones. So a complaint changes only where its own host's envelopes go.
//! An agent serves one host, and a gateway one for each client.

use super::busy::BusySpell;
use super::{ClientId, LinkId, RelayKind};
use foldhash::HashMap;
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::Kind;
use tallyguard_protocol::ids::Route;

/// How long a link is avoided, at first and at most. A sound node is sometimes busy or slow, but
/// forges nothing.
const AFTER_A_REFUSAL: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(2));
const AFTER_A_FORGERY: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(64));
/// That grows this much if the link offends again before it has been back for this many such spells.
const GROWTH: u32 = 4;
/// A gateway may only have passed a forgery on. It gets this many chances to find an honest node,
/// which is as many as five voters can have hostile.
const GATEWAYS_CHANCES: u8 = 2;
const CHANCES_RENEWED_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub(super) enum Offence {
    /// It turned away or dropped a request that another link then answered.
    Refusal,
    Forgery,
    /// A gateway gave the answer, which may be its own or a node's.
    RelayedForgery,
}

/// A link's forgeries, or its refusals. They are kept apart, so that a small offence hides no large one.
#[derive(Debug)]
struct LinkRecord {
    link: LinkId,
    is_of_forgeries: bool,
    last_offence: Instant,
    chances: u8,
    avoided_until: Option<Instant>,
    avoided_for: Duration,
}

/// What one host has against the links.
#[derive(Debug, Default)]
pub(super) struct Distrust {
    records: Vec<LinkRecord>,
    /// For each cell's requests, and for its hellos.
    busy: Vec<((Kind, Route), BusySpell)>,
}

impl Distrust {
    /// When a link that is now avoided last offended. If all are avoided, they are tried in that order.
    pub fn of(&self, link: LinkId, now: Instant) -> Option<Instant> {
        self.in_force(link, now).map(|record| record.last_offence).max()
    }

    pub fn is_forger(&self, link: LinkId, now: Instant) -> bool {
        self.in_force(link, now).any(|record| record.is_of_forgeries)
    }

    fn in_force(&self, link: LinkId, now: Instant) -> impl Iterator<Item = &LinkRecord> {
        self.records.iter().filter(move |it| it.link == link && Some(now) < it.avoided_until)
    }

    /// The link's response to an envelope that it was `sent` has turned out to be bad.
    pub fn blame(&mut self, link: LinkId, offence: Offence, sent: Instant, now: Instant) {
        let is_of_forgeries = !matches!(offence, Offence::Refusal);
        let known = self
            .records
            .iter()
            .position(|it| (it.link, it.is_of_forgeries) == (link, is_of_forgeries));
        // Envelopes that were under way together show one offence.
        if known.is_some_and(|at| sent < self.records[at].last_offence) {
            return;
        }
        let at = known.unwrap_or_else(|| {
            self.records.push(LinkRecord {
                link,
                is_of_forgeries,
                last_offence: now,
                chances: GATEWAYS_CHANCES,
                avoided_until: None,
                avoided_for: Duration::ZERO,
            });
            self.records.len() - 1
        });
        let record = &mut self.records[at];
        if std::mem::replace(&mut record.last_offence, now) + CHANCES_RENEWED_AFTER <= now {
            record.chances = GATEWAYS_CHANCES;
        }
        let (first, longest) = match offence {
            Offence::RelayedForgery if record.chances > 0 => return record.chances -= 1,
            Offence::RelayedForgery | Offence::Forgery => AFTER_A_FORGERY,
            Offence::Refusal => AFTER_A_REFUSAL,
        };
        let has_relapsed =
            record.avoided_until.is_some_and(|until| now < until + GROWTH * record.avoided_for);
        let grown = record.avoided_for * GROWTH * u32::from(has_relapsed);
        record.avoided_for = grown.clamp(first, longest);
        record.avoided_until = record.avoided_until.max(Some(now + record.avoided_for));
    }

    pub fn busy(&self, kind: Kind, route: Route) -> Option<&BusySpell> {
        self.busy.iter().find(|it| it.0 == (kind, route)).map(|it| &it.1)
    }

    pub fn busy_mut(&mut self, kind: Kind, route: Route) -> &mut BusySpell {
        let at = self.busy.iter().position(|it| it.0 == (kind, route)).unwrap_or_else(|| {
            self.busy.push(((kind, route), BusySpell::default()));
            self.busy.len() - 1
        });
        &mut self.busy[at].1
    }
}

#[derive(Debug)]
pub(super) struct DistrustByHost {
    kind: RelayKind,
    /// Most hosts have no entry.
    hosts: HashMap<Option<ClientId>, Distrust>,
    none: Distrust,
}

impl DistrustByHost {
    pub fn new(kind: RelayKind) -> Self {
        Self { kind, hosts: HashMap::default(), none: Distrust::default() }
    }

    pub fn of(&self, client: ClientId) -> &Distrust {
        self.hosts.get(&self.host(client)).unwrap_or(&self.none)
    }

    /// An agent's. A gateway has none, since no one host may choose its links.
    pub fn of_own_host(&self) -> &Distrust {
        self.hosts.get(&None).unwrap_or(&self.none)
    }

    pub fn of_mut(&mut self, client: ClientId) -> &mut Distrust {
        self.hosts.entry(self.host(client)).or_default()
    }

    /// An agent's host keeps what it has learned when a program leaves.
    pub fn forget(&mut self, client: ClientId) {
        self.hosts.remove(&Some(client));
    }

    fn host(&self, client: ClientId) -> Option<ClientId> {
        (self.kind == RelayKind::Gateway).then_some(client)
    }
}
