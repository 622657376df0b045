//! The crate on made-up files, whose ciphertext and tags are any bytes. The SDK's tests give it real ones.

use std::sync::Arc;
use tallyguard_layout::{
    Clear, Damage, FileCheck, FileKind, FileName, GroupId, Inventory, Listed, LogChain, LogScanner,
    Needs, Scanned, Unverified, block, labelled, verify,
};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};

const VOLUME: VolumeId = VolumeId([7; 16]);
const LOG: FileName = log(100);
const TAG: [u8; 16] = [0xaa; 16];

const fn log(counter: u64) -> FileName {
    FileName { counter, kind: FileKind::Log }
}

fn segment(counter: u64, serial: u32) -> FileName {
    FileName { counter, kind: FileKind::Segment { serial } }
}

fn listed(file: FileName, bytes: &[u8]) -> Listed {
    Listed { file, length: bytes.len() as u64, hash: Hash(blake3::hash(bytes).into()) }
}

fn listing(files: &[Listed]) -> Option<Inventory> {
    Some(Inventory { files: files.to_vec(), mark: 90, group: None })
}

fn header() -> Vec<u8> {
    [&block::preamble(&[1; 32])[..], &block::framing(32), &Digest::EMPTY.0, &TAG].concat()
}

/// [`LOG`] with these records, and the digest of each.
fn written(records: &[Clear]) -> (Vec<u8>, Vec<Digest>) {
    let (mut bytes, mut digests, mut start) = (header(), vec![Digest::EMPTY], 0);
    for clear in records {
        let (fixed, inventory) = clear.encode();
        let body = [&fixed[..], &inventory, b"ciphertext"].concat();
        bytes.extend([&block::framing(body.len())[..], &body, &TAG].concat());
        let before = *digests.last().unwrap();
        digests.push(LogChain::new(VOLUME, LOG).extend(before, clear.counter, &bytes[start..]));
        start = bytes.len();
    }
    (bytes, digests.split_off(1))
}

fn record(counter: u64, inventory: Option<Inventory>) -> Clear {
    Clear { counter, acked: (counter > 100).then_some(100), inventory }
}

fn scan(bytes: &[u8], piece_length: usize) -> (Vec<Scanned>, Option<Damage>) {
    let (mut scanner, mut found) = (LogScanner::new(VOLUME, LOG), Vec::new());
    for mut piece in bytes.chunks(piece_length) {
        while let Ok(Some(record)) = scanner.next_record(&mut piece) {
            found.push(record);
        }
    }
    (found, scanner.next_record(&mut &[][..]).err())
}

#[test]
fn each_file_has_exactly_one_name() {
    for (file, name) in [
        (log(0x4002), "0000000000004002.log"),
        (log(0).its_checkpoint(), "ffffffffffffffff.checkpoint"),
        (segment(0xab, 0xc), "00000000000000ab-0000000c.segment"),
    ] {
        assert_eq!((file.to_string(), FileName::parse(name)), (name.into(), Some(file)));
    }
    for name in [
        "",
        "00000000000000AB-0000000c.segment",
        "00000000000000ab-+000000c.segment",
        "00000000000000ab-c.segment",
        "00000000000000ab.segment",
        "00000000000000ab-0000000c.log",
        "00000000000000ab-0000000c.segment.tmp",
        "000000000000000é.log",
        "00000000000000ab-0000000é.segment",
    ] {
        assert_eq!(FileName::parse(name), None, "{name}");
    }
}

#[test]
fn each_record_has_the_last_inventory_in_whatever_pieces_the_log_comes() {
    let group = Some(GroupId { signer_serial: 1, number: 2, hash: Hash([3; 32]) });
    let first = listing(&[listed(segment(5, 0), b"a")]).unwrap();
    let second = Inventory { group, ..listing(&[]).unwrap() };
    let inventories = [Some(first.clone()), None, Some(second.clone()), None];
    let records = Vec::from_iter((100..).zip(inventories).map(|(at, it)| record(at, it)));
    let (bytes, digests) = written(&records);
    let (found, damage) = scan(&[&bytes[..], &[0; 20]].concat(), usize::MAX);
    assert_eq!(damage, Some(Damage::Zeros));
    assert!(found.iter().map(|it| it.digest).eq(digests));
    assert!(found.iter().map(|it| it.acked).eq(records.iter().map(|it| it.acked)));
    assert!(found.iter().map(|it| &*it.inventory).eq([&first, &first, &second, &second]));
    assert_eq!(found[3].log.length, bytes.len() as u64);
    assert!((1..bytes.len()).all(|length| scan(&bytes, length) == (found.clone(), None)));
}

#[test]
fn a_log_that_no_owner_could_write_is_damaged() {
    let damage = |records: &[Clear]| scan(&written(records).0, 7).1;
    assert_eq!(damage(&[record(100, listing(&[])), record(101, None)]), None);
    assert_eq!(damage(&[record(100, None)]), Some(Damage::Unsealed));
    assert_eq!(damage(&[record(99, listing(&[]))]), Some(Damage::Unsealed));
    assert_eq!(damage(&[record(101, listing(&[])), record(101, None)]), Some(Damage::Unsealed));

    let files = [listed(log(1), b""), listed(log(2), b"")];
    let (mut unsorted, _) = written(&[record(100, listing(&files))]);
    unsorted[block::HEADER_LEN + 8 + Clear::FIXED_LEN + 2] = 3;
    assert_eq!(scan(&unsorted, 7).1, Some(Damage::Unsealed));
}

#[test]
fn an_inventory_past_the_limit_is_refused_before_it_is_read_and_the_largest_listing_fits() {
    let announcing = |length: usize| {
        let fixed = (100 | (length as u128) << 96).to_le_bytes();
        scan(&[&header()[..], &block::framing(block::MAX_LEN), &fixed].concat(), 7).1
    };
    assert_eq!(announcing(Inventory::MAX_LEN), None);
    assert_eq!(announcing(Inventory::MAX_LEN + 1), Some(Damage::Unsealed));

    let longest =
        |serial: u32| Listed { length: u64::MAX, ..listed(segment(u64::MAX, !serial), b"") };
    let files = Vec::from_iter((0..130_000).rev().map(longest));
    let (found, _) = scan(&written(&[record(100, listing(&files))]).0, 1 << 16);
    assert!(found[0].inventory.files == files);
}

#[test]
fn a_listed_log_is_checked_up_to_exactly_its_listed_record() {
    let (bytes, _) = written(&[record(100, listing(&[])), record(101, None), record(102, None)]);
    let check = |listed, bytes: &[u8]| {
        let mut check = FileCheck::new(VOLUME, listed);
        bytes.chunks(5).for_each(|piece| check.feed(piece));
        check.finish()
    };
    let second = scan(&bytes, 99).0[1].log;
    assert_eq!(check(second, &bytes), Ok(()));
    assert_eq!(check(second, &bytes[..second.length as usize - 1]), Err(Damage::CutShort));
    for wrong in [
        Listed { length: second.length + 1, ..second },
        Listed { length: second.length - 1, ..second },
        Listed { file: log(99), ..second },
    ] {
        assert_eq!(check(wrong, &bytes), Err(Damage::Unsealed));
    }
}

#[test]
fn verifying_names_the_file_that_is_wrong() {
    let part = segment(5, 0);
    let (bytes, digests) = written(&[record(100, listing(&[listed(part, b"segment")]))]);
    let judge = |head, files: &[(FileName, &[u8])]| {
        let names = Vec::from_iter(files.iter().map(|(file, _)| *file));
        let open = |name| Ok(files.iter().find(|(file, _)| *file == name).unwrap().1);
        verify(VOLUME, head, &names, open).map(|it| it.files().count()).map_err(|it| it.to_string())
    };
    let (head, whole) = (digests[0], [(part, &b"segment"[..]), (LOG, &bytes), (log(101), b"")]);
    assert_eq!(judge(head, &whole), Ok(2));
    assert_eq!(judge(Digest::EMPTY, &whole), Ok(0));
    assert_eq!(judge(head, &whole[..1]), Err("no log starts at or before write 100".into()));
    assert_eq!(judge(head, &whole[1..]), Err(format!("{part} is missing")));
    assert_eq!(judge(head, &[(part, b"seg"), whole[1]]), Err(format!("{part} is cut short")));
    let later = labelled(101, blake3::hash(b""));
    assert_eq!(judge(later, &whole[..2]), Err(format!("{LOG} is cut short")));
    let failing = verify::<&[u8]>(VOLUME, head, &[LOG], |_| Err(std::io::Error::other("EIO")));
    assert!(matches!(failing, Err(Unverified::Unreadable(LOG, _))));
}

#[test]
fn a_file_is_dead_once_no_owner_can_list_it() {
    let inventory = listing(&[listed(segment(5, 0), b""), listed(log(50), b"")]).unwrap();
    let needs = Needs { log: Some(listed(LOG, b"")), inventory: Arc::new(inventory) };
    // Whether it is dead under the head's writer, and once a successor has claimed at 200.
    for (file, dead) in [
        (LOG, [false, false]),
        (log(50), [false, false]),
        (segment(5, 0), [false, false]),
        (segment(5, 1), [true, true]),
        (segment(89, 0), [true, true]),
        (segment(90, 0), [false, true]),
        (log(95), [true, true]),
        (log(95).its_checkpoint(), [true, true]),
        (LOG.its_checkpoint(), [false, true]),
        (log(101), [false, true]),
        (log(201).its_checkpoint(), [false, false]),
        (segment(200, 0), [false, false]),
    ] {
        assert_eq!([10, 200].map(|epoch| needs.is_dead(file, epoch)), dead, "{file}");
    }
    assert_eq!([100, 101].map(|epoch| Needs::default().is_dead(LOG, epoch)), [false, true]);
}
