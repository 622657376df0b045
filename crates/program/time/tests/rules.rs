//! The rules on a mesh in memory, with time servers whose clock the test moves.

use std::io::Write;
use std::net::UdpSocket;
use std::process::Command;
use std::time::{Duration, Instant};
use tallyguard_adversary::net::{TimeRelay, TimeTrick};
use tallyguard_sdk::protocol::Secret;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Error, Options, Volume};
use tallyguard_time::{
    Clock, Guessed, LimitError, Lockout, SlidingLimit, TimeServers, TimeSigner, Timer, TimerState,
};

const HOUR: Duration = Duration::from_secs(3600);
/// What the servers' radius adds to a wait, at its start and at its end.
const SLACK: u64 = 2 * TimeSigner::RADIUS as u64;
const HANG: Duration = Duration::from_secs(120);

struct Rig {
    mesh: MemoryMesh,
    disk: MemoryDisk,
    relay: TimeRelay,
}

impl Rig {
    fn new() -> Self {
        Self {
            mesh: MemoryMesh::new(0),
            disk: MemoryDisk::default(),
            relay: TimeRelay::open().unwrap(),
        }
    }

    fn launch(&self) -> (Volume, Clock) {
        let options = Options { timeout: HANG, ..Options::default() };
        let volume =
            Volume::open(self.mesh.launch("v"), self.disk.clone(), self.mesh.link(), options);
        let volume = pollster::block_on(volume).unwrap();
        let servers = TimeServers::new(&self.relay.keys(), None, &self.relay.address().to_string());
        let clock = Clock::start(servers.unwrap(), &volume).unwrap();
        (volume, clock)
    }

    /// Asserts that for as long as it takes the clock to hear the time twice.
    fn stays(&self, mut is_refused: impl FnMut() -> bool) {
        let queries = self.relay.queries();
        until(|| {
            assert!(is_refused());
            self.relay.queries() >= queries + 3
        });
    }
}

#[track_caller]
fn until(mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < HANG);
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn wait_for_stamp(volume: &Volume, after: u64) -> u64 {
    let counter = || volume.transact(|_| Ok::<_, Error>(())).wait().unwrap().counter;
    until(|| counter() > after);
    counter()
}

fn is_limited<T>(result: Result<T, LimitError>) -> bool {
    result.is_err_and(|error| matches!(error, LimitError::Limited { .. }))
}

#[test]
fn a_lockout_ends_neither_early_nor_late_across_a_restart() {
    let rig = Rig::new();
    let (volume, clock) = rig.launch();
    let lockout = Lockout::new(&clock, "pins", 2, HOUR).unwrap();
    assert_eq!(lockout.attempt_blocking("a", || false), Ok(Guessed::Wrong { remaining: 1 }));
    wait_for_stamp(&volume, lockout.charge("a").wait().unwrap().counter);
    assert_eq!(lockout.attempt_blocking("b", || true), Ok(Guessed::Right));

    rig.relay.advance(HOUR.as_secs() + SLACK - 1);
    let lockout = Lockout::new(&rig.launch().1, "pins", 2, HOUR).unwrap();
    rig.stays(|| is_limited(lockout.attempt_blocking("a", || panic!("it is locked"))));
    rig.relay.advance(1);
    until(|| lockout.attempt_blocking("a", || false) == Ok(Guessed::Wrong { remaining: 1 }));
    assert_eq!(lockout.attempt_blocking("a", || true), Ok(Guessed::Right));
    assert_eq!(lockout.charge("a").wait().unwrap().value, 1);
}

#[test]
fn each_spend_is_given_back_a_window_after_it_was_made() {
    let rig = Rig::new();
    let (volume, clock) = rig.launch();
    let limit = SlidingLimit::new(&clock, "money", 10, HOUR).unwrap();
    let spend = |amount| limit.spend("a", amount).wait();
    for amount in [3, 6] {
        wait_for_stamp(&volume, spend(amount).unwrap().counter);
        rig.relay.advance(1000);
    }
    assert!(is_limited(spend(2)));
    assert!(matches!(spend(11), Err(LimitError::Volume(Error::BadRequest(_)))));

    rig.relay.advance(HOUR.as_secs() + SLACK - 2000);
    until(|| spend(4).is_ok());
    rig.stays(|| is_limited(spend(1)));
    rig.relay.advance(1000);
    until(|| spend(6).is_ok());
    assert!(is_limited(spend(1)));
}

#[test]
fn a_wait_runs_from_the_ack_however_long_the_host_holds_the_write() {
    let rig = Rig::new();
    let limit = SlidingLimit::new(&rig.launch().1, "money", 1, HOUR).unwrap();
    let silent_mesh = rig.mesh.cell();
    let held = limit.spend("a", 1);
    std::thread::sleep(Duration::from_secs(1));
    rig.relay.advance(2 * HOUR.as_secs());
    drop(silent_mesh);
    held.wait().unwrap();
    rig.stays(|| is_limited(limit.spend("a", 1).wait()));
}

#[test]
fn one_liar_cannot_lock_an_account_for_ever() {
    let rig = Rig::new();
    let (volume, clock) = rig.launch();
    let lockout = Lockout::new(&clock, "pins", 1, HOUR).unwrap();
    rig.relay.play(TimeTrick::Lie { by: i64::MAX, honest: 1 });
    let locked_at = lockout.charge("a").wait().unwrap().counter;
    let stamped_at = wait_for_stamp(&volume, locked_at);
    rig.relay.play(TimeTrick::None);
    assert!(is_limited(lockout.charge("a").wait()));
    wait_for_stamp(&volume, stamped_at);
    rig.relay.advance(HOUR.as_secs() + SLACK);
    until(|| lockout.charge("a").wait().is_ok());
}

#[test]
fn a_later_launch_stamps_what_an_earlier_one_could_not_without_being_asked() {
    let rig = Rig::new();
    rig.relay.play(TimeTrick::Hold);
    let (volume, clock) = rig.launch();
    let timer = Timer::new(&clock, "deletion", HOUR).unwrap();
    volume.transact(|tx| timer.start(tx, "a")).wait().unwrap();

    let (volume, clock) = rig.launch();
    let timer = Timer::new(&clock, "deletion", HOUR).unwrap();
    rig.relay.play(TimeTrick::None);
    wait_for_stamp(&volume, volume.epoch());
    rig.relay.advance(HOUR.as_secs() + SLACK);
    until(|| volume.read(|view| timer.state(view, "a")).wait() == Ok(Ok(TimerState::Over)));
}

#[test]
fn a_launch_knows_at_once_that_a_wait_has_ended() {
    let rig = Rig::new();
    let rules = |clock| {
        let lockout = Lockout::new(&clock, "pins", 1, HOUR).unwrap();
        (lockout, SlidingLimit::new(&clock, "money", 5, HOUR).unwrap())
    };
    let (volume, clock) = rig.launch();
    let (lockout, limit) = rules(clock);
    wait_for_stamp(&volume, lockout.charge("a").wait().unwrap().counter);
    wait_for_stamp(&volume, limit.spend("a", 4).wait().unwrap().counter);

    rig.relay.advance(2 * HOUR.as_secs());
    let (lockout, limit) = rules(rig.launch().1);
    let (guess, spend) = (lockout.charge("a"), limit.spend("a", 1));
    assert_eq!((guess.wait().unwrap().value, spend.wait().unwrap().value), (0, 4));
}

#[test]
fn a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too() {
    let rig = Rig::new();
    let limit = |clock: &Clock, name| SlidingLimit::new(clock, name, 5, HOUR).unwrap();
    rig.relay.play(TimeTrick::Hold);
    let (_, clock) = rig.launch();
    for name in ["first", "second"] {
        limit(&clock, name).spend("a", 5).wait().unwrap();
    }
    let (_, clock) = rig.launch();
    rig.relay.play(TimeTrick::None);
    let _rules = ["first", "second"].map(|name| limit(&clock, name));

    let (_, clock) = rig.launch();
    let _first = limit(&clock, "first");
    rig.relay.advance(2 * HOUR.as_secs());
    assert_eq!(limit(&clock, "second").spend("a", 1).wait().unwrap().value, 4);
}

#[test]
fn a_slow_clock_is_outvoted_by_a_far_server() {
    const NOW: u64 = 1_800_000_000;
    let serve = |(time, delay)| {
        let (socket, signer) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), TimeSigner::new(&Secret::random()));
        let found = (signer.key(), socket.local_addr().unwrap().to_string());
        std::thread::spawn(move || serve_the_time(&socket, &signer, (time, delay)));
        found
    };
    let (keys, addresses): (Vec<_>, Vec<_>) =
        [(NOW - 3600, 0), (NOW, 0), (NOW, 400)].map(serve).into_iter().unzip();
    let servers = TimeServers::new(&keys, None, &addresses.join(",")).unwrap();
    // A crowded machine may miss a query's deadline.
    assert!((0..20).any(|_| servers.query().is_ok_and(|it| it.lower + SLACK >= NOW)));
}

/// It runs itself again in a network of its own.
#[test]
fn a_server_is_reached_over_ipv4_though_the_hosts_sockets_are_for_ipv6_only() {
    const NAME: &str = "a_server_is_reached_over_ipv4_though_the_hosts_sockets_are_for_ipv6_only";
    const SET_UP: &str = "ip link set lo up && echo 1 > /proc/sys/net/ipv6/bindv6only";
    if std::env::var_os("OWN_NETWORK").is_none() {
        let succeeds = |script: &str| {
            let mut unshare = Command::new("unshare");
            unshare.args(["-Urn", "sh", "-c", script]).arg(std::env::current_exe().unwrap());
            unshare.env("OWN_NETWORK", "1").status().is_ok_and(|it| it.success())
        };
        if !succeeds(SET_UP) {
            let note = b"SKIPPED a test of bindv6only: it needs IPv6, `ip` and `unshare -Urn`\n";
            return std::io::stderr().write_all(note).unwrap();
        }
        return assert!(succeeds(&format!(r#"{SET_UP} && exec "$0" --exact {NAME}"#)));
    }
    let (socket, signer) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), TimeSigner::new(&Secret::random()));
    let addresses = format!("{},[::1]:5319", socket.local_addr().unwrap());
    let servers = TimeServers::new(&[signer.key()], None, &addresses).unwrap();
    std::thread::spawn(move || serve_the_time(&socket, &signer, (1_800_000_000, 0)));
    assert!((0..20).any(|_| servers.query().is_ok()));
}

fn serve_the_time(socket: &UdpSocket, signer: &TimeSigner, (time, delay): (u64, u64)) {
    let mut request = [0; 2048];
    while let Ok((length, client)) = socket.recv_from(&mut request) {
        std::thread::sleep(Duration::from_millis(delay));
        socket.send_to(&signer.answer(&request[..length], time).unwrap(), client).unwrap();
    }
}
