//! The layers against a plain map, through spills, merges, restarts and damage.

use super::*;
use crate::disk::{DiskOp, Ends};
use crate::segment::{BlockCache, BlockSource, JobPiece};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::io;
use tallyguard_layout::{FileKind, block};
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::keys::Secret;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;
type Write = (Vec<u8>, Option<Vec<u8>>);

const SIZES: SegmentSizes =
    SegmentSizes { block: 48, least_segment: 12_000, most_segment: 12_000, piece: 2000 };

#[derive(Default)]
struct Shelf(BTreeMap<FileName, Vec<u8>>);

impl BlockSource for Shelf {
    fn read_block(&self, file: FileName, offset: u32, length: u32, _: Hash) -> io::Result<Vec<u8>> {
        let bytes = self.0.get(&file).ok_or(io::ErrorKind::NotFound)?;
        Ok(bytes.iter().skip(offset as usize).take(length as usize).copied().collect())
    }
}

struct Rig {
    keys: Keys,
    store: Store,
    model: Model,
    disk: Shelf,
    cache: BlockCache,
    /// The writes of each frozen table, oldest first, and then of the table.
    logs: Vec<Vec<Write>>,
    jobs: Vec<SegmentJob>,
    retired: Vec<RetiredSegment>,
    serial: u32,
    written: usize,
}

impl Rig {
    fn new() -> Self {
        let secret = Secret::from_bytes([1; 32]);
        let (store, model, disk, jobs, retired) = Default::default();
        Self {
            keys: Keys::new(&secret, VolumeId([2; _]), &secret),
            store,
            model,
            disk,
            cache: BlockCache::new(20_000),
            logs: vec![Vec::new()],
            jobs,
            retired,
            serial: 0,
            written: 0,
        }
    }

    fn write(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.store.apply(KeyChange { key: &key, value: value.as_deref() });
        self.logs.last_mut().unwrap().push((key.clone(), value.clone()));
        match value {
            Some(value) => self.model.insert(key, value),
            None => self.model.remove(&key),
        };
    }

    fn freeze(&mut self) {
        self.store.freeze();
        self.logs.push(Vec::new());
    }

    fn start_jobs(&mut self) {
        let next_merge = |store: &mut Store, keys: &Keys, file, sizes| {
            store.next_merge(keys, file, sizes, u64::MAX)
        };
        for start in [Store::next_spill, next_merge] {
            self.serial += 1;
            let file = FileName { counter: 1, kind: FileKind::Segment { serial: self.serial } };
            self.jobs.extend(start(&mut self.store, &self.keys, file, SIZES));
        }
    }

    fn run_a_piece(&mut self, at: usize) {
        match self.jobs[at].next_piece(&self.disk) {
            Ok(JobPiece::Append(DiskOp::Append { file, offset, bytes, ends })) => {
                let stored = self.disk.0.entry(file).or_default();
                assert_eq!(offset, stored.len() as u64);
                stored.extend_from_slice(&bytes);
                self.written += bytes.len();
                assert!(block::has_whole_header(stored));
                assert!(
                    ends == Ends::Nothing || ends == Ends::File(Hash(blake3::hash(stored).into()))
                );
            }
            Ok(JobPiece::Append(other)) => panic!("{other:?}"),
            Ok(JobPiece::Done(built)) => {
                self.jobs.remove(at);
                if let Some(listed) = built.file() {
                    let stored = &self.disk.0[&listed.file];
                    assert!(
                        listed.length == stored.len() as u64
                            && blake3::hash(stored) == listed.hash.0
                    );
                }
                let Landed { retired, spilled } = self.store.land(built);
                self.retired.extend(retired);
                self.logs.drain(..spilled.iter().count());
            }
            Err(failure) => {
                assert!(failure.is_damage());
                self.store.give_up(self.jobs.remove(at).id(), Some(failure.file));
            }
        }
        for unread in self.retired.extract_if(.., |it| !it.has_readers()) {
            self.disk.0.remove(&unread.listed().file).unwrap();
        }
    }

    fn settle(&mut self) {
        self.start_jobs();
        while !self.jobs.is_empty() {
            self.run_a_piece(0);
            self.start_jobs();
        }
    }

    fn spill(&mut self) {
        self.freeze();
        self.settle();
    }

    /// From the stored list, and the logs of what has not been spilled.
    fn restart(&mut self) {
        let runs = Runs::decode(&self.keys, &self.store.runs().encode()).unwrap();
        let (mut store, mut unmerged) = (Store::default(), Unmerged::default());
        store.set_runs(runs);
        self.logs = vec![self.logs.concat()];
        for (key, value) in &self.logs[0] {
            let entry = StorePage::of(KeyChange { key, value: value.as_deref() });
            unmerged.add_within(usize::MAX, entry.bytes());
        }
        unmerged.merge_into(&mut store);
        (self.store, self.jobs, self.retired) = (store, Vec::new(), Vec::new());
        self.disk.0.retain(|file, _| self.store.runs().files().any(|it| it.file == *file));
    }

    fn reader(&self) -> SegmentReader<'_> {
        SegmentReader { cache: Some(&self.cache), ..SegmentReader::uncached(&self.disk) }
    }

    fn get(&self, store: &Store, key: &[u8]) -> Result<Option<Vec<u8>>, ReadFailure> {
        let found = store.find(self.reader(), key)?;
        Ok(found.and_then(SortedPage::into_first_value).map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        store: &Store,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> Result<Vec<Write>, ReadFailure> {
        let (mut cursor, mut found) = (store.cursor(KeyBounds::new(start, end)), Vec::new());
        loop {
            cursor.advance_to_live(self.reader())?;
            let Some(entry) = cursor.entry() else { return Ok(found) };
            found.push((entry.key.to_vec(), entry.value.map(<[u8]>::to_vec)));
        }
    }

    fn check(&self, store: &Store, model: &Model, start: &[u8], end: Option<&[u8]>) {
        assert_eq!(self.get(store, start).unwrap().as_ref(), model.get(start));
        assert!(store.peek(start).is_none_or(|it| it == model.get(start).map(Vec::as_slice)));
        let within =
            model.range(start.to_vec()..).take_while(|it| end.is_none_or(|end| it.0[..] < *end));
        let expected =
            Vec::from_iter(within.map(|(key, value)| (key.clone(), Some(value.clone()))));
        assert!(self.scan(store, start, end).unwrap() == expected);
        // Neighbours, strangers, absent keys and repeats, out of order.
        let near = expected.iter().rev().take(300).map(|(key, _)| key.clone());
        let keys = Vec::from_iter(near.chain((0..3000).step_by(97).map(key_of)).chain([vec![]]));
        let (keys, mut seen) = (Vec::from_iter(keys.iter().map(Vec::as_slice)), Vec::new());
        let mut found = |at: usize, page: Option<SortedPage>| {
            let value = page.and_then(SortedPage::into_first_value);
            assert_eq!(value.as_deref(), model.get(keys[at]).map(Vec::as_slice));
            seen.push(at);
        };
        store.find_many(self.reader(), &keys, &mut found).unwrap();
        seen.sort();
        assert!(seen.into_iter().eq(0..keys.len()));
    }
}

fn key_of(number: u32) -> Vec<u8> {
    match number {
        0 => Vec::new(),
        _ => format!("{:05}", number / 3)
            .into_bytes()
            .into_iter()
            .chain(vec![0; number as usize % 3])
            .collect(),
    }
}

#[test]
fn the_layers_hold_what_a_map_does_through_spills_merges_and_restarts() {
    for seed in 0..12 {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let (keys, mut old, mut next, mut most_runs) =
            (300 << (seed % 4), Default::default(), 0, 0);
        for step in 0..12_000_u32 {
            // Stretches of loading in order, of deleting, and of both at random.
            let (is_sorted, deletes) =
                (step / 1500 % 3 == 1, [0.1, 0.0, 0.3, 0.9][step as usize / 1000 % 4]);
            next += 1;
            let number =
                if is_sorted { keys + next } else { random.random_range(0..keys + next / 8) };
            let length =
                if random.random_ratio(1, 400) { 5000 } else { random.random_range(0..30) };
            let value = (!random.random_bool(deletes)).then(|| vec![step as u8; length]);
            rig.write(key_of(number), value);
            match random.random_range(0..2000) {
                0..12 => rig.freeze(),
                12 => (old, ()) = (None, rig.restart()),
                13 => rig.store.compact(SIZES),
                14..17 => old = Some((rig.store.clone(), rig.model.clone())),
                17..30 if !rig.jobs.is_empty() => rig.store.give_up(rig.jobs.remove(0).id(), None),
                30..150 => rig.start_jobs(),
                150..600 if !rig.jobs.is_empty() => {
                    rig.run_a_piece(random.random_range(0..rig.jobs.len()))
                }
                600..700 => {
                    let start = random.random_range(0..keys + next);
                    let end = key_of(start + random.random_range(0..200));
                    for (store, model) in
                        old.iter().map(|(a, b)| (a, b)).chain([(&rig.store, &rig.model)])
                    {
                        rig.check(store, model, &key_of(start), Some(&end));
                    }
                }
                _ => {}
            }
            most_runs = most_runs.max(rig.store.runs().count());
        }
        drop(old);
        rig.restart();
        rig.check(&rig.store, &rig.model, &[], None);
        rig.spill();
        rig.store.compact(SIZES);
        rig.settle();
        rig.check(&rig.store, &rig.model, &[], None);
        assert!(most_runs > 3 && rig.store.runs().count() == 1, "{most_runs}");
        assert_eq!(rig.store.usage().keys, rig.model.len());
        assert_eq!(rig.disk.0.len(), rig.store.runs().files().count(), "a file was never retired");
    }
}

#[test]
#[cfg(debug_assertions)]
fn that_model_catches_a_cached_answer_that_outlives_a_spill() {
    let model = the_layers_hold_what_a_map_does_through_spills_merges_and_restarts;
    let bug = tallyguard_protocol::planted::Bug::AnswerOutlivesASpill;
    assert!(bug.plant(|| std::panic::catch_unwind(model)).is_err());
}

#[test]
fn keys_that_come_in_order_are_written_once_and_deleting_them_frees_their_room() {
    let mut rig = Rig::new();
    for number in 0..4000 {
        rig.write(key_of(number), Some(vec![1; 500]));
        if number % 100 == 99 {
            rig.spill();
        }
    }
    let stored = rig.store.runs().stored_bytes() as usize;
    assert!(rig.written < stored * 5 / 4 && rig.store.runs().count() < 8, "{}", rig.written);
    (0..3000).for_each(|number| rig.write(key_of(number), None));
    assert!(3000 * rig.store.runs().bytes_an_entry() as usize > stored / 2);
    rig.spill();
    assert!((rig.store.runs().stored_bytes() as usize) < stored / 3);
    rig.check(&rig.store, &rig.model, &[], None);
}

/// An older run has every key, with another value.
fn two_runs() -> Rig {
    let mut rig = Rig::new();
    for (keys, value) in [(0..400, 1), (0..30, 2)] {
        keys.for_each(|it| {
            rig.write(key_of(it), (it % 7 > 0 || value == 1).then(|| vec![value; 9]))
        });
        rig.spill();
    }
    assert_eq!(rig.store.runs().count(), 2);
    rig.cache = BlockCache::new(0);
    rig
}

#[test]
fn a_damaged_byte_fails_its_reads_and_never_shows_an_older_value() {
    let mut rig = two_runs();
    let (file, sound) = rig.disk.0.last_key_value().map(|(file, it)| (*file, it.clone())).unwrap();
    for at in 0..sound.len() {
        rig.restart();
        rig.disk.0.insert(file, sound.clone());
        rig.disk.0.get_mut(&file).unwrap()[at] ^= 1;
        let is_failure = |key: &Vec<u8>| match rig.get(&rig.store, key) {
            Ok(value) => (assert_eq!(value.as_ref(), rig.model.get(key)), false).1,
            Err(failure) => (assert!(failure.is_damage() && failure.file == file), true).1,
        };
        let failures = (0..30).map(key_of).filter(is_failure).count();
        // The list has the salt, so no reader looks at the header.
        assert_eq!(failures > 0, at >= block::HEADER_LEN, "{at}");
    }
}

#[test]
fn blocks_that_a_holder_of_the_key_has_sealed_in_their_place_are_refused() {
    let (mut rig, mut forger) = (two_runs(), Rig::new());
    for (keys, value) in [(0..400, 1), (0..30, 3)] {
        keys.for_each(|it| {
            forger.write(key_of(it), (it % 7 > 0 || value == 1).then(|| vec![value; 9]))
        });
        forger.spill();
    }
    let ((file, forged), (name, sound)) =
        (forger.disk.0.pop_last().unwrap(), rig.disk.0.pop_last().unwrap());
    assert!(
        file == name
            && forged.len() == sound.len()
            && forged[..block::HEADER_LEN] == sound[..block::HEADER_LEN]
    );
    rig.disk.0.insert(file, forged);
    assert!(rig.get(&rig.store, &key_of(1)).unwrap_err().is_damage());
    assert!(rig.scan(&rig.store, &[], None).unwrap_err().is_damage());
}

#[test]
fn merges_go_on_above_a_damaged_run_and_take_it_in_once_it_is_mended() {
    let mut rig = two_runs();
    let (file, sound) = rig.disk.0.pop_first().unwrap();
    for round in 0..40 {
        (0..400).for_each(|number| rig.write(key_of(number), Some(vec![round; 9])));
        rig.spill();
    }
    assert!(rig.store.runs().count() < 8 && rig.store.runs().files().any(|it| it.file == file));
    rig.disk.0.insert(file, sound);
    rig.store.forget_damage();
    rig.settle();
    assert!(!rig.disk.0.contains_key(&file));
    rig.check(&rig.store, &rig.model, &[], None);
}

#[test]
fn a_list_with_any_bit_changed_is_refused_or_can_be_used_without_a_panic() {
    let mut rig = two_runs();
    let sound = rig.store.runs().encode();
    for bit in 0..8 * sound.len() {
        let mut list = sound.clone();
        list[bit / 8] ^= 1 << (bit % 8);
        let Ok(runs) = Runs::decode(&rig.keys, &list) else { continue };
        rig.store.set_runs(runs);
        let _ = (rig.get(&rig.store, &key_of(20)), rig.store.usage());
        let _ = rig.scan(&rig.store, &key_of(25), Some(&key_of(35)));
    }
}
