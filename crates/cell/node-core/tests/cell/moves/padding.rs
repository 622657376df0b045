//! No signature covers a list of signatures, so any host can lengthen one, or replay the statement.

use crate::harness::Cell;
use crate::moves::{deliver, migration, move_to, offer, two_cells};
use crate::programs::named;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tallyguard_protocol::activation::{Activation, SignedActivation};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::envelope::MAX_ADMIN;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Action, Order, OrderRefused};
use tallyguard_protocol::transfer::Import;
use tallyguard_protocol::wire;

/// Fills each list of signatures outside a signed body, until `value` is as long as a request may be.
fn padded<T: Serialize + DeserializeOwned>(value: &T) -> T {
    fn lists(json: &mut Value) -> Vec<&mut Vec<Value>> {
        match json {
            Value::Object(fields) => (fields.iter_mut())
                .flat_map(|(name, field)| match name.as_str() {
                    "signatures" => vec![field.as_array_mut().unwrap()],
                    "body" => Vec::new(),
                    _ => lists(field),
                })
                .collect(),
            Value::Array(items) => items.iter_mut().flat_map(lists).collect(),
            _ => Vec::new(),
        }
    }
    let mut json = serde_json::to_value(value).unwrap();
    let lists = lists(&mut json);
    let each = (MAX_ADMIN - wire::ADMIN.encode(value).len()) / 98 / lists.len() - 1;
    for list in lists {
        let junk = serde_json::json!(["07".repeat(32), "00".repeat(64)]);
        list.extend([junk, list[0].clone()].into_iter().cycle().take(each));
    }
    serde_json::from_value(json).unwrap()
}

impl Cell {
    /// The most bytes that any node is sent during `work`.
    fn traffic(&mut self, work: impl FnOnce(&mut Self)) -> usize {
        self.nodes.values_mut().for_each(|node| node.bytes_sent = Some(0));
        work(self);
        self.nodes.values_mut().filter_map(|node| node.bytes_sent.take()).max().unwrap()
    }

    /// Has the leader commit `request`, with its entry of type `T` padded on the way to the
    /// followers, as a leader of release 0.3 would have sent it. Then that leader dies.
    fn commit_padded<T: Serialize + DeserializeOwned>(&mut self, request: AdminRequest) {
        let (leader, followers) = (self.leader().unwrap(), self.followers());
        let seat = self.node(leader).seat;
        let ways = Vec::from_iter(followers.iter().map(|it| (*it, (seat, self.nodes[it].seat))));
        self.held.extend(ways.iter().map(|&(_, way)| (way, Default::default())));
        self.node(leader).node.admin(request, 0);
        self.run(5);
        for (follower, way) in ways {
            for message in self.held.remove(&way).unwrap() {
                let mut json = serde_json::to_value(message).unwrap();
                if let Some(payload) = json.pointer_mut("/Raft/entries/0/payload") {
                    let bytes: Vec<u8> = serde_json::from_value(payload.take()).unwrap();
                    let (kind, body): (u8, T) = wire::LOG_ENTRY.decode(&bytes).unwrap();
                    *payload = wire::LOG_ENTRY.encode(&(kind, padded(&body))).into();
                }
                self.node(follower).node.receive(leader, serde_json::from_value(json).unwrap());
            }
        }
        self.kill(leader);
        self.run(1000);
        self.join(seat, 1);
        self.run(1000);
    }

    fn activation_by(&self, serial: u32) -> SignedActivation {
        self.keys.signer(serial).sign(Activation::of(self.charter()))
    }

    fn next_order(&self, action: Action) -> AdminRequest {
        let order = Order { cell: self.charter().id(), sequence: self.view().next_order, action };
        AdminRequest::Order(Box::new(self.keys.signer.sign(order)))
    }
}

/// Far above a few honest requests and heartbeats, and far below a padded one.
const LITTLE: usize = MAX_ADMIN / 16;

#[test]
fn a_padded_request_is_obeyed_and_no_node_is_sent_the_padding() {
    for through_the_leader in [true, false] {
        let (mut a, mut b) = two_cells();
        let send = |cell: &mut Cell, request: AdminRequest| {
            let to = if through_the_leader { cell.leader().unwrap() } else { cell.followers()[0] };
            let traffic = cell.traffic(|cell| match cell.admin(to, padded(&request)) {
                AdminReply::Receipt(it) => assert_eq!(it.statement.unverified().outcome, Ok(())),
                other => panic!("{other:?}"),
            });
            assert!(traffic < LITTLE, "{traffic} bytes for {request:?}");
        };
        let (activation, confirmation) = (a.activation_by(3), a.keys.confirm(a.charter()));
        let older = AdminRequest::Activate(Box::new(a.activation_by(2)));
        send(&mut a, older);
        send(&mut a, AdminRequest::ActivateSuccessor(Box::new(activation), confirmation));
        a.written_volume("v");
        let order = a.next_order(move_to(b.charter(), named(&a, &["v"])));
        send(&mut a, order);
        send(&mut b, migration(&mut a).1);
    }
}

#[test]
fn a_node_whose_host_padded_its_charter_signs_short_replies() {
    let mut cell = Cell::found(3, 0);
    let seat = cell.kill(cell.followers()[0]);
    let true_charter = cell.charter.replace(padded(cell.charter())).unwrap();
    let node = cell.join(seat, 1);
    cell.run(1000);
    let request = AdminRequest::Orders { nonce: Hash([0; 32]) };
    let AdminReply::Orders(page) = cell.admin(node, request) else { panic!() };
    assert_eq!(page.certificate, true_charter.certificate);
}

#[test]
fn a_host_that_pads_one_import_does_not_stop_every_later_move_out_of_the_cell() {
    for is_stored in [false, true] {
        let ((mut a, mut b), mut c) = (two_cells(), Cell::found(5, 0));
        a.recover(&[0, 1, 2]).unwrap();
        a.written_volume("visitor");
        a.order(move_to(b.charter(), named(&a, &["visitor"]))).unwrap();
        let AdminRequest::Import(mut batch) = migration(&mut a).1 else { panic!() };
        if is_stored {
            b.commit_padded::<Import>(AdminRequest::Import(batch));
        } else {
            batch.certificate = padded(&batch.certificate);
            offer(&mut b, AdminRequest::Import(batch)).unwrap();
        }
        assert_eq!(b.view().generation, 1);
        for name in ["before a recovery", "after"] {
            b.written_volume(name);
            b.order(move_to(c.charter(), named(&b, &[name]))).unwrap();
            assert!(wire::ADMIN.encode(&migration(&mut b).1).len() < LITTLE);
            deliver(&mut b, &mut c).unwrap();
            assert_eq!(b.view().moving, 0);
            b.recover(&[0, 1, 2, 3]).unwrap();
        }
    }
}

#[test]
fn an_activation_that_was_stored_with_padding_is_shown_without() {
    let mut cell = Cell::found(3, 0);
    let activation = cell.activation_by(2);
    cell.commit_padded::<SignedActivation>(AdminRequest::Activate(Box::new(activation.clone())));
    assert_eq!(cell.shown_activation, Some(activation));
}

#[test]
fn a_replay_gets_its_true_answer_and_is_not_logged_again() {
    let (mut a, mut b) = two_cells();
    let names = Vec::from_iter((0..300).map(|number| format!("{number:0200}")));
    let volumes = named(&a, &Vec::from_iter(names.iter().map(String::as_str)));
    let order = a.next_order(move_to(b.charter(), volumes));
    a.decide(order.clone()).unwrap();
    assert!(a.traffic(|a| a.decide(order.clone()).unwrap()) < LITTLE);
    a.order(Action::CancelPermit).unwrap();
    let used = Err(OrderRefused::Sequence { next: 3 });
    assert!(a.traffic(|a| assert_eq!(a.decide(order), used)) < LITTLE);

    let batch = migration(&mut a).1;
    b.decide(batch.clone()).unwrap();
    assert!(b.traffic(|b| b.decide(batch).unwrap()) < LITTLE);
}
