use crate::founding::{found, fresh_node, genesis_offer};
use proptest::prelude::*;
use tallyguard_protocol::cell::{GenesisRules, Seated, survives_a_zone};
use tallyguard_protocol::founding::{
    Charter, DraftError, LogDetail, LogPosition, LogSummary, Offer, OperatorRecords,
    draft_recovery, redraft,
};
use tallyguard_protocol::ids::{MemberId, SeatId};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::EnclaveSigned;

/// A cell of five voters and a spare that has lost its majority.
pub struct Ruin {
    pub bed: Testbed,
    pub old: Charter,
}

impl Ruin {
    pub fn new() -> Self {
        let bed = Testbed::new(1);
        Self { old: found(&bed, &bed.rules(5, 1)), bed }
    }

    pub fn log(&self, seat: usize, last_term: u64, last_index: u64) -> LogSummary {
        let (body, member) = (&self.old.body, self.old.body.founders[seat].member);
        LogSummary {
            position: LogPosition { member, last_term, last_index, committed: 1, halted: false },
            voter_sets: vec![body.founders.clone()],
            seats: body.rules.seats.clone(),
            generation: 0,
            volumes: 0,
            node_floor: 0,
            signer_floor: 0,
            detail: Some(LogDetail::default()),
        }
    }

    /// The offer of a fresh node on `machine` that has read `logs`.
    pub fn offer(&self, machine: usize, logs: Vec<LogSummary>) -> EnclaveSigned<Offer> {
        let offer = Offer { recovering: Some(self.old.id()), logs, ..genesis_offer(&self.bed) };
        fresh_node(&self.bed, &self.old.body.rules, machine as u64).sign(offer)
    }

    /// One offer for each log, from machines 0, 1, 2 and so on.
    pub fn offers(&self, logs: impl IntoIterator<Item = LogSummary>) -> Vec<EnclaveSigned<Offer>> {
        logs.into_iter().enumerate().map(|(at, log)| self.offer(at, vec![log])).collect()
    }

    fn majority(&self) -> [LogSummary; 3] {
        [0, 1, 2].map(|seat| self.log(seat, 1, 10))
    }

    /// The records of an operator who has no receipts, and names each seat that makes no offer.
    pub fn lenient(&self, offers: &[EnclaveSigned<Offer>]) -> OperatorRecords {
        let seats = self.old.body.rules.seats.clone();
        let machines = Vec::from_iter(offers.iter().map(|it| it.token.unverified().machine));
        let silent = seats.iter().filter(|seat| !machines.contains(&seat.machine));
        OperatorRecords { without: silent.map(|it| it.id).collect(), seats, ..Default::default() }
    }

    fn draft(&self, offers: &[EnclaveSigned<Offer>]) -> Result<Charter, DraftError> {
        draft_recovery(&self.old, &self.lenient(offers), offers, 0)
    }
}

#[test]
fn copies_of_one_log_count_once() {
    let ruin = Ruin::new();
    let offers = ruin.offers([0, 1, 0, 1, 0].map(|seat| ruin.log(seat, 1, 10)));
    assert_eq!(ruin.draft(&offers), Err(DraftError::TooFewLogs(vec![2, 3, 4])));
    assert_eq!(ruin.draft(&[ruin.offer(0, Vec::new())]), Err(DraftError::NoLogs));
}

#[test]
fn during_a_swap_each_half_needs_its_majority() {
    let ruin = Ruin::new();
    let mut incoming = ruin.old.body.founders.clone();
    incoming[2] = Seated { seat: 2, member: MemberId([2; 8]) };
    let mut logs = ruin.majority();
    logs.iter_mut().for_each(|log| log.voter_sets.insert(0, incoming.clone()));
    let mut offers = ruin.offers(logs);
    assert!(matches!(ruin.draft(&offers), Err(DraftError::TooFewLogs(_))));
    offers.push(ruin.offer(3, vec![ruin.log(3, 1, 5)]));
    assert!(ruin.draft(&offers).is_ok());
}

fn founding_seats(charter: &Charter) -> Vec<SeatId> {
    charter.body.founders.iter().map(|founder| founder.seat).collect()
}

#[test]
fn a_shorter_log_of_a_later_term_is_chosen_although_its_member_has_no_vote() {
    let ruin = Ruin::new();
    let mut later = ruin.log(3, 2, 4);
    later.position.member = MemberId([5; 8]);
    let mut offers = ruin.offers(ruin.majority());
    offers.push(ruin.offer(5, vec![later.clone()]));
    let charter = ruin.draft(&offers).unwrap();
    assert!(founding_seats(&charter).contains(&5), "the node that read it founds the successor");
    assert_eq!(charter.body.recovery.unwrap().chosen, later.position);

    offers.remove(0);
    assert_eq!(ruin.draft(&offers), Err(DraftError::TooFewLogs(vec![0, 3, 4])));
}

#[test]
fn the_best_log_waits_to_be_copied_off_a_seat_that_was_removed() {
    let ruin = Ruin::new();
    let mut best = ruin.log(3, 2, 4);
    best.detail.as_mut().unwrap().retired = vec![5];
    let mut offers = ruin.offers(ruin.majority());
    offers.push(ruin.offer(5, vec![best.clone()]));
    assert!(matches!(ruin.draft(&offers), Err(DraftError::BestLogHasNoSeat(_))));
    offers.insert(0, ruin.offer(4, vec![best]));
    assert_eq!(founding_seats(&ruin.draft(&offers).unwrap()), [0, 1, 2, 3, 4]);
}

#[test]
fn logs_that_end_before_a_committed_entry_are_refused() {
    let ruin = Ruin::new();
    let mut logs = ruin.majority();
    logs[0] = ruin.log(0, 2, 4);
    logs[1].position.committed = 5;
    let witness = logs[1].position.member;
    assert_eq!(ruin.draft(&ruin.offers(logs)), Err(DraftError::LacksCommitted(witness)));
}

#[test]
fn a_spare_takes_a_vote_only_if_too_few_voters_run() {
    let ruin = Ruin::new();
    let mut offers = vec![ruin.offer(0, ruin.majority().into()), ruin.offer(1, Vec::new())];
    assert_eq!(ruin.draft(&offers), Err(DraftError::TooFewNodes(vec![2, 3, 4, 5])));
    offers.push(ruin.offer(5, Vec::new()));
    let charter = ruin.draft(&offers).unwrap();
    let seats = founding_seats(&charter);
    assert!([0, 1, 5].iter().all(|seat| seats.contains(seat)) && seats.len() == 5, "{seats:?}");
    let rules = &charter.body.rules;
    assert!(survives_a_zone(&Vec::from_iter(
        rules.seats.iter().filter(|it| seats.contains(&it.id))
    )));

    offers.push(ruin.offer(2, Vec::new()));
    assert_eq!(founding_seats(&ruin.draft(&offers).unwrap()), [0, 1, 2, 3, 4]);
}

#[test]
fn new_machines_are_seated_only_if_too_few_old_ones_run() {
    let ruin = Ruin::new();
    // One has a new seat, and one replaces the machine of seat 1.
    let mut operator = OperatorRecords { without: [2, 3, 4, 5].into(), ..ruin.lenient(&[]) };
    operator.seats[1].machine = ruin.bed.seat(7).machine;
    operator.seats.push(ruin.bed.seat(6));
    let mut offers = vec![ruin.offer(0, ruin.majority().into())];
    offers.extend([6, 7].map(|machine| ruin.offer(machine, Vec::new())));
    let charter = draft_recovery(&ruin.old, &operator, &offers, 0).unwrap();
    assert!([0, 1, 6].iter().all(|seat| founding_seats(&charter).contains(seat)));
    assert_eq!(redraft(&charter, Some(&ruin.old), &offers).as_ref(), Ok(&charter));
    assert!(!charter.body.recovery.unwrap().is_complete());

    offers.extend([2, 3].map(|machine| ruin.offer(machine, Vec::new())));
    operator.without = [4, 5].into();
    let refused = draft_recovery(&ruin.old, &operator, &offers, 0);
    assert_eq!(refused, Err(DraftError::UnknownSeats(vec![1, 6])));
}

#[test]
fn a_log_that_was_not_read_on_its_own_machine_is_listed_as_a_copy() {
    let ruin = Ruin::new();
    let copied = |offers: &[_]| ruin.draft(offers).unwrap().body.recovery.unwrap().copied;
    let mut offers = ruin.offers(ruin.majority());
    let mut halted = ruin.log(4, 1, 10);
    halted.position.halted = true;
    offers.push(ruin.offer(0, vec![ruin.log(3, 1, 5), halted]));
    assert_eq!(copied(&offers), [3]);
    offers.push(ruin.offer(3, Vec::new()));
    assert_eq!(copied(&offers), [3]);
    offers.push(ruin.offer(3, vec![ruin.log(3, 1, 4)]));
    assert!(copied(&offers).is_empty());
}

#[test]
fn a_node_below_the_floors_in_any_log_has_no_part_in_a_plan() {
    let ruin = Ruin::new();
    for floors in [(2, 0), (0, 2)] {
        let mut logs = ruin.majority();
        logs[2].position.last_index += 1;
        (logs[0].node_floor, logs[0].signer_floor) = floors;
        assert!(matches!(ruin.draft(&ruin.offers(logs)), Err(DraftError::BelowFloor(_))));
    }
}

#[test]
fn the_generation_passes_every_one_that_was_used() {
    let ruin = Ruin::new();
    let mut logs = ruin.majority();
    logs[1].generation = 4;
    let offers = ruin.offers(logs);
    assert_eq!(ruin.draft(&offers).unwrap().certificate.unverified().generation, 5);
    for (asked, given) in [(4, 5), (7, 7)] {
        let charter = draft_recovery(&ruin.old, &ruin.lenient(&offers), &offers, asked).unwrap();
        assert_eq!(charter.certificate.unverified().generation, given);
    }
}

#[test]
fn offers_for_another_identity_and_forbidden_recoveries_are_refused() {
    let ruin = Ruin::new();
    let offers = ruin.offers(ruin.majority());
    let twin = found(&ruin.bed, &ruin.old.body.rules);
    assert!(matches!(
        draft_recovery(&twin, &ruin.lenient(&offers), &offers, 0),
        Err(DraftError::OtherPurpose(_))
    ));
    let rules = GenesisRules {
        recovery: tallyguard_protocol::cell::RecoveryRule::Forbidden,
        ..ruin.old.body.rules.clone()
    };
    let final_cell = found(&ruin.bed, &rules);
    assert_eq!(
        draft_recovery(&final_cell, &ruin.lenient(&offers), &offers, 0),
        Err(DraftError::RecoveryForbidden)
    );
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn a_plan_takes_the_best_log_of_a_majority_and_lists_the_rest(
        reaches in proptest::collection::vec(proptest::option::weighted(0.7, (1..4u64, 1..9u64)), 5),
    ) {
        let ruin = Ruin::new();
        let logs = |seat: usize| reaches[seat].map(|(term, index)| ruin.log(seat, term, index));
        let offers: Vec<_> = (0..5).map(|at| ruin.offer(at, Vec::from_iter(logs(at)))).collect();
        let (draft, read) = (ruin.draft(&offers), reaches.iter().flatten().count());
        prop_assert_eq!(draft.is_ok(), read >= 3);
        if let Ok(charter) = draft {
            prop_assert_ne!(charter.id(), ruin.old.id());
            prop_assert_eq!(charter.reference().route, ruin.old.reference().route);
            let plan = charter.body.recovery.unwrap();
            prop_assert_eq!(Some(plan.chosen.rank()), reaches.iter().flatten().copied().max());
            prop_assert_eq!((plan.found.len(), plan.missing.len()), (read, 5 - read));
        }
    }
}
