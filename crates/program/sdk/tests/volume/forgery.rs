//! Whoever once held the sealing key, such as a retired release, can seal any file.
//! The mesh's digest must be enough to keep such files out.

use crate::rig::{Rig, VOLUME, content};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::sync::mpsc;
use tallyguard_layout::{Clear, Inventory, Listed, LogChain, block, labelled};
use tallyguard_protocol::activation::{Activation, encode_answer};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::{CellId, Digest, Hash};
use tallyguard_protocol::record::{CLAIM_JUMP, Record, VolumeState};
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryLink, MemoryMesh};
use tallyguard_sdk::{Code, FileKind, FileName};
use tallyguard_sdk::{Inbox, Link, Options};

/// Seals a file as `src/format/volume-format.md` describes, with the true key. Each block is its clear
/// part and its plaintext.
fn seal_blocks(rig: &Rig, preamble: &[u8], file: FileName, blocks: &[[&[u8]; 2]]) -> Vec<u8> {
    let mut bytes = preamble.to_vec();
    let context = [&bytes, file.to_string().as_bytes()].concat();
    let key = rig.sealing_key.derive("tallyguard volume files", &VOLUME.0);
    let key = key.derive("tallyguard volume file key", &context);
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.expose()).unwrap());
    for (number, [clear, plaintext]) in (0..).zip(blocks) {
        let (mut sealed, length) = (plaintext.to_vec(), (clear.len() + plaintext.len()) as u32);
        let nonce = Nonce::assume_unique_for_key(std::array::from_fn(|at| [number, 0][at.min(1)]));
        key.seal_in_place_append_tag(nonce, Aad::from(clear), &mut sealed).unwrap();
        bytes.extend(
            [[length, !length].map(u32::to_le_bytes).as_flattened(), clear, &sealed].concat(),
        );
    }
    bytes
}

pub fn seal_version_2(rig: &Rig, file: FileName, digest: Digest, blocks: &[&[u8]]) -> Vec<u8> {
    let blocks = Vec::from_iter([&digest.0[..]].iter().chain(blocks).map(|it| [&[][..], it]));
    seal_blocks(rig, &[&b"TGUARD\n\x02"[..], &[9; 32]].concat(), file, &blocks)
}

/// The digest of a record of version 2 or 3.
pub fn keyed_digest(rig: &Rig, before: Digest, counter: u64, record: &[u8]) -> Digest {
    let key = rig.sealing_key.derive("tallyguard volume chain", &VOLUME.0);
    labelled(counter, blake3::keyed_hash(key.expose(), &[&before.0[..], record].concat()))
}

/// A file of version 4, with the salt of `like`.
fn seal(rig: &Rig, like: &[u8], file: FileName, digest: Digest, blocks: &[[&[u8]; 2]]) -> Vec<u8> {
    seal_blocks(rig, &like[..40], file, &[&[[&digest.0[..], &[]]], blocks].concat())
}

/// AES-GCM does not bind a block to its key. For the one-record log `genuine`, this returns a header with
/// another salt, and a value for `key` whose record will have the right tag under both headers.
pub fn two_faced(rig: &Rig, log: FileName, genuine: &[u8], key: &str) -> (Vec<u8>, String) {
    let (acked, other) = (rig.head().counter, block::preamble(&[9; 32]));
    let (clear, _) = Clear { counter: acked + 1, acked: Some(acked), inventory: None }.encode();
    let second_record = |like: &[u8], plaintext: &[u8]| {
        let file = seal(rig, like, log, Digest::EMPTY, &[[&[], &[]], [&clear, plaintext]]);
        let (rest, tag) = file.split_last_chunk().unwrap();
        (rest[rest.len() - plaintext.len()..].to_vec(), u128::from_le_bytes(*tag))
    };
    let text = |bits: &[bool]| String::from_iter(bits.iter().map(|&bit| ['0', '1'][bit as usize]));
    let tags_differ_by = |bits: &[bool]| {
        let (ciphertext, tag) = second_record(genuine, &entry(key, &text(bits)));
        tag ^ second_record(&other, &second_record(&other, &ciphertext).0).1
    };
    // That is affine in the bits, so Gaussian elimination finds where it is zero.
    const BITS: usize = 256;
    let at_zero = tags_differ_by(&[false; BITS]);
    let reduce = |basis: &[(u128, [bool; BITS])], row: (u128, [bool; BITS])| {
        basis.iter().fold(row, |(sum, bits), (pivot, its)| match sum ^ pivot < sum {
            true => (sum ^ pivot, std::array::from_fn(|at| bits[at] ^ its[at])),
            false => (sum, bits),
        })
    };
    let mut basis = Vec::new();
    for bit in 0..BITS {
        let bits = std::array::from_fn(|at| at == bit);
        basis.push(reduce(&basis, (tags_differ_by(&bits) ^ at_zero, bits)));
    }
    let (_, bits) = reduce(&basis, (at_zero, [false; BITS]));
    assert_eq!(tags_differ_by(&bits), 0);
    (seal(rig, &other, log, Digest::EMPTY, &[]), text(&bits))
}

/// The clear part of a launch's first record.
fn clear_part(counter: u64, inventory: Inventory) -> Vec<u8> {
    let (fixed, inventory) = Clear { counter, acked: None, inventory: Some(inventory) }.encode();
    [&fixed[..], &inventory].concat()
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
    let genuine = files.0[&checkpoint].clone();
    let mut boot = |mut files: Files, file, digest, blocks: &[&[u8]]| {
        let blocks = Vec::from_iter(blocks.iter().map(|it| [&[][..], it]));
        files.0.insert(file, seal(&rig, &genuine, file, digest, &blocks));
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
fn nor_is_one_of_version_2_unless_a_record_of_that_version_covers_it() {
    let mut rig = Rig::new(0);
    rig.boot(0).unwrap();
    let log = FileName { counter: CLAIM_JUMP + 2, kind: FileKind::Log };
    let (base, state) = (labelled(log.counter - 1, blake3::hash(b"")), entry("kept", "1"));
    let covered = [&base.0[..], blake3::hash(&state).as_bytes()].concat();
    let hash = blake3::derive_key("tallyguard checkpoint fingerprint", &covered);
    let record = [&hash[..], &[1], &log.counter.to_le_bytes()].concat();
    let digest = keyed_digest(&rig, base, log.counter, &record);
    let head = Record { counter: log.counter, digest, ..rig.head() };
    rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
    let mut boot = |blocks: &[&[u8]]| {
        let files = [(log.its_checkpoint(), blocks), (log, &[&record])];
        let files = files.map(|(file, blocks)| (file, seal_version_2(&rig, file, base, blocks)));
        rig.boot_on(Files(files.into())).map(|program| rig.content(program).unwrap())
    };
    assert_eq!(boot(&[&state, &[]]), Ok(content(&[("kept", "1")])));
    assert_eq!(boot(&[&entry("kept", "2"), &[]]), Err(Code::Corrupt));
    assert_eq!(boot(&[&state[..9], &state[9..], &[]]), Err(Code::Corrupt));
}

#[test]
fn a_log_sealed_with_the_true_key_cannot_skip_to_the_head() {
    let mut rig = Rig::new(0);
    let owner = rig.boot(0).unwrap();
    let counter = rig.put(owner, "key", "acked").unwrap();
    let (head, (log, genuine)) = (rig.head(), rig.files(0).0.pop_first().unwrap());
    let mut boot = |from, value, mark, checkpoint: &[[&[u8]; 2]]| {
        let clear = clear_part(counter, Inventory { mark, ..Inventory::default() });
        let record = [&clear[..], &[entry("key", value), vec![0; 4]].concat()];
        let file = log.its_checkpoint();
        let [log_bytes, checkpoint] = [(log, &[record][..]), (file, checkpoint)]
            .map(|(file, blocks)| seal(&rig, &genuine, file, from, blocks));
        let files = Files([(file, checkpoint), (log, log_bytes)].into());
        rig.boot_on(files).map(|program| rig.content(program).unwrap())
    };
    let (empty, mark) = (Digest::EMPTY, head.epoch);
    assert_eq!(boot(empty, "acked", mark, &[]), Ok(content(&[("key", "acked")])));
    assert_eq!(boot(empty, "forged", mark, &[]), Err(Code::Forked));
    assert_eq!(boot(empty, "acked", mark + 1, &[]), Err(Code::Forked));
    let forged = [[&[][..], &entry("key", "forged")], [&[], &[]]];
    assert_eq!(boot(head.digest, "acked", mark, &forged), Err(Code::Corrupt));
}

#[test]
fn a_volume_with_an_unreadable_list_or_a_missing_segment_is_refused_and_not_read_in_part() {
    let (counter, hash) = (CLAIM_JUMP + 1, Hash([1; 32]));
    let log = FileName { counter, kind: FileKind::Log };
    let file = FileName { counter: 1, kind: FileKind::Segment { serial: 0 } };
    let segment = Inventory { files: vec![Listed { file, length: 1, hash }], mark: 0, group: None };
    for (inventory, runs, boots) in [
        (Inventory::default(), &[0, 0, 0, 0][..], true),
        (Inventory::default(), &[9, 1, 0, 0, 0], false),
        (Inventory::default(), &[255, 255, 255, 255], false),
        (segment, &[0, 0, 0, 0], false),
    ] {
        let mut rig = Rig::new(0);
        rig.boot(0).unwrap();
        let record = [&clear_part(counter, inventory)[..], &[&entry("a", "1"), runs].concat()];
        let bytes = seal(&rig, &block::preamble(&[9; 32]), log, Digest::EMPTY, &[record]);
        let digest = LogChain::new(VOLUME, log).extend(Digest::EMPTY, counter, &bytes);
        let head = Record { counter, digest, ..rig.head() };
        rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(head));
        let disk = rig.add_disk(Files([(log, bytes)].into()));
        let program = rig.launch(disk, Purpose::Serve);
        match rig.finish_boot(program) {
            Ok(booted) => assert!(boots && booted.keys == 1),
            Err(why) => assert!(!boots && why.code() == Code::Corrupt, "{why}"),
        }
    }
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
