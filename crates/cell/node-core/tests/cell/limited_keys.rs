//! What a limited signing key does to its own volumes must cost no other volume anything.

use crate::events::events;
use crate::harness::Cell;
use crate::moves::{at, deliver, migration, move_to, offer, two_cells};
use crate::programs::named;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::handshake::Creation;
use tallyguard_protocol::ids::{MemberId, PublicKey};
use tallyguard_protocol::limits::{Limits, OrderKind};
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused};
use tallyguard_protocol::record::{Command, Record, VolumeState};

const ASK_FOR_ROOM: Command = Command::Fence { epoch: u64::MAX };

impl Cell {
    /// Its later orders are signed by a new key that reaches only names with this prefix.
    fn limit_key_to(&mut self, prefix: &str) {
        let orders = [OrderKind::Retire, OrderKind::Move, OrderKind::SetProgram].into();
        let limits = Limits { volume_prefixes: [prefix.into()].into(), orders, ..<_>::default() };
        // Each serial has a key of its own.
        let serial = self.keys.signer.delegation.unverified().serial + 1;
        self.keys.signer = self.keys.bound_signer(serial, Some(limits));
    }

    fn numbered(&self, prefix: &str, number: usize) -> Vec<MovingVolume> {
        named(self, &[&format!("{prefix}{number}")])
    }

    /// A launch's hello at `member`. Returns its session's caller, if it is welcomed.
    fn greet(&mut self, member: MemberId, volume: &str, key: PublicKey) -> Option<Caller> {
        let mut caller = self.caller(volume);
        self.answers.clear();
        self.node(member).node.create_record(Creation { caller, key }, ());
        self.run(20);
        caller.sender.native = false;
        self.answers.pop().map(|_| caller)
    }

    /// Whether a program that `key` signed boots. If not, it is told that the cell is full.
    fn boots(&mut self, volume: &str, key: u8) -> bool {
        let (follower, key) = (self.followers()[0], PublicKey([key; 32]));
        let caller = self.greet(follower, volume, key).expect("a voter welcomes it");
        let answer = self.ask(self.followers()[1], caller, ASK_FOR_ROOM).unwrap();
        if let Answer::VolumeState(VolumeState::Live(Record { epoch, digest, .. })) = answer {
            let record = self.record(caller, Command::Claim { epoch, digest });
            return record.owner == Some(caller.sender.owner);
        }
        assert_eq!(answer, Answer::CellFull);
        false
    }

    /// How many orders succeed before one meets `refusal`.
    fn order_until(
        &mut self,
        refusal: OrderRefused,
        action: impl Fn(&Self, usize) -> Action,
    ) -> usize {
        let refused =
            (0..200).find_map(|number| Some((number, self.order(action(self, number)).err()?)));
        let (count, found) = refused.expect("the key has a limit");
        assert_eq!(found, refusal);
        count
    }
}

#[test]
fn one_keys_stuck_moves_hold_up_no_other_keys_and_are_repeated_slowly() {
    let (mut a, mut b) = two_cells();
    let main_key = a.keys.signer.clone();
    a.limit_key_to("trial-");
    let nowhere = at(b.charter(), "nowhere");
    let stuck = a.order_until(OrderRefused::TooManyMoves, |a, number| Action::Move {
        volumes: a.numbered("trial-", number),
        to: nowhere.clone(),
    });
    assert_eq!(stuck, 64);
    a.shipped.clear();
    a.run(1000);
    assert!((15..=21).contains(&a.shipped.len()), "{}", a.shipped.len());

    a.keys.signer = main_key;
    a.order(move_to(b.charter(), named(&a, &["ledger"]))).unwrap();
    let sent = a.shipped.iter().find(|(addresses, _)| addresses == &["right"]).unwrap();
    offer(&mut b, sent.1.clone()).unwrap();
}

#[test]
fn resends_cannot_open_moves_without_end() {
    let (mut a, b) = two_cells();
    a.limit_key_to("trial-");
    let volumes = (0..200).flat_map(|number| a.numbered("trial-", number)).collect();
    a.order(move_to(b.charter(), volumes)).unwrap();
    let resend =
        |volumes| Action::Resend { volumes, to: at(b.charter(), "x"), delivered_too: true };
    let open =
        1 + a.order_until(OrderRefused::TooManyMoves, |a, it| resend(a.numbered("trial-", it)));
    assert_eq!(open, 128);
    a.order(resend(a.numbered("trial-", 0))).expect("one that ends another always has room");
}

#[test]
fn a_keys_orders_add_no_more_records_than_they_leave_to_other_limited_keys() {
    let elsewhere = Cell::found(3, 1);
    let kinds: [&dyn Fn(Vec<MovingVolume>) -> Action; 3] = [
        &Action::DestroyNamed,
        &|volumes| Action::SetProgram { volumes, program: "other".into() },
        &|volumes| move_to(elsewhere.charter(), volumes),
    ];
    for action in kinds {
        let mut cell = Cell::found(3, 0);
        let main_key = cell.keys.signer.clone();
        cell.order(Action::VolumeLimit(32)).unwrap();
        let added = ["a-", "b-", "c-"].map(|prefix| {
            cell.limit_key_to(prefix);
            let order = |cell: &Cell, number| action(cell.numbered(prefix, number));
            cell.order_until(OrderRefused::ShareOfRecordsUsed, order)
        });
        assert_eq!(added, [15, 7, 4]);

        let limited_key = std::mem::replace(&mut cell.keys.signer, main_key.clone());
        cell.recover(&[0, 1, 2]).unwrap();
        cell.keys.signer = limited_key;
        let refusal = cell.order(action(cell.numbered("c-", 4)));
        assert_eq!(refusal, Err(OrderRefused::ShareOfRecordsUsed), "a recovery forgets no share");
        cell.order(action(cell.numbered("c-", 0))).expect("it adds no record");
        cell.keys.signer = main_key;
        (0..6).for_each(|number| cell.order(action(cell.numbered("main-", number))).unwrap());
    }
}

#[test]
fn a_limited_keys_move_does_not_fill_another_cell() {
    let (mut a, mut b) = two_cells();
    b.order(Action::VolumeLimit(8)).unwrap();
    a.limit_key_to("trial-");
    let volumes = (0..8).flat_map(|number| a.numbered("trial-", number)).collect();
    a.order(move_to(b.charter(), volumes)).unwrap();
    let refusal = offer(&mut b, migration(&mut a).1).unwrap_err();
    assert_eq!((refusal, b.view().volumes), (OrderRefused::ShareOfRecordsUsed.to_string(), 0));
    b.order(Action::VolumeLimit(10)).unwrap();
    deliver(&mut a, &mut b).unwrap();
}

#[test]
fn a_keys_boots_add_no_more_records_than_they_leave_to_other_limited_keys() {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::VolumeLimit(32)).unwrap();
    let added = [1, 2, 3, 4, 5, 6].map(|key| {
        (0..33).take_while(|number| cell.boots(&format!("{key}-{number}"), key)).count()
    });
    assert_eq!((added, cell.view().volumes), ([15, 7, 4, 2, 1, 0], 29));
    assert!(cell.boots("1-0", 1), "a volume that has a record needs no share");
    (0..3).for_each(|number| _ = cell.written_volume(&format!("main-{number}")));
}

/// A program of 0.3 gives up once it is welcomed, and never asks for room.
#[test]
fn a_hello_that_is_over_its_keys_share_leaves_one_event() {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::VolumeLimit(7)).unwrap();
    let (voter, key) = (cell.members()[0], PublicKey([1; 32]));
    let callers = ["a", "b", "c", "d"].map(|volume| cell.greet(voter, volume, key).unwrap());
    let refusals = |cell: &mut Cell| {
        Vec::from_iter(events(cell).iter().filter_map(|it| Some((it.volume, it.kind.reason()?))))
    };
    assert_eq!(refusals(&mut cell), [(callers[3].volume, "cell_full")]);
    assert_eq!(cell.ask(voter, callers[3], ASK_FOR_ROOM), Some(Answer::CellFull));
    assert_eq!(refusals(&mut cell).len(), 1);
}

#[test]
fn copies_of_a_hello_are_charged_once_and_a_recovery_forgets_no_charge() {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::VolumeLimit(7)).unwrap();
    let creation = Creation { caller: cell.caller("a"), key: PublicKey([1; 32]) };
    for member in cell.members().repeat(3) {
        cell.node(member).node.create_record(creation, ());
    }
    cell.run(50);
    cell.recover(&[0, 1, 2]).unwrap();
    for volume in ["a", "b", "c", "d"] {
        cell.greet(cell.members()[0], volume, creation.key).unwrap();
    }
    assert_eq!(cell.view().volumes, 3);
}

#[test]
fn a_refusal_for_a_keys_share_is_never_out_of_date_and_is_that_launchs_alone() {
    let mut cell = Cell::found(3, 0);
    let (voter, key) = (cell.members()[0], PublicKey([1; 32]));
    cell.order(Action::VolumeLimit(3)).unwrap();
    cell.greet(voter, "a", key).unwrap();
    let refused = cell.greet(voter, "b", key).unwrap();
    let mut other = cell.caller("b");
    other.sender.native = false;
    let unknown = Some(Answer::VolumeState(VolumeState::Unknown));
    assert_eq!(cell.ask(voter, refused, ASK_FOR_ROOM), Some(Answer::CellFull));
    assert_eq!(cell.ask(voter, other, ASK_FOR_ROOM), unknown);
    cell.order(Action::VolumeLimit(100)).unwrap();
    assert_eq!(cell.ask(voter, refused, ASK_FOR_ROOM), unknown, "so it says hello again");
}

#[test]
fn only_a_majority_lets_a_new_volumes_welcome_go_but_any_node_an_old_ones() {
    let mut cell = Cell::found(3, 0);
    let (cut_off, key) = (cell.followers()[0], PublicKey([1; 32]));
    cell.written_volume("old");
    cell.node(cut_off).deaf = true;
    cell.node(cut_off).mute = true;
    assert!(cell.greet(cut_off, "new", key).is_none());
    cell.run(500);
    assert!(cell.greet(cut_off, "new", key).is_none() && cell.greet(cut_off, "old", key).is_some());
}

#[test]
fn a_hello_creates_nothing_for_a_retired_program() {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::ProgramFloor { program: "test".into(), version: 2 }).unwrap();
    cell.greet(cell.members()[0], "a", PublicKey([1; 32])).unwrap();
    assert_eq!(cell.view().volumes, 0);
}
