//! Lets a store of release 0.7 [second](super::seconds) a volume's first write, for which it gives no cover.
//!
//! It locates the record, and serves only files that it has synced. So the store reads the others from it, and hashes them.

use super::Replica;
use crate::reads::{ReadRank, StreamId, StreamNews};
use crate::surroundings::Surroundings;
use tallyguard_layout::{FileCheck, Listed};
use tallyguard_protocol::ids::{PublicKey, VolumeId};

/// What one peer has shown. It counts while the stream is open, which ends with the link.
#[derive(Debug)]
pub(super) struct ShownFiles {
    stream: StreamId,
    shown: Vec<Listed>,
    /// The last is being read, if there is a check.
    wanted: Vec<Listed>,
    check: Option<Box<FileCheck>>,
}

impl ShownFiles {
    fn new_stream(peer: PublicKey, volume: VolumeId, around: &mut Surroundings) -> StreamId {
        let stream = StreamId { peer, number: around.number() };
        around.peers.reads.open(stream, volume, ReadRank { can_wait: false, age: stream.number });
        stream
    }

    fn read_next(&mut self, volume: VolumeId, around: &mut Surroundings) {
        self.check = self.wanted.last().map(|&listed| {
            let rank = ReadRank { can_wait: false, age: self.stream.number };
            around.peers.reads.aim(self.stream, listed.file, 0..listed.length);
            around.peers.reads.place(self.stream, Some(rank));
            Box::new(FileCheck::new(volume, listed))
        });
    }
}

impl Replica {
    /// Whether the peer has shown all of these. If not, it reads the rest. The peer's link must be up.
    pub(super) fn has_shown(
        &mut self,
        peer: PublicKey,
        files: &[Listed],
        around: &mut Surroundings,
    ) -> bool {
        let all = &mut self.shown_files;
        all.retain(|it| around.peers.reads.is_open(it.stream));
        let at = all.iter().position(|it| it.stream.peer == peer).unwrap_or_else(|| {
            let stream = ShownFiles::new_stream(peer, self.id, around);
            all.push(ShownFiles { stream, shown: Vec::new(), wanted: Vec::new(), check: None });
            all.len() - 1
        });
        let its = &mut all[at];
        if its.check.is_some() {
            return false;
        }
        its.wanted = files.iter().filter(|it| !its.shown.contains(it)).copied().collect();
        its.read_next(self.id, around);
        its.wanted.is_empty()
    }

    /// Returns the news if it is of another stream.
    pub fn take_shown(
        &mut self,
        news: StreamNews,
        around: &mut Surroundings,
    ) -> Option<StreamNews> {
        let Some(its) = self.shown_files.iter_mut().find(|it| it.stream == news.stream) else {
            return Some(news);
        };
        let check = its.check.as_mut()?;
        for piece in news.pieces.iter().flatten() {
            check.feed(piece);
            around.peers.reads.release(its.stream, piece.len());
        }
        if news.pieces.is_some() && check.missing() > 0 {
            return None;
        }
        if check.finish().is_ok() {
            its.shown.extend(its.wanted.pop());
            its.read_next(self.id, around);
        } else {
            // Answers to its other reads may follow.
            around.peers.reads.close(its.stream);
            (its.stream, its.check) =
                (ShownFiles::new_stream(its.stream.peer, self.id, around), None);
        }
        None
    }

    pub(super) fn forget_shown_files(&mut self, around: &mut Surroundings) {
        self.shown_files.drain(..).for_each(|it| around.peers.reads.close(it.stream));
    }
}
