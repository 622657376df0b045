//! Anyone may have written a hint, so hints must not multiply into a fleet's requests.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Inbox, Link, Options};

/// Answers at once, counts what it carries, and leaves the ticks to the test.
#[derive(Clone)]
struct CountingLink {
    mesh: MemoryMesh,
    inbox: Arc<OnceLock<Inbox>>,
    sent: Arc<AtomicU32>,
}

impl Link for CountingLink {
    fn attach(&mut self, inbox: Inbox) {
        self.inbox.get_or_init(|| inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        self.sent.fetch_add(1, Ordering::SeqCst);
        let answer = self.mesh.cell().answer(envelope);
        if let Some((kind, body)) = answer {
            self.inbox.wait().receive(Envelope { kind, body: &body, ..envelope });
        }
    }

    fn request_tick(&self) {}
}

#[test]
fn an_idle_program_sends_little_however_often_hints_change() {
    let mesh = MemoryMesh::new(0);
    let own = mesh.cell().charter.reference().route;
    let recovered: fn(u16) -> u64 = RoutingHint::term_of;
    let drained = |step| u64::from(step % 2) * RoutingHint::DRAINED;
    for (route, term_at, expected) in
        [(Route([9; 8]), recovered, 2..=6), (own, recovered, 2..=121), (own, drained, 2..=6)]
    {
        let link = CountingLink { mesh: mesh.clone(), inbox: Arc::default(), sent: Arc::default() };
        let launch = mesh.launch(&format!("{route}-{}", term_at(1)));
        let _volume =
            Volume::open(launch, MemoryDisk::default(), link.clone(), Options::default()).unwrap();
        let hint_for = |route, step| {
            let term = term_at(step);
            let body =
                &wire::ENVELOPE.encode(&RoutingHint { answers_hellos: true, serves: true, term });
            link.inbox.wait().receive(Envelope { kind: Kind::RoutingHint, route, tag: 0, body });
        };
        let hint = |step| hint_for(route, step);
        link.sent.store(0, Ordering::SeqCst);
        if term_at(1) == RoutingHint::DRAINED {
            hint(1);
            assert_eq!(link.sent.load(Ordering::SeqCst), 0, "its relay has no other cell");
            hint_for(Route([9; 8]), 0);
        }
        for _ in 0..600 {
            [1, 2, 0, 1, 2, 0].into_iter().for_each(hint);
            link.inbox.wait().tick();
        }
        let sent = link.sent.load(Ordering::SeqCst);
        assert!(expected.contains(&sent), "{sent} for {route}");

        (0..1200).for_each(|_| link.inbox.wait().tick());
        link.sent.store(0, Ordering::SeqCst);
        hint(3);
        (0..5).for_each(|_| link.inbox.wait().tick());
        assert!(link.sent.load(Ordering::SeqCst) > 0, "real news is still heard");
    }
}
