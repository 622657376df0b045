use serde::Serialize;
use tallyguard_protocol::authority::{Authority, Delegation, Signer};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::keys::SigningKey;
use tallyguard_protocol::manifest::Manifest;
use tallyguard_protocol::order::Halt;
use tallyguard_protocol::signed::{Signed, Statement, Untrusted};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire;

const HALT: Halt = Halt { cell: CellId([1; 32]) };

fn signed_by(keys: &[&SigningKey]) -> Signed<Halt> {
    let mut halt = Signed::draft(HALT);
    keys.iter().for_each(|key| halt.sign(key));
    halt
}

fn short_by_one() -> Untrusted {
    Untrusted::Threshold { kind: Halt::KIND, found: 1, needed: 2 }
}

#[test]
fn the_threshold_counts_distinct_roots_and_nobody_else() {
    let bed = Testbed::new(1);
    let [a, b, c] = &bed.roots[..] else { unreachable!() };
    for enough in [[a, b], [c, b], [a, c]] {
        assert_eq!(bed.authority.verify(&signed_by(&enough)), Ok(&HALT));
    }
    for too_few in [[a, a], [a, &bed.signer.key]] {
        assert_eq!(bed.authority.verify(&signed_by(&too_few)), Err(short_by_one()));
    }
}

#[test]
fn a_root_listed_twice_counts_once_and_a_threshold_of_zero_is_one() {
    let bed = Testbed::new(1);
    let doubled = Authority { roots: vec![bed.roots[0].public(); 2], ..bed.authority.clone() };
    assert_eq!(doubled.verify(&signed_by(&[&bed.roots[0]])), Err(short_by_one()));
    assert!(Authority { threshold: 0, ..bed.authority }.verify(&signed_by(&[])).is_err());
}

#[test]
fn a_signature_does_not_pass_for_another_kind_of_statement() {
    #[derive(Serialize)]
    struct Lookalike(CellId);
    impl Statement for Lookalike {
        const KIND: &'static str = "lookalike";
    }
    let key = &Testbed::new(1).roots[0];
    let bytes = wire::HANDSHAKE.encode(&Signed::by(Lookalike(HALT.cell), key));
    let disguised: Signed<Halt> = wire::HANDSHAKE.decode(&bytes).unwrap();
    assert_eq!(disguised.unverified(), &HALT);
    assert_eq!(disguised.verify(key.public()), Err(Untrusted::Signature(Halt::KIND)));
}

#[test]
fn a_platform_launches_nothing_from_a_signer_that_the_roots_did_not_name() {
    let bed = Testbed::new(1);
    let manifest = Testbed::node_manifest(bed.rules(3, 0).origin());
    let key = SigningKey::new(&bed.secret());
    let self_made = Signed::by(
        Delegation { key: key.public(), serial: 9, limits: None, mesh: None },
        &bed.roots[0],
    );
    for delegation in [self_made, bed.signer.delegation.clone()] {
        let signed = Signer { key: key.clone(), delegation }.sign(manifest.clone());
        assert!(bed.machine(0).issue(signed, bed.secret()).is_err());
    }
}

#[test]
fn no_altered_token_verifies() {
    let bed = Testbed::new(1);
    let token = bed.launch(0, Testbed::node_manifest(bed.rules(3, 0).origin())).token;
    assert!(token.verify(&bed.authority).is_ok());
    assert_eq!(token.verify(&Testbed::new(2).authority).err(), Some(Untrusted::ForeignAuthority));
    let bytes = wire::HANDSHAKE.encode(&token);
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        if let Ok(altered) = wire::HANDSHAKE.decode::<tallyguard_protocol::token::Token>(&altered) {
            assert!(altered.verify(&bed.authority).is_err(), "byte {at} is not covered");
        }
    }
}

#[test]
fn a_sealing_key_follows_the_volume_and_lineage_and_nothing_else() {
    let bed = Testbed::new(1);
    let cell = bed.paper_cell().charter;
    let origin = cell.body.rules.origin();
    let manifest = |origin, volume| Testbed::program_manifest(origin, cell.reference(), volume);
    let key = |machine, manifest| *bed.launch(machine, manifest).sealing_key.expose();
    let original = key(0, manifest(origin.clone(), "a"));
    let upgraded = Manifest { security_version: 5, ..manifest(origin.clone(), "a") };
    assert_eq!(key(1, upgraded), original);
    assert_ne!(key(0, manifest(origin.clone(), "b")), original);
    assert_ne!(key(0, manifest(bed.rules(3, 0).origin(), "a")), original);
    assert_ne!(key(0, Testbed::node_manifest(origin.clone())), key(0, manifest(origin, "")));
}
