//! Meshes that share their roots, and even their platform root, have no power over each other.

use tallyguard_protocol::authority::{Authority, Signer};
use tallyguard_protocol::handshake::{Initiator, Responder};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::limits::Limits;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::order::{Action, Order, SignedOrder};
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire;

const OTHER_MESH: Untrusted = Untrusted::OtherMesh("signing key");

fn order_by(signer: &Signer) -> SignedOrder {
    signer.sign(Order { cell: CellId([1; 32]), sequence: 1, action: Action::CancelPermit })
}

/// What the cell's check of an order, a platform and a node's handshake each make of `signer`.
fn verdicts(mesh: &Testbed, signer: &Signer) -> [Option<Untrusted>; 3] {
    let cell = mesh.paper_cell();
    let (origin, reference) = (cell.charter.body.rules.origin(), cell.charter.reference());
    let manifest = signer.sign(Testbed::program_manifest(origin, reference, "keys"));
    let program = mesh.launch_unchecked(9, manifest.clone());
    let certificate = cell.charter.certificate.unverified().clone();
    let node = Responder::new(&cell.nodes[0], certificate, &cell.secret);
    [
        order_by(signer).verify(&mesh.authority).err(),
        mesh.machine(9).issue(manifest, mesh.secret()).err(),
        node.answer(Initiator::new(&program, reference).unwrap().hello()).unwrap().1.err(),
    ]
}

#[test]
fn a_key_holds_in_its_own_mesh_and_in_no_other() {
    let meshes = [Testbed::new(1), Testbed::with_nonce(1, 1), Testbed::with_nonce(1, 2)];
    for home in &meshes {
        for mesh in &meshes {
            let expected = (home.authority != mesh.authority).then_some(OTHER_MESH);
            assert_eq!(
                verdicts(mesh, &home.bound_signer(7, None)),
                [(); 3].map(|()| expected.clone())
            );
        }
    }
}

#[test]
fn a_key_that_names_no_mesh_holds_only_in_a_mesh_of_an_earlier_release() {
    let (earlier, later) = (Testbed::new(1), Testbed::with_nonce(1, 1));
    assert_eq!(verdicts(&earlier, &earlier.signer), [None, None, None]);
    assert_eq!(verdicts(&later, &earlier.signer), [const { Some(OTHER_MESH) }; 3]);
}

#[test]
fn the_roots_signatures_cover_the_mesh() {
    let (earlier, staging) = (Testbed::new(1), Testbed::with_nonce(1, 1));
    for mesh in [None, Some(earlier.authority.fingerprint())] {
        let mut order = serde_json::to_value(order_by(&staging.signer)).unwrap();
        order["delegation"]["body"]["mesh"] = serde_json::to_value(mesh).unwrap();
        let order: SignedOrder = serde_json::from_value(order).unwrap();
        let unsigned = Untrusted::Threshold { kind: "delegation", found: 0, needed: 2 };
        assert_eq!(order.verify(&earlier.authority), Err(unsigned));
    }
}

#[test]
fn a_machine_attests_nothing_in_another_mesh_of_its_platform_root() {
    let meshes = [Testbed::new(1), Testbed::with_nonce(1, 1), Testbed::with_nonce(1, 2)];
    for home in &meshes {
        for mesh in &meshes {
            let manifest = mesh.signer.sign(Testbed::node_manifest(mesh.rules(3, 0).origin()));
            let token = home.launch_unchecked(0, manifest).token;
            assert_eq!(token.verify(&mesh.authority).is_ok(), home.authority == mesh.authority);
        }
    }
}

#[test]
fn the_nonce_the_mesh_and_the_limits_survive_both_encodings() {
    let mesh = Testbed::with_nonce(1, 1);
    let limits = Limits { volume_prefixes: ["a".repeat(200)].into(), ..Limits::default() };
    for limits in [None, Some(limits)] {
        let manifest = Testbed::node_manifest(mesh.rules(3, 0).origin());
        let signed = mesh.bound_signer(1, limits).sign(manifest);
        let json = serde_json::to_string(&signed).unwrap();
        assert_eq!(serde_json::from_str::<SignedManifest>(&json).unwrap(), signed);
        assert_eq!(wire::HANDSHAKE.decode(&wire::HANDSHAKE.encode(&signed)), Ok(signed));
    }
    let without_nonce = Authority { nonce: None, ..mesh.authority.clone() };
    assert_ne!(without_nonce.fingerprint(), mesh.authority.fingerprint());
}
