//! The reads that a store has out on its links to peers.
//!
//! Each link has a *window* of bytes that may await their answers. It grows until answers start to queue, so a distant
//! link stays full, and a slow one stays free for other messages. See `journal/fetches-between-stores.md`.

use crate::StoreOutput;
use crate::turns::CHORE_PIECE;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tallyguard_copies::{MAX_READ_BYTES, MAX_READS, ToStore};
use tallyguard_layout::FileName;
use tallyguard_protocol::ids::{PublicKey, VolumeId};

/// How long a peer has to finish a handshake, or to answer.
pub(crate) const PEER_PATIENCE: Duration = Duration::from_secs(2);
const FIRST_WINDOW: usize = 128 << 10;
const LEAST_WINDOW: usize = 32 << 10;
const PIECES_OF_A_WINDOW: usize = 4;
/// An answer that takes this much longer than the link's quickest is late, and shrinks the window.
const LONGEST_QUEUE: Duration = Duration::from_millis(250);
/// What one link may have asked for or brought that is not yet on the disk.
const MOST_UNWRITTEN: usize = 3 * MAX_READ_BYTES;
/// A link with more streams has enough to do without fetching anything twice.
const FEW_STREAMS: usize = 8;

/// A link serves the lowest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReadRank {
    /// No owner or boot waits for it.
    pub can_wait: bool,
    pub age: u64,
}

/// Names a *stream*, which brings part of one file from one peer, in order. It ends with its link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct StreamId {
    pub peer: PublicKey,
    pub number: u64,
}

/// What an answer adds to its stream.
pub(crate) struct StreamNews {
    pub volume: VolumeId,
    pub stream: StreamId,
    /// None if the peer lacks those bytes.
    pub pieces: Option<Vec<Bytes>>,
}

#[derive(Debug, Default)]
pub(crate) struct PeerReads {
    links: BTreeMap<PublicKey, ReadLink>,
    /// The volumes whose streams have ended with their links.
    woken: BTreeSet<VolumeId>,
    last_read: u64,
    has_changed: bool,
    /// When the first link will have stalled.
    pub wake_at: Option<Duration>,
}

#[derive(Debug)]
struct ReadLink {
    streams: BTreeMap<u64, ReadStream>,
    /// The streams that have more to ask for, and are not paused.
    line: BTreeSet<(ReadRank, u64)>,
    /// With those of closed streams, which the peer still counts.
    sent: BTreeMap<u64, UnansweredRead>,
    sent_bytes: usize,
    /// What its streams have brought that is not yet on the disk.
    held: usize,
    window: usize,
    /// How long its answers take.
    quickest: Duration,
    usual: Duration,
    late_at: Option<Duration>,
    /// Since then it has owed an answer, and given none.
    owes_since: Option<Duration>,
}

#[derive(Debug)]
struct ReadStream {
    volume: VolumeId,
    rank: ReadRank,
    file: Option<FileName>,
    unasked: Range<u64>,
    /// Where the next piece to be handed on starts.
    given: u64,
    early: BTreeMap<u64, Bytes>,
    held: usize,
}

#[derive(Debug)]
struct UnansweredRead {
    stream: u64,
    offset: u64,
    length: usize,
    at: Duration,
}

impl Default for ReadLink {
    fn default() -> Self {
        let (streams, line, sent, sent_bytes, held, usual, late_at, owes_since) =
            Default::default();
        let (window, quickest) = (FIRST_WINDOW, Duration::MAX);
        Self { streams, line, sent, sent_bytes, held, window, quickest, usual, late_at, owes_since }
    }
}

impl ReadLink {
    fn stalls_at(&self) -> Option<Duration> {
        self.owes_since.filter(|_| !self.sent.is_empty()).map(|since| since + PEER_PATIENCE)
    }

    /// The next read that the window and the peer allow.
    fn next_read(&mut self, id: u64, now: Duration) -> Option<ToStore> {
        let number = self.line.first()?.1;
        let stream = self.streams.get_mut(&number).expect("a closed stream leaves the line");
        let Range { start: offset, end } = stream.unasked;
        let piece = CHORE_PIECE.get().min(self.window / PIECES_OF_A_WINDOW);
        let length = (end - offset).min(piece as u64) as usize;
        // The peer may fill the other half of its limit with questions about covers.
        if self.sent.len() >= MAX_READS / 2
            || self.sent_bytes + length > self.window.min(MOST_UNWRITTEN - self.held)
        {
            return None;
        }
        stream.unasked.start += length as u64;
        if stream.unasked.is_empty() {
            self.line.pop_first();
        }
        self.sent.insert(id, UnansweredRead { stream: number, offset, length, at: now });
        self.sent_bytes += length;
        self.owes_since.get_or_insert(now);
        let (volume, file) = (stream.volume, stream.file?);
        Some(ToStore::Read { id, volume, file, offset, length: length as u32 })
    }

    fn time(&mut self, read: &UnansweredRead, now: Duration) {
        let took = now - read.at;
        self.usual = if self.usual.is_zero() { took } else { (3 * self.usual + took) / 4 };
        self.quickest = self.quickest.min(took);
        if took > self.quickest + LONGEST_QUEUE {
            self.window = self.window.saturating_sub(read.length / 2).max(LEAST_WINDOW);
            self.late_at = Some(now);
        } else if 2 * self.sent_bytes >= self.window {
            let step = if took < self.quickest + LONGEST_QUEUE / 10 { 2 } else { 1 };
            self.window = (self.window + step * read.length).min(MAX_READ_BYTES);
        }
    }
}

impl PeerReads {
    /// The peer's link must be up, and the number new.
    pub fn open(&mut self, id: StreamId, volume: VolumeId, rank: ReadRank) {
        let (file, unasked, given, early, held) = Default::default();
        let stream = ReadStream { volume, rank, file, unasked, given, early, held };
        self.links.entry(id.peer).or_default().streams.insert(id.number, stream);
    }

    fn stream(&self, id: StreamId) -> Option<&ReadStream> {
        self.links.get(&id.peer)?.streams.get(&id.number)
    }

    fn change(&mut self, id: StreamId, change: impl FnOnce(&mut ReadStream, &mut ReadLink)) {
        let Some(link) = self.links.get_mut(&id.peer) else { return };
        let Some(mut stream) = link.streams.remove(&id.number) else { return };
        change(&mut stream, link);
        link.streams.insert(id.number, stream);
        self.has_changed = true;
    }

    pub fn is_open(&self, id: StreamId) -> bool {
        self.stream(id).is_some()
    }

    /// Whether it has no read out, since it is paused or waits in line.
    pub fn is_parked(&self, id: StreamId) -> bool {
        self.stream(id).is_some_and(|it| it.given == it.unasked.start && !it.unasked.is_empty())
    }

    /// Says what the stream is to bring, once it has a [place](Self::place).
    pub fn aim(&mut self, id: StreamId, file: FileName, range: Range<u64>) {
        self.change(id, |it, _| (it.file, it.given, it.unasked) = (Some(file), range.start, range));
    }

    /// Puts a stream in its link's line. None pauses it.
    pub fn place(&mut self, id: StreamId, rank: Option<ReadRank>) {
        self.change(id, |stream, link| {
            link.line.remove(&(stream.rank, id.number));
            stream.rank = rank.unwrap_or(stream.rank);
            link.line.extend(rank.filter(|_| !stream.unasked.is_empty()).map(|it| (it, id.number)));
        });
    }

    /// So many of the stream's bytes have left memory.
    pub fn release(&mut self, id: StreamId, bytes: usize) {
        self.change(id, |it, link| (it.held, link.held) = (it.held - bytes, link.held - bytes));
    }

    pub fn close(&mut self, id: StreamId) {
        self.place(id, None);
        self.release(id, self.stream(id).map_or(0, |it| it.held));
        self.links.entry(id.peer).and_modify(|link| _ = link.streams.remove(&id.number));
    }

    /// Notes a question that is no read, and says how long its answer may take behind those.
    pub fn note_question(&mut self, peer: PublicKey, now: Duration) -> Duration {
        let link = self.links.entry(peer).or_default();
        link.owes_since.get_or_insert(now);
        PEER_PATIENCE * (1 + link.sent.len() as u32)
    }

    pub fn note_answer(&mut self, peer: PublicKey) {
        self.links.entry(peer).and_modify(|it| _ = it.owes_since.take_if(|_| it.sent.is_empty()));
    }

    pub fn take(
        &mut self,
        peer: PublicKey,
        id: u64,
        bytes: Bytes,
        now: Duration,
    ) -> Option<StreamNews> {
        let link = self.links.get_mut(&peer)?;
        let read = link.sent.remove(&id)?;
        let is_whole = bytes.len() == read.length;
        if is_whole {
            link.time(&read, now);
        }
        link.sent_bytes -= read.length;
        (link.owes_since, self.has_changed) = ((!link.sent.is_empty()).then_some(now), true);
        let stream = link.streams.get_mut(&read.stream)?;
        let pieces = is_whole.then(|| {
            (stream.held, link.held) = (stream.held + read.length, link.held + read.length);
            stream.early.insert(read.offset, bytes);
            let next =
                || stream.early.remove(&stream.given).inspect(|it| stream.given += it.len() as u64);
            std::iter::from_fn(next).collect()
        });
        Some(StreamNews {
            volume: stream.volume,
            stream: StreamId { peer, number: read.stream },
            pieces,
        })
    }

    /// How long the link's answers have lately taken.
    pub fn latency(&self, peer: PublicKey) -> Duration {
        self.links.get(&peer).map_or(Duration::ZERO, |link| link.usual)
    }

    /// A guess at how long one more stream would take, for comparing peers.
    pub fn cost(&self, peer: PublicKey, now: Duration) -> Duration {
        let least = Duration::from_millis(1);
        self.links.get(&peer).map_or(least, |link| {
            let silence = link.owes_since.map_or(Duration::ZERO, |since| now - since);
            link.usual.max(silence).max(least) * (1 + link.streams.len() as u32)
        })
    }

    /// Whether nothing that is as pressing waits in the link's line.
    pub fn is_idle(&self, peer: PublicKey, rank: ReadRank) -> bool {
        let first = self.links.get(&peer).and_then(|link| link.line.first());
        first.is_none_or(|it| it.0.can_wait && !rank.can_wait)
    }

    /// Whether the link is quick, and has little to do.
    pub fn has_slack(&self, peer: PublicKey, now: Duration) -> bool {
        self.links.get(&peer).is_none_or(|link| {
            link.streams.len() < FEW_STREAMS
                && link.late_at.is_none_or(|at| at + PEER_PATIENCE <= now)
        })
    }

    /// Sends what the windows allow.
    pub fn send(&mut self, now: Duration, out: &mut VecDeque<StoreOutput>) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        for (&machine, link) in &mut self.links {
            while let Some(message) = link.next_read(self.last_read + 1, now) {
                self.last_read += 1;
                out.push_back(StoreOutput::ToPeer { machine, message });
            }
        }
        self.wake_at = self.links.values().filter_map(ReadLink::stalls_at).min();
    }

    /// A peer that owes reads, and has answered none for too long.
    pub fn stalled(&self, now: Duration) -> Option<PublicKey> {
        let mut links = self.links.iter();
        links.find(|it| it.1.stalls_at().is_some_and(|at| at <= now)).map(|it| *it.0)
    }

    /// For a link that has ended.
    pub fn forget(&mut self, peer: PublicKey) {
        let streams = self.links.remove(&peer).into_iter().flat_map(|it| it.streams.into_values());
        self.woken.extend(streams.map(|it| it.volume));
        self.has_changed = true;
    }

    pub fn next_woken(&mut self) -> Option<VolumeId> {
        self.woken.pop_first()
    }
}
