//! Moves between two cells, and what a cell's key can do to another cell without the operator.

mod leaving;
mod padding;

use crate::harness::Cell;
use crate::programs::{ask, claim, launch_of, named};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};
use tallyguard_protocol::order::{Action, Destination, MovingVolume, Order, OrderRefused};
use tallyguard_protocol::record::{Command, GENERATION_SHIFT, Record, Sender, VolumeState};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::testbed::PaperCell;
use tallyguard_protocol::transfer::{
    BadMigrationBatch, Export, FromCell, MigrationBatch, MoveOrder,
};

/// Their seats differ, and so do their lineages.
pub fn two_cells() -> (Cell, Cell) {
    (Cell::found(3, 0), Cell::found(3, 1))
}

pub fn at(to: &Charter, address: &str) -> Box<Destination> {
    Box::new(Destination { certificate: to.certificate.clone(), addresses: vec![address.into()] })
}

pub fn move_to(to: &Charter, volumes: Vec<MovingVolume>) -> Action {
    Action::Move { volumes, to: at(to, "right") }
}

pub fn abroad(caller: Caller) -> Caller {
    Caller { sender: Sender { native: false, ..caller.sender }, ..caller }
}

pub fn migration(from: &mut Cell) -> (Vec<String>, AdminRequest) {
    from.shipped.clear();
    from.run(300);
    from.shipped.pop().expect("a shipment is open")
}

pub fn offer(to: &mut Cell, request: AdminRequest) -> Result<AdminReply, String> {
    match to.admin(to.leader().unwrap(), request) {
        AdminReply::Refused(why) => Err(why),
        AdminReply::Receipt(receipt) => match &receipt.statement.unverified().outcome {
            Ok(()) => Ok(AdminReply::Receipt(receipt)),
            Err(refusal) => Err(refusal.to_string()),
        },
        other => panic!("{other:?}"),
    }
}

pub fn deliver(from: &mut Cell, to: &mut Cell) -> Result<(), String> {
    let AdminReply::Receipt(receipt) = offer(to, migration(from).1)? else { unreachable!() };
    let leader = from.leader().unwrap();
    from.node(leader).node.delivered(*receipt);
    from.run(20);
    Ok(())
}

#[test]
fn a_moved_volume_keeps_its_owner_and_its_program() {
    let (mut a, mut b) = two_cells();
    let (owner, record) = a.written_volume("v");
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(a.view().moving, 0);
    let intruder = abroad(launch_of(&a, "other", "v"));
    assert_eq!(ask(&mut b, intruder, claim(record)), Answer::WrongProgram);
    assert_eq!(b.record(abroad(owner), Command::Head), Record { moves: 1, ..record });
}

#[test]
fn from_level_8_a_volume_does_not_predate_the_recoveries_that_its_new_cell_had_before_the_move() {
    for (level, is_suspect) in [(7, true), (8, false)] {
        let (mut a, mut b) = (Cell::found_at(level, 3, 0), Cell::found(3, 1));
        let (owner, _) = a.written_volume("v");
        b.recover(&[0, 1, 2, 3]).unwrap();
        a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
        deliver(&mut a, &mut b).unwrap();
        let arrived = b.record(abroad(owner), Command::Head);
        assert_eq!(arrived.predates(b.charter().generation()), is_suspect);
        assert!(arrived.owner.is_some() && arrived.predates(b.charter().generation() + 1));
    }
}

#[test]
fn a_move_hides_no_recovery_of_the_cell_that_it_leaves() {
    let (_, owned) = Cell::found(3, 0).written_volume("v");
    let ownerless = Record { owner: None, ..owned };
    assert!(owned.moved(1, 2).predates(1) && ownerless.moved(0, 2).predates(1));
    let round_trip = [(0, 2), (2, 0), (0, 1), (1, 3)];
    round_trip.into_iter().fold(owned, |record, (from, to)| {
        let moved = record.moved(from, to);
        assert!(moved.moves > record.moves && !moved.predates(to));
        moved
    });
}

/// Expected to fail: the old cell cannot know that the volume never arrived, so it cannot take it back.
#[test]
#[should_panic = "neither cell served the volume"]
fn known_issue_a_volume_is_served_though_its_new_cell_closes_as_the_move_begins() {
    let (mut a, mut b) = two_cells();
    let (owner, record) = a.written_volume("v");
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    b.followers().into_iter().for_each(|member| _ = b.kill(member));
    for _ in 0..30 {
        let (_, shipment) = migration(&mut a);
        b.node(b.members()[0]).node.admin(shipment, 0);
        b.run(300);
    }
    let serves = |cell: &mut Cell, caller| {
        cell.members().into_iter().any(|member| {
            let answer = cell.ask(member, caller, Command::Head);
            matches!(answer, Some(Answer::VolumeState(VolumeState::Live(_))))
        })
    };
    let was_served = serves(&mut a, owner) || serves(&mut b, abroad(owner));

    b.recover(&[0, 1, 2, 3]).unwrap();
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(b.record(abroad(a.caller("v")), Command::Head).digest, record.digest);
    assert!(was_served, "neither cell served the volume until the recovery");
}

#[test]
fn a_move_that_is_ended_keeps_its_redirect_and_can_still_be_sent() {
    let (mut a, mut b) = two_cells();
    let ((owner, record), volumes) = (a.written_volume("v"), named(&a, &["v"]));
    a.order(move_to(b.charter(), volumes.clone())).unwrap();
    for (lost, moving) in [(a.charter().clone(), 1), (b.charter().clone(), 0)] {
        a.order(Action::EndMovesTo(lost.body.rules.lineage())).unwrap();
        assert_eq!(a.view().moving, moving);
    }
    let answer = ask(&mut a, owner, Command::Head);
    assert!(matches!(answer, Answer::VolumeState(VolumeState::Moved { .. })), "{answer:?}");

    a.order(Action::Resend { volumes, to: at(b.charter(), "right"), delivered_too: true }).unwrap();
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(b.record(abroad(owner), Command::Head), Record { moves: 1, ..record });
}

#[test]
fn a_volume_waits_until_its_new_cell_has_every_floor_of_the_old_one() {
    let program_floor = Action::ProgramFloor { program: "test".into(), version: 1 };
    for floor in [Action::NodeFloor(1), Action::SignerFloor(1), program_floor] {
        let (mut a, mut b) = two_cells();
        let (owner, _) = a.written_volume("v");
        a.order(floor.clone()).unwrap();
        a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
        assert_eq!(deliver(&mut a, &mut b), Err(OrderRefused::FloorsLower.to_string()));
        let answer = ask(&mut b, abroad(owner), Command::Head);
        assert_eq!(answer, Answer::VolumeState(VolumeState::Unknown));
        b.order(floor).unwrap();
        deliver(&mut a, &mut b).unwrap();
        assert_eq!(b.record(abroad(owner), Command::Head).moves, 1);
    }
}

#[test]
fn a_later_order_corrects_the_addresses_and_the_signing_key() {
    let (mut a, mut b) = two_cells();
    let (_, record) = a.written_volume("v");
    let volumes = named(&a, &["v", "stays"]);
    a.order(Action::Move { volumes: volumes[..1].to_vec(), to: at(b.charter(), "wrong") }).unwrap();
    a.keys.signer = a.keys.signer(2);
    b.keys.signer = b.keys.signer(2);
    b.order(Action::SignerFloor(2)).unwrap();
    assert_eq!(deliver(&mut a, &mut b), Err(OrderRefused::SignerRetired.to_string()));

    let to = at(b.charter(), "right");
    a.order(Action::Resend { volumes, to, delivered_too: false }).unwrap();
    assert_eq!((migration(&mut a).0, a.view().moving), (vec!["right".into()], 1));
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(a.view().moving, 0);
    assert_eq!(b.record(abroad(a.caller("v")), Command::Head).digest, record.digest);
}

#[test]
fn the_old_cell_keeps_the_last_head_and_sending_it_again_winds_nothing_back() {
    let (mut a, mut b) = two_cells();
    let (owner, record) = a.written_volume("v");
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut a, &mut b).unwrap();
    let advance = Command::Advance { counter: record.counter + 1, digest: Digest([8; 32]) };
    let later = b.record(abroad(owner), advance);

    a.recover(&[0, 1, 2]).unwrap();
    let (volumes, to) = (named(&a, &["v"]), at(b.charter(), "right"));
    a.order(Action::Resend { volumes, to, delivered_too: true }).unwrap();
    let (_, again) = migration(&mut a);
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(b.record(abroad(owner), Command::Head), later);

    // The same seed founds the same cell, which now knows nothing of the import.
    let mut forgetful = Cell::found(3, 1);
    offer(&mut forgetful, again).unwrap();
    assert_eq!(forgetful.record(abroad(owner), Command::Head), Record { moves: 1, ..record });
}

#[test]
fn a_record_that_is_sent_again_to_a_recovered_cell_has_no_owner() {
    for delivered_too in [false, true] {
        let (mut a, mut b) = two_cells();
        let ((_, record), volumes) = (a.written_volume("v"), named(&a, &["v"]));
        a.order(move_to(b.charter(), volumes.clone())).unwrap();
        b.recover(&[0, 1, 2, 3]).unwrap();
        a.order(Action::Resend { volumes, to: at(b.charter(), "right"), delivered_too }).unwrap();
        deliver(&mut a, &mut b).unwrap();
        let arrived = b.record(abroad(a.caller("v")), Command::Head);
        assert_eq!(arrived, Record { moves: 1, owner: None, ..record });
    }
}

#[test]
fn a_tombstone_travels_with_a_move_and_stays_behind_too() {
    let (mut a, mut b) = two_cells();
    let (owner, _) = a.written_volume("v");
    a.order(Action::Destroy(vec![owner.volume])).unwrap();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut a, &mut b).unwrap();
    for cell in [&mut a, &mut b] {
        assert_eq!(
            ask(cell, abroad(owner), Command::Head),
            Answer::VolumeState(VolumeState::Destroyed)
        );
    }
}

/// A cell whose key has leaked.
struct Rogue(PaperCell);

impl Rogue {
    fn order(&self, victim: &Cell, sequence: u64, action: Action) -> Option<MoveOrder> {
        let order = Order { cell: self.0.charter.id(), sequence, action };
        let given_to = self.0.charter.certificate.clone();
        Some(MoveOrder { signed: victim.keys.signer.sign(order), given_to })
    }

    fn send(
        &self,
        victim: &mut Cell,
        order: Option<MoveOrder>,
        records: &[(VolumeId, Record)],
    ) -> Result<(), String> {
        let export = |&(volume, record)| (volume, Export::Live(record, Default::default()));
        let batch = MigrationBatch {
            oldest_open: order.as_ref().map(MoveOrder::number).unwrap_or_default(),
            order,
            floors: Default::default(),
            highest_generation: None,
            volumes: records.iter().map(export).collect(),
        };
        let statement = Signed::by(batch, &self.0.secret.signing());
        let signed = FromCell { certificate: self.0.charter.certificate.clone(), statement };
        offer(victim, AdminRequest::Import(Box::new(signed))).map(drop)
    }
}

#[test]
fn a_cells_key_cannot_revive_a_moved_volume_or_raise_the_generation() {
    let (mut a, b) = two_cells();
    let rogue = Rogue(a.keys.paper_cell());
    let (owner, _) = a.written_volume("v");
    let (v, w) = (named(&a, &["v"]), named(&a, &["w"]));
    a.order(move_to(b.charter(), v.clone())).unwrap();
    let moved = ask(&mut a, owner, Command::Head);

    let empty = Record { moves: 9, ..Record::UNBORN };
    let last_generation = Record { counter: 65535 << GENERATION_SHIFT, ..empty };
    let mut for_another_cell = rogue.order(&a, 1, move_to(a.charter(), v.clone())).unwrap();
    let order = Order { cell: b.charter().id(), ..for_another_cell.signed.unverified().clone() };
    for_another_cell.signed = a.keys.signer.sign(order);
    let its_certificate =
        MoveOrder { given_to: b.charter().certificate.clone(), ..for_another_cell.clone() };
    let attempts = [
        (None, empty, "does not carry"),
        (rogue.order(&a, 1, Action::CancelPermit), empty, "does not carry"),
        (Some(for_another_cell), empty, "does not carry"),
        (Some(its_certificate), empty, "does not carry"),
        (rogue.order(&a, 1, move_to(b.charter(), v.clone())), empty, "another cell"),
        (rogue.order(&a, 1, move_to(a.charter(), w)), empty, "does not name"),
        (rogue.order(&a, 1, move_to(a.charter(), v)), last_generation, "generation"),
    ];
    for (order, record, why) in attempts {
        let refusal = rogue.send(&mut a, order, &[(owner.volume, record)]).unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
    assert_eq!((ask(&mut a, owner, Command::Head), a.view().generation), (moved, 0));
}

#[test]
fn an_order_that_was_used_or_overtaken_cannot_bring_a_volume_back() {
    let (mut a, b) = two_cells();
    let rogue = Rogue(a.keys.paper_cell());
    let v = MovingVolume { born_in: rogue.0.charter.body.rules.lineage(), name: "v".into() };
    let [overtaken, used] =
        [1, 2].map(|sequence| rogue.order(&a, sequence, move_to(a.charter(), vec![v.clone()])));
    let record = Record { moves: 1, ..Record::UNBORN };
    rogue.send(&mut a, used.clone(), &[(v.id(), record)]).unwrap();
    a.order(move_to(b.charter(), vec![v.clone()])).unwrap();
    a.recover(&[0, 1, 2]).unwrap();

    rogue.send(&mut a, used.clone(), &[(v.id(), record)]).expect("a true repeat gets its receipt");
    for order in [overtaken, used] {
        let refused = rogue.send(&mut a, order, &[(v.id(), Record { moves: 9, ..record })]);
        assert_eq!(refused, Err(OrderRefused::OrderUsed.to_string()));
    }
}

#[test]
fn a_conflict_raises_an_alarm_until_the_volume_is_retired_and_strands_no_other() {
    let mut a = Cell::found(3, 0);
    let rogue = Rogue(a.keys.paper_cell());
    let (owner, record) = a.written_volume("v");
    let volumes = named(&a, &["v", "w"]);
    let records: Vec<_> =
        volumes.iter().map(|it| (it.id(), Record { moves: 1, ..record })).collect();
    let order = rogue.order(&a, 1, move_to(a.charter(), volumes));
    for _first_and_repeated in 0..2 {
        let refused = rogue.send(&mut a, order.clone(), &records);
        assert_eq!(refused, Err(OrderRefused::Conflict(owner.volume).to_string()));
        assert_eq!((a.view().conflicts, a.record(owner, Command::Head)), (1, record));
    }
    assert_eq!(a.record(a.caller("w"), Command::Head).moves, 1);

    a.order(Action::Destroy(vec![owner.volume])).unwrap();
    rogue.send(&mut a, order, &records).unwrap();
    assert_eq!(a.view().conflicts, 0);
    assert_eq!(ask(&mut a, owner, Command::Head), Answer::VolumeState(VolumeState::Destroyed));
}

#[test]
fn a_volume_from_a_recovered_cell_passes_through_cells_that_never_were() {
    let ((mut a, mut b), mut c) = (two_cells(), Cell::found(3, 2));
    a.recover(&[0, 1, 2]).unwrap();
    let (owner, record) = a.written_volume("v");
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut a, &mut b).unwrap();
    b.order(move_to(c.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut b, &mut c).unwrap();
    let advance = Command::Advance { counter: record.counter + 1, digest: Digest([8; 32]) };
    assert_eq!(c.record(abroad(owner), advance).counter, record.counter + 1);
    assert_eq!(c.view().generation, 1);
}

#[test]
fn the_first_claim_after_a_recovery_jumps_in_whichever_cell_of_level_8_the_volume_has_reached() {
    for (level, generation) in [(7, 0), (8, 1)] {
        let [mut a, mut b, mut c] = [0, 1, 2].map(|spares| Cell::found_at(level, 3, spares));
        let (_, record) = a.written_volume("v");
        let claimant = abroad(a.caller("v"));
        a.recover(&[0, 1, 2]).unwrap();
        a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
        deliver(&mut a, &mut b).unwrap();
        b.order(move_to(c.charter(), named(&a, &["v"]))).unwrap();
        deliver(&mut b, &mut c).unwrap();
        let claimed = c.record(claimant, claim(record));
        assert!(claimed.epoch > record.counter);
        assert_eq!(claimed.epoch >> GENERATION_SHIFT, generation);
    }
}

#[test]
fn an_unsound_record_is_refused_by_name_and_strands_no_other() {
    let mut a = Cell::found(3, 0);
    let rogue = Rogue(a.keys.paper_cell());
    let born_in = rogue.0.charter.body.rules.lineage();
    let volumes = ["bad", "good"].map(|name| MovingVolume { born_in, name: name.into() });
    let good = Record { counter: 20_000, epoch: 20_000, moves: 1, ..Record::UNBORN };
    let records = [(volumes[0].id(), Record { epoch: 20_001, ..good }), (volumes[1].id(), good)];
    let order = rogue.order(&a, 1, move_to(a.charter(), volumes.to_vec()));
    let mut applied = Vec::new();
    for _first_and_repeated in 0..2 {
        let refusal = rogue.send(&mut a, order.clone(), &records).unwrap_err();
        assert_eq!(refusal, BadMigrationBatch::Unsound(records[0].0).to_string());
        applied.push(a.node(a.leader().unwrap()).node.status().applied);
    }
    assert_eq!(applied[0], applied[1], "a repeat stays out of the log");
    let [bad, good] = records.map(|(volume, _)| Caller { volume, ..abroad(a.caller("any")) });
    assert_eq!(ask(&mut a, bad, Command::Head), Answer::VolumeState(VolumeState::Unknown));
    assert_eq!(a.record(good, claim(records[1].1)).owner, Some(good.sender.owner));
}

/// Moves a volume from `a` to `b` and back, and loses the first receipt.
fn move_there_and_back(a: &mut Cell, b: &mut Cell) {
    a.written_volume("v");
    a.order(move_to(b.charter(), named(a, &["v", "stays away"]))).unwrap();
    offer(b, migration(a).1).unwrap();
    b.order(move_to(a.charter(), named(a, &["v"]))).unwrap();
    deliver(b, a).unwrap();
}

#[test]
fn a_volume_that_comes_back_ends_its_move_and_no_other() {
    let (mut a, mut b) = two_cells();
    move_there_and_back(&mut a, &mut b);
    assert_eq!(a.view().moving, 1);
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(a.view().moving, 0);
}

#[test]
fn a_tombstone_whose_receipt_was_lost_is_signed_for_after_its_volume_moves_the_other_way() {
    let (mut a, mut b) = two_cells();
    let (owner, _) = a.written_volume("v");
    b.order(Action::Destroy(vec![owner.volume])).unwrap();
    b.order(move_to(a.charter(), named(&a, &["v"]))).unwrap();
    offer(&mut a, migration(&mut b).1).unwrap();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    deliver(&mut a, &mut b).unwrap();

    deliver(&mut b, &mut a).unwrap();
    assert_eq!([a.view().moving, b.view().moving], [0, 0]);
    let answer = ask(&mut a, owner, Command::Head);
    assert!(matches!(answer, Answer::VolumeState(VolumeState::Moved { .. })), "{answer:?}");
}

#[test]
fn an_upgrade_or_a_recovery_ends_such_a_move_of_level_2() {
    for is_upgraded in [true, false] {
        let (mut a, mut b) = (Cell::found_at(2, 3, 0), Cell::found(3, 1));
        move_there_and_back(&mut a, &mut b);
        assert_eq!(a.view().moving, 2, "that is what release 0.2 makes of these entries");
        match is_upgraded {
            true => (0..3).for_each(|seat| _ = a.restart_at(seat, 3)),
            false => a.recover(&[0, 1, 2]).unwrap(),
        }
        assert_eq!(a.view().moving, 1);
    }
}

#[test]
fn a_move_ends_though_the_leader_cannot_reach_the_new_cell() {
    let (mut a, mut b) = two_cells();
    let (owner, _) = a.written_volume("v");
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    let leader = a.leader();
    a.run(1100);
    let (follower, batch) = a.shipped_by_followers.pop().unwrap();
    let AdminReply::Receipt(receipt) = offer(&mut b, batch).unwrap() else { panic!() };
    a.node(follower).node.delivered(*receipt);
    a.run(20);
    assert_eq!((a.view().moving, a.leader()), (0, leader));
    assert_eq!(b.record(abroad(owner), Command::Head).moves, 1);
}

#[test]
fn a_batch_that_every_node_is_sent_is_logged_once_and_then_any_signs_for_it_alone() {
    let (mut a, mut b) = two_cells();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    let (batch, follower) = (migration(&mut a).1, b.followers()[0]);
    let applied = |b: &mut Cell| b.node(follower).node.status().applied;
    let before = applied(&mut b);
    b.nodes.values_mut().for_each(|it| it.disk_stalled = true);
    b.nodes.values_mut().for_each(|it| it.node.admin(batch.clone(), 0));
    b.run(20);
    assert!(b.replies.is_empty(), "nobody signs for what has not committed");
    b.nodes.values_mut().for_each(|it| it.disk_stalled = false);
    b.run(20);
    assert_eq!((applied(&mut b), b.replies.len()), (before + 1, b.nodes.len()));

    b.replies.clear();
    b.nodes.retain(|&member, _| member == follower);
    let AdminReply::Receipt(receipt) = b.admin(follower, batch) else { panic!() };
    a.node(a.leader().unwrap()).node.delivered(*receipt);
    a.run(20);
    assert_eq!(a.view().moving, 0);
}

#[test]
fn a_successor_signs_for_no_earlier_import_until_it_is_activated() {
    let (mut a, mut b) = two_cells();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    let batch = migration(&mut a).1;
    offer(&mut b, batch.clone()).unwrap();
    b.recover_inactive(&[0, 1, 2]).unwrap();
    for member in b.members() {
        assert!(matches!(b.admin(member, batch.clone()), AdminReply::Refused(_)));
    }
}

#[test]
fn no_flood_at_a_follower_crowds_out_an_import() {
    let (mut a, mut b) = two_cells();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    let (batch, follower) = (migration(&mut a).1, b.followers()[0]);
    let flood = AdminRequest::Inspect { volume: VolumeId([0; 16]), nonce: Hash([0; 32]) };
    (1..50).for_each(|ticket| b.node(follower).node.admin(flood.clone(), ticket));
    b.node(follower).node.admin(batch, 0);
    b.run(20);
    assert!(b.replies.iter().any(|reply| matches!(reply, AdminReply::Receipt(_))));
}

#[test]
fn a_batch_that_was_just_checked_vouches_for_no_altered_copy() {
    let (mut a, mut b) = two_cells();
    a.written_volume("v");
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    let AdminRequest::Import(batch) = migration(&mut a).1 else { panic!() };
    let mut unsigned = batch.clone();
    unsigned.statement = Signed::draft(batch.statement.unverified().clone());
    for _ in 0..2 {
        offer(&mut b, AdminRequest::Import(batch.clone())).unwrap();
        let why = offer(&mut b, AdminRequest::Import(unsigned.clone())).unwrap_err();
        assert!(why.contains("not signed by the expected key"), "{why}");
    }
}
