//! A standby keeps up without disturbing the owner, and takes over with exactly the acked state.

use crate::forgery::two_faced;
use crate::rig::{Content, Event, OPTIONS, Rig, VOLUME};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::testbed::Files;
use tallyguard_sdk::{Code, DiskOp, DiskReply, Error, FileKind, StandbyState, TICK};

/// An owner and a standby in one directory.
struct Pair {
    rig: Rig,
    owner: usize,
    standby: usize,
    acked: Content,
}

impl Pair {
    fn new(seed: u64) -> Self {
        let mut rig = Rig::new(seed);
        let owner = rig.boot(0).unwrap();
        let standby = rig.launch(0, Purpose::Standby);
        rig.programs[standby].paused = true;
        Self { rig, owner, standby, acked: Content::new() }
    }

    /// A megabyte, whose checkpoints take several appends.
    fn large(seed: u64) -> Self {
        let mut pair = Self::new(seed);
        (0..100).for_each(|key| pair.write(key, 10_000));
        pair.look();
        pair
    }

    fn write(&mut self, key: u32, bytes: usize) {
        let value = format!("{:bytes$}", self.rig.rng.random::<u32>());
        self.rig.put(self.owner, &key.to_string(), &value).unwrap();
        self.acked.insert(key.to_string().into(), value.into());
    }

    /// Only the standby runs, until `is_done`. Returns how many bytes it read.
    fn run_standby(&mut self, mut is_done: impl FnMut(&mut Rig) -> bool) -> usize {
        let Self { rig, owner, standby, .. } = self;
        (rig.programs[*owner].paused, rig.programs[*standby].paused) = (true, false);
        let mut read = 0;
        while rig.instance(*standby).booted().is_none() && !is_done(rig) {
            rig.step_or_tick();
            for event in &rig.programs[*standby].events {
                match event {
                    Event::Sync(_, _, Ok(DiskReply::Bytes(bytes))) => read += bytes.len(),
                    Event::Write(_, op) => {
                        assert!(matches!(
                            op,
                            DiskOp::List { .. } | DiskOp::Read { .. } | DiskOp::Sync(_)
                        ));
                    }
                    _ => {}
                }
            }
        }
        rig.programs[*owner].paused = false;
        rig.programs[*standby].paused = rig.instance(*standby).booted().is_none();
        read
    }

    /// The standby checks a new head, and gets as far as asking for the next.
    fn look(&mut self) -> usize {
        let (standby, heard) = (self.standby, self.rig.programs[self.standby].replies.len());
        self.run_standby(|rig| {
            rig.step_where(|_| false);
            let program = &rig.programs[standby];
            program.replies.len() > heard && matches!(program.events[..], [Event::Request(..)])
        })
    }

    /// Returns how many bytes the takeover read.
    fn promote(&mut self) -> Result<usize, Code> {
        let epoch = self.rig.head().epoch;
        self.rig.instance(self.standby).promote(epoch);
        let read = self.run_standby(|_| false);
        self.rig.finish_boot(self.standby).map_err(|error| error.code())?;
        assert!(self.rig.content(self.standby).unwrap() == self.acked, "it shows another state");
        Ok(read)
    }

    /// The new owner writes and loses its power, and a cold boot must find everything.
    fn assert_bootable(&mut self) {
        self.owner = self.standby;
        self.write(0, 1);
        self.rig.settle();
        self.rig.cut_power(0);
        let next = self.rig.boot(0).unwrap();
        assert!(self.rig.content(next).unwrap() == self.acked);
    }
}

fn following(rig: &Rig) -> StandbyState {
    StandbyState::Following { epoch: rig.head().epoch, owner: rig.head().owner }
}

#[test]
fn it_serves_nothing_and_leaves_the_owner_alone_until_it_is_promoted() {
    for seed in 0..100 {
        let mut pair = Pair::new(seed);
        for round in 0..20 {
            (0..pair.rig.rng.random_range(0..8)).for_each(|key| pair.write(key + round, 20));
            pair.look();
            let following = following(&pair.rig);
            assert_eq!(pair.rig.instance(pair.standby).standby_state(), following);
            assert!(pair.rig.instance(pair.standby).read(|_| panic!("it ran a body")).is_err());
        }
        pair.promote().unwrap();
        assert_eq!(pair.rig.content(pair.owner), Err(Error::Fenced));
        pair.assert_bootable();
    }
}

/// The host has the sealing key, as from a retired release, and a client's say in one value.
#[test]
fn it_opens_no_record_under_another_header_than_the_head_covers() {
    let mut pair = Pair::new(0);
    pair.write(0, 1);
    pair.look();
    let (log, genuine) = pair.rig.files(0).0.pop_first().unwrap();
    let (forged, value) = two_faced(&pair.rig, log, &genuine, "1");
    pair.rig.put(pair.owner, "1", &value).unwrap();
    pair.acked.insert("1".into(), value.into());

    let show = |pair: &mut Pair, header: &[u8]| {
        pair.rig.disks[0].visible.0.get_mut(&log).unwrap()[..header.len()].copy_from_slice(header);
    };
    show(&mut pair, &forged);
    pair.look();
    show(&mut pair, &genuine[..forged.len()]);
    assert_eq!(pair.promote(), Err(Code::Corrupt));
    assert!(pair.rig.content(pair.owner).unwrap() == pair.acked);
}

#[test]
fn a_takeover_reads_only_what_is_new_at_any_point_of_a_checkpoint() {
    for writes in (1..250).step_by(3) {
        let mut pair = Pair::large(writes.into());
        let mut followed = 0;
        for key in 0..writes {
            pair.write(key % 100, 10_000);
            followed += pair.look();
        }
        // Each write once, and each checkpoint once.
        assert!(followed < 1_100_000 + writes as usize * 22_000, "{followed} after {writes}");
        pair.write(0, 10_000);
        let read = pair.promote().unwrap();
        let is_checkpointing = pair.rig.files(0).0.len() > 2;
        assert!(read < if is_checkpointing { 1_100_000 } else { 12_000 }, "{read} after {writes}");
        pair.assert_bootable();
    }
}

#[test]
fn it_reads_a_checkpoint_before_any_record_names_it() {
    let mut pair = Pair::large(0);
    let is_piece = |event: &Event| matches!(event, Event::Sync(_, DiskOp::Append { file, offset: 1.., .. }, _) if file.kind == FileKind::Checkpoint);
    while !pair.rig.programs[pair.owner].events.iter().any(is_piece) {
        let same = String::from_utf8(pair.acked[&b"0"[..]].clone()).unwrap();
        pair.rig.start_put(pair.owner, "0", &same);
        while pair.rig.step_where(|event| !is_piece(event)) {}
    }
    assert!(pair.look() > 1_000_000);
    // The files that it replaces stay, as they do for a disk that holds them open.
    while pair.rig.step_where(|event| !matches!(event, Event::Write(_, DiskOp::Remove(_)))) {}
    assert!(pair.promote().unwrap() < 2000);
    pair.assert_bootable();
}

#[test]
fn an_ordinary_boot_beside_a_busy_owner_loads_the_volume_once() {
    let mut pair = Pair::large(0);
    (0..5).for_each(|key| pair.write(key, 10_000));
    pair.rig.settle();
    let stored: usize = pair.rig.files(0).0.values().map(Vec::len).sum();
    pair.rig.shows_the_writer = true;
    let (owner, boot) = (pair.owner, pair.rig.launch(0, Purpose::Serve));
    pair.standby = boot;
    let read = pair.run_standby(|rig| {
        (rig.programs[owner].paused, rig.programs[boot].paused) = (false, true);
        if rig.instance(owner).ended().is_none() {
            rig.put(owner, "busy", "").ok();
        }
        (rig.programs[owner].paused, rig.programs[boot].paused) = (true, false);
        false
    });
    pair.rig.finish_boot(boot).unwrap();
    assert!((stored..stored + stored / 10).contains(&read), "{read} of {stored}");
}

#[test]
fn a_promotion_for_an_earlier_epoch_spares_the_successor() {
    for steps in 0..60 {
        let mut pair = Pair::new(steps);
        pair.write(0, 20);
        pair.look();
        let (epoch, mut left) = (pair.rig.head().epoch, 0..steps);
        pair.rig.instance(pair.standby).promote(epoch);
        pair.run_standby(|rig| left.next().is_none() || rig.head().epoch != epoch);
        if pair.rig.head().epoch != epoch {
            return assert!(steps > 5);
        }
        pair.owner = pair.rig.boot(0).unwrap();
        for key in 0..20 {
            pair.write(key, 20);
            pair.look();
        }
        pair.promote().unwrap();
    }
    panic!("the successor must have come at every step of the promotion");
}

#[test]
fn one_of_several_standbys_claims_a_new_volume_and_the_others_follow_it() {
    for seed in 0..50 {
        let mut rig = Rig::new(seed);
        let standbys = [(); 3].map(|()| rig.launch(0, Purpose::Standby));
        (0..500).for_each(|_| _ = rig.step_or_tick());
        let following = following(&rig);
        let winners = Vec::from_iter(
            standbys.into_iter().filter(|&it| rig.instance(it).standby_state() != following),
        );
        assert_eq!(winners.len(), 1, "seed {seed}");
        rig.put(winners[0], "key", "value").unwrap();
    }
}

#[test]
fn it_outlasts_an_outage_and_claims_a_timeout_after_an_abandoned_fence() {
    let Pair { mut rig, standby, .. } = Pair::large(0);
    let timeout = OPTIONS.timeout.div_duration_f32(TICK) as usize;
    rig.programs[standby].paused = false;
    let wait = |rig: &mut Rig, ticks| {
        for _ in 0..ticks {
            rig.instance(standby).tick();
            rig.settle();
        }
        rig.instance(standby).booted()
    };
    rig.loss = 1.0;
    assert_eq!(wait(&mut rig, 3 * timeout), None);
    rig.loss = 0.0;
    assert_eq!(wait(&mut rig, 3 * timeout), None);
    let fenced = VolumeState::Live(Record { owner: None, ..rig.head() });
    rig.cells[0].volumes.insert(VOLUME, fenced);
    assert_eq!(wait(&mut rig, timeout - 1), None);
    assert_eq!(wait(&mut rig, 25).unwrap().unwrap().keys, 100);
}

#[test]
fn it_is_refused_and_fences_nobody_if_a_cold_boot_would_not_find_its_state() {
    type Harm = fn(&mut Files);
    let harms: [(Harm, Code); 4] = [
        (|files| files.0.clear(), Code::Missing),
        (|files| files.0.retain(|file, _| file.kind == FileKind::Log), Code::Corrupt),
        (|files| _ = files.0.values_mut().next().unwrap().pop(), Code::Corrupt),
        (|files| _ = files.0.values_mut().last().unwrap().pop(), Code::Stale),
    ];
    for (harm, code) in harms {
        let mut pair = Pair::large(0);
        (0..20).for_each(|key| pair.write(key, 10_000));
        pair.rig.settle();
        pair.look();
        harm(&mut pair.rig.disks[0].visible);
        assert_eq!(pair.promote(), Err(code));
        pair.rig.content(pair.owner).unwrap();
    }
}

#[test]
fn a_new_checkpoint_that_is_damaged_stops_a_standby_that_never_needed_it() {
    let mut pair = Pair::large(0);
    let mut kept = Files::default();
    for _ in 0..20 {
        pair.rig.start_put(pair.owner, "0", &"x".repeat(10_000));
        while pair.rig.step() {
            kept.0.extend(pair.rig.files(0).0);
        }
    }
    pair.acked.insert("0".into(), "x".repeat(10_000).into());
    pair.rig.disks[0].visible.0.values_mut().next().unwrap()[5000] ^= 1;
    let damaged = pair.rig.files(0);
    kept.0.extend(damaged.0.clone());
    pair.rig.disks[0].visible = kept;
    pair.look();
    pair.rig.disks[0].visible = damaged;
    assert_eq!(pair.promote(), Err(Code::Corrupt));
    pair.rig.content(pair.owner).unwrap();
}

/// Owners die with writes unacked, and at each look the host shows the standby what it likes.
/// Returns whether the standby took over.
fn under_a_hostile_host(seed: u64) -> bool {
    let mut pair = Pair::new(seed);
    pair.rig.options.checkpoint_after = 2000;
    let (shown, mut past) = (pair.rig.copy_disk(0), Vec::new());
    pair.rig.programs[pair.standby].disk = shown;
    for round in 0..6 {
        pair.look();
        (0..pair.rig.rng.random_range(1..4)).for_each(|key| pair.write(key, 100));
        if pair.rig.rng.random() {
            pair.rig.start_put(pair.owner, "unacked", &round.to_string());
            while pair.rig.step_where(Event::is_disk) {}
            pair.rig.programs[pair.owner].paused = true;
            pair.owner = pair.rig.boot(0).unwrap();
        }
        let mut files = pair.rig.files(0);
        past.push(files.clone());
        let rng = &mut pair.rig.rng;
        let old = past.choose(rng).unwrap().clone();
        let bytes = files.0.values_mut().choose(rng).unwrap();
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..10) {
            0 => bytes[at] ^= 1,
            1 => bytes.truncate(at),
            2 => files = old,
            3 => files.0.extend(old.0),
            _ => {}
        }
        pair.rig.disks[shown].visible = files;
    }
    pair.promote().inspect_err(|_| _ = pair.rig.content(pair.owner).unwrap()).is_ok()
}

#[test]
fn whatever_the_host_has_shown_it_a_standby_has_the_acked_state_or_is_refused() {
    let takeovers = (0..2000).filter(|&seed| under_a_hostile_host(seed)).count();
    assert!((500..1900).contains(&takeovers), "{takeovers}");
}

#[cfg(debug_assertions)]
mod planted {
    use super::under_a_hostile_host;
    use tallyguard_protocol::planted::Bug;

    #[test]
    #[should_panic = "it shows another state"]
    fn a_standby_that_trusts_its_disk_is_caught() {
        Bug::StandbyTrustsItsDisk
            .plant(|| (0..100).for_each(|seed| _ = under_a_hostile_host(seed)));
    }

    #[test]
    #[should_panic = "it shows another state"]
    fn a_standby_that_applies_unacked_records_is_caught() {
        Bug::StandbyAppliesUnackedRecords
            .plant(|| (0..100).for_each(|seed| _ = under_a_hostile_host(seed)));
    }
}

#[test]
fn it_looks_between_ticks_only_while_the_owner_writes_much() {
    let mut pair = Pair::new(0);
    let standby = pair.standby;
    let looks_early = |pair: &mut Pair| {
        pair.look();
        pair.run_standby(|rig| rig.programs[standby].events.is_empty() && !rig.step());
        pair.rig.instance(standby).keep_up();
        pair.rig.programs[standby].paused = false;
        pair.rig.step_where(|_| false);
        pair.rig.programs[standby].paused = true;
        matches!(pair.rig.programs[standby].events[..], [Event::Request(..)])
    };
    pair.write(0, 10_000);
    assert!(!looks_early(&mut pair));
    (0..100).for_each(|key| pair.write(key, 10_000));
    assert!(looks_early(&mut pair));
    (0..10).for_each(|_| _ = pair.look());
    assert!(!looks_early(&mut pair));
    pair.promote().unwrap();
}

#[test]
fn the_end_of_a_fenced_owner_leaves_its_timeout_to_the_launch_that_fenced() {
    let mut pair = Pair::large(0);
    (0..2).for_each(|_| _ = pair.look());
    let (head, standby) = (pair.rig.head(), pair.standby);
    pair.rig.cells[0].volumes.insert(VOLUME, VolumeState::Live(Record { owner: None, ..head }));
    pair.rig.instance(standby).promote(head.epoch);
    pair.rig.programs[standby].paused = false;
    for _ in 1..OPTIONS.timeout.div_duration_f32(TICK) as usize {
        pair.rig.instance(standby).tick();
        pair.rig.settle();
    }
    assert_eq!(pair.rig.instance(standby).booted(), None);
    pair.run_standby(|_| false);
    assert_eq!(pair.rig.finish_boot(standby).unwrap().keys, 100);
}
