//! An identity does nothing that outlives it until the operator has activated it.

use crate::harness::Cell;
use crate::moves::{deliver, migration, move_to, offer, two_cells};
use crate::programs::named;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Action, Order, OrderRefused};
use tallyguard_protocol::record::Command;
use tallyguard_protocol::status::Condition;
use tallyguard_protocol::testbed::Testbed;

const SEATS: [u16; 3] = [0, 1, 2];

fn refusal(cell: &mut Cell, request: AdminRequest) -> String {
    match cell.admin(cell.leader().unwrap(), request) {
        AdminReply::Refused(why) => why,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_inactive_identity_answers_nobody_and_deletes_nothing() {
    let mut cell = Cell::found(3, 0);
    let (caller, record) = cell.written_volume("a");
    cell.deletions = 0;
    cell.recover_inactive(&SEATS).unwrap();
    let leader = cell.leader().unwrap();
    assert_eq!(cell.node(leader).node.status().condition, Condition::AwaitingActivation);
    assert_eq!(cell.ask(leader, caller, Command::Head), None);
    let action = Action::Destroy(vec![caller.volume]);
    let destroy = cell.keys.signer.sign(Order { cell: cell.charter().id(), sequence: 1, action });
    for request in [
        AdminRequest::Order(Box::new(destroy)),
        AdminRequest::Inspect { volume: caller.volume, nonce: Hash([0; 32]) },
    ] {
        assert!(refusal(&mut cell, request).contains("until it is activated"));
    }
    cell.run(2000);
    assert_eq!(cell.deletions, 0);

    assert_eq!([cell.activate(), cell.activate()], [Ok(()), Ok(())]);
    assert_eq!(cell.record(caller, Command::Head).digest, record.digest);
    cell.run(500);
    assert_eq!(cell.deletions, 3);
}

#[test]
fn an_inactive_identity_neither_exports_nor_signs_for_an_import() {
    let (mut from, mut to) = two_cells();
    from.written_volume("v");
    from.order(move_to(to.charter(), named(&from, &["v"]))).unwrap();
    let (_, sent) = migration(&mut from);
    from.nodes.clear();
    from.shipped.clear();

    from.recover_inactive(&SEATS).unwrap();
    to.recover_inactive(&SEATS).unwrap();
    assert_eq!((from.shipped.len(), from.view().moving), (0, 1));
    from.run(1100);
    assert_eq!(from.shipped_by_followers.len(), 0);
    assert!(offer(&mut to, sent).unwrap_err().contains("until it is activated"));

    from.activate().unwrap();
    to.activate().unwrap();
    deliver(&mut from, &mut to).unwrap();
    assert_eq!((from.view().moving, to.view().volumes), (0, 1));
}

#[test]
fn only_a_current_signing_key_activates_and_only_the_identity_that_it_names() {
    let mut cell = Cell::found(3, 0);
    let (retired, parent) = (cell.keys.signer.clone(), Activation::of(cell.charter()));
    let of_parent = cell.keys.confirm(cell.charter());
    cell.keys.signer = cell.keys.signer(2);
    cell.order(Action::SignerFloor(2)).unwrap();
    cell.recover_inactive(&SEATS).unwrap();

    let ours = Activation::of(cell.charter());
    let confirmation = cell.keys.confirm(cell.charter());
    let confirmed = |order| AdminRequest::ActivateSuccessor(Box::new(order), confirmation.clone());
    for wrong in [
        cell.keys.signer.sign(parent),
        cell.keys.signer.sign(Activation { predecessors: Vec::new(), ..ours.clone() }),
        cell.keys.signer.sign(Activation { manifests_follow: false, ..ours.clone() }),
        Testbed::new(2).signer(2).sign(ours.clone()),
    ] {
        refusal(&mut cell, confirmed(wrong));
    }
    let right = Box::new(cell.keys.signer.sign(ours.clone()));
    refusal(&mut cell, AdminRequest::Activate(right.clone()));
    refusal(&mut cell, AdminRequest::ActivateSuccessor(right, of_parent));
    let outcome = cell.decide(confirmed(retired.sign(ours)));
    assert_eq!(outcome, Err(OrderRefused::SignerRetired));
    assert_eq!(cell.ask(cell.leader().unwrap(), cell.caller("a"), Command::Head), None);
}

#[test]
fn an_identity_that_was_never_activated_can_be_recovered_in_turn() {
    let mut cell = Cell::found(3, 0);
    let (caller, record) = cell.written_volume("a");
    cell.recover_inactive(&SEATS).unwrap();
    cell.recover(&SEATS).unwrap();
    assert_eq!(cell.record(caller, Command::Head).digest, record.digest);

    // The activation is part of the state, so a member that joins later needs no other.
    for seat in SEATS {
        cell.kill(cell.on_seat(seat));
        cell.join(seat, 1);
        cell.run(3000);
    }
    assert_eq!(cell.record(caller, Command::Head).digest, record.digest);
}

#[test]
fn a_cell_that_two_releases_found_opens_with_every_founder() {
    for levels in [[5, 4, 4], [4, 5, 4], [4, 4, 5], [5, 5, 4], [5, 4, 5], [4, 5, 5], [5, 5, 5]] {
        let cell = Cell::found_mixed(&levels, Default::default(), 3);
        let lowest = levels.into_iter().min().unwrap();
        assert_eq!((cell.view().level, cell.view().healthy), (lowest, true), "{levels:?}");
    }
}
