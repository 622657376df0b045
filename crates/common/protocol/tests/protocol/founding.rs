use tallyguard_protocol::cell::{BadRules, GenesisRules};
use tallyguard_protocol::founding::{Charter, DraftError, Offer, draft_genesis};
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

pub fn fresh_node(bed: &Testbed, rules: &GenesisRules, machine: u64) -> Credentials {
    bed.launch(machine, Testbed::node_manifest(rules.origin()))
}

pub fn genesis_offer(bed: &Testbed) -> Offer {
    Offer {
        nonce: Hash([0; 32]),
        cell_key: SigningKey::new(&bed.secret()).public(),
        recovering: None,
        logs: Vec::new(),
        later: Vec::new(),
    }
}

fn offers(bed: &Testbed, rules: &GenesisRules) -> Vec<EnclaveSigned<Offer>> {
    (0..rules.voters.into()).map(|at| fresh_node(bed, rules, at).sign(genesis_offer(bed))).collect()
}

pub fn found(bed: &Testbed, rules: &GenesisRules) -> Charter {
    let mut charter = draft_genesis(rules, &offers(bed, rules)).unwrap();
    bed.sign_as_roots(&mut charter.certificate);
    charter
}

#[test]
fn a_second_genesis_has_the_same_lineage_and_another_identity() {
    let bed = Testbed::new(1);
    let rules = bed.rules(5, 1);
    let (first, second) = (found(&bed, &rules), found(&bed, &rules));
    assert_eq!(first.reference().route, second.reference().route);
    assert_ne!(first.id(), second.id());
    assert_eq!(first.body.founders.len(), 5);
}

#[test]
fn a_charter_holds_only_as_the_roots_signed_it() {
    let bed = Testbed::new(1);
    let rules = bed.rules(3, 0);
    let draft = draft_genesis(&rules, &offers(&bed, &rules)).unwrap();
    assert!(matches!(draft.verify(&rules.origin()), Err(Untrusted::Threshold { found: 0, .. })));
    let mut charter = found(&bed, &rules);
    assert!(charter.verify(&rules.origin()).is_ok());
    assert_eq!(charter.verify(&bed.rules(3, 0).origin()), Err(Untrusted::OtherCell("charter")));
    charter.body.founders[1].member = MemberId([1; 8]);
    assert_eq!(charter.verify(&rules.origin()), Err(Untrusted::AlteredCharter));
}

#[test]
fn every_voting_seat_needs_an_offer_from_its_own_machine_and_lineage() {
    let bed = Testbed::new(1);
    let rules = bed.rules(3, 0);
    let with_third = |third: EnclaveSigned<Offer>| {
        draft_genesis(&rules, &[&offers(&bed, &rules)[..2], &[third]].concat()).unwrap_err()
    };
    let offer = genesis_offer(&bed);
    for machine in [0, 9] {
        let elsewhere = fresh_node(&bed, &rules, machine).sign(offer.clone());
        assert_eq!(with_third(elsewhere), DraftError::Absent(vec![2]));
    }
    let foreign = fresh_node(&bed, &bed.rules(3, 0), 2).sign(offer.clone());
    assert_eq!(with_third(foreign.clone()), Untrusted::OtherCell("node").into());
    let node = fresh_node(&bed, &rules, 2);
    let forged = EnclaveSigned { token: node.token.clone(), statement: foreign.statement };
    assert_eq!(with_third(forged), Untrusted::Signature("offer").into());
    let recovering = node.sign(Offer { recovering: Some(found(&bed, &rules).id()), ..offer });
    assert_eq!(with_third(recovering), DraftError::OtherPurpose(node.identity().key.member_id()));
}

#[test]
fn unsafe_rules_are_refused() {
    let refusal = |change: fn(&mut GenesisRules)| {
        let mut rules = Testbed::new(1).rules(5, 1);
        change(&mut rules);
        rules.check().err()
    };
    assert_eq!(refusal(|_| {}), None);
    assert_eq!(refusal(|rules| rules.authority.threshold = 0), Some(BadRules::Roots));
    assert_eq!(refusal(|rules| rules.authority.threshold = 4), Some(BadRules::Roots));
    assert_eq!(refusal(|rules| rules.voters = 4), Some(BadRules::VoterCount(4)));
    let too_few = BadRules::SeatCount { voters: 7, seats: 6 };
    assert_eq!(refusal(|rules| rules.voters = 7), Some(too_few));
    let shared_machine = refusal(|rules| rules.seats[5].machine = rules.seats[0].machine);
    assert_eq!(shared_machine, Some(BadRules::RepeatedSeat(5)));
    assert_eq!(refusal(|rules| rules.seats[1].zone.clear()), Some(BadRules::ZoneName(1)));
    assert_eq!(refusal(|rules| rules.seats[1].zone = "zone-0".into()), Some(BadRules::Zones));
}
