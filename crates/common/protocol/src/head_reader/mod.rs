//! How a store reads its volumes' heads, through its host's agent. It does no I/O.
//!
//! A store has one session with each cell, whose keys authenticate only
//! [`Command::HeadForStore`](crate::record::Command::HeadForStore). For each volume it believes the
//! cell that the volume's own program would: the one that the manifest pins, the successors that the
//! operator has activated, and the cells that those say the volume has moved to. But an idle volume's
//! manifest can outlive its cell and its signing key. So the store also believes the cells that its host lists,
//! and only those if an older key than its own has signed the manifest.
//!
//! A read has one request with a cell at a time. While that is unanswered, the store repeats the same envelope,
//! which its agent passes on only if the first is lost. So a slow cell is sent no more work for being slow.

mod arrivals;
mod cell_session;
mod read_window;
mod revocations;
mod trail;

use crate::copied_volume::CopiedVolume;
use crate::dating::MessageDate;
use crate::envelope::{Envelope, Kind};
use crate::frame::Answer;
use crate::ids::{CellId, MachineTag, Route, VolumeId, prefix};
use crate::keys::Secret;
use crate::record::{Record, VolumeState};
use crate::store_settings::HostBriefing;
use crate::token::Credentials;
use crate::wire;
use arrivals::Arrivals;
use cell_session::{BelievedCell, CellSession, RetryPace};
use read_window::ReadWindow;
use revocations::{OpenQuestion, RevocationWatch};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use trail::{TrailNews, VolumeTrail};

/// A later answer than this is ignored.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);
/// Anyone may have written the hint that a cell is drained, so it is followed only this often.
const BETWEEN_DRAINS: Duration = Duration::from_secs(60);

/// What was true of a volume at some moment after the ask with this ticket, and so after all earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadReading {
    pub volume: VolumeId,
    pub ticket: u64,
    pub head: ReadHead,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadHead {
    Live(Record),
    /// The cell that it is born in has no record. A recovery may have lost one, so this frees nothing.
    Unborn,
    Destroyed,
    Refused(StoreRefusal),
}

/// Why a cell tells this store nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum StoreRefusal {
    #[error("the operator has revoked this machine")]
    MachineRevoked,
    #[error("the key that signed this store's manifest is retired; sign it anew")]
    SignerRetired,
    #[error("this store's security version is retired; launch version {floor} or later")]
    VersionTooLow { floor: u32 },
}

#[derive(Default)]
struct OpenRead {
    /// The latest ask. None if the read only finds out where the volume has gone.
    ticket: Option<u64>,
    pace: RetryPace,
    /// The cells that have said that they lack a volume with a tombstone.
    unknown_in: BTreeSet<Route>,
}

struct SentRead {
    volume: VolumeId,
    ticket: Option<u64>,
    cell: BelievedCell,
    at: Duration,
}

#[derive(Default)]
struct CellQueue {
    session: CellSession,
    /// All its hellos have one tag, so that a slow welcome still finds its handshake.
    hello_tag: Option<u64>,
    due: VecDeque<VolumeId>,
    /// The same volumes, for looking one up.
    queued: BTreeSet<VolumeId>,
    window: ReadWindow,
    drained_at: Option<Duration>,
}

pub struct HeadReader {
    store: Arc<Credentials>,
    listed: Vec<BelievedCell>,
    /// Of each cell that has been recovered, the latest generation and identity that it has met.
    successors: BTreeMap<Route, (u16, CellId)>,
    tombstones: BTreeSet<VolumeId>,
    trails: BTreeMap<VolumeId, VolumeTrail>,
    open: BTreeMap<VolumeId, OpenRead>,
    cells: BTreeMap<BelievedCell, CellQueue>,
    /// By serial, and so by age.
    sent: BTreeMap<u64, SentRead>,
    /// Serials never repeat, so each is its request's nonce. Hellos take their tags from them too.
    last_serial: u64,
    date: MessageDate,
    output: Vec<u8>,
    readings: VecDeque<HeadReading>,
    revocations: RevocationWatch,
    arrivals: Arrivals,
}

impl HeadReader {
    pub fn new(store: Arc<Credentials>, entropy: &Secret) -> Self {
        let drawn = entropy.derive("tallyguard store's first serial", &[]);
        Self {
            store,
            listed: Vec::new(),
            successors: BTreeMap::new(),
            tombstones: BTreeSet::new(),
            trails: BTreeMap::new(),
            open: BTreeMap::new(),
            cells: BTreeMap::new(),
            sent: BTreeMap::new(),
            last_serial: u64::from(u32::from_le_bytes(prefix(drawn.expose()))),
            date: MessageDate::default(),
            output: Vec::new(),
            readings: VecDeque::new(),
            revocations: RevocationWatch::default(),
            arrivals: Arrivals::default(),
        }
    }

    /// Dates what it sends from now on, so that replays cannot use up this machine's ration at a node.
    pub fn note_date(&mut self, date: MessageDate) {
        self.date = date;
    }

    pub fn take_briefing(&mut self, briefing: &HostBriefing) {
        self.listed =
            briefing.cells.iter().map(|&it| BelievedCell::new(it, briefing.signer_floor)).collect();
        self.tombstones.clone_from(&briefing.tombstones);
        self.revocations.take_briefing(&briefing.revoked);
        self.arrivals.take_briefing(briefing.highest_generation);
    }

    /// Whether it has met a recovered cell that its host does not list, so that the host's export is from before that
    /// recovery. This is known before any reading of that cell.
    pub fn is_export_old(&self) -> bool {
        self.successors.values().any(|(_, id)| self.listed.iter().all(|it| it.id != *id))
    }

    /// A volume, and whether it may now have come from another cell's recovery that the export is too old for. A
    /// change is known before the reading that brings it.
    pub fn next_arrival(&mut self) -> Option<(VolumeId, bool)> {
        self.arrivals.next_change()
    }

    /// Asks one of the listed cells which machines are revoked, if that is due. Call it at least once a second.
    pub fn watch_revocations(&mut self, now: Duration) {
        if let Some(question) = self.revocations.next_question(&self.listed, now) {
            self.ask_for_revocations(Some(question), now);
            self.send(now);
        }
    }

    fn ask_for_revocations(&mut self, question: Option<OpenQuestion>, now: Duration) {
        if let Some(earlier) = std::mem::replace(&mut self.revocations.open, question) {
            self.forget(earlier.from.to_volume());
        }
        let Some(OpenQuestion { cell, from, .. }) = question else { return };
        self.trails.insert(from.to_volume(), VolumeTrail::ending_at(cell));
        self.open.insert(from.to_volume(), OpenRead::default());
        self.ask_current_cell(from.to_volume(), now);
    }

    /// Whether some cell has answered about revocations, if there is any to ask.
    pub fn has_heard_of_revocations(&self) -> bool {
        self.revocations.has_heard || self.listed.is_empty()
    }

    /// All the revoked machines that it knows of, if those have changed.
    pub fn next_revocations(&mut self) -> Option<BTreeSet<MachineTag>> {
        self.revocations.take_news()
    }

    /// Reads the head, and tries until it has. A volume's tickets must rise.
    pub fn ask(&mut self, volume: &CopiedVolume, ticket: u64, now: Duration) {
        let trail = self.trails.entry(volume.id()).or_insert_with(|| VolumeTrail::new(volume));
        if volume.manifest().signer_serial() >= self.store.identity().signer_serial {
            trail.take_manifest(volume);
        }
        self.open.insert(volume.id(), OpenRead { ticket: Some(ticket), ..OpenRead::default() });
        self.ask_current_cell(volume.id(), now);
        self.send(now);
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.trails.remove(&volume);
        self.open.remove(&volume);
        self.arrivals.forget(volume);
    }

    /// Whether it needs ticks.
    pub fn is_waiting(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn tick(&mut self, now: Duration) {
        for (&volume, read) in &mut self.open {
            if read.pace.take_turn(now) {
                for cell in self.trails[&volume].choices(&self.listed) {
                    let queue = self.cells.entry(cell).or_default();
                    match queue.window.awaited(volume) {
                        Some(serial) => queue.write(cell, serial, volume, &mut self.output),
                        None => queue.push(volume),
                    }
                }
            }
        }
        self.send(now);
    }

    /// What was sent may be lost, so the next tick sends it again.
    pub fn link_lost(&mut self) {
        self.output.clear();
        self.open.values_mut().for_each(|read| read.pace = RetryPace::default());
        for queue in self.cells.values_mut() {
            queue.window = ReadWindow::default();
            queue.session.hurry();
        }
    }

    /// Whole envelopes, for the agent.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    pub fn next_reading(&mut self) -> Option<HeadReading> {
        self.readings.pop_front()
    }

    /// Takes an envelope from the agent. One that is forged, repeated or late does no harm.
    pub fn receive(&mut self, envelope: Envelope, now: Duration) {
        match envelope.kind {
            Kind::Reply => self.take_reply(envelope, now),
            Kind::Welcome => self.take_welcome(envelope),
            Kind::Busy => self.cells.values_mut().for_each(|it| it.window.refused(envelope.tag)),
            Kind::RoutingHint => {
                let Ok(hint) = wire::ENVELOPE.decode(envelope.body) else { return };
                let cells = self.cells.iter_mut().filter(|(it, _)| it.route == envelope.route);
                cells.for_each(|(_, queue)| queue.session.take_hint(hint));
                if hint.is_drained() {
                    self.follow_drain(envelope.route, now);
                }
            }
            _ => return,
        }
        self.send(now);
    }

    /// The cell may soon stop, and a store reads no head for minutes while its owner beats.
    fn follow_drain(&mut self, route: Route, now: Duration) {
        let mut is_due = false;
        for (_, queue) in self.cells.iter_mut().filter(|(it, _)| it.route == route) {
            if queue.drained_at.is_none_or(|at| at + BETWEEN_DRAINS <= now) {
                (queue.drained_at, is_due) = (Some(now), true);
            }
        }
        if !is_due {
            return;
        }
        let left = self.trails.iter().filter(|it| it.1.is_a_volumes_in(route)).map(|it| *it.0);
        for volume in Vec::from_iter(left.filter(|it| !self.open.contains_key(it))) {
            self.open.insert(volume, OpenRead::default());
            self.ask_current_cell(volume, now);
        }
    }

    fn ask_current_cell(&mut self, volume: VolumeId, now: Duration) {
        let Some(read) = self.open.get_mut(&volume) else { return };
        read.pace = RetryPace::default();
        read.pace.take_turn(now);
        if let Some(cell) = self.trails[&volume].first_choice(&self.listed) {
            self.cells.entry(cell).or_default().push(volume);
        }
    }

    fn take_welcome(&mut self, welcome: Envelope) {
        let is_awaited = |(_, queue): &(_, &mut CellQueue)| queue.hello_tag == Some(welcome.tag);
        let Some((&cell, queue)) = self.cells.iter_mut().find(is_awaited) else { return };
        if queue.session.take_welcome(welcome, &mut self.output) {
            if let Some(it) = queue.session.welcomed.as_ref().filter(|it| it.generation > 0) {
                let latest = self.successors.entry(cell.route).or_insert((it.generation, it.id));
                *latest = (it.generation, it.id).max(*latest);
            }
            queue.window = ReadWindow::default();
            let waits = |volume: &&VolumeId| {
                self.trails[*volume].choices(&self.listed).any(|it| it == cell)
            };
            self.open.keys().filter(waits).for_each(|&volume| queue.push(volume));
        }
    }

    fn take_reply(&mut self, envelope: Envelope, now: Duration) {
        let serial = envelope.tag;
        let Some(&SentRead { volume, ticket, cell, .. }) = self.sent.get(&serial) else { return };
        let queue = self.cells.entry(cell).or_default();
        let Some(welcomed) = &queue.session.welcomed else { return };
        let lineage = welcomed.lineage;
        let reply = welcomed.session.open_reply(envelope.body).ok();
        let Some(reply) = reply.filter(|reply| reply.serial == serial) else {
            queue.window.refused(serial);
            return Envelope::complaint(serial).write(&mut self.output);
        };
        self.sent.remove(&serial);
        queue.window.answered(serial, now);
        queue.session.note_reply();

        if let Some(open) = self.revocations.open.filter(|it| it.from.to_volume() == volume) {
            if open.cell.route == cell.route {
                if let Answer::Revocations(page) = reply.answer
                    && let Some(generation) = page.highest_generation
                {
                    self.arrivals.take_generation(cell.route, serial, generation);
                }
                let next = self.revocations.take_answer(reply.answer, now);
                self.ask_for_revocations(next, now);
            }
            return;
        }
        let Some(read) = self.open.get_mut(&volume) else { return };
        let trail = self.trails.get_mut(&volume).expect("an open read has a trail");
        let mut answer = reply.answer;
        if matches!(answer, Answer::VolumeState(VolumeState::Unknown))
            && self.tombstones.contains(&volume)
            && trail.is_cold(&self.listed)
        {
            // A recovery can leave one volume in two cells, and the other may live on.
            read.unknown_in.insert(cell.route);
            let lacks_it = |it: &BelievedCell| read.unknown_in.contains(&it.route);
            if !self.listed.is_empty() && self.listed.iter().all(lacks_it) {
                answer = Answer::VolumeState(VolumeState::Destroyed);
            }
        }
        match trail.take_answer(cell, lineage, answer) {
            TrailNews::Found(head) => {
                if let ReadHead::Live(head) = &head {
                    let stay = Some((cell.route, head.moves));
                    if head.owner.is_some() {
                        self.arrivals.forget(volume);
                    } else if trail.stay != stay
                        && self.arrivals.begin_stay(volume, head, cell.route, self.last_serial)
                    {
                        self.revocations.ask_next(cell.route);
                    }
                    trail.stay = stay;
                }
                if read.ticket == ticket {
                    self.open.remove(&volume);
                }
                // Each ask is answered once.
                self.sent.retain(|_, it| it.volume != volume || it.ticket > ticket);
                self.readings.extend(ticket.map(|ticket| HeadReading { volume, ticket, head }));
            }
            TrailNews::Moved => self.ask_current_cell(volume, now),
            TrailNews::InTransit => {}
        }
    }

    fn send(&mut self, now: Duration) {
        while let Some(oldest) = self.sent.first_entry()
            && oldest.get().at + GIVEN_UP_AFTER <= now
        {
            oldest.remove();
        }
        let Self { store, open, cells, sent, last_serial, date, output, .. } = self;
        let mut next_serial = || {
            *last_serial = date.put_in_serial(*last_serial + 1);
            *last_serial
        };
        for (&cell, queue) in cells {
            let CellQueue { session, hello_tag, due, queued, window, .. } = queue;
            while due.pop_front_if(|it| !open.contains_key(it) && queued.remove(it)).is_some() {}
            let is_latest =
                |read: &SentRead| open.get(&read.volume).is_some_and(|it| it.ticket == read.ticket);
            window.review(|serial| sent.get(&serial).is_some_and(is_latest), now);
            if due.is_empty() && window.is_empty() {
                *window = ReadWindow::default();
                continue;
            }
            if let Some(body) = session.hello(store, cell, *date, now) {
                let tag = *hello_tag.get_or_insert_with(&mut next_serial);
                Envelope { kind: Kind::Hello, route: cell.route, tag, body }.write(output);
            }
            while queue.window.has_room()
                && queue.session.welcomed.is_some()
                && let Some(volume) = queue.due.pop_front()
            {
                queue.queued.remove(&volume);
                let read = open.get(&volume).filter(|_| queue.window.awaited(volume).is_none());
                let Some(&OpenRead { ticket, .. }) = read else { continue };
                let serial = next_serial();
                queue.write(cell, serial, volume, output);
                sent.insert(serial, SentRead { volume, ticket, cell, at: now });
                queue.window.take_place(volume, serial, now);
                queue.session.note_request(now);
            }
        }
    }
}

impl CellQueue {
    /// One serial always gives the same bytes, since a new session empties the window.
    fn write(&self, cell: BelievedCell, serial: u64, volume: VolumeId, output: &mut Vec<u8>) {
        let Some(welcomed) = &self.session.welcomed else { return };
        Envelope::write_with(Kind::Request, cell.route, serial, output, |out| {
            welcomed.session.seal_head_for_store(serial, volume, out);
        });
    }

    fn push(&mut self, volume: VolumeId) {
        if self.queued.insert(volume) {
            self.due.push_back(volume);
        }
    }
}
