//! Whatever a volume has taken, it can rewrite its files, delete every key, and write again.

use crate::rig::{Content, Rig};
use crate::spills::segments;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::VecDeque;
use tallyguard_sdk::instance::Ticket;
use tallyguard_sdk::{Code, Error, SegmentSizes, SpillLimits, Stall};

const KIB: usize = 1 << 10;
/// A 64th of the real sizes, but for blocks and keys.
const LIMITS: SpillLimits = SpillLimits {
    first_bytes: 2048 * KIB,
    table_bytes: 512 * KIB,
    sizes: SegmentSizes {
        block: KIB,
        least_segment: 32 * KIB,
        most_segment: 1024 * KIB,
        piece: 16 * KIB,
    },
    ..SpillLimits::DEFAULT
};

type Write = Vec<(Vec<u8>, Option<Vec<u8>>)>;

fn apply(content: &mut Content, write: Write) {
    for (key, value) in write {
        match value {
            Some(value) => content.insert(key, value),
            None => content.remove(&key),
        };
    }
}

struct SmallSite {
    rig: Rig,
    owner: usize,
    acked: Content,
    waiting: VecDeque<(Ticket, Write)>,
}

impl SmallSite {
    fn new(seed: u64, capacity: usize) -> Self {
        let mut rig = Rig::new(seed);
        (rig.options.spills, rig.options.checkpoint_after) = (LIMITS, 4 * KIB);
        rig.capacity = Some(capacity);
        let owner = rig.boot(0).unwrap();
        rig.settle();
        Self { rig, owner, acked: Content::new(), waiting: VecDeque::new() }
    }

    /// A refusal comes with the mesh's answer.
    fn start(&mut self, write: Write) -> Result<(), Error> {
        let (result, ticket) = self.rig.instance(self.owner).transact(|tx| {
            write.iter().try_for_each(|(key, value)| match value {
                Some(value) => tx.put(key, value),
                None => tx.delete(key),
            })
        })?;
        match result {
            Ok(()) => self.waiting.push_back((ticket, write)),
            Err(_) => _ = self.rig.wait(self.owner, ticket)?,
        }
        result
    }

    fn wait(&mut self) {
        while let Some((ticket, write)) = self.waiting.pop_front() {
            self.rig.wait(self.owner, ticket).unwrap();
            apply(&mut self.acked, write);
        }
    }

    /// Tries again for as long as it is told to.
    fn write(&mut self, write: Write) -> Result<(), Error> {
        for _ in 0..20 {
            match self.start(write.clone()) {
                Err(Error::Unavailable(Stall::MakingRoom)) => self.rig.rest(),
                taken => return taken.map(|()| self.wait()),
            }
        }
        panic!("it makes no room");
    }

    fn put(&mut self, key: impl ToString, bytes: usize) -> Result<(), Error> {
        self.write(vec![(key.to_string().into(), Some(vec![1; bytes]))])
    }

    fn fill(&mut self, prefix: &str, bytes: usize) -> Error {
        (0..).find_map(|key| self.put(format!("{prefix}{key}"), bytes).err()).unwrap()
    }

    fn relaunch(&mut self) {
        self.rig.kill(self.owner);
        self.rig.programs.clear();
        self.owner = self.rig.boot(0).unwrap();
        let found = self.rig.content(self.owner).unwrap();
        while found != self.acked {
            apply(&mut self.acked, self.waiting.pop_front().expect("no such state was written").1);
        }
        self.waiting.clear();
    }

    fn close(&mut self) {
        let closing = self.rig.instance(self.owner).close().unwrap();
        self.rig.wait(self.owner, closing).unwrap();
        self.relaunch();
    }

    fn empty_and_write_again(&mut self) {
        let keys = Vec::from_iter(self.acked.keys().cloned());
        for few in keys.chunks(3) {
            self.write(few.iter().map(|key| (key.clone(), None)).collect()).unwrap();
        }
        self.put("again", self.rig.capacity.unwrap().min(8192 * KIB) / 10).unwrap();
        self.relaunch();
    }
}

/// Returns whether the volume spilled, and whether it was ever full.
fn random_life(seed: u64) -> (bool, bool) {
    let capacity = [300, 1000, 2200, 3200, 4400, 5200, 6400, 9000][seed as usize % 8] * KIB;
    let mut site = SmallSite::new(seed, capacity);
    let (key_bytes, mut was_full) = ([4, 4, 200][seed as usize % 3], false);
    for _ in 0..300 {
        let (rng, acked) = (&mut site.rig.rng, &site.acked);
        let count = [1, 1, 2, 8, 60, 200][rng.random_range(0..6)];
        let (bytes, what) =
            ([10, 1000, 4 * KIB, 16 * KIB][rng.random_range(0..4)], rng.random_range(0..100));
        let write = match what {
            0..40 => Write::from_iter((0..count).map(|_| {
                let key = format!("{:key_bytes$}", rng.random_range(0..3000));
                (key.into(), Some(vec![rng.random(); bytes]))
            })),
            40..55 => {
                let (chosen, byte) = (acked.iter().choose_multiple(rng, count), rng.random());
                chosen
                    .iter()
                    .map(|(key, old)| ((*key).clone(), Some(vec![byte; old.len()])))
                    .collect()
            }
            55..62 => acked
                .keys()
                .choose_multiple(rng, count)
                .iter()
                .map(|it| ((*it).clone(), None))
                .collect(),
            _ => Write::new(),
        };
        match what {
            0..62 => match site.start(write).map_err(|error| error.code()) {
                Err(Code::TooLarge) => was_full = true,
                other => assert!(
                    matches!(other, Ok(()) | Err(Code::Unavailable)),
                    "seed {seed}: {other:?}"
                ),
            },
            62..80 => (0..site.rig.rng.random_range(0..200)).for_each(|_| _ = site.rig.step()),
            80..92 => site.wait(),
            92..97 => site.relaunch(),
            _ => site.close(),
        }
    }
    site.wait();
    assert_eq!(site.fill("last", 8 * KIB).code(), Code::TooLarge, "seed {seed}");
    let has_spilled = !segments(&site.rig, 0).is_empty();
    site.relaunch();
    site.empty_and_write_again();
    assert_eq!(site.rig.overflows, 0, "seed {seed}");
    (has_spilled, was_full)
}

#[test]
fn after_random_writes_and_crashes_every_key_can_be_deleted_and_no_append_finds_the_disk_full() {
    let seeds = std::env::var("ROOM_SEEDS").map_or(24, |it| it.parse().unwrap());
    let first = std::env::var("ROOM_SEED").map_or(0, |it| it.parse().unwrap());
    let lives = Vec::from_iter((first..first + seeds).map(random_life));
    assert!(lives.contains(&(true, true)) && lives.contains(&(false, true)), "{lives:?}");
}

#[test]
fn a_long_write_needs_no_room_for_deletions_beside_the_log_that_its_spill_frees() {
    let mut site = SmallSite::new(0, 6400 * KIB);
    let long =
        |byte| Write::from_iter((0..256).map(|key| (vec![key as u8], Some(vec![byte; 4 * KIB]))));
    site.write(long(0)).unwrap();
    (0..560).for_each(|key| site.put(format!("other{key}"), 4 * KIB).unwrap());
    (1..4).for_each(|byte| site.write(long(byte)).unwrap());
    site.relaunch();
    site.empty_and_write_again();
    assert_eq!(site.rig.overflows, 0);
}

#[test]
fn a_first_spill_that_would_not_fit_is_never_begun() {
    let mut site = SmallSite::new(0, 3800 * KIB);
    let refusal = site.fill("", 4 * KIB);
    assert!(refusal.to_string().contains("delete data or give the volume more room"), "{refusal}");
    assert!(segments(&site.rig, 0).is_empty());
    site.empty_and_write_again();
    assert_eq!(site.rig.overflows, 0);
}

#[test]
fn a_transaction_that_would_spill_beside_long_logs_waits_for_a_checkpoint() {
    let mut site = SmallSite::new(0, 3 * LIMITS.first_bytes);
    (0..900).for_each(|key| site.put(key % 490, 4 * KIB).unwrap());
    site.rig.rest();
    let write =
        Write::from_iter((0..200).map(|key| (format!("new{key}").into(), Some(vec![2; 4 * KIB]))));
    assert_eq!(site.start(write.clone()), Err(Error::Unavailable(Stall::MakingRoom)));
    site.write(write).unwrap();
    site.put("next", 10).unwrap();
    site.rig.rest();
    assert!(!segments(&site.rig, 0).is_empty() && site.rig.overflows == 0);
}

#[test]
fn a_small_volume_that_is_full_overwrites_and_deletes_without_end() {
    let mut site = SmallSite::new(0, 1000 * KIB);
    site.fill("", KIB);
    for round in 0..3000 {
        site.put(round % 100, KIB).unwrap();
        site.write(vec![(format!("{round:1000}").into(), None)]).unwrap();
    }
    assert_eq!(site.rig.overflows, 0);
}

#[test]
fn a_volume_that_is_already_too_full_refuses_growth_and_gets_out_in_one_launch() {
    // The second has passed the size of a spill, which it has not begun.
    for (keys, bytes) in [(300, 4 * KIB), (3, 1000 * KIB)] {
        let mut site = SmallSite::new(0, 100_000 * KIB);
        site.rig.options.spills = SpillLimits::NEVER;
        site.relaunch();
        (0..keys).for_each(|key| site.put(key, bytes).unwrap());
        site.rig.rest();
        site.rig.options.spills = LIMITS;
        site.rig.capacity = Some(site.rig.disks[0].used() + 64 * KIB);
        site.relaunch();
        assert_eq!(site.put("more", 10).unwrap_err().code(), Code::TooLarge);
        site.empty_and_write_again();
        assert_eq!(site.rig.overflows, 0);
    }
}

#[test]
fn launches_that_each_write_once_keep_a_half_empty_volume_writable() {
    for is_killed in [false, true] {
        let mut site = SmallSite::new(0, 9600 * KIB);
        (0..400).for_each(|key| site.put(key, 8 * KIB).unwrap());
        let mut refusals = 0;
        for _ in 0..500 {
            let key = site.rig.rng.random_range(0..400).to_string();
            refusals +=
                usize::from(site.start(vec![(key.into(), Some(vec![2; 8 * KIB]))]).is_err());
            site.wait();
            if is_killed { site.relaunch() } else { site.close() }
        }
        assert_eq!(refusals, 0);
    }
}

/// Its segments have 1 MiB, where it would now make them of 50 KiB.
fn shrunk(free: usize) -> SmallSite {
    let mut site = SmallSite::new(0, 100_000 * KIB);
    let spills = &mut site.rig.options.spills;
    (spills.first_bytes, spills.sizes.least_segment) = (3072 * KIB, 1024 * KIB);
    site.relaunch();
    (0..390).for_each(|key| site.put(format!("k{key:03}"), 8 * KIB).unwrap());
    site.rig.rest();
    site.rig.options.spills = LIMITS;
    site.rig.capacity = Some(site.rig.disks[0].used() + free);
    site.close();
    site
}

#[test]
fn a_volume_that_has_shrunk_keeps_room_to_merge_its_large_segments() {
    let mut site = shrunk(2400 * KIB);
    site.fill("z", 4 * KIB);
    for key in (0..390).step_by(16) {
        site.write(vec![(format!("k{key:03}").into(), None)]).unwrap();
    }
    site.put("after", 50 * KIB).unwrap();
    assert_eq!(site.rig.overflows, 0);
}

#[test]
fn a_merge_that_lacks_room_takes_in_the_deletions_that_follow() {
    let mut site = shrunk(700 * KIB);
    assert!(site.start(vec![(b"new".into(), Some(vec![1; KIB]))]).is_err());
    site.write(vec![(b"k000".into(), None)]).unwrap();
    site.rig.run_until(|rig| (rig.overflows > 0).then_some(()));
    // This is enough for a step, and not for all of a large segment.
    site.rig.capacity.iter_mut().for_each(|it| *it += 150 * KIB);
    site.rig.instance(site.owner).check_files();
    let most = (0..390).filter(|key| key % 4 > 0).map(|key| (format!("k{key:03}").into(), None));
    site.write(most.collect()).unwrap();
    assert!((0..100_000).any(|_| !site.rig.step_or_tick()), "it never fits");
    site.put("after", 50 * KIB).unwrap();
}

#[test]
fn merges_pause_while_another_program_takes_what_they_free() {
    let mut site = SmallSite::new(0, 100_000 * KIB);
    (0..600).for_each(|key| site.put(key * 7 % 600, 8 * KIB).unwrap());
    site.rig.rest();
    let mut capacity = site.rig.disks[0].used() + 800 * KIB;
    site.rig.capacity = Some(capacity);
    site.relaunch();
    let mut known = segments(&site.rig, 0);
    for key in 0..300 {
        assert!(site.start(vec![(b"new".into(), Some(vec![1; 500 * KIB]))]).is_err());
        site.start(vec![(key.to_string().into(), None)]).unwrap();
        site.wait();
        site.rig.instance(site.owner).tick();
        while site.rig.step() {
            let now = segments(&site.rig, 0);
            capacity -= if known.iter().all(|it| now.contains(it)) { 0 } else { 40 * KIB };
            (known, site.rig.capacity) = (now, Some(capacity));
        }
    }
    assert!(capacity > site.rig.disks[0].used() + 200 * KIB && site.rig.overflows == 0);
}

#[test]
fn values_that_are_shortened_give_their_room_back_on_a_roomy_disk() {
    let mut site = SmallSite::new(0, 1 << 30);
    (0..1000).for_each(|key| site.put(key, 16 * KIB).unwrap());
    site.rig.rest();
    (0..1000).for_each(|key| site.put(key, 4).unwrap());
    (0..200).for_each(|key| site.put(format!("other{}", key % 10), 8 * KIB).unwrap());
    site.rig.rest();
    assert!(site.rig.disks[0].used() < 2000 * KIB, "{}", site.rig.disks[0].used());
}

#[test]
fn short_values_between_long_ones_do_not_have_those_rewritten_at_every_spill() {
    let mut site = SmallSite::new(0, 1 << 30);
    (0..1000).for_each(|key| site.put(key, 16 * KIB).unwrap());
    site.rig.rest();
    let (mut oldest, mut rewrites) = (segments(&site.rig, 0)[0], 0);
    for _ in 0..200 {
        let short = (0..1000).map(|key| (format!("{key}+").into(), Some(vec![1; 100])));
        site.write(short.collect()).unwrap();
        site.rig.rest();
        let now = segments(&site.rig, 0)[0];
        rewrites += usize::from(std::mem::replace(&mut oldest, now) != now);
    }
    assert!(rewrites <= 3, "{rewrites}");
}

/// Others have left it 64 KiB, and it has deleted small keys until that was refused. Returns whether it was.
fn out_of_room_for_deletions() -> (SmallSite, bool) {
    let mut site = SmallSite::new(0, 100_000 * KIB);
    (0..3000).for_each(|key| site.put(format!("{key:100}"), 10).unwrap());
    site.rig.rest();
    site.rig.capacity = Some(site.rig.disks[0].used() + 64 * KIB);
    site.close();
    let is_refused =
        (0..3000).any(|key| site.write(vec![(format!("{key:100}").into(), None)]).is_err());
    (site, is_refused)
}

#[test]
fn deletions_that_free_too_little_leave_room_for_one_that_frees_it_all() {
    let (mut site, _) = out_of_room_for_deletions();
    site.write(site.acked.keys().map(|key| (key.clone(), None)).collect()).unwrap();
    site.put("again", 10 * KIB).unwrap();
    assert_eq!(site.rig.overflows, 0);
}

#[test]
fn deletions_that_each_free_much_need_no_room_for_a_last_one() {
    let mut site = SmallSite::new(0, 100_000 * KIB);
    (0..9).for_each(|key| site.put(format!("{key}"), 100 * KIB).unwrap());
    site.rig.rest();
    site.rig.capacity = Some(site.rig.disks[0].used() + 24 * KIB);
    site.close();
    (0..9).for_each(|key| site.write(vec![(format!("{key}").into(), None)]).unwrap());
    site.put("again", 10 * KIB).unwrap();
}

/// Each of its deletions has followed one that frees nothing.
fn emptied_with(free: usize) -> SmallSite {
    let mut site = SmallSite::new(0, 100_000 * KIB);
    (0..9).for_each(|key| site.put(format!("{key}"), 100 * KIB).unwrap());
    site.rig.rest();
    site.rig.capacity = Some(site.rig.disks[0].used() + free);
    site.close();
    for key in (0..9).flat_map(|key| ["absent".into(), key.to_string()]) {
        site.write(vec![(key.into(), None)]).unwrap();
    }
    site
}

#[test]
fn nor_do_they_where_each_follows_one_that_frees_nothing() {
    emptied_with(20 * KIB).put("again", 10 * KIB).unwrap();
}

#[test]
#[should_panic = "it stays full"]
fn known_issue_an_emptied_volume_writes_again_with_three_free_blocks() {
    emptied_with(14 * KIB).put("again", 10 * KIB).expect("it stays full");
}

#[test]
#[should_panic = "it must delete more at once"]
fn known_issue_a_volume_that_others_have_crowded_deletes_key_by_key() {
    assert!(!out_of_room_for_deletions().1, "it must delete more at once");
}

#[test]
fn refused_writes_ask_the_disk_one_question_at_a_time() {
    let mut site = SmallSite::new(0, 1000 * KIB);
    site.fill("", KIB);
    site.rig.settle();
    let instance = site.rig.instance(site.owner);
    let questions = (0..100).filter(|_| {
        assert!(instance.transact(|tx| tx.put("new", [1; 8 * KIB])).unwrap().0.is_err());
        instance.take_room_request()
    });
    assert_eq!(questions.count(), 1);
}

#[test]
fn writes_do_not_outrun_a_slow_answer_about_the_room() {
    let mut site = SmallSite::new(0, 100_000 * KIB);
    site.rig.options.spills = SpillLimits::NEVER;
    site.relaunch();
    site.put("first", 10).unwrap();
    site.rig.settle();
    let instance = site.rig.instance(site.owner);
    instance.check_files();
    assert!(instance.take_room_request());
    for key in 0..10 {
        site.start(vec![(vec![key], Some(vec![1; 500 * KIB]))]).unwrap();
        site.rig.settle();
    }
    assert!(site.rig.disks[0].used() < 4000 * KIB, "{}", site.rig.disks[0].used());
    site.rig.instance(site.owner).note_room(90_000 << 10);
    site.wait();
}

#[test]
fn the_proof_of_an_ack_does_not_pass_for_room_that_is_being_made() {
    let mut site = SmallSite::new(0, 1000 * KIB);
    site.put("key", 100 * KIB).unwrap();
    site.relaunch();
    site.close();
    let refusal = site.start(vec![(b"large".into(), Some(vec![1; 900 * KIB]))]);
    assert_eq!(refusal.unwrap_err().code(), Code::TooLarge);
}
