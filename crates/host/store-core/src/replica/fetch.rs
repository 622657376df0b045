//! Fetches what a volume lacks from whichever peers have it, at the speed of the best.

use super::Replica;
use super::race::{PeerRace, RaceEntry, Runner, RunnerStanding};
use super::transfer::{DraftJob, Transfer, TransferStage};
use crate::reads::PEER_PATIENCE;
use crate::reads::{ReadRank, StreamId, StreamNews};
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use tallyguard_copies::ToStore;
use tallyguard_layout::{FileKind, FileName, Listed, counter_of};
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Digest, PublicKey};

/// How many files a volume fetches at once, so that its links stay full between them. That leaves two of its
/// threads for appends. It stops at two large ones.
const MOST_FILES: usize = 14;
const ENOUGH_BYTES: u64 = 64 << 20;
/// If someone waits for no more than this, it costs less to fetch it from every zone than to try a slow one first.
const FEW_BYTES: u64 = 16 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FetchTarget {
    /// The log with this record, whose name and length a peer must tell.
    Head(Digest),
    File(Listed),
}

impl FetchTarget {
    /// None for the head's log.
    pub fn file(self) -> Option<FileName> {
        if let Self::File(listed) = self { Some(listed.file) } else { None }
    }

    pub fn is_a_log(self) -> bool {
        self.file().is_none_or(|it| it.kind == FileKind::Log)
    }

    fn length(self) -> u64 {
        if let Self::File(listed) = self { listed.length } else { 0 }
    }
}

/// One log, or some other files.
#[derive(Debug, Default)]
pub(super) struct Fetches(Vec<Fetch>);

#[derive(Debug)]
struct Fetch {
    target: FetchTarget,
    rank: ReadRank,
    transfers: Vec<Transfer>,
    asked: Vec<PublicKey>,
    /// Those that have given wrong bytes, and are never asked again.
    liars: Vec<PublicKey>,
    race: PeerRace,
    /// Who may take the place of a runner that drops out. None once the disk has had no room for a race.
    entry: Option<RaceEntry>,
    has_ended: bool,
}

impl Fetches {
    fn transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.0.iter().flat_map(|it| &it.transfers)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, file: FileName) -> bool {
        self.transfers().filter_map(Transfer::draft).any(|it| it.listed.file == file)
    }

    pub fn is_installing(&self, file: FileName) -> bool {
        self.transfers()
            .filter_map(Transfer::draft)
            .any(|it| it.listed.file == file && it.is_ready())
    }

    /// A log goes alone, since appends wait until it has been read.
    pub fn has_room(&self, share: usize) -> bool {
        let bytes = self.0.iter().map(|it| it.target.length()).fold(0, u64::saturating_add);
        self.0.iter().all(|it| !it.target.is_a_log())
            && self.0.len() < share.min(if bytes < ENOUGH_BYTES { MOST_FILES } else { 2 })
    }

    /// The fetch that has this transfer, and its place there.
    fn find(&mut self, number: u64) -> Option<(&mut Fetch, usize)> {
        self.0.iter_mut().find_map(|fetch| {
            let at = fetch.transfers.iter().position(|it| it.stream.number == number)?;
            Some((fetch, at))
        })
    }
}

impl Fetch {
    fn runs(&self) -> bool {
        self.transfers.iter().any(|it| !it.runner.is_paused)
    }

    fn place_streams(&self, around: &mut Surroundings) {
        for Transfer { stream, runner, .. } in &self.transfers {
            around.peers.reads.place(*stream, (!runner.is_paused).then_some(self.rank));
        }
    }

    fn admits(&self, peer: PublicKey, entry: RaceEntry, around: &Surroundings) -> bool {
        match entry {
            RaceEntry::WithSlack => around.peers.reads.has_slack(peer, around.now),
            RaceEntry::Idle => around.peers.reads.is_idle(peer, self.rank),
            RaceEntry::Any => true,
        }
    }
}

impl Replica {
    /// The fetches are out of their place meanwhile.
    fn with_fetches(&mut self, act: impl FnOnce(&mut Self, &mut Fetches)) {
        let mut fetches = std::mem::take(&mut self.fetches);
        act(self, &mut fetches);
        self.fetches = fetches;
    }

    pub(super) fn begin_fetch(&mut self, target: FetchTarget, around: &mut Surroundings) {
        let rank = ReadRank { can_wait: !self.is_awaited(), age: around.number() };
        let (race, entry) = (PeerRace::new(around.now), Some(RaceEntry::WithSlack));
        let (transfers, asked, liars, has_ended) = Default::default();
        let mut fetch = Fetch { target, rank, transfers, asked, liars, race, entry, has_ended };
        let bytes =
            || self.lacks().into_iter().map(FetchTarget::length).fold(0, u64::saturating_add);
        self.enlist(&mut fetch, RaceEntry::Any, around);
        // The last round may have failed for want of room for several drafts.
        if !rank.can_wait && !self.mending.is_stuck && bytes() <= FEW_BYTES {
            self.begin_race(&mut fetch, RaceEntry::WithSlack, around);
        }
        self.fetches.0.push(fetch);
    }

    pub(super) fn advance_fetches(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        if self.fetches.is_empty() {
            return;
        }
        self.with_fetches(|this, fetches| {
            fetches.0.retain_mut(|fetch| this.advance_fetch(fetch, around, wake));
        });
        // A peer could otherwise hold every turn with a trickle. The links bound the memory of those that go on.
        let is_long = |it: &Fetch| it.race.began_at + PEER_PATIENCE <= around.now;
        let is_on_the_disk = |it: &Transfer| it.draft().is_some_and(|it| it.job.is_some());
        if self.fetches.is_empty()
            || self.fetches.0.iter().any(is_long) && !self.fetches.transfers().any(is_on_the_disk)
        {
            self.give_back_turn(around);
        }
    }

    /// False once it has ended.
    fn advance_fetch(
        &mut self,
        fetch: &mut Fetch,
        around: &mut Surroundings,
        wake: &mut NextWake,
    ) -> bool {
        if fetch.rank.can_wait == self.is_awaited() {
            fetch.rank.can_wait ^= true;
            fetch.place_streams(around);
            fetch.race.hurry(around.now);
        }
        if let Some(at) = fetch.transfers.iter().position(|it| it.verdict() == Some(true)) {
            let winner = fetch.transfers.swap_remove(at);
            self.drop_transfers(fetch, around);
            fetch.transfers.push(winner);
        } else if !fetch.has_ended {
            if wake.is_due(fetch.race.heat_ends_at) {
                self.end_heat(fetch, around);
                wake.is_due(fetch.race.heat_ends_at);
            }
            if !fetch.has_ended {
                self.replace_failures(fetch, around, wake);
            }
        }
        fetch.transfers.iter_mut().for_each(|transfer| self.work_on_draft(transfer, around));
        if fetch.transfers.is_empty() && !fetch.has_ended {
            self.mending.note_failure();
        }
        !fetch.transfers.is_empty()
    }

    fn drop_transfers(&mut self, fetch: &mut Fetch, around: &mut Surroundings) {
        fetch.transfers.drain(..).for_each(|transfer| self.drop_transfer(transfer, around));
    }

    pub(super) fn abandon_fetches(&mut self, around: &mut Surroundings) {
        for mut fetch in std::mem::take(&mut self.fetches).0 {
            self.drop_transfers(&mut fetch, around);
        }
    }

    fn end_heat(&mut self, fetch: &mut Fetch, around: &mut Surroundings) {
        if fetch.race.began_at + PEER_PATIENCE <= around.now && !self.still_wants(fetch.target) {
            fetch.has_ended = true;
            return self.drop_transfers(fetch, around);
        }
        let field =
            fetch.transfers.iter_mut().filter(|it| !it.runner.is_paused).map(|it| RunnerStanding {
                left: it.draft().map_or(u64::MAX, |draft| draft.left()),
                is_parked: around.peers.reads.is_parked(it.stream),
                latency: around.peers.reads.latency(it.stream.peer),
                runner: &mut it.runner,
            });
        let entry = fetch.race.end_heat(field.collect(), fetch.rank.can_wait, around.now);
        if let Some(entry) = entry.filter(|_| fetch.entry.is_some()) {
            // A peer that lacked it may have it now, or have the head that has followed it.
            if entry == RaceEntry::Any {
                let runners = fetch.transfers.iter().map(|it| it.stream.peer);
                fetch.asked = runners.chain(fetch.liars.iter().copied()).collect();
                if let (FetchTarget::Head(head), Some(latest)) =
                    (&mut fetch.target, self.heads.digest())
                {
                    *head = latest;
                }
            }
            self.begin_race(fetch, entry, around);
        }
        fetch.place_streams(around);
    }

    fn begin_race(&self, fetch: &mut Fetch, entry: RaceEntry, around: &mut Surroundings) {
        fetch.entry = Some(entry);
        for at in 0..fetch.transfers.len() {
            let Transfer { stream, lost_until, .. } = fetch.transfers[at];
            if lost_until.is_none() && fetch.admits(stream.peer, entry, around) {
                fetch.transfers[at].runner.is_paused = false;
            }
        }
        while fetch.transfers.len() < COPIES && self.enlist(fetch, entry, around) {}
    }

    /// Drops the transfers whose links have ended or whose bytes are wrong, and sees that some other runs.
    fn replace_failures(
        &mut self,
        fetch: &mut Fetch,
        around: &mut Surroundings,
        wake: &mut NextWake,
    ) {
        loop {
            let (volume, rank) = (self.id, fetch.rank);
            let failed =
                fetch.transfers.iter_mut().position(|it| !it.goes_on(volume, rank, around, wake));
            if let Some(at) = failed {
                let transfer = fetch.transfers.remove(at);
                self.replace(transfer, fetch, around);
            } else if fetch.runs() {
                return;
            } else if let Some(paused) =
                fetch.transfers.iter_mut().find(|it| it.lost_until.is_none())
            {
                paused.runner.is_paused = false;
                return fetch.place_streams(around);
            } else if !self.enlist(fetch, RaceEntry::Any, around) {
                return;
            }
        }
    }

    fn replace(&mut self, transfer: Transfer, fetch: &mut Fetch, around: &mut Surroundings) {
        let peer = transfer.stream.peer;
        let wrong =
            transfer.draft().filter(|it| it.verdict.is_some()).map(|it| (it.listed, it.from));
        self.drop_transfer(transfer, around);
        match wrong {
            // The fault may be in the store's own part.
            Some((listed, 1..)) if around.peers.is_up(peer) => {
                return self.add_transfer(fetch, peer, FetchTarget::File(listed), false, around);
            }
            Some((listed, 0)) => {
                around.totals.bad_fetches += 1;
                around.peers.blame(peer, around.now);
                around.tell_peer(peer, ToStore::Suspect { volume: self.id, file: listed.file });
                fetch.liars.push(peer);
            }
            _ => {}
        }
        if let Some(entry) = fetch.entry.filter(|_| fetch.runs()) {
            self.enlist(fetch, entry, around);
        }
    }

    /// Begins a transfer from the best peer that has not been asked, if there is one.
    fn enlist(&self, fetch: &mut Fetch, entry: RaceEntry, around: &mut Surroundings) -> bool {
        let (manifest, peers) = (self.manifests.latest(), &around.peers);
        let (homes, zone_of) = (manifest.homes(), |it| manifest.group().zone_of(it));
        // A store most often lacks the head because the owner's host died while it sent that write.
        let suspect = self.owners_machine().filter(|_| fetch.target.file().is_none());
        let may_run = |it: &PublicKey| {
            peers.is_up(*it) && !fetch.asked.contains(it) && fetch.admits(*it, entry, around)
        };
        // The last term spreads a wiped store's volumes over its peers.
        let rank = |&it: &PublicKey| {
            let has_its_zone =
                fetch.transfers.iter().any(|other| zone_of(other.stream.peer) == zone_of(it));
            let doubts = (has_its_zone, suspect == Some(it), peers.failed_lately(it, around.now));
            (doubts, !homes.contains(&it), peers.reads.cost(it, around.now), it.0[0] ^ self.id.0[0])
        };
        let Some(peer) = self.manifests.machines().into_iter().filter(may_run).min_by_key(rank)
        else {
            return false;
        };
        fetch.asked.push(peer);
        self.add_transfer(fetch, peer, fetch.target, true, around);
        true
    }

    fn add_transfer(
        &self,
        fetch: &mut Fetch,
        peer: PublicKey,
        target: FetchTarget,
        trusts_own_part: bool,
        around: &mut Surroundings,
    ) {
        let (stream, volume, now) =
            (StreamId { peer, number: around.number() }, self.id, around.now);
        around.peers.reads.open(stream, volume, fetch.rank);
        let stage = match target {
            FetchTarget::File(listed) => self.begin_draft(stream, listed, trusts_own_part, around),
            FetchTarget::Head(head) => {
                around.tell_peer(peer, ToStore::Locate { volume, head });
                let deadline = now + around.peers.reads.note_question(peer, now);
                TransferStage::Locating { head, deadline }
            }
        };
        fetch.transfers.push(Transfer {
            stream,
            stage,
            runner: Runner::default(),
            lost_until: None,
        });
        fetch.place_streams(around);
    }

    pub fn located(
        &mut self,
        from: PublicKey,
        head: Digest,
        log: Option<Listed>,
        around: &mut Surroundings,
    ) {
        let longest = self.manifests.space().saturating_mul(2);
        let may_be_true = |it: &Listed| {
            (it.file.kind, it.hash.0) == (FileKind::Log, head.0)
                && it.file.counter <= counter_of(head)
                && (1..=longest).contains(&it.length)
        };
        let is_asked = |it: &&mut Transfer| {
            it.stream.peer == from
                && matches!(it.stage, TransferStage::Locating { head: asked, .. } if asked == head)
        };
        self.with_fetches(|this, fetches| {
            let Some(fetch) = fetches.0.first_mut() else { return };
            let Some(transfer) = fetch.transfers.iter_mut().find(is_asked) else { return };
            match log.filter(may_be_true) {
                Some(log) => transfer.stage = this.begin_draft(transfer.stream, log, true, around),
                None => around.peers.reads.close(transfer.stream),
            }
            fetch.place_streams(around);
        });
    }

    pub fn fetched(&mut self, news: StreamNews, around: &mut Surroundings) {
        let Some(news) = self.take_shown(news, around) else { return };
        let Some((fetch, at)) = self.fetches.find(news.stream.number) else { return };
        let Transfer { stage: TransferStage::Reading(draft), runner, .. } =
            &mut fetch.transfers[at]
        else {
            unreachable!("only a draft is read")
        };
        let Some(pieces) = news.pieces else {
            draft.is_moving = false;
            return around.peers.reads.close(news.stream);
        };
        if !runner.is_paused {
            runner.gain += pieces.iter().map(|it| it.len() as u64).sum::<u64>();
        }
        draft.feed(pieces);
    }

    /// A draft that cannot be written fails only the fetch, so that a full store still serves what it has.
    pub(super) fn fetch_job_ended(
        &mut self,
        number: u64,
        has_succeeded: bool,
        around: &mut Surroundings,
    ) {
        self.with_fetches(|this, fetches| {
            let Some((fetch, at)) = fetches.find(number) else {
                return this.discard_draft(number, around);
            };
            let stream = fetch.transfers[at].stream;
            let draft = fetch.transfers[at].draft_mut().expect("only a draft has jobs");
            match draft.job.take() {
                Some(DraftJob::Write(bytes)) if has_succeeded => {
                    draft.note_written(bytes);
                    around.peers.reads.release(stream, bytes);
                }
                Some(DraftJob::Install) => {
                    this.installed(draft, around);
                    around.peers.reads.close(stream);
                    (fetch.transfers, fetch.has_ended) = (Vec::new(), true);
                }
                _ => {
                    this.drop_transfer(fetch.transfers.remove(at), around);
                    this.looks.want();
                    (fetch.entry, fetch.has_ended) = (None, fetch.transfers.is_empty());
                    if fetch.has_ended {
                        this.mending.note_failure();
                    }
                }
            }
        });
    }
}
