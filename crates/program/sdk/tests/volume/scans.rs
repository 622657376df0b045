//! Ranges, pages and how full a volume is, against a plain map.

use crate::rig::Content;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::limits::{MAX_PAGE, MAX_VALUE, VolumeUsage};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, Error, KeyRange, Pairs};

fn copy((key, value): (&[u8], &[u8])) -> (Vec<u8>, Vec<u8>) {
    (key.to_vec(), value.to_vec())
}

fn any_key(rng: &mut StdRng) -> Vec<u8> {
    (0..rng.random_range(0..6)).map(|_| [0, 1, 254, 255][rng.random_range(0..4)]).collect()
}

fn pages(volume: &Volume, range: KeyRange, limit: usize) -> Vec<Pairs> {
    let read = |range| volume.scan_page(range, limit).unwrap();
    let pages = std::iter::successors(Some(read(range)), |page| page.rest().map(read));
    pages.map(|page| page.iter().map(copy).collect()).collect()
}

#[test]
fn the_pages_of_any_range_hold_just_its_keys_and_stay_small() {
    let (mut rng, mut content) = (StdRng::seed_from_u64(0), Content::new());
    let volume = MemoryMesh::new(0).open("v", &MemoryDisk::default()).unwrap();
    for round in 0..60 {
        for _ in 0..10 {
            let length = if rng.random_ratio(1, 50) { MAX_VALUE } else { rng.random_range(0..900) };
            let (key, value) = (any_key(&mut rng), vec![round; length]);
            volume.put(&key, &value).unwrap();
            content.insert(key, value);
        }
        let [prefix, start, end] = [(); 3].map(|()| any_key(&mut rng));
        let (prefix, end) = (&prefix[..prefix.len() / 3], Some(end).filter(|_| round % 2 == 0));
        let range = end.iter().fold(KeyRange::prefix(prefix).starting_at(&start), KeyRange::before);
        let mut expected: Pairs = content.clone().into_iter().collect();
        expected.retain(|(key, _)| {
            key.starts_with(prefix) && *key >= start && end.as_ref().is_none_or(|end| key < end)
        });
        for limit in [1, 7, usize::MAX] {
            let pages = pages(&volume, range.clone(), limit);
            assert!(pages.concat() == expected, "{range:?} in pages of {limit}");
            for page in &pages {
                assert!(page.len() <= limit && page.is_empty() == expected.is_empty());
                let bytes: usize = page.iter().map(|(_, value)| value.len()).sum();
                assert!(bytes <= MAX_PAGE + 2 * MAX_VALUE);
            }
        }
        let whole = volume.pipelined().scan_whole(range.clone()).wait().unwrap();
        assert!(whole.iter().map(copy).eq(expected.clone()) && whole.rest().is_none());
        assert!(volume.read(|view| view.range(range).map(copy).eq(expected)).unwrap());
    }
    let bytes = content.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert_eq!(volume.usage(), Ok(VolumeUsage { keys: content.len(), bytes }));
    assert!(pages(&volume, KeyRange::default(), usize::MAX).len() > 2);
}

#[test]
fn a_page_stands_still_and_a_fenced_instance_gets_no_more() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let volume = mesh.open("v", &disk).unwrap();
    assert_eq!(volume.scan_page(KeyRange::default(), 0).unwrap_err().code(), Code::BadRequest);
    ["a", "b"].iter().for_each(|key| assert!(volume.put(key, "old").is_ok()));
    let page = volume.scan_page(KeyRange::default(), 1).unwrap();
    volume.put("a", "new").unwrap();
    assert!(page.iter().eq([(&b"a"[..], &b"old"[..])]));
    let _successor = mesh.open("v", &disk).unwrap();
    assert_eq!(volume.scan_page(page.rest().unwrap(), 1).unwrap_err(), Error::Fenced);
    assert_eq!(volume.usage(), Err(Error::Fenced));
}
