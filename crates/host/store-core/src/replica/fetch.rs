//! Fetches one file, or the rest of one log, from whichever peer has it.
//!
//! A peer's bytes go into a draft, and reach the file only once they have matched a hash that the head or the
//! owner vouches for. So a hostile peer can waste time, but never spoil what the store has.

use super::files::{FileProof, ScanStart};
use super::{DiskTask, Replica};
use crate::peers::PEER_PATIENCE;
use crate::surroundings::Surroundings;
use crate::turns::CHORE_PIECE;
use crate::wake::NextWake;
use crate::{FileSlot, VolumeOp};
use bytes::Bytes;
use std::time::Duration;
use tallyguard_copies::ToStore;
use tallyguard_layout::{FileCheck, FileKind, FileName, Listed, LogScanner, counter_of};
use tallyguard_protocol::ids::{Digest, PublicKey};
use tallyguard_protocol::planted::Bug;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FetchTarget {
    /// The log with this record, whose name and length a peer must tell.
    Head(Digest),
    File(Listed),
}

#[derive(Debug)]
pub(super) struct Fetch {
    target: FetchTarget,
    asked: Vec<PublicKey>,
    stage: FetchStage,
    has_draft: bool,
}

#[derive(Debug)]
enum FetchStage {
    Choosing,
    Locating {
        peer: PublicKey,
        deadline: Duration,
    },
    Reading {
        transfer: FileTransfer,
        id: u64,
        deadline: Duration,
    },
    Writing(FileTransfer),
    /// The draft is sound, and waits for any append to the same file.
    Checked(FileTransfer),
    Installing(FileTransfer),
    Discarding,
}

#[derive(Debug)]
struct FileTransfer {
    peer: PublicKey,
    listed: Listed,
    /// Where the draft starts in the file, and where it ends.
    from: u64,
    to: u64,
    judge: TransferJudge,
}

#[derive(Debug)]
enum TransferJudge {
    Whole(Box<FileCheck>),
    /// It goes on from the store's own part of a log.
    Rest {
        scanner: Box<LogScanner>,
        is_reached: bool,
    },
}

impl FileTransfer {
    fn wants(&self) -> usize {
        (self.listed.length - self.to).min(CHORE_PIECE.get() as u64) as usize
    }

    fn feed(&mut self, mut bytes: &[u8]) {
        self.to += bytes.len() as u64;
        match &mut self.judge {
            TransferJudge::Whole(check) => check.feed(bytes),
            TransferJudge::Rest { scanner, is_reached } => {
                while let Ok(Some(record)) = scanner.next_record(&mut bytes) {
                    *is_reached = record.log == self.listed;
                }
            }
        }
    }

    fn is_sound(&self) -> bool {
        Bug::StoreMendsUnchecked.is_planted()
            || match &self.judge {
                TransferJudge::Whole(check) => check.finish().is_ok(),
                TransferJudge::Rest { is_reached, .. } => *is_reached,
            }
    }
}

impl Fetch {
    pub fn new(target: FetchTarget) -> Self {
        Self { target, asked: Vec::new(), stage: FetchStage::Choosing, has_draft: false }
    }

    pub fn file(&self) -> Option<FileName> {
        match &self.stage {
            FetchStage::Reading { transfer, .. }
            | FetchStage::Writing(transfer)
            | FetchStage::Checked(transfer)
            | FetchStage::Installing(transfer) => Some(transfer.listed.file),
            _ => None,
        }
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.stage, FetchStage::Checked(_) | FetchStage::Installing(_))
    }

    pub fn abandon(&self, around: &mut Surroundings) {
        if let FetchStage::Reading { id, .. } = self.stage {
            around.peers.reads.remove(&id);
        }
    }
}

impl Replica {
    /// Replaces the stage of the fetch, if there is one. None ends the fetch.
    fn step(
        &mut self,
        around: &mut Surroundings,
        next: impl FnOnce(&mut Self, FetchStage, &mut Surroundings) -> Option<FetchStage>,
    ) {
        let Some(fetch) = self.fetch() else { return };
        let stage = std::mem::replace(&mut fetch.stage, FetchStage::Choosing);
        match next(self, stage, around) {
            Some(stage) => self.fetch().expect("only this ends a fetch").stage = stage,
            None => _ = self.end_chore(around),
        }
    }

    pub(super) fn advance_fetch(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        self.step(around, |this, mut stage, around| {
            loop {
                let (peer, deadline) = match &stage {
                    FetchStage::Choosing => {
                        stage = this.ask_next_peer(around)?;
                        continue;
                    }
                    FetchStage::Locating { peer, deadline } => (*peer, *deadline),
                    FetchStage::Reading { transfer, deadline, .. } => (transfer.peer, *deadline),
                    _ => return Some(this.install_if_ready(stage, around)),
                };
                if around.peers.is_up(peer) {
                    if !wake.is_due(deadline) {
                        return Some(stage);
                    }
                    // Its link would otherwise still count the read against its limit.
                    around.peers.hang_up(peer, around.now, &mut around.outputs);
                }
                if let FetchStage::Reading { id, .. } = stage {
                    around.peers.reads.remove(&id);
                }
                stage = FetchStage::Choosing;
            }
        });
    }

    fn ask_next_peer(&mut self, around: &mut Surroundings) -> Option<FetchStage> {
        let (machines, homes, volume) =
            (self.manifests.machines(), self.manifests.latest().homes(), self.id);
        let owners_machine = self.owners_machine();
        let fetch = self.fetch()?;
        // A store most often lacks the head because the owner's host died while it sent that write.
        let suspect = owners_machine.filter(|_| matches!(fetch.target, FetchTarget::Head(_)));
        let unasked =
            machines.into_iter().filter(|it| around.peers.is_up(*it) && !fetch.asked.contains(it));
        // The last term spreads a wiped store's volumes over its peers.
        let rank = |it: &PublicKey| {
            let is_suspect = suspect == Some(*it);
            (is_suspect, around.peers.failed_at(*it), !homes.contains(it), it.0[0] ^ volume.0[0])
        };
        let Some(peer) = unasked.min_by_key(rank) else {
            let has_draft = fetch.has_draft;
            self.mending.note_failure();
            return has_draft.then(|| self.discard(around));
        };
        fetch.asked.push(peer);
        Some(match fetch.target {
            FetchTarget::File(listed) => self.begin_transfer(peer, listed, true, around),
            FetchTarget::Head(head) => {
                around.tell_peer(peer, ToStore::Locate { volume, head });
                FetchStage::Locating { peer, deadline: around.now + PEER_PATIENCE }
            }
        })
    }

    fn discard(&mut self, around: &mut Surroundings) -> FetchStage {
        self.submit(DiskTask::Fetch, VolumeOp::Remove(vec![FileSlot::Fetched]), around);
        FetchStage::Discarding
    }

    fn begin_transfer(
        &mut self,
        peer: PublicKey,
        listed: Listed,
        trusts_own_part: bool,
        around: &mut Surroundings,
    ) -> FetchStage {
        let own = self.files.get(listed.file).and_then(|it| it.usable_index());
        let (from, judge) =
            match own.filter(|it| trusts_own_part && (1..listed.length).contains(&it.length)) {
                Some(index) => {
                    let scanner = Box::new(index.scanner.clone());
                    (index.length, TransferJudge::Rest { scanner, is_reached: false })
                }
                None => (0, TransferJudge::Whole(Box::new(FileCheck::new(self.id, listed)))),
            };
        self.read_from_peer(FileTransfer { peer, listed, from, to: from, judge }, around)
    }

    fn read_from_peer(&self, transfer: FileTransfer, around: &mut Surroundings) -> FetchStage {
        let (id, volume, file) = (around.number(), self.id, transfer.listed.file);
        let (offset, length) = (transfer.to, transfer.wants() as u32);
        around.peers.reads.insert(id, volume);
        around.tell_peer(transfer.peer, ToStore::Read { id, volume, file, offset, length });
        FetchStage::Reading { transfer, id, deadline: around.now + PEER_PATIENCE }
    }

    pub fn located(
        &mut self,
        from: PublicKey,
        head: Digest,
        log: Option<Listed>,
        around: &mut Surroundings,
    ) {
        let is_asked = self.fetch().is_some_and(|it| it.target == FetchTarget::Head(head));
        let longest = self.manifests.space().saturating_mul(2);
        let may_be_true = |it: &Listed| {
            (it.file.kind, it.hash.0) == (FileKind::Log, head.0)
                && it.file.counter <= counter_of(head)
                && (1..=longest).contains(&it.length)
        };
        self.step(around, |this, stage, around| match (stage, log.filter(may_be_true)) {
            (FetchStage::Locating { peer, .. }, log) if is_asked && peer == from => {
                Some(match log {
                    Some(log) => this.begin_transfer(peer, log, true, around),
                    None => FetchStage::Choosing,
                })
            }
            (stage, _) => Some(stage),
        });
    }

    pub fn fetched(&mut self, from: PublicKey, read: u64, bytes: Bytes, around: &mut Surroundings) {
        self.step(around, |this, stage, around| {
            let mut transfer = match stage {
                FetchStage::Reading { transfer, id, .. } if (id, transfer.peer) == (read, from) => {
                    transfer
                }
                stage => return Some(stage),
            };
            around.peers.reads.remove(&read);
            if bytes.len() != transfer.wants() {
                return Some(FetchStage::Choosing);
            }
            let offset = transfer.to - transfer.from;
            transfer.feed(&bytes);
            if transfer.wants() == 0 && !transfer.is_sound() {
                return Some(this.reject(transfer, around));
            }
            this.fetch()?.has_draft = true;
            let op = VolumeOp::Write { slot: FileSlot::Fetched, offset, pieces: vec![bytes] };
            this.submit(DiskTask::Fetch, op, around);
            Some(FetchStage::Writing(transfer))
        });
    }

    fn reject(&mut self, transfer: FileTransfer, around: &mut Surroundings) -> FetchStage {
        let FileTransfer { peer, listed, from, .. } = transfer;
        if from > 0 {
            // The fault may be in the store's own part.
            return self.begin_transfer(peer, listed, false, around);
        }
        around.totals.bad_fetches += 1;
        around.peers.blame(peer, around.now);
        around.tell_peer(peer, ToStore::Suspect { volume: self.id, file: listed.file });
        FetchStage::Choosing
    }

    fn install_if_ready(&mut self, stage: FetchStage, around: &mut Surroundings) -> FetchStage {
        let transfer = match stage {
            FetchStage::Checked(it) if !self.is_writing(it.listed.file) => it,
            stage => return stage,
        };
        let op = match transfer.listed.file {
            log if log.kind == FileKind::Log => VolumeOp::Splice(log, transfer.from),
            file => VolumeOp::Name(FileSlot::Fetched, file),
        };
        self.submit(DiskTask::Install, op, around);
        FetchStage::Installing(transfer)
    }

    /// A draft that cannot be written fails only the fetch, so that a full store still serves what it has.
    pub(super) fn fetch_job_ended(&mut self, has_succeeded: bool, around: &mut Surroundings) {
        self.step(around, |this, stage, around| match stage {
            FetchStage::Writing(_) if !has_succeeded => {
                this.mending.note_failure();
                this.looks.want();
                Some(this.discard(around))
            }
            FetchStage::Writing(transfer) if transfer.wants() == 0 => {
                Some(FetchStage::Checked(transfer))
            }
            FetchStage::Writing(transfer) if around.peers.is_up(transfer.peer) => {
                Some(this.read_from_peer(transfer, around))
            }
            FetchStage::Writing(_) => Some(FetchStage::Choosing),
            FetchStage::Installing(transfer) => {
                this.installed(&transfer, around);
                None
            }
            _ => None,
        });
    }

    fn installed(&mut self, transfer: &FileTransfer, around: &mut Surroundings) {
        let &FileTransfer { listed, from, .. } = transfer;
        around.totals.mended_bytes += listed.length - from;
        if listed.file.kind != FileKind::Log {
            return self.files.insert(listed);
        }
        self.files.growing(self.id, listed.file);
        let kept = self.files.change(listed.file).expect("it was just made");
        let is_afresh = from == 0 || kept.unread == Some(ScanStart::Beginning);
        kept.unread = Some(if is_afresh { ScanStart::Beginning } else { ScanStart::EndOfIndex });
        (kept.length, kept.proof) = (kept.length.max(listed.length), FileProof::None);
        self.may_have_chores = true;
    }
}
