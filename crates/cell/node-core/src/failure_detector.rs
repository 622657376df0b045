//! Which peers are linked, and how well they are doing. Only progress depends on health.

use crate::state::{Holder, LEVEL, Membership, Peer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, MemberId};

/// Every node sends each linked peer a [`Heartbeat`] this often.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(20);
pub(crate) const SILENT: Duration = Duration::from_millis(300);
/// A disk that takes longer than this makes its member unhealthy.
pub(crate) const STALLED: Duration = Duration::from_secs(1);
/// A healthy member has applied what we had applied at least this long ago.
const BEHIND: Duration = Duration::from_millis(500);
/// A change of voters waits this long for a voter that says that it syncs, and yet lacks the change.
const UNSETTLED: Duration = Duration::from_secs(3);
/// A new voter waits only this long to count as one. By then a true clock would call that disk stalled.
const UNESTABLISHED: Duration = STALLED;

/// How often a node's client port hears from relays or operators.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientTraffic {
    Absent,
    #[default]
    Occasional,
    Steady,
}

/// A node's report on itself. A stranger's, which is all defaults, asks to be admitted.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Proves that the sender holds the cell's secret.
    pub membership_proof: Option<Hash>,
    /// The log index at which it was admitted.
    pub admitted: u64,
    pub leader: Option<MemberId>,
    pub applied: u64,
    /// Its disk shows every change of members up to this index as committed.
    pub settled: u64,
    pub syncing: bool,
    pub clients: ClientTraffic,
    /// The highest level of entry that it reads, and the level of the cell's state that it holds.
    pub level: u8,
    pub cell_level: u8,
    pub report: HealthReport,
}

impl Heartbeat {
    pub fn has_voters_of(&self, membership: &Membership) -> bool {
        self.report.configuration == configuration(membership)
    }
}

/// The part of a heartbeat that only status reports and halts use.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    /// Equal at two nodes that have applied the same sets of voters.
    configuration: u64,
    /// The change of voters that made it a voter has settled.
    is_established: bool,
    /// The sender's latest roll call.
    asks: u64,
    /// The recipient's latest roll call that the sender had heard.
    answers: u64,
}

#[derive(Clone)]
pub(crate) struct Contact {
    pub peer: Peer,
    /// It has shown its membership proof on this link. Raft hears nobody else.
    pub is_insider: bool,
    heartbeat: Option<(Heartbeat, Duration)>,
}

#[derive(Clone)]
pub(crate) struct FailureDetector {
    me: MemberId,
    /// The highest level of entry that this node reads.
    pub level: u8,
    pub clients: ClientTraffic,
    /// Pairs of other members, of which the first has long found its link to the second poor.
    pub cut_links: BTreeSet<(MemberId, MemberId)>,
    /// See [`SlowDisks::slow`](crate::slow_disks::SlowDisks::slow).
    pub slow_disks: BTreeSet<MemberId>,
    own_launch: Peer,
    own: Heartbeat,
    now: Duration,
    contacts: BTreeMap<MemberId, Contact>,
    unhealthy_since: BTreeMap<MemberId, Duration>,
    member_since: BTreeMap<MemberId, Duration>,
    last_kept_up: BTreeMap<MemberId, Duration>,
    /// Since when each of these voters has not been heard to have the last change on its disk.
    unsettled_since: BTreeMap<MemberId, Duration>,
    /// What healthy members must have applied, what they must have next, and from when.
    bar: (u64, u64, Duration),
}

impl FailureDetector {
    pub fn new(me: Peer) -> Self {
        let (contacts, unhealthy_since, member_since, unsettled_since) = Default::default();
        Self {
            me: me.member,
            own_launch: me,
            level: LEVEL,
            clients: ClientTraffic::default(),
            cut_links: BTreeSet::new(),
            slow_disks: BTreeSet::new(),
            own: Heartbeat::default(),
            now: Duration::ZERO,
            contacts,
            unhealthy_since,
            member_since,
            last_kept_up: BTreeMap::new(),
            unsettled_since,
            bar: (0, 0, Duration::ZERO),
        }
    }

    pub fn me(&self) -> MemberId {
        self.me
    }

    /// The time of the last review.
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn link_up(&mut self, peer: Peer) {
        self.contacts.insert(peer.member, Contact { peer, is_insider: false, heartbeat: None });
    }

    pub fn link_down(&mut self, member: MemberId) {
        self.contacts.remove(&member);
    }

    /// This launch now speaks for `member`, whose earlier roll calls were below `first_number`.
    pub fn resume(&mut self, member: MemberId, first_number: u64) {
        self.link_down(member);
        self.me = member;
        self.own.report.asks += first_number;
    }

    /// A linked launch has shown that it speaks for `member`.
    pub fn rename(&mut self, launch: MemberId, member: MemberId) {
        if let Some(mut contact) = self.contacts.remove(&launch) {
            contact.peer.member = member;
            self.contacts.insert(member, contact);
        }
    }

    pub fn peer(&self, member: MemberId) -> Option<Peer> {
        Some(self.contacts.get(&member)?.peer)
    }

    /// `holder` with the manifest that it now runs, if it is linked. It may have resumed on a newer
    /// one than it was admitted with.
    pub fn as_it_runs(&self, holder: &Holder) -> Holder {
        let member = holder.peer.member;
        let own = (member == self.me).then_some(Peer { member, ..self.own_launch });
        Holder { peer: own.or(self.peer(member)).unwrap_or(holder.peer), ..*holder }
    }

    /// The level that a linked peer has said that it reads, or else zero.
    pub fn level_of(&self, member: MemberId) -> u8 {
        let heard = self.contacts.get(&member).and_then(|contact| contact.heartbeat);
        heard.map_or(0, |(heartbeat, _)| heartbeat.level)
    }

    pub fn linked(&self) -> impl Iterator<Item = MemberId> {
        self.contacts.keys().copied()
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.contacts.values().map(|contact| &contact.peer)
    }

    pub fn is_linked(&self, member: MemberId) -> bool {
        member == self.me || self.contacts.contains_key(&member)
    }

    pub fn is_insider(&self, member: MemberId) -> bool {
        self.contacts.get(&member).is_some_and(|contact| contact.is_insider)
    }

    pub fn hear(&mut self, from: MemberId, heartbeat: Heartbeat) -> Option<&mut Contact> {
        let contact = self.contacts.get_mut(&from)?;
        contact.heartbeat = Some((heartbeat, self.now));
        Some(contact)
    }

    pub fn own_heartbeat(&self) -> Heartbeat {
        self.own
    }

    /// Completes our heartbeat for one recipient.
    pub fn heartbeat_for(&self, member: MemberId, heartbeat: Heartbeat) -> Heartbeat {
        let answers = self.last_report(member).asks;
        let report = HealthReport { answers, ..self.own.report };
        Heartbeat { report, level: self.level, clients: self.clients, ..heartbeat }
    }

    fn last_report(&self, member: MemberId) -> HealthReport {
        let heard = self.contacts.get(&member).and_then(|contact| contact.heartbeat);
        heard.map(|(heartbeat, _)| heartbeat.report).unwrap_or_default()
    }

    /// Starts a roll call, and returns its number. A peer that answers it was alive after now.
    pub fn call_roll(&mut self) -> u64 {
        self.own.report.asks += 1;
        self.own.report.asks
    }

    /// Whether `heartbeat` starts a roll call that we have not yet heard of.
    pub fn is_roll_call(&self, from: MemberId, heartbeat: &Heartbeat) -> bool {
        heartbeat.report.asks > self.last_report(from).asks
    }

    pub fn has_answered(&self, member: MemberId, roll_call: u64) -> bool {
        member == self.me || self.last_report(member).answers >= roll_call
    }

    /// Whether each peer has answered the roll call, has gone silent, or is `left_out`.
    pub fn all_answered(&self, roll_call: u64, left_out: impl Fn(MemberId) -> bool) -> bool {
        self.heard().all(|(peer, it)| it.report.answers >= roll_call || left_out(peer.member))
    }

    /// What we know from the peers that `count`.
    pub fn only(&self, counts: impl Fn(MemberId) -> bool) -> Self {
        let mut known = self.clone();
        known.contacts.retain(|&member, _| counts(member));
        known
    }

    /// Brings every judgement up to `now`.
    pub fn review(&mut self, now: Duration, own: Heartbeat, membership: &Membership) {
        self.now = now;
        self.own = Heartbeat { report: self.own.report, level: self.level, ..own };
        self.own.report.configuration = configuration(membership);
        self.own.report.is_established |= membership.voters.contains(&self.me)
            && self.is_settled_after(UNESTABLISHED, membership);
        if now >= self.bar.2 {
            self.bar = (self.bar.1, own.applied, now + BEHIND);
        }
        // A learner does not vote, so it need not reach the leader.
        let is_well = |member| match membership.votes(member) {
            true => self.is_healthy(member),
            false => self.keeps_up(member) || self.begins_its_log(member),
        };
        let since = |known: &BTreeMap<_, _>, &member| (member, *known.get(&member).unwrap_or(&now));
        // Without a leader nobody can keep up, so nobody is blamed.
        let members = || membership.members.keys();
        let unhealthy = members().filter(|&&member| own.leader.is_some() && !is_well(member));
        self.unhealthy_since = unhealthy.map(|it| since(&self.unhealthy_since, it)).collect();
        self.member_since = members().map(|it| since(&self.member_since, it)).collect();
        let kept_up = |&it| match self.keeps_up(it) {
            true => Some((it, now)),
            false => Some((it, *self.last_kept_up.get(&it)?)),
        };
        self.last_kept_up = members().filter_map(kept_up).collect();
        let unsettled = membership.voters.iter().filter(|&&it| !self.has_settled(it, membership));
        self.unsettled_since = unsettled.map(|it| since(&self.unsettled_since, it)).collect();
    }

    /// The heartbeat of a node that has been heard lately.
    pub fn heartbeat(&self, member: MemberId) -> Option<Heartbeat> {
        if member == self.me {
            return Some(self.own);
        }
        let (heartbeat, heard) = self.contacts.get(&member)?.heartbeat?;
        (self.now - heard < SILENT).then_some(heartbeat)
    }

    /// Whether `member` is this node, or has been heard within `time`.
    pub fn has_heard(&self, member: MemberId, time: Duration) -> bool {
        self.silence_of(member) < time
    }

    fn silence_of(&self, member: MemberId) -> Duration {
        match self.contacts.get(&member).and_then(|contact| contact.heartbeat) {
            _ if member == self.me => Duration::ZERO,
            Some((_, heard)) => self.now - heard,
            None => Duration::MAX,
        }
    }

    /// The time within which a majority of the voters has been heard.
    pub fn silence_of_majority(&self, membership: &Membership) -> Duration {
        let mut silences = Vec::from_iter(membership.voters.iter().map(|&it| self.silence_of(it)));
        silences.sort_unstable();
        silences.get(silences.len() / 2).copied().unwrap_or(Duration::MAX)
    }

    /// The linked nodes that have been heard lately.
    pub fn heard(&self) -> impl Iterator<Item = (&Peer, Heartbeat)> + Clone {
        self.contacts
            .values()
            .filter_map(|contact| Some((&contact.peer, self.heartbeat(contact.peer.member)?)))
    }

    /// This reads no clock, so no host can make it false by running one fast.
    pub fn last_said_it_syncs(&self, member: MemberId) -> bool {
        let heard = self.contacts.get(&member).and_then(|contact| contact.heartbeat);
        if member == self.me { self.own.syncing } else { heard.is_some_and(|(it, _)| it.syncing) }
    }

    pub fn keeps_up(&self, member: MemberId) -> bool {
        self.heartbeat(member).is_some_and(|it| it.syncing && it.applied >= self.bar.0.max(1))
    }

    /// Whether it waits for the first sync of its log, which takes a dozen of its disk's.
    pub fn begins_its_log(&self, learner: MemberId) -> bool {
        self.heartbeat(learner).is_some_and(|it| !it.syncing && it.settled < it.admitted)
    }

    pub fn has_kept_up_within(&self, member: MemberId, time: Duration) -> bool {
        self.last_kept_up.get(&member).is_some_and(|&last| self.now - last <= time)
    }

    pub fn keeps_pace(&self, member: MemberId) -> bool {
        self.keeps_up(member) && !self.slow_disks.contains(&member)
    }

    pub fn is_healthy(&self, member: MemberId) -> bool {
        self.keeps_pace(member) && self.heartbeat(member).is_some_and(|it| it.leader.is_some())
    }

    pub fn member_for(&self, member: MemberId) -> Duration {
        self.member_since.get(&member).map_or(Duration::ZERO, |&since| self.now - since)
    }

    pub fn unhealthy_for(&self, member: MemberId) -> Duration {
        self.unhealthy_since.get(&member).map_or(Duration::ZERO, |&since| self.now - since)
    }

    fn has_settled(&self, voter: MemberId, membership: &Membership) -> bool {
        self.heartbeat(voter)
            .is_some_and(|it| it.membership_proof.is_some() && it.settled >= membership.changed)
    }

    fn syncs(&self, voter: MemberId) -> bool {
        self.heartbeat(voter).is_some_and(|it| it.syncing)
    }

    /// Whether no change of voters is open, and the last one's end has reached the disk of a majority
    /// and of every working voter. One that has long lacked it does not work, whatever it says.
    pub fn voter_change_is_settled(&self, membership: &Membership) -> bool {
        self.is_settled_after(UNSETTLED, membership)
    }

    fn is_settled_after(&self, patience: Duration, membership: &Membership) -> bool {
        let has_settled = |voter| self.has_settled(voter, membership);
        let is_overdue = |voter| {
            self.unsettled_since.get(&voter).is_some_and(|&since| self.now - since >= patience)
        };
        let is_awaited = |voter| self.syncs(voter) && !has_settled(voter) && !is_overdue(voter);
        !membership.is_swapping()
            && membership.has_majority(has_settled)
            && !membership.voters.iter().copied().any(is_awaited)
    }

    /// Whether it has settled on a majority of disks that still work. Only then may old logs go.
    pub fn voter_change_is_complete(&self, membership: &Membership) -> bool {
        self.voter_change_is_settled(membership)
            && membership.has_majority(|it| self.syncs(it) && self.has_settled(it, membership))
    }

    pub fn cell_is_healthy(&self, membership: &Membership) -> bool {
        self.cell_can_spare(None, membership)
    }

    /// Whether the cell is healthy, but for a slow disk under the voter that is `stopping`. No write
    /// will wait for that one.
    pub fn cell_can_spare(&self, stopping: Option<MemberId>, membership: &Membership) -> bool {
        let is_excused = |voter| Some(voter) == stopping && self.slow_disks.contains(&voter);
        let is_well = |&voter| {
            (self.is_healthy(voter) || is_excused(voter)) && self.has_settled(voter, membership)
        };
        self.voter_change_is_complete(membership) && membership.voters.iter().all(is_well)
    }

    pub fn is_established(&self, member: MemberId) -> bool {
        self.heartbeat(member).is_some_and(|heartbeat| heartbeat.report.is_established)
    }

    /// How many voters may stop, whichever they are, with the rest still able to elect a leader.
    ///
    /// During a change of voters that takes a majority of the old voters and of the new. A voter
    /// that has applied other sets than we have may need other votes, so it does not count.
    pub fn failures_tolerated(&self, membership: &Membership) -> usize {
        let counts = |voter| {
            self.is_healthy(voter)
                && self.is_established(voter)
                && self
                    .heartbeat(voter)
                    .is_some_and(|heartbeat| heartbeat.has_voters_of(membership))
        };
        membership.failures_tolerated(counts, |from, to| self.cut_links.contains(&(from, to)))
    }
}

/// Member ids are random, so their sum tells sets apart.
fn configuration(membership: &Membership) -> u64 {
    let sum = |voters: &BTreeSet<MemberId>| {
        voters.iter().map(|voter| u64::from_le_bytes(voter.0)).fold(0, u64::wrapping_add)
    };
    sum(&membership.voters) ^ sum(&membership.outgoing).rotate_left(1)
}
