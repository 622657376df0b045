//! A host can answer a hello itself, with a welcome that decrypts and holds anything.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::record::VolumeState;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Code, Error, Inbox, Link, Options};

/// Answers as many hellos with noise as `armed` says.
struct Meddler {
    link: MemoryLink,
    inbox: Option<Inbox>,
    armed: Arc<AtomicU32>,
}

impl Link for Meddler {
    fn attach(&mut self, inbox: Inbox) {
        self.inbox = Some(inbox.clone());
        self.link.attach(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        let disarm =
            || self.armed.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |n| n.checked_sub(1));
        if envelope.kind != Kind::Hello || disarm().is_err() {
            return self.link.send(envelope);
        }
        let noise = snow::Builder::new("Noise_IX_25519_AESGCM_SHA256".parse().unwrap());
        let noise = noise.local_private_key(&[7; 32]).unwrap();
        let mut noise = noise.prologue(b"tallyguard session 1").unwrap().build_responder().unwrap();
        let mut message = [0; 8192];
        noise.read_message(envelope.body, &mut message).unwrap();
        let length = noise.write_message(b"not a welcome", &mut message).unwrap();
        let welcome = Envelope { kind: Kind::Welcome, body: &message[..length], ..envelope };
        self.inbox.as_ref().unwrap().receive(welcome);
    }

    fn request_tick(&self) {
        self.link.request_tick();
    }
}

fn open(mesh: &MemoryMesh, armed: &Arc<AtomicU32>) -> Result<Volume, Error> {
    let link = Meddler { link: mesh.link(), inbox: None, armed: armed.clone() };
    Volume::open(mesh.launch("v"), MemoryDisk::default(), link, Options::default())
}

#[test]
fn welcomes_that_do_not_decode_refuse_a_boot_only_if_they_keep_coming() {
    open(&MemoryMesh::new(0), &Arc::new(6.into())).unwrap();
    let refused = open(&MemoryMesh::new(0), &Arc::new(7.into())).unwrap_err();
    assert_eq!(refused.code(), Code::NotAttested);
    assert!(refused.to_string().contains("does not decode"), "{refused}");
}

#[test]
fn an_owner_that_follows_a_move_greets_again_after_a_welcome_that_does_not_decode() {
    let (mesh, armed) = (MemoryMesh::new(0), Arc::default());
    let volume = open(&mesh, &armed).unwrap();
    armed.store(7, Ordering::SeqCst);
    let mut cell = mesh.cell();
    let (live, to) = (cell.volumes.clone(), cell.charter.reference());
    cell.volumes
        .values_mut()
        .for_each(|volume_state| *volume_state = VolumeState::Moved { to, moves: 1 });
    drop(cell);

    let write = volume.pipelined().put("a", "1");
    while armed.load(Ordering::SeqCst) > 0 {
        std::thread::yield_now();
    }
    mesh.cell().volumes = live;
    write.wait().unwrap();
}
