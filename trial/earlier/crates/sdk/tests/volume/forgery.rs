//! Whoever once held the sealing key, such as a retired release, can seal any file.
//! The mesh's digest must be enough to keep such files out.

use crate::rig::{Rig, VOLUME, content};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::sync::mpsc;
use tallyguard_protocol::activation::{Activation, encode_answer};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::ids::Digest;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Code, FileKind, FileName};
use tallyguard_sdk::{Inbox, Link, Options};

/// Seals a file as `src/format/volume-format.md` describes, with the true key.
pub fn seal(rig: &Rig, file: FileName, digest: Digest, blocks: &[&[u8]]) -> Vec<u8> {
    let mut bytes = [&b"TGUARD\n\x02"[..], &[9; 32]].concat();
    let context = [&bytes, file.to_string().as_bytes()].concat();
    let key = rig.sealing_key.derive("tallyguard volume files", &VOLUME.0);
    let key = key.derive("tallyguard volume file key", &context);
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.expose()).unwrap());
    for (number, block) in (0..).zip([&digest.0[..]].iter().chain(blocks)) {
        let (mut block, length) = (block.to_vec(), block.len() as u32);
        let nonce = Nonce::assume_unique_for_key(std::array::from_fn(|at| [number, 0][at.min(1)]));
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut block).unwrap();
        bytes.extend([length, !length].map(u32::to_le_bytes).as_flattened().iter().chain(&block));
    }
    bytes
}

pub fn entry(key: &str, value: &str) -> Vec<u8> {
    let (key_len, value_len) = (key.len() as u16, value.len() as u32);
    [&key_len.to_le_bytes()[..], &value_len.to_le_bytes(), key.as_bytes(), value.as_bytes()]
        .concat()
}

#[test]
fn a_checkpoint_sealed_with_the_true_key_is_believed_only_if_the_chain_covers_it() {
    let (mut rig, long) = (Rig::new(0), "x".repeat(300));
    let owner = rig.boot(0).unwrap();
    rig.put(owner, "kept", &long).unwrap();
    let (base, older_files) = (rig.head(), rig.files(0));
    rig.put(owner, "last", "").unwrap();
    rig.settle();
    let (head, files) = (rig.head(), rig.files(0));
    let checkpoint = FileName { counter: base.counter, kind: FileKind::Checkpoint };
    assert_eq!(files.0.keys().next(), Some(&checkpoint));

    let (true_state, false_state) = (entry("kept", &long), entry("deleted long ago", "secret"));
    let mut boot = |mut files: Files, file, digest, blocks: &[&[u8]]| {
        files.0.insert(file, seal(&rig, file, digest, blocks));
        rig.boot_on(files).map(|program| rig.content(program).unwrap())
    };
    let exact = Ok(content(&[("kept", &long), ("last", "")]));
    let mut replace = |blocks: &[&[u8]]| boot(files.clone(), checkpoint, base.digest, blocks);
    assert_eq!(replace(&[&true_state, &[]]), exact, "the forger knows the format");
    assert_eq!(replace(&[&false_state, &[]]), Err(Code::Corrupt));
    assert_eq!(replace(&[&[]]), Err(Code::Corrupt));
    assert_eq!(replace(&[&true_state[..9], &true_state[9..], &[]]), Err(Code::Corrupt));

    let lie: &[&[u8]] = &[&false_state, &[]];
    let at_head = FileName { counter: head.counter, ..checkpoint };
    assert_eq!(boot(Files::default(), at_head, head.digest, lie), Err(Code::Corrupt));
    assert_eq!(boot(files.clone(), at_head, head.digest, lie), exact);
    let with_older = Files(older_files.0.into_iter().chain(files.0).collect());
    assert_eq!(boot(with_older, checkpoint, base.digest, lie), exact);
}

#[test]
fn a_log_sealed_with_the_true_key_cannot_skip_to_the_head() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    let counter = rig.put(owner, "key", "acked").unwrap();
    let (head, log) = (rig.head(), FileName { counter, kind: FileKind::Log });
    let record = |value| [entry("key", value), vec![0], counter.to_le_bytes().into()].concat();
    let mut boot = |from, value, checkpoint: &[&[u8]]| {
        let file = FileName { counter: counter - 1, kind: FileKind::Checkpoint };
        let log_bytes = seal(&rig, log, from, &[&record(value)]);
        let files = Files([(file, seal(&rig, file, from, checkpoint)), (log, log_bytes)].into());
        rig.boot_on(files).map(|program| rig.content(program).unwrap())
    };
    assert_eq!(boot(Digest::EMPTY, "acked", &[]), Ok(content(&[("key", "acked")])));
    assert_eq!(boot(Digest::EMPTY, "forged", &[]), Err(Code::Forked));
    assert_eq!(boot(head.digest, "acked", &[&entry("key", "forged"), &[]]), Err(Code::Corrupt));
}

/// Lets the test deliver envelopes too.
struct SharedInbox(MemoryLink, mpsc::Sender<Inbox>);

impl Link for SharedInbox {
    fn attach(&mut self, inbox: Inbox) {
        self.1.send(inbox.clone()).unwrap();
        self.0.attach(inbox);
    }

    fn send(&self, envelope: Envelope<'_>) {
        self.0.send(envelope);
    }

    fn request_tick(&self) {
        self.0.request_tick();
    }
}

#[test]
fn a_running_program_takes_no_older_keys_word_for_a_recovery() {
    let (mesh, (sender, inboxes)) = (MemoryMesh::new(0), mpsc::channel());
    let link = SharedInbox(mesh.link(), sender);
    let volume = Volume::open(mesh.launch("v"), MemoryDisk::default(), link, Options::default());
    let (volume, inbox, cell) =
        (volume.unwrap(), inboxes.recv().unwrap(), mesh.cell().charter.reference());
    let tell = |serial| {
        let successor = Activation {
            cell: CellId([1; 32]),
            generation: 1,
            predecessors: vec![cell.id],
            manifests_follow: true,
        };
        let body = &encode_answer(Some(&mesh.testbed.signer(serial).sign(successor)));
        inbox.receive(Envelope { kind: Kind::Welcome, route: cell.route, tag: 0, body });
        volume.put("key", serial.to_string()).map(drop).map_err(|error| error.code())
    };
    assert_eq!(tell(0), Ok(()), "a retired key stopped it");
    assert_eq!(tell(1), Err(Code::Unavailable));
}
