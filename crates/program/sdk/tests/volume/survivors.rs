//! Boots beside nodes that have outlived a recovery, and still welcome programs as the old identity.

use std::sync::{Arc, Mutex};
use tallyguard_protocol::activation::{self, Activation};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::SessionRoot;
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Inbox, Link, Options};

/// Its turns fall so that a survivor gets each hello. Like a real relay, it remembers who gave an
/// answer only briefly, here until the next.
struct UnluckyRelay {
    to_survivors: MemoryLink,
    successor: Responder,
    activation: Vec<u8>,
    inbox: Option<Inbox>,
    memory: Arc<Mutex<RelaysMemory>>,
}

struct RelaysMemory {
    trusted_survivors: u8,
    a_survivor_was_last: bool,
}

impl Link for UnluckyRelay {
    fn attach(&mut self, inbox: Inbox) {
        self.to_survivors.attach(inbox.clone());
        self.inbox = Some(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let mut memory = self.memory.lock().unwrap();
        let a_survivor_was_last = std::mem::take(&mut memory.a_survivor_was_last);
        let body = match envelope.kind {
            Kind::Probe => return memory.trusted_survivors -= u8::from(a_survivor_was_last),
            Kind::Hello if envelope.body == activation::QUERY => self.activation.clone(),
            Kind::Hello if memory.trusted_survivors == 0 => {
                self.successor.answer(envelope.body).unwrap().0
            }
            kind => {
                memory.a_survivor_was_last = kind == Kind::Hello;
                return self.to_survivors.send(envelope);
            }
        };
        drop(memory);
        let welcome = Envelope { kind: Kind::Welcome, body: &body, ..envelope };
        self.inbox.as_ref().unwrap().receive(welcome);
    }

    fn request_tick(&self) {
        self.to_survivors.request_tick();
    }
}

#[test]
fn a_boot_that_has_seen_the_successors_activation_takes_no_further_welcome_from_a_survivor() {
    let mesh = MemoryMesh::new(0);
    let (bed, old) = (&mesh.testbed, mesh.cell().charter.clone());
    let secret = CellSecret::new(bed.secret());
    let certificate = CellCertificate {
        key: secret.signing().public(),
        generation: 1,
        ..old.certificate.unverified().clone()
    };
    let activation = bed.signer.sign(Activation {
        cell: certificate.id(),
        generation: 1,
        predecessors: vec![old.id()],
        manifests_follow: true,
    });
    // Only the successor serves requests.
    mesh.cell().sessions = SessionRoot::new(&secret);
    let node = bed.launch(0, Testbed::node_manifest(old.body.rules.origin()));
    let memory = RelaysMemory { trusted_survivors: 2, a_survivor_was_last: false };
    let memory = Arc::new(Mutex::new(memory));
    let relay = UnluckyRelay {
        to_survivors: mesh.link(),
        successor: Responder::new(&node, certificate, &secret),
        activation: activation::encode_answer(Some(&activation)),
        inbox: None,
        memory: memory.clone(),
    };
    Volume::open(mesh.launch("volume"), MemoryDisk::default(), relay, Options::default()).unwrap();
    assert_eq!(memory.lock().unwrap().trusted_survivors, 0);
}
