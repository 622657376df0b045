use super::*;
use pollster::block_on;
use std::pin::Pin;
use std::task::{Context, Waker};
use tallyguard_adversary::net::{TimeRelay, TimeTrick};
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, Completion, Disk, DiskOp, FileName, Options, SpillLimits};
use tallyguard_time::{Clock, TimeServers};

fn account(attempts: u32, remaining: u32) -> Account {
    Account { pin: hash("1234"), secret: "s".into(), attempts, remaining }
}

fn enrolled(mesh: &MemoryMesh, disk: &MemoryDisk, timeout: Duration) -> PinLimiter {
    // A volume that never spills is full at an exact size.
    let options = Options { timeout, spills: SpillLimits::NEVER, ..Options::default() };
    let volume = Volume::open(mesh.launch("pins"), disk.clone(), mesh.link(), options);
    let volume = block_on(volume).unwrap();
    volume.transact(|tx| account(3, 3).save(tx, "a")).wait().unwrap();
    PinLimiter::new(volume, None)
}

#[test]
fn a_right_guess_on_the_last_attempt_is_saved_by_its_charge_alone() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    for (pin, next) in [("1234", "right"), ("0", "locked")] {
        let limiter = enrolled(&mesh, &disk, Duration::from_secs(60));
        limiter.volume.transact(|tx| account(3, 1).save(tx, "a")).wait().unwrap();
        let counter = || limiter.volume.transact(|_| Ok::<_, Error>(())).wait().unwrap().counter;
        let before = counter();
        block_on(limiter.guess("a", pin)).unwrap();
        assert_eq!(counter(), before + 1);
        let volume = mesh.open("pins", &disk).unwrap().pipelined().clone();
        let limiter = Arc::new(PinLimiter::new(volume, None));
        let asked = limiter.answer(Request::Remaining { account: "a".into() });
        assert_eq!(block_on(asked.fields).unwrap()["remaining"], if pin == "0" { 0 } else { 3 });
        assert_eq!(block_on(limiter.guess("a", "1234")).unwrap()["verdict"], next);
    }
}

#[test]
fn an_outage_costs_one_attempt_however_often_the_guess_is_repeated() {
    // A right guess that lands restores the budget, though nobody hears its verdict.
    for (repeated, remaining) in [("0000", 1), ("1234", 2)] {
        let mesh = MemoryMesh::new(0);
        let limiter = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(2));
        let ask = |pin| block_on(limiter.guess("a", pin));
        let silent_mesh = mesh.cell();
        assert_eq!([(); 3].map(|()| ask(repeated).unwrap_err().in_doubt()), [true, false, false]);
        drop(silent_mesh);
        assert_eq!(ask("0000").unwrap(), json!({"verdict": "wrong", "remaining": remaining}));
        assert_eq!(ask("1234").unwrap()["verdict"], "right");
    }
}

#[test]
fn a_guess_takes_one_write_and_the_next_launch_finds_the_budget_that_it_reported() {
    for rights in 0..32 {
        let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
        let mut limiter = Arc::new(enrolled(&mesh, &disk, Duration::from_secs(60)));
        limiter.volume.transact(|tx| account(9, 9).save(tx, "a")).wait().unwrap();
        let mut left = 9;
        for is_right in [0, 1, 2, 3, 4].map(|bit| rights >> bit & 1 == 1) {
            let counter =
                || limiter.volume.transact(|_| Ok::<_, Error>(())).wait().unwrap().counter;
            let (before, pin) = (counter(), if is_right { "1234" } else { "0" });
            left = if is_right { 9 } else { left - 1 };
            assert_eq!(block_on(limiter.guess("a", pin)).unwrap()["remaining"], left);
            assert_eq!(counter(), before + 1);
            let volume = mesh.open("pins", &disk).unwrap();
            limiter = Arc::new(PinLimiter::new(volume.pipelined().clone(), None));
            let asked = limiter.answer(Request::Remaining { account: "a".into() });
            assert_eq!(block_on(asked.fields).unwrap()["remaining"], left);
        }
    }
}

#[test]
fn only_the_last_charge_keeps_its_guesses_and_no_old_verdict_refills_an_account() {
    let mesh = MemoryMesh::new(0);
    let limiter = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(60));
    limiter.volume.transact(|tx| account(9, 9).save(tx, "b")).wait().unwrap();
    let stored = |name| limiter.volume.get(format!("account/{name}")).wait().unwrap().unwrap();
    let record =
        |version, rest: &[u8]| [&[version, 32], &hash("1234").0[..], b"\x01s", rest].concat();
    for (pins, a, b) in [(&["0", "1234"][..], 3, 8), (&["0"], 2, 7), (&["0", "0"], 0, 6)] {
        pins.iter().for_each(|pin| drop(block_on(limiter.guess("a", pin)).unwrap()));
        block_on(limiter.guess("b", "0")).unwrap();
        assert_eq!(stored("a"), record(1, &[3, a]));
        assert_eq!(stored("b"), record(2, &[&[9, b, 1, 32], &hash("0").0[..]].concat()));
    }
}

#[test]
fn a_stored_guess_is_not_judged_until_the_mesh_has_confirmed_it() {
    let mesh = MemoryMesh::new(0);
    let limiter = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(2));
    let _silent_mesh = mesh.cell();
    // This way in does not note the doubt, so the second guess gets as far as the record.
    let ask = |pin| block_on(limiter.verdicts("a", &mut vec![hash(pin)])).unwrap_err().in_doubt();
    assert_eq!([ask("1234"), ask("0")], [true, false]);
    assert!(lock(&limiter.judged).is_empty());
}

#[test]
fn guesses_that_share_a_charge_get_the_answers_that_they_would_one_by_one() {
    let mesh = MemoryMesh::new(0);
    let limiter = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(60));
    for (rights, remaining) in (0..32).flat_map(|it| [(it, 1), (it, 3), (it, 20), (it, 100)]) {
        let pins = [0, 1, 2, 3, 4].map(|bit| if rights >> bit & 1 == 1 { "1234" } else { "0" });
        let [one, other] = ["alone", "together"].map(|it| format!("{it} {rights} {remaining}"));
        for name in [&one, &other] {
            limiter.volume.transact(|tx| account(100, remaining).save(tx, name)).wait().unwrap();
        }
        let mut together = Vec::new();
        while together.len() < pins.len() {
            let waiting = pins.map(hash)[together.len()..].to_vec();
            let answers = block_on(limiter.charge_and_judge(&other, waiting));
            assert!(!together.is_empty() || answers.len() as u32 == remaining.div_ceil(16).min(5));
            together.extend(answers);
        }
        assert_eq!(together, pins.map(|pin| block_on(limiter.guess(&one, pin))));
        let [alone, together] = [&one, &other].map(|it| block_on(limiter.guess(it, "0")));
        assert_eq!(alone, together);
    }
}

fn with_a_lockout(volume: Volume, relay: &TimeRelay) -> PinLimiter {
    let servers = TimeServers::new(&relay.keys(), None, &relay.address().to_string()).unwrap();
    let clock = Clock::start(servers, &volume).unwrap();
    PinLimiter::new(volume, Some(Timer::new(&clock, "lock", Duration::from_secs(3600)).unwrap()))
}

#[test]
fn the_write_that_spends_the_last_attempt_starts_the_lockout() {
    let mesh = MemoryMesh::new(0);
    let volume = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(120)).volume;
    let relay = TimeRelay::open().unwrap();
    relay.play(TimeTrick::Hold);
    let limiter = with_a_lockout(volume.clone(), &relay);
    let counter = || volume.transact(|_| Ok::<_, Error>(())).wait().unwrap().counter;
    let (before, ask) = (counter(), |()| block_on(limiter.guess("a", "0")).unwrap());
    let [.., locked] = [(); 4].map(ask);
    assert_eq!((counter() - before, locked["retry_after_s"].is_u64()), (3, true));
}

#[test]
fn a_right_last_guess_leaves_no_lockout_behind() {
    let mesh = MemoryMesh::new(0);
    let volume = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(120)).volume;
    volume.transact(|tx| account(9, 9).save(tx, "b")).wait().unwrap();
    let relay = TimeRelay::open().unwrap();
    relay.play(TimeTrick::Hold);
    let limiter = with_a_lockout(volume.clone(), &relay);
    let ask = |name, pin| block_on(limiter.guess(name, pin)).unwrap()["remaining"].clone();
    assert_eq!(["0", "0", "1234"].map(|pin| ask("a", pin)), [2, 1, 3]);
    ask("b", "0");
    let timer = volume.read(|view| limiter.lockout.as_ref().unwrap().state(view, "a"));
    assert_eq!(timer.wait().unwrap(), Ok(TimerState::Unset));
}

#[test]
fn nor_does_it_for_a_lock_by_a_launch_with_no_lockout() {
    let mesh = MemoryMesh::new(0);
    let volume = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(120)).volume;
    let relay = TimeRelay::open().unwrap();
    relay.play(TimeTrick::Hold);
    let (timed, plain) =
        (with_a_lockout(volume.clone(), &relay), PinLimiter::new(volume.clone(), None));
    for (limiter, last) in [(&timed, "1234"), (&plain, "0")] {
        ["0", "0", last].iter().for_each(|pin| drop(block_on(limiter.guess("a", pin)).unwrap()));
    }
    let timer = volume.read(|view| timed.lockout.as_ref().unwrap().state(view, "a"));
    assert_eq!(timer.wait().unwrap(), Ok(TimerState::Unset));
}

#[test]
fn a_full_volume_spends_no_attempt_and_still_ends_a_lockout_in_time() {
    let mesh = MemoryMesh::new(0);
    let volume = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(120)).volume;
    for (name, remaining) in [("last", 1), ("locked", 0)] {
        volume.transact(|tx| account(3, remaining).save(tx, name)).wait().unwrap();
    }
    let mut keys = (0u32..).map(u32::to_be_bytes);
    for size in (0..=20).rev().map(|bits| 1 << bits) {
        while volume.put(keys.next().unwrap(), vec![0; size]).wait().is_ok() {}
    }
    let relay = TimeRelay::open().unwrap();
    let limiter = with_a_lockout(volume.clone(), &relay);
    let ask = |name| block_on(limiter.guess(name, "1234"));
    let refusal = ask("last").unwrap_err();
    assert_eq!((refusal.code(), refusal.in_doubt()), (Code::TooLarge, false));
    let is_locked = || {
        std::thread::sleep(Duration::from_millis(10));
        ask("locked").is_ok_and(|answer| answer["verdict"] == "locked")
    };
    let assert_a_whole_lockout = || {
        let queries = relay.queries();
        assert!((0..12_000).take_while(|_| is_locked()).any(|_| relay.queries() > queries + 2));
        assert!((0..12_000).inspect(|_| relay.advance(3600)).any(|_| !is_locked()));
    };
    assert_a_whole_lockout();
    // That guess was refused, and has not begun the wait again.
    assert_eq!(ask("locked").unwrap_err().code(), Code::TooLarge);
    volume.delete(0u32.to_be_bytes()).wait().unwrap();
    assert_eq!(["last", "locked"].map(|name| ask(name).unwrap()["verdict"].clone()), ["right"; 2]);
    // The first wait was only in memory, and is over. It must not end the next one.
    let wrong = |()| block_on(limiter.guess("locked", "0")).unwrap()["remaining"].clone();
    assert_eq!([(); 3].map(wrong), [2, 1, 0]);
    assert_a_whole_lockout();
    assert_eq!(ask("locked").unwrap()["verdict"], "right");
}

#[test]
fn a_record_of_release_0_7_is_read_though_its_count_is_padded() {
    let padded = [&[32], &hash("1234").0[..], b"\x01s", &[0x80, 1], &[0x85, 0]].concat();
    let (read, rest): (Account, _) = postcard::take_from_bytes(&padded).unwrap();
    assert_eq!((read.attempts, read.remaining, rest.len()), (128, 5, 0));
}

#[test]
fn a_deleted_account_is_not_saved_again_by_the_verdict_on_an_earlier_guess() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let limiter = enrolled(&mesh, &disk, Duration::from_secs(60));
    limiter.volume.transact(|tx| account(9, 9).save(tx, "b")).wait().unwrap();
    // The deletion comes while the guess waits for the ack of its charge, and another guess behind it.
    let silent_mesh = mesh.cell();
    let mut calls: [Pin<Box<dyn Future<Output = _>>>; 3] = [
        Box::pin(limiter.guess("a", "1234")),
        Box::pin(limiter.delete("a")),
        Box::pin(limiter.guess("a", "1234")),
    ];
    for call in &mut calls {
        assert!(call.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }
    drop(silent_mesh);
    let [guessed, deleted, too_late] = calls.map(block_on);
    assert_eq!(guessed.unwrap()["verdict"], "right");
    assert_eq!(deleted, Ok(json!({"deleted": true})));
    assert_eq!(too_late.unwrap_err().code(), Code::BadRequest);
    // This charge stores every verdict that is still in memory.
    block_on(limiter.guess("b", "0")).unwrap();
    assert_eq!(mesh.open("pins", &disk).unwrap().get("account/a"), Ok(None));
}

/// It notes which blocks are read, as a host can.
struct WatchedDisk(MemoryDisk, Arc<Mutex<Vec<Hash>>>);

impl Disk for WatchedDisk {
    fn submit(&self, op: DiskOp, done: Completion) {
        self.0.submit(op, done);
    }

    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> std::io::Result<Vec<u8>> {
        if std::thread::current().name() != Some("volume-merge") {
            lock(&self.1).push(hash);
        }
        self.0.read_block(file, offset, length, hash)
    }
}

#[test]
fn until_its_charge_is_acked_a_right_guess_reads_the_same_blocks_as_a_wrong_one() {
    let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
    let open = |disk, table_bytes| {
        let (timeout, spills) = (Duration::from_secs(600), SpillLimits::scaled_to(table_bytes));
        let options = Options { timeout, spills, ..Options::default() };
        block_on(Volume::open(mesh.launch("pins"), disk, mesh.link(), options)).unwrap()
    };
    let first = open(WatchedDisk(disk.clone(), Arc::default()), 8 << 10);
    for name in 0..600 {
        first.transact(|tx| account(9, 9).save(tx, &name.to_string())).wait().unwrap();
    }
    first.close().wait().unwrap();
    let head = mesh.cell().volumes.clone();
    let [right, wrong] = ["1234", "0000"].map(|pin| {
        let reads = Arc::default();
        mesh.cell().volumes = head.clone();
        let volume = open(WatchedDisk(disk.snapshot(), Arc::clone(&reads)), 1 << 20);
        let limiter = Arc::new(PinLimiter::new(volume, None));
        let silent_mesh = mesh.cell();
        let request = Request::Guess { account: "7".into(), pin: pin.into() };
        limiter.volume.prefetch(request.key()).wait();
        let mut answer = limiter.answer(request).fields;
        assert!(answer.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        let reads = lock(&reads).clone();
        drop(silent_mesh);
        assert_eq!(block_on(answer).unwrap()["verdict"] == "right", pin == "1234");
        limiter.volume.clone().close().wait().unwrap();
        reads
    });
    assert!(!right.is_empty() && right == wrong);
}
