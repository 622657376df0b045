//! What a limited signing key can and cannot get believed.

use serde::{Deserialize, Serialize};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::handshake::{HandshakeError, Initiator, Responder};
use tallyguard_protocol::ids::{Hash, PublicKey, Signature};
use tallyguard_protocol::limits::{Limits, MAX_LIMITS, OrderKind};
use tallyguard_protocol::manifest::{Manifest, Role, SignedManifest};
use tallyguard_protocol::naming::VolumeEntry;
use tallyguard_protocol::order::{
    Action, Destination, ENTERED_ONLY, MovingVolume, OTHER_CELL, Order,
};
use tallyguard_protocol::signed::{Signed, Untrusted};
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::wire::{self, HANDSHAKE};

fn provisioning(orders: &[OrderKind]) -> Limits {
    Limits {
        volume_prefixes: ["trial-".into(), "x".repeat(MAX_LIMITS - 40)].into(),
        programs: ["test".into()].into(),
        orders: orders.iter().copied().collect(),
    }
}

fn manifest(cell: &PaperCell, program: &str, volume: &str) -> Manifest {
    let origin = cell.charter.body.rules.origin();
    let mut manifest = Testbed::program_manifest(origin, cell.charter.reference(), volume);
    if let Role::Program(named) = &mut manifest.role {
        named.name = program.into();
    }
    manifest
}

#[test]
fn a_platform_launches_only_its_programs_on_its_volumes_and_never_a_node() {
    let bed = Testbed::new(1);
    let (cell, signer) = (bed.paper_cell(), bed.limited_signer(provisioning(&OrderKind::ALL)));
    let launch = |manifest| bed.machine(9).issue(signer.sign(manifest), bed.secret()).map(drop);
    assert_eq!(launch(manifest(&cell, "test", "trial-1")), Ok(()));
    for refused in [
        manifest(&cell, "test", "trial"),
        manifest(&cell, "test", "a-trial-1"),
        manifest(&cell, "test2", "trial-1"),
        Testbed::node_manifest(cell.charter.body.rules.origin()),
    ] {
        assert_eq!(launch(refused), Err(Untrusted::OutsideLimits("manifest")));
    }
    let activation = signer.sign(Activation::of(&cell.charter));
    assert_eq!(activation.verify(&bed.authority), Err(Untrusted::OutsideLimits("activation")));
}

#[test]
fn a_cell_refuses_such_a_manifest_though_a_broken_platform_has_launched_it() {
    let bed = Testbed::new(1);
    let (cell, signer) = (bed.paper_cell(), bed.limited_signer(provisioning(&[])));
    let node =
        Responder::new(&cell.nodes[0], cell.charter.certificate.unverified().clone(), &cell.secret);
    let shake_hands = |volume| {
        let launch = bed.launch_unchecked(9, signer.sign(manifest(&cell, "test", volume)));
        let mut initiator = Initiator::new(&launch, cell.charter.reference()).unwrap();
        initiator.finish(&node.answer(initiator.hello()).unwrap().0).map(drop)
    };
    assert_eq!(shake_hands("trial-1"), Ok(()));
    let why = Untrusted::OutsideLimits("manifest").to_string();
    assert_eq!(shake_hands("account-1"), Err(HandshakeError::Refused(why)));
}

#[test]
fn an_order_needs_its_kind_and_every_volume_and_program_in_it_allowed() {
    let bed = Testbed::new(1);
    let cell = bed.paper_cell();
    let born_in = cell.charter.body.rules.lineage();
    let named = |names: &[&str]| -> Vec<_> {
        names.iter().map(|&name| MovingVolume { born_in, name: name.into() }).collect()
    };
    let to = Box::new(Destination {
        certificate: cell.charter.certificate.clone(),
        addresses: Vec::new(),
    });
    let on = |names: &[&str], program: &str| {
        let (volumes, to) = (|| named(names), || to.clone());
        [
            Action::SetProgram { volumes: volumes(), program: program.into() },
            Action::ProgramFloor { program: program.into(), version: 2 },
            Action::DestroyNamed(volumes()),
            Action::Move { volumes: volumes(), to: to() },
            Action::Resend { volumes: volumes(), to: to(), delivered_too: true },
        ]
    };
    let passes = |orders: &[OrderKind], action: &Action| {
        let order = Order { cell: cell.charter.id(), sequence: 1, action: action.clone() };
        bed.limited_signer(provisioning(orders)).sign(order).verify(&bed.authority).is_ok()
    };
    let whole_cell = [Action::CancelPermit, Action::SetVoters(5), Action::SignerFloor(1)];
    for action in on(&["trial-1", "trial-2"], "test").iter().chain(&whole_cell) {
        let (own, others): (Vec<_>, Vec<_>) =
            OrderKind::ALL.into_iter().partition(|&kind| Some(kind) == OrderKind::of(action));
        assert!(passes(&own, action) && !passes(&others, action), "{action:?}");
    }
    let verdicts = |actions: [Action; 5]| actions.map(|action| passes(&OrderKind::ALL, &action));
    assert_eq!(verdicts(on(&["trial-1", "account-1"], "test")), [false, true, false, false, false]);
    assert_eq!(verdicts(on(&["trial-1"], "other")), [false, false, true, true, true]);
    assert!(!passes(&OrderKind::ALL, &Action::Destroy(vec![named(&["trial-1"])[0].id()])));

    let nonce = Hash::random();
    let enter = |name, to_leave| Action::Enter { volumes: named(&[name]), to_leave, nonce };
    for (to_leave, kind) in [(false, OrderKind::SetProgram), (true, OrderKind::Move)] {
        assert!(passes(&[kind], &enter("trial-1", to_leave)));
        assert!(!passes(&[], &enter("trial-1", to_leave)));
        assert!(!passes(&OrderKind::ALL, &enter("account-1", to_leave)));
    }
    for action in [Action::Restrict, Action::Tag { salt: nonce }] {
        assert!(!passes(&[OrderKind::of(&action).unwrap()], &action));
    }
    let enters = |kinds: &[OrderKind], name: &str, program: &str| {
        let (names, program) = (vec!["trial-2".into(), name.into()], Some(program.into()));
        let entry = VolumeEntry { cell: cell.charter.id(), names, program, nonce };
        bed.limited_signer(provisioning(kinds)).sign(entry).verify(&bed.authority).is_ok()
    };
    assert!(enters(&[OrderKind::SetProgram], "trial-1", "test"));
    assert!(!enters(&[OrderKind::Move], "trial-1", "test"));
    assert!(!enters(&OrderKind::ALL, "account-1", "test"));
    assert!(!enters(&OrderKind::ALL, "trial-1", "other"));
    let any_floor = Limits { orders: [OrderKind::ProgramFloor].into(), ..Limits::default() };
    for program in [ENTERED_ONLY.into(), format!("{OTHER_CELL}{}", Hash::random())] {
        for version in [0, 1] {
            assert!(
                !any_floor
                    .allow_action(&Action::ProgramFloor { program: program.clone(), version })
            );
        }
    }
}

/// A signed manifest as release 0.1 declares it.
#[derive(Serialize, Deserialize)]
struct Released {
    key: PublicKey,
    serial: u32,
    signatures: Vec<(PublicKey, Signature)>,
    statement: Signed<Manifest>,
}

#[test]
fn limits_survive_a_released_program_and_cannot_be_removed_or_changed() {
    let bed = Testbed::new(1);
    let signed =
        bed.limited_signer(provisioning(&[])).sign(manifest(&bed.paper_cell(), "test", "trial-1"));
    let altered = |alter: fn(&mut Released)| {
        let mut released: Released = HANDSHAKE.decode(&wire::canonical(&signed)).unwrap();
        alter(&mut released);
        HANDSHAKE.decode::<SignedManifest>(&HANDSHAKE.encode(&released)).unwrap()
    };
    assert_eq!(altered(|_| {}), signed);
    let unsigned = Err(Untrusted::Threshold { kind: "delegation", found: 0, needed: 2 });
    assert_eq!(altered(|it| it.signatures.truncate(2)).verify(&bed.authority), unsigned);
    assert_eq!(altered(|it| it.signatures[2].1.0[2] ^= 1).verify(&bed.authority), unsigned);
}

#[test]
fn a_limited_keys_program_compares_its_disk_once_the_cell_awaits_entries() {
    let bed = Testbed::new(1);
    let (cell, signer) = (bed.paper_cell(), bed.limited_signer(provisioning(&[])));
    let node =
        Responder::new(&cell.nodes[0], cell.charter.certificate.unverified().clone(), &cell.secret);
    let is_native = |volume| {
        let launch = bed.launch_unchecked(9, signer.sign(manifest(&cell, "test", volume)));
        let initiator = Initiator::new(&launch, cell.charter.reference()).unwrap();
        node.answer(initiator.hello()).unwrap().1.unwrap().sender.native
    };
    let names = ["trial-1", "trial-1@0123456789abcdef"];
    assert_eq!(names.map(is_native), [false, false]);
    node.note_cell_awaits_entries();
    assert_eq!(names.map(is_native), [false, true]);
}
