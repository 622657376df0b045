//! Which logs a plan rests on, when a seat withholds its own or some are damaged.

mod unfinished_model;

use tallyguard_protocol::founding::{
    DraftError, LaterIdentity, LogDetail, LogEnd, LogPosition, LogReport, LogSummary, Marks, Offer,
    VerifiedCharter, draft_genesis,
};
use tallyguard_protocol::ids::{Hash, MachineTag, MemberId, SeatId};
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::Credentials;
use tallyguard_recovery_rules::{
    Assumption, CellDirectory, HolderRecord, PlanOptions, Proposal, SeatOffer, SuccessionError,
    assumptions,
};

const NONCE: Hash = Hash([0; 32]);

/// A closed cell of three voters.
struct Ruin {
    bed: Testbed,
    old: VerifiedCharter,
    directory: CellDirectory,
}

/// What one seat's disk holds. Each pair is a term and an index.
#[derive(Clone, Copy)]
struct Disk {
    last: (u64, u64),
    committed: (u64, u64),
    is_damaged: bool,
    is_unchecked: bool,
    is_ended: bool,
    /// It is the log of this member, which has lost the seat since.
    of_earlier: Option<MemberId>,
    later: Option<LaterIdentity>,
    /// Its uncommitted end revokes this seat's machine.
    revokes: Option<SeatId>,
    /// It knows that this seat's machine is revoked.
    has_revoked: Option<SeatId>,
    /// The cell has given this seat's vote to its vacant member.
    vacated: Option<SeatId>,
    /// Every seat has had a new member since the founding.
    is_renewed: bool,
    /// The last write that it knows of in each founder's log, its own too.
    writes: Option<[u64; 3]>,
}

const PLAIN: Disk = Disk {
    last: (5, 110),
    committed: (5, 100),
    is_damaged: false,
    is_unchecked: false,
    is_ended: false,
    of_earlier: None,
    later: None,
    revokes: None,
    has_revoked: None,
    vacated: None,
    is_renewed: false,
    writes: None,
};

impl Ruin {
    fn new() -> Self {
        let bed = Testbed::new(1);
        let rules = bed.rules(3, 0);
        let launch = |seat| bed.launch(seat, Testbed::node_manifest(rules.origin()));
        let offers = Vec::from_iter((0..3).map(|seat| launch(seat).sign(empty_offer(&bed))));
        let mut charter = draft_genesis(&rules, &offers).unwrap();
        bed.sign_as_roots(&mut charter.certificate);
        let old = charter.into_verified(&rules.origin()).unwrap();
        Self { bed, old, directory: CellDirectory::new(rules) }
    }

    fn machine(&self, seat: SeatId) -> MachineTag {
        MachineTag::new(self.old.body.rules.seats[usize::from(seat)].machine)
    }

    fn offer(&self, seat: SeatId, disk: Disk) -> SeatOffer {
        let (body, at) = (&self.old.body, usize::from(seat));
        let mut voters = body.founders.clone();
        if disk.is_renewed {
            voters.iter_mut().for_each(|voter| voter.member.0.reverse());
        }
        let position = LogPosition {
            member: disk.of_earlier.unwrap_or(voters[at].member),
            last_term: disk.last.0,
            last_index: disk.last.1,
            committed: disk.committed.1,
            halted: false,
        };
        if let Some(seat) = disk.vacated {
            voters[usize::from(seat)].member = self.old.vacant_member(seat);
        }
        let log = LogSummary {
            position,
            voter_sets: vec![voters],
            seats: body.rules.seats.clone(),
            generation: 0,
            volumes: 0,
            node_floor: 0,
            signer_floor: 0,
            detail: Some(LogDetail {
                tips: disk.writes.map(|it| Hash([it[at] as u8; 32])),
                ..LogDetail::default()
            }),
        };
        let (committed_term, is_damaged) = (disk.committed.0, disk.is_damaged);
        let marks = |writes: [u64; 3]| Marks {
            own: writes[at],
            heard: body.founders.iter().map(|it| it.member).zip(writes).collect(),
        };
        let mut end = LogEnd {
            committed_term,
            is_damaged,
            is_unchecked: disk.is_unchecked,
            is_ended: disk.is_ended,
            marks: disk.writes.map(marks).or(disk.is_ended.then(Default::default)),
            ..LogEnd::default()
        };
        end.tail_floors.revoked.extend(disk.revokes.map(|seat| self.machine(seat)));
        let mut report = LogReport { logs: vec![end], ..LogReport::default() };
        report.floors.revoked.extend(disk.has_revoked.map(|seat| self.machine(seat)));
        let node: Credentials =
            self.bed.launch(seat.into(), Testbed::node_manifest(body.rules.origin()));
        let offer = node.sign(Offer {
            recovering: Some(self.old.id()),
            logs: vec![log],
            later: Vec::from_iter(disk.later),
            ..empty_offer(&self.bed)
        });
        let report = node.sign(report).statement;
        SeatOffer::verify(&self.old, &body.rules.seats[at], NONCE, offer, report).unwrap()
    }

    fn offer_no_log(&self, seat: usize, later: Option<LaterIdentity>) -> SeatOffer {
        let (rules, later) = (&self.old.body.rules, Vec::from_iter(later));
        let node = self.bed.launch(seat as u64, Testbed::node_manifest(rules.origin()));
        let offer =
            node.sign(Offer { recovering: Some(self.old.id()), later, ..empty_offer(&self.bed) });
        let report = node.sign(LogReport::default()).statement;
        SeatOffer::verify(&self.old, &rules.seats[seat], NONCE, offer, report).unwrap()
    }

    /// Seats 0, 1 and so on offer `disks`. None hands its logs over.
    fn plan(&self, disks: &[Disk], options: PlanOptions) -> Result<Proposal, DraftError> {
        let offers = Vec::from_iter((0..).zip(disks).map(|(seat, &disk)| self.offer(seat, disk)));
        let options = PlanOptions { seats: self.old.body.rules.seats.clone(), ..options };
        let plan = self.directory.plan(&self.old, &options, &offers).plan?;
        plan.check().unwrap();
        Ok(plan)
    }
}

fn empty_offer(bed: &Testbed) -> Offer {
    let cell_key = SigningKey::new(&bed.secret()).public();
    Offer { nonce: NONCE, cell_key, recovering: None, logs: Vec::new(), later: Vec::new() }
}

fn without_the_last() -> PlanOptions {
    PlanOptions { without: [2].into(), ..PlanOptions::default() }
}

#[test]
fn a_withheld_log_stops_a_plan_only_with_what_it_saw_committed() {
    let ruin = Ruin::new();
    let plan = |last, committed| {
        let disks = [PLAIN, PLAIN, Disk { last, committed, ..PLAIN }];
        ruin.plan(&disks, without_the_last()).map(|plan| plan.withheld)
    };
    assert_eq!(plan((6, 111), (5, 110)), Ok(vec![2]), "a term in which nothing committed");
    assert_eq!(plan((5, 120), (5, 110)), Ok(vec![2]));
    assert_eq!(plan((5, 120), (5, 111)), Err(DraftError::LaterLogLeftOut(2)));
    // The others end in a deposed leader's long tail.
    assert_eq!(plan((6, 105), (6, 105)), Err(DraftError::LaterLogLeftOut(2)));
}

#[test]
fn a_damaged_log_makes_a_majority_only_on_the_operators_word() {
    let (ruin, damaged) = (Ruin::new(), Disk { is_damaged: true, ..PLAIN });
    assert!(ruin.plan(&[damaged, PLAIN, PLAIN], PlanOptions::default()).is_ok());
    let refusal = ruin.plan(&[damaged, damaged, PLAIN], PlanOptions::default());
    assert_eq!(refusal, Err(DraftError::Damaged(vec![0, 1])));
    assert_eq!(ruin.plan(&[damaged, PLAIN], without_the_last()), Err(DraftError::Damaged(vec![0])));
    let agreed = PlanOptions { accept_damage: true, ..without_the_last() };
    assert!(ruin.plan(&[damaged, PLAIN], agreed).is_ok());
}

#[test]
fn signers_vouch_for_no_disk_once_a_majority_of_the_members_has_ended() {
    let (ruin, ended) = (Ruin::new(), Disk { is_ended: true, ..PLAIN });
    let vouched = |disks: &[Disk], options| {
        let plan = ruin.plan(disks, options).unwrap();
        assumptions(&plan.charter, Some(&plan))
    };
    let least = [Assumption::RecordsAreTrue, Assumption::NoEndIsForged];
    assert_eq!(vouched(&[ended, ended, PLAIN], PlanOptions::default()), least);
    assert_eq!(vouched(&[ended, ended], without_the_last()), least);

    let kept = Disk { of_earlier: Some(MemberId([9; 8])), last: (5, 100), ..ended };
    for second in [PLAIN, kept, Disk { is_damaged: true, ..ended }] {
        let all = vouched(&[ended, second, PLAIN], PlanOptions::default());
        assert!(all.contains(&Assumption::SourceHasEnded { unproven: vec![1, 2] }), "{all:?}");
    }
}

#[test]
fn logs_of_replaced_voters_vouch_for_no_later_log() {
    let (ruin, backup) = (Ruin::new(), Disk { is_ended: true, ..PLAIN });
    let cut = Disk { is_renewed: true, is_damaged: true, ..WENT_ON };
    let offers = Vec::from_iter((0..3).flat_map(|at| [backup, cut].map(|it| ruin.offer(at, it))));
    let plan = |accept_damage| {
        let seats = ruin.old.body.rules.seats.clone();
        let options = PlanOptions { seats, accept_damage, ..PlanOptions::default() };
        ruin.directory.plan(&ruin.old, &options, &offers).plan
    };
    assert_eq!(plan(false).err(), Some(DraftError::Damaged(vec![0, 1, 2])));
    assert!(!plan(true).unwrap().is_proven());
}

#[test]
fn so_does_one_that_an_old_release_left_no_way_to_check() {
    let (ruin, damaged) = (Ruin::new(), Disk { is_damaged: true, ..PLAIN });
    let old = Disk { is_unchecked: true, ..damaged };
    let refusal = |disks: [Disk; 3]| ruin.plan(&disks, PlanOptions::default()).unwrap_err();
    assert_eq!(refusal([old; 3]), DraftError::Unchecked(vec![0, 1, 2]));
    assert_eq!(refusal([old, old, damaged]), DraftError::Damaged(vec![0, 1, 2]));
    let agreed = PlanOptions { accept_damage: true, ..PlanOptions::default() };
    assert_eq!(ruin.plan(&[old; 3], agreed).unwrap().damaged_logs().len(), 3);
}

#[test]
fn a_successor_with_a_vacant_seat_is_abandoned_only_if_it_cannot_have_committed() {
    let mut ruin = Ruin::new();
    let waiver = || PlanOptions { waiver: true, ..without_the_last() };
    let mut sent = ruin.plan(&[PLAIN, PLAIN], waiver()).unwrap().charter;
    ruin.bed.sign_as_roots(&mut sent.certificate);
    let id_prefix = u64::from_be_bytes(*sent.id().0.first_chunk().unwrap());
    let begun = Disk { later: Some(LaterIdentity { generation: 1, id_prefix }), ..PLAIN };
    ruin.directory.sent.push(sent.into_verified(&ruin.old.body.rules.origin()).unwrap());

    let is_stopped = |plan| matches!(plan, Err(DraftError::Superseded { .. }));
    let with_all = || PlanOptions { without: [].into(), ..waiver() };
    assert!(ruin.plan(&[begun, PLAIN], waiver()).is_ok());
    assert!(is_stopped(ruin.plan(&[begun, begun], waiver())));
    assert!(is_stopped(ruin.plan(&[begun, begun, PLAIN], with_all())), "the seat counts once");
    assert!(is_stopped(ruin.plan(&[begun, PLAIN, begun], with_all())), "it admitted a joiner");
}

/// A deposed leader's, with the revocation of seat 1, and one that went on in a later term.
const DEPOSED: Disk = Disk { revokes: Some(1), ..PLAIN };
const WENT_ON: Disk = Disk { last: (6, 120), committed: (6, 120), ..PLAIN };

#[test]
fn a_machines_own_log_does_not_void_its_revocation_but_the_doubt_is_named() {
    let ruin = Ruin::new();
    let options = PlanOptions { seats: ruin.old.body.rules.seats.clone(), ..without_the_last() };
    let offers = [ruin.offer(0, DEPOSED), ruin.offer(1, WENT_ON)];
    let drafted = ruin.directory.plan(&ruin.old, &options, &offers);
    assert_eq!((drafted.plan.err(), drafted.doubted), (Some(DraftError::Revoked(1)), Some(1)));
    ruin.plan(&[DEPOSED, WENT_ON, WENT_ON], PlanOptions::default()).unwrap();
}

#[test]
fn the_signers_may_agree_that_a_revocation_is_void_if_its_machine_is_the_only_witness() {
    let ruin = Ruin::new();
    let options = || PlanOptions { cleared: [ruin.machine(1)].into(), ..without_the_last() };
    let mut plan = ruin.plan(&[DEPOSED, WENT_ON], options()).unwrap();
    assert_eq!(plan.charter.body.recovery.as_ref().unwrap().chosen.last_term, 6);
    assert_eq!(plan.cleared, options().cleared);
    // A workstation cannot keep it from the signers.
    plan.cleared.clear();
    assert_eq!(plan.check().err(), Some(SuccessionError::LacksLoggedFloors));
}

/// Seats 0 and 2 committed the revocation, and a thief of seat 1's machine has forged its log.
#[test]
fn limit_signers_who_wrongly_call_a_revocation_withdrawn_let_a_forged_log_in() {
    let ruin = Ruin::new();
    let options = PlanOptions { cleared: [ruin.machine(1)].into(), ..without_the_last() };
    assert_eq!(
        ruin.plan(&[DEPOSED, WENT_ON], without_the_last()).err(),
        Some(DraftError::Revoked(1))
    );
    let charter = ruin.plan(&[DEPOSED, WENT_ON], options).unwrap().charter;
    let thief = ruin.old.body.founders[1].member;
    assert_eq!(charter.body.recovery.as_ref().unwrap().chosen.member, thief);
    assert!(!charter.floors().revoked.contains(&ruin.machine(1)));
}

/// Every two or three disks out of these, with every set of cleared machines.
#[test]
fn a_revocation_is_dropped_only_if_a_later_log_that_is_believed_lacks_it() {
    let ruin = Ruin::new();
    let ends = [PLAIN, WENT_ON].into_iter().flat_map(|disk| {
        let revoked = [(None, None), (Some(0), None), (Some(1), None), (None, Some(1))];
        revoked.map(|(revokes, has_revoked)| Disk { revokes, has_revoked, ..disk })
    });
    let ends = Vec::from_iter(ends);
    let (mut plans, mut warned) = (0, 0);
    for case in 0..8 * 8 * 9 * 4 {
        let picks = [case % 8, case / 8 % 8, case / 64 % 9];
        let disks = Vec::from_iter(picks.iter().filter_map(|&pick| ends.get(pick).copied()));
        let cleared = (0..2).filter(|seat| (case / 576) >> seat & 1 == 1);
        let options = PlanOptions {
            without: (disks.len() as SeatId..3).collect(),
            cleared: cleared.map(|seat| ruin.machine(seat)).collect(),
            ..PlanOptions::default()
        };
        let Ok(plan) = ruin.plan(&disks, options) else { continue };
        (plans, warned) = (plans + 1, warned + plan.cleared.len());
        for disk in &disks {
            assert_eq!(disk.has_revoked, None, "case {case}: a revoked machine takes part");
            let Some(revoked) = disk.revokes else { continue };
            let is_believed = |seat| seat != revoked || plan.cleared.contains(&ruin.machine(seat));
            let voids = |(seat, other): (_, &Disk)| other.last.0 > disk.last.0 && is_believed(seat);
            assert!((0..).zip(&disks).any(voids), "case {case}");
        }
    }
    assert!(0 < warned && warned < plans);
}

/// Seat 1's founder died before its first write, so seat 0 has every acked one. Seat 2 is lost. While
/// that founder has its vote, its empty disk could be a wiped one.
fn plan_beside_an_unwritten_founder(vacated: Option<SeatId>) -> Result<Proposal, DraftError> {
    let ruin = Ruin::new();
    let options = PlanOptions { seats: ruin.old.body.rules.seats.clone(), ..without_the_last() };
    let offers = [ruin.offer(0, Disk { vacated, ..PLAIN }), ruin.offer_no_log(1, None)];
    ruin.directory.plan(&ruin.old, &options, &offers).plan
}

#[test]
fn a_founder_that_never_wrote_is_no_missing_log_once_its_seat_is_vacated() {
    plan_beside_an_unwritten_founder(Some(1)).unwrap().check().unwrap();
    assert_eq!(plan_beside_an_unwritten_founder(None), Err(DraftError::TooFewLogs(vec![1, 2])));
}

#[test]
fn the_reports_of_a_majority_that_is_no_quorum_settle_nothing() {
    let Ruin { old, mut directory, .. } = Ruin::new();
    let mut report = HolderRecord::default();
    report.confirmed = Some((*old).clone());
    assert_eq!(directory.rules.authority.roots.len(), 3);
    for (threshold, reports, is_settled) in
        [(1, 1, false), (2, 2, true), (3, 2, false), (3, 3, true)]
    {
        directory.rules.authority.threshold = threshold;
        directory.refusals = vec![report.clone(); reports];
        assert_eq!(directory.is_settled(old.id()), is_settled, "{reports} of {threshold}");
    }
}
