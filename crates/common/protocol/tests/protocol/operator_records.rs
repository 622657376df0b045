//! A plan is checked against what the operator knows, and only one successor is ever activated.

use crate::founding::fresh_node;
use crate::recovery::Ruin;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::founding::{
    Charter, DraftError, LastOrder, LaterIdentity, LogDetail, LogSummary, Offer, OperatorRecords,
    Recovery, check_offer, draft_recovery, redraft,
};
use tallyguard_protocol::ids::{CellId, Hash, SeatId};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::token::EnclaveSigned;

const SPARE: SeatId = 5;

impl Ruin {
    fn operator_without(&self, seats: &[SeatId]) -> OperatorRecords {
        OperatorRecords { without: seats.iter().copied().collect(), ..self.lenient(&[]) }
    }

    /// Each voter offers its own log, changed by `edit`. The spare comes last, with none.
    fn all_offers(&self, edit: impl Fn(&mut LogSummary)) -> Vec<EnclaveSigned<Offer>> {
        let mut logs: Vec<_> = (0..5).map(|seat| self.log(seat, 1, 10)).collect();
        logs.iter_mut().for_each(edit);
        let mut offers = self.offers(logs);
        offers.push(self.offer(SPARE.into(), Vec::new()));
        offers
    }

    fn plan(
        &self,
        operator: &OperatorRecords,
        offers: &[EnclaveSigned<Offer>],
    ) -> Result<Recovery, DraftError> {
        let charter = draft_recovery(&self.old, operator, offers, 0)?;
        assert_eq!(redraft(&charter, Some(&self.old), offers).as_ref(), Ok(&charter));
        Ok(charter.body.recovery.unwrap())
    }
}

fn left_out(plan: &Recovery) -> Vec<SeatId> {
    plan.detail.as_ref().unwrap().operator.without.iter().copied().collect()
}

fn detail(log: &mut LogSummary) -> &mut LogDetail {
    log.detail.as_mut().unwrap()
}

#[test]
fn a_silent_spare_must_be_named_and_makes_the_plan_incomplete() {
    let ruin = Ruin::new();
    let offers = ruin.all_offers(|_| {});
    assert!(ruin.plan(&ruin.operator_without(&[]), &offers).unwrap().is_complete());

    let refusal = ruin.plan(&ruin.operator_without(&[]), &offers[..5]);
    assert_eq!(refusal, Err(DraftError::NoOffer(vec![SPARE])));
    let plan = ruin.plan(&ruin.operator_without(&[0, SPARE]), &offers[..5]).unwrap();
    assert!(plan.missing.is_empty() && !plan.is_complete());
    assert_eq!(left_out(&plan), [0, SPARE]);
    assert!(plan.found.iter().any(|&(seat, _)| seat == 0), "its log is still used");
    assert_eq!(ruin.plan(&ruin.operator_without(&[9]), &offers), Err(DraftError::NoSuchSeat(9)));
}

#[test]
fn taking_a_seat_off_the_owners_list_does_not_hide_it() {
    let ruin = Ruin::new();
    let shorter = |without| {
        let mut operator = ruin.operator_without(without);
        operator.seats.pop();
        operator
    };
    let offers = ruin.all_offers(|_| {});
    assert_eq!(ruin.plan(&shorter(&[]), &offers[..5]), Err(DraftError::UnlistedSeats(vec![SPARE])));
    assert_eq!(left_out(&ruin.plan(&shorter(&[SPARE]), &offers[..5]).unwrap()), [SPARE]);

    let retired = ruin.all_offers(|log| detail(log).retired.push(SPARE));
    assert!(ruin.plan(&shorter(&[]), &retired[..5]).unwrap().is_complete());

    let still_votes = ruin.all_offers(|log| detail(log).retired.extend([4, SPARE]));
    let mut operator = shorter(&[]);
    operator.seats.pop();
    assert_eq!(ruin.plan(&operator, &still_votes[..4]), Err(DraftError::UnlistedSeats(vec![4])));
}

#[test]
fn logs_from_before_a_seat_was_added_are_noticed() {
    let ruin = Ruin::new();
    let offers = ruin.all_offers(|log| drop(log.seats.pop()));
    let refusal = ruin.plan(&ruin.operator_without(&[]), &offers);
    assert_eq!(refusal, Err(DraftError::UnknownSeats(vec![SPARE])));
    assert!(!ruin.plan(&ruin.operator_without(&[SPARE]), &offers).unwrap().is_complete());
}

#[test]
fn a_machine_that_has_been_replaced_has_no_part_in_a_plan() {
    let ruin = Ruin::new();
    let (offers, mut operator) = (ruin.all_offers(|_| {}), ruin.operator_without(&[]));
    let check = |operator: &OperatorRecords| {
        check_offer(
            &ruin.old.body.rules,
            Some(ruin.old.id()),
            &operator.seats[0],
            offers[0].clone(),
        )
    };
    assert_eq!(check(&operator), Ok(offers[0].clone()));
    operator.seats[0].machine = ruin.bed.seat(20).machine;
    assert!(matches!(check(&operator), Err(DraftError::WrongMachine(_))));
    assert!(matches!(ruin.plan(&operator, &offers), Err(DraftError::WrongMachine(_))));
}

#[test]
fn logs_must_hold_what_the_owner_has_receipts_for() {
    let ruin = Ruin::new();
    let order =
        |sequence, byte| Some(LastOrder { sequence, hash: Hash([byte; 32]), is_carried_out: true });
    let operator =
        OperatorRecords { last_order: order(7, 1), activated: true, ..ruin.operator_without(&[]) };
    let plan = |activated, last_order| {
        let held = LogDetail { activated, last_order, ..LogDetail::default() };
        ruin.plan(&operator, &ruin.all_offers(|log| *detail(log) = held.clone())).map(drop)
    };
    let begun = order(7, 1).map(|order| LastOrder { is_carried_out: false, ..order });
    for behind in [None, order(6, 1), order(7, 2), begun] {
        assert_eq!(plan(true, behind), Err(DraftError::LacksOrder(7)));
    }
    assert_eq!(plan(false, order(7, 1)), Err(DraftError::LacksActivation));
    assert_eq!([plan(true, order(7, 1)), plan(true, order(8, 2))], [Ok(()), Ok(())]);
}

#[test]
fn one_disk_with_a_later_identity_stops_a_plan_with_a_waiver_unless_that_was_abandoned() {
    let ruin = Ruin::new();
    let later = LaterIdentity { generation: 1, id_prefix: u64::from_be_bytes([3; 8]) };
    let mut offers = ruin.all_offers(|_| {});
    let offer = Offer { later: vec![later], ..offers[5].statement.unverified().clone() };
    offers[5] = fresh_node(&ruin.bed, &ruin.old.body.rules, SPARE.into()).sign(offer);

    let plan = |waiver, abandoned| {
        let operator = OperatorRecords { abandoned: vec![abandoned], ..ruin.operator_without(&[]) };
        let draft = draft_recovery(&ruin.old, &operator, &offers, 0)?;
        let plan = draft.with_safeguards(<_>::default(), waiver, Some(&ruin.old), &offers)?;
        assert_eq!(redraft(&plan, Some(&ruin.old), &offers).as_ref(), Ok(&plan));
        Ok(())
    };
    assert_eq!(plan(true, CellId([4; 32])), Err(DraftError::Superseded { seat: SPARE, later }));
    assert_eq!(plan(true, CellId([3; 32])), Ok(()));
    assert_eq!(plan(false, CellId([4; 32])), Ok(()));
}

#[test]
fn signatures_cover_the_fields_that_release_0_1_lacked() {
    let ruin = Ruin::new();
    let offers = ruin.all_offers(|log| detail(log).activated = true);
    let charter = draft_recovery(&ruin.old, &ruin.lenient(&offers[..5]), &offers[..5], 0).unwrap();
    let altered = |edit: fn(&mut Recovery)| {
        let mut charter: Charter = charter.clone();
        edit(charter.body.recovery.as_mut().unwrap());
        charter.matching_certificate().is_err()
    };
    assert!(altered(|plan| plan.detail.as_mut().unwrap().operator.without.clear()));
    assert!(altered(|plan| plan.detail = None));

    let genuine = offers[0].statement.unverified();
    let edits: [fn(&mut Offer); 3] = [
        |offer| offer.logs[0].detail = None,
        |offer| detail(&mut offer.logs[0]).activated = false,
        |offer| offer.later.push(LaterIdentity { generation: 1, id_prefix: 0 }),
    ];
    for edit in edits {
        let mut offer = genuine.clone();
        edit(&mut offer);
        assert_ne!(offer.hash(), genuine.hash());
    }
}

#[test]
fn an_activation_rules_out_its_ancestors_and_their_other_successors() {
    let identity = |cell: u8, succeeds: Option<u8>, generation| Activation {
        cell: CellId([cell; 32]),
        predecessors: Vec::from_iter(succeeds.map(|old| CellId([old; 32]))),
        manifests_follow: true,
        generation,
    };
    let (genesis, chosen) = (identity(0, None, 0), identity(2, Some(0), 2));
    for rival in
        [genesis.clone(), identity(1, Some(0), 1), identity(3, Some(0), 3), identity(9, None, 0)]
    {
        assert!(chosen.rules_out(&rival), "{rival:?}");
    }
    assert!(genesis.rules_out(&identity(9, None, 0)));
    assert!(!genesis.rules_out(&chosen) && !chosen.rules_out(&chosen));
    assert!(!chosen.rules_out(&identity(4, Some(2), 4)));
}
