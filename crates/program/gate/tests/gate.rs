//! A gate and a proxy on real sockets. The test plays the program, and the mesh is in memory.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;
use tallyguard_channel::{ChannelError, ProgramChannel, TlsIdentity, Trust};
use tallyguard_files::{CommitPace, FileSystem};
use tallyguard_gate::{GateClient, ProgramOutput, ReplyGate};
use tallyguard_sdk::Error;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tokio::runtime::Runtime;

const PORT: u16 = 6379;
const OPEN_FILES: u64 = 1024;
/// A gate that leaks would seldom take longer to. A sound one is silent for any time.
const SILENCE: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(120);

struct Site {
    mesh: MemoryMesh,
    disk: MemoryDisk,
    files: Arc<FileSystem>,
    output: Arc<ProgramOutput>,
    program: TcpListener,
    gate: String,
    key: TlsIdentity,
    runtime: Runtime,
}

fn listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

/// Nothing is committed unless somebody waits for it.
fn boot(mesh: &MemoryMesh, disk: &MemoryDisk) -> (tallyguard_sdk::Volume, Arc<FileSystem>) {
    let volume = mesh.open("files", disk).unwrap().pipelined().clone();
    let pace = CommitPace { interval: Duration::MAX, ..CommitPace::default() };
    (volume.clone(), FileSystem::open(volume, pace).unwrap().into())
}

/// The gate of a launch on `disk`, whose program listens on `program`.
fn launch(
    (mesh, disk): (&MemoryMesh, &MemoryDisk),
    key: &TlsIdentity,
    program: &TcpListener,
    open_files: u64,
) -> (Arc<ReplyGate>, Arc<FileSystem>, Arc<ProgramOutput>) {
    let ((volume, files), inside) = (boot(mesh, disk), program.local_addr().unwrap());
    let output = Arc::new(ProgramOutput::open(files.clone()));
    let channel = ProgramChannel::new(&volume, "").unwrap();
    let ports = (&[PORT][..], Box::new(move |_| TcpStream::connect(inside)) as _);
    let callers = vec![key.pin()];
    let gate = ReplyGate::new(channel, files.acks(), callers, ports, output.clone(), open_files);
    (gate, files, output)
}

impl Site {
    fn new() -> Self {
        Self::with_open_files(OPEN_FILES)
    }

    fn with_open_files(limit: u64) -> Self {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        let (program, outside, runtime) = (listener(), listener(), Runtime::new().unwrap());
        let (key, address) = (TlsIdentity::generate(&[]).unwrap(), outside.local_addr().unwrap());
        let (gate, files, output) = launch((&mesh, &disk), &key, &program, limit);
        runtime.spawn(gate.serve(outside));
        Self { mesh, disk, files, output, program, gate: address.to_string(), key, runtime }
    }

    /// Returns where the successor's program listens. Its files must be kept.
    fn take_over(&self, outside: TcpListener) -> (TcpListener, Arc<FileSystem>) {
        let (disk, program) = (self.disk.snapshot(), listener());
        let (gate, files, _) = launch((&self.mesh, &disk), &self.key, &program, OPEN_FILES);
        self.runtime.spawn(gate.serve(outside));
        (program, files)
    }

    fn client(&self, gate: &str, key: &TlsIdentity, volume: &str) -> Arc<GateClient> {
        self.client_of(&[gate], key, volume)
    }

    fn client_of(&self, gates: &[&str], key: &TlsIdentity, volume: &str) -> Arc<GateClient> {
        let mut trust = Trust::in_any_program(self.mesh.testbed.authority.clone());
        trust.volume = Some(volume.into());
        let gates = gates.iter().map(|&it| it.into()).collect();
        GateClient::new(gates, Box::new(move || Ok(trust.clone())), key.clone(), PATIENCE)
    }

    /// Returns where it listens. It fails the test if it drops a connection.
    fn proxy(&self, gates: &[&str]) -> SocketAddr {
        let (proxy, client) = (listener(), self.client_of(gates, &self.key, "files"));
        let address = proxy.local_addr().unwrap();
        self.runtime.spawn(client.forward(proxy, PORT, |why| panic!("{why}")));
        address
    }

    /// The client's end and the program's.
    fn connect_through(&self, gate: &str) -> (TcpStream, TcpStream) {
        let mut near = TcpStream::connect(self.proxy(&[gate])).unwrap();
        let mut far = self.program.accept().unwrap().0;
        near.write_all(b"?").unwrap();
        assert_eq!(next(&mut far, PATIENCE), Ok(Some(b'?')));
        (near, far)
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        self.connect_through(&self.gate)
    }
}

/// None at an orderly end.
fn next(from: &mut TcpStream, within: Duration) -> Result<Option<u8>, ErrorKind> {
    let mut byte = [0];
    from.set_read_timeout(Some(within)).unwrap();
    from.read(&mut byte).map(|length| (length > 0).then_some(byte[0])).map_err(|why| why.kind())
}

/// Closing a socket with bytes unread resets it.
fn reset(near: &mut TcpStream, far: TcpStream) {
    near.write_all(b"unread").unwrap();
    far.peek(&mut [0]).unwrap();
}

#[test]
fn a_reply_a_close_and_a_reset_each_wait_for_a_later_round() {
    let site = Site::new();
    let [mut replied, mut closed, mut broken] = [(); 3].map(|()| site.connect());
    let outage = site.mesh.cell();
    replied.1.write_all(b"!").unwrap();
    closed.1.shutdown(Shutdown::Write).unwrap();
    reset(&mut broken.0, broken.1);
    for near in [&mut replied.0, &mut closed.0, &mut broken.0] {
        // Nor does the client learn anything by sending more.
        near.write_all(&[0; 1000]).unwrap();
        assert_eq!(next(near, SILENCE), Err(ErrorKind::WouldBlock));
    }
    drop(outage);
    assert_eq!(next(&mut replied.0, PATIENCE), Ok(Some(b'!')));
    assert_eq!(next(&mut closed.0, PATIENCE), Ok(None));
    assert_ne!(next(&mut broken.0, PATIENCE), Err(ErrorKind::WouldBlock));
}

#[test]
fn a_change_that_was_never_synced_is_saved_before_the_next_reply_is_seen() {
    let site = Site::new();
    let (mut near, mut far) = site.connect();
    site.files.set_record("attempts", vec![1]).unwrap();
    far.write_all(b"!").unwrap();
    assert_eq!(next(&mut near, PATIENCE), Ok(Some(b'!')));
    assert_eq!(boot(&site.mesh, &site.disk).1.record("attempts").unwrap(), [1]);
}

#[test]
fn a_fenced_program_says_nothing_though_it_has_nothing_to_write() {
    let site = Site::new();
    let (mut near, mut far) = site.connect();
    site.files.acks().wait().unwrap();
    let _successor = boot(&site.mesh, &site.disk.snapshot());
    far.write_all(b"stale").unwrap();
    drop(far);
    assert_eq!(next(&mut near, SILENCE), Err(ErrorKind::WouldBlock));
    assert_eq!(site.files.acks().ended(), Error::Fenced);
    assert_eq!(next(&mut near, SILENCE), Err(ErrorKind::WouldBlock));
}

#[test]
fn much_data_passes_whole_and_in_order() {
    let site = Site::new();
    let (mut near, far) = site.connect();
    let sent = Vec::from_iter((0..1_u32 << 20).flat_map(u32::to_le_bytes));
    let (mut sender, mut echoed) = (near.try_clone().unwrap(), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(move || std::io::copy(&mut &far, &mut &far).unwrap());
        scope.spawn(|| {
            sender.write_all(&sent).and_then(|()| sender.shutdown(Shutdown::Write)).unwrap()
        });
        near.read_to_end(&mut echoed).unwrap();
    });
    assert!(echoed == sent);
}

#[test]
fn a_stream_that_a_host_cuts_looks_complete_to_neither_end() {
    let (site, middle) = (Site::new(), listener());
    let (address, gate) = (middle.local_addr().unwrap().to_string(), site.gate.clone());
    // The first connection fetches the quote.
    let relay = std::thread::spawn(move || {
        [(); 2].map(|()| {
            let ends =
                [middle.accept().unwrap().0, TcpStream::connect(&gate).unwrap()].map(Arc::new);
            for (from, to) in [(0, 1), (1, 0)].map(|(a, b)| (ends[a].clone(), ends[b].clone())) {
                std::thread::spawn(move || std::io::copy(&mut &*from, &mut &*to));
            }
            ends
        })
    });
    let (mut near, mut far) = site.connect_through(&address);
    relay.join().unwrap()[1].iter().for_each(|end| end.shutdown(Shutdown::Write).unwrap());
    assert_eq!(next(&mut near, PATIENCE), Err(ErrorKind::ConnectionReset));
    assert_eq!(next(&mut far, PATIENCE), Err(ErrorKind::ConnectionReset));
}

#[test]
fn an_unknown_key_a_closed_port_and_another_volume_never_reach_the_program() {
    let (site, stranger) = (Site::new(), TlsIdentity::generate(&[]).unwrap());
    let refusal = |key, volume, port| {
        site.runtime.block_on(site.client(&site.gate, key, volume).check(port)).unwrap_err()
    };
    assert!(refusal(&stranger, "files", PORT).to_string().contains("names no caller"));
    assert!(refusal(&site.key, "files", 22).to_string().contains("does not publish port 22"));
    assert!(matches!(refusal(&site.key, "other", PORT), ChannelError::Untrusted(_)));
    let reader = site.client(&site.gate, &stranger, "files");
    let refusal = site.runtime.block_on(reader.follow_output(Vec::new())).unwrap_err();
    assert!(refusal.to_string().contains("names no caller"));
    site.program.set_nonblocking(true).unwrap();
    assert_eq!(site.program.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn the_end_of_the_output_is_kept_and_is_saved_before_it_is_read() {
    let (site, mut read) = (Site::new(), Vec::new());
    site.output.append(&vec![b'.'; 100_000]).unwrap();
    site.output.append(b"last words").unwrap();
    site.output.complete();
    let reader = site.client(&site.gate, &site.key, "files");
    site.runtime.block_on(reader.follow_output(&mut read)).unwrap();
    let kept = boot(&site.mesh, &site.disk).1.record("output").unwrap();
    assert!(kept.len() == 32 << 10 && kept.ends_with(b"last words"));
    assert!(read == [b"\n[some output is left out]\n", &kept[..]].concat());
}

/// The old gate still accepts, as on a host that is cut off from the mesh alone.
#[test]
fn a_proxy_leaves_a_silent_owner_for_its_successor_on_another_host() {
    let site = Site::new();
    let _context = site.runtime.enter();
    let standby = tokio::net::TcpSocket::new_v4().unwrap();
    standby.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = site.proxy(&[&site.gate, &standby.local_addr().unwrap().to_string()]);
    let mut stuck = TcpStream::connect(address).unwrap();
    let _far = site.program.accept().unwrap();

    let (program, _files) = site.take_over(standby.listen(16).unwrap().into_std().unwrap());
    assert_eq!(next(&mut stuck, PATIENCE), Err(ErrorKind::ConnectionReset));
    let mut near = TcpStream::connect(address).unwrap();
    program.accept().unwrap().0.write_all(b"!").unwrap();
    assert_eq!(next(&mut near, PATIENCE), Ok(Some(b'!')));
}

/// The gate is then blocked in a write, which so takes the kernel's only report of the reset.
#[test]
fn a_reset_in_the_middle_of_an_upload_stays_a_reset() {
    let site = Site::new();
    for _ in 0..20 {
        let (mut near, mut far) = site.connect();
        let program = std::thread::spawn(move || far.read_exact(&mut vec![0; 1 << 20]).unwrap());
        let sent = near.write_all(&vec![0; 20 << 20]).and_then(|()| near.shutdown(Shutdown::Write));
        program.join().unwrap();
        assert!(sent.is_err() || next(&mut near, PATIENCE).is_err(), "it looks saved");
    }
}

#[test]
fn a_client_that_sends_on_after_the_programs_last_reply_gets_that_and_then_a_reset() {
    let site = Site::new();
    let (mut near, mut far) = site.connect();
    far.write_all(b"!").unwrap();
    drop(far);
    assert_eq!([(); 2].map(|()| next(&mut near, PATIENCE)), [Ok(Some(b'!')), Ok(None)]);
    let deadline = std::time::Instant::now() + PATIENCE;
    while near.write_all(&[0; 1000]).is_ok() {
        assert!(std::time::Instant::now() < deadline, "its requests are dropped in silence");
    }
}

/// Only a probe can show that a silent client's machine has gone.
#[test]
fn a_gate_keeps_watch_on_a_silent_client() {
    const ESTABLISHED: &str = "01";
    const KEEPALIVE_TIMER: &str = "02:";
    let site = Site::new();
    let _ends = site.connect();
    let port: u16 = site.gate.rsplit_once(':').unwrap().1.parse().unwrap();
    let address = format!("{:08X}:{port:04X}", u32::from_ne_bytes([127, 0, 0, 1]));
    let is_watched = (0..5).any(|_| {
        std::thread::sleep(SILENCE);
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut sockets = sockets.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        sockets.any(|it| {
            it[1] == address && it[3] == ESTABLISHED && it[5].starts_with(KEEPALIVE_TIMER)
        })
    });
    assert!(is_watched, "the gate never probes its client");
}

/// What a host does with a new connection to its shared port. Old ones stay as they are.
enum Route {
    To(String),
    Hang,
    Close,
}

struct HostsPort {
    address: String,
    route: Arc<Mutex<Route>>,
    /// It tells of each connection that has led nowhere.
    missed: mpsc::Receiver<()>,
}

impl HostsPort {
    fn new(route: Route) -> Self {
        let (shared, route, (miss, missed)) =
            (listener(), Arc::new(Mutex::new(route)), mpsc::channel());
        let (address, latest) = (shared.local_addr().unwrap().to_string(), route.clone());
        std::thread::spawn(move || {
            let mut hanging = Vec::new();
            for near in shared.incoming().map(Result::unwrap) {
                match &*latest.lock().unwrap() {
                    Route::To(gate) => {
                        let Ok(far) = TcpStream::connect(gate) else { return };
                        join([near, far]);
                        continue;
                    }
                    Route::Hang => hanging.push(near),
                    Route::Close => drop(near),
                }
                let _ = miss.send(());
            }
        });
        Self { address, route, missed }
    }

    fn set(&self, route: Route) {
        *self.route.lock().unwrap() = route;
    }

    fn await_misses(&self, count: usize) {
        (0..count).for_each(|_| self.missed.recv_timeout(PATIENCE).unwrap());
    }

    fn hand_over(&self, site: &Site) -> (TcpListener, Arc<FileSystem>) {
        let outside = listener();
        let gate = outside.local_addr().unwrap().to_string();
        let successor = site.take_over(outside);
        self.set(Route::To(gate));
        successor
    }
}

fn join(ends: [TcpStream; 2]) {
    let ends = ends.map(Arc::new);
    for (from, to) in [(0, 1), (1, 0)].map(|(a, b)| (ends[a].clone(), ends[b].clone())) {
        std::thread::spawn(move || {
            let _ = std::io::copy(&mut &*from, &mut &*to);
            to.shutdown(Shutdown::Write)
        });
    }
}

/// A look at the old launch still hangs, and would for longer than the test waits.
#[test]
fn a_proxy_leaves_a_silent_owner_for_its_successor_at_the_same_address() {
    let site = Site::new();
    let port = HostsPort::new(Route::To(site.gate.clone()));
    let (mut stuck, _far) = site.connect_through(&port.address);
    port.set(Route::Hang);
    port.await_misses(1);
    let _successor = port.hand_over(&site);
    assert_eq!(next(&mut stuck, PATIENCE / 2), Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_reader_of_the_output_leaves_a_silent_owner_too() {
    let site = Site::new();
    let port = HostsPort::new(Route::To(site.gate.clone()));
    let reader = site.client(&port.address, &site.key, "files");
    let reading = site.runtime.spawn(async move { reader.follow_output(Vec::new()).await });
    site.runtime.block_on(site.output.has_a_reader());
    let _successor = port.hand_over(&site);
    let ended = site.runtime.block_on(async { tokio::time::timeout(PATIENCE, reading).await });
    assert!(ended.unwrap().unwrap().is_err());
}

/// The dark host would time out only after the test has.
#[test]
fn a_dark_host_hides_no_restart_from_a_client_that_came_in_the_gap() {
    let site = Site::new();
    let [home, dark] = [Route::To(site.gate.clone()), Route::Hang].map(HostsPort::new);
    let proxy = site.proxy(&[&home.address, &dark.address]);
    let _first = (TcpStream::connect(proxy).unwrap(), site.program.accept().unwrap());
    home.set(Route::Close);
    let mut near = TcpStream::connect(proxy).unwrap();
    // Its own attempt, and then looks for the owner.
    home.await_misses(4);
    let (program, _files) = home.hand_over(&site);
    std::thread::spawn(move || program.accept().unwrap().0.write_all(b"!"));
    assert_eq!(next(&mut near, PATIENCE / 2), Ok(Some(b'!')));
}

/// Of these, a gate takes two for callers that it does not know yet, and six pairs for tunnels.
const FEW_OPEN_FILES: u64 = 24;

#[test]
fn a_gate_turns_away_the_connections_that_would_take_the_volumes_descriptors() {
    let site = Site::with_open_files(FEW_OPEN_FILES);
    let mut ends = Vec::from_iter((0..5).map(|_| site.connect()));
    let reader = site.client(&site.gate, &site.key, "files");
    let reading = site.runtime.spawn(async move { reader.follow_output(Vec::new()).await });
    site.runtime.block_on(site.output.has_a_reader());
    let client = site.client(&site.gate, &site.key, "files");
    let refusal = site.runtime.block_on(client.check(PORT)).unwrap_err();
    assert!(refusal.to_string().contains("as many connections"), "{refusal}");
    ends[0].1.write_all(b"!").unwrap();
    assert_eq!(next(&mut ends[0].0, PATIENCE), Ok(Some(b'!')));

    // A reader that leaves gives its place back, though the program prints nothing.
    reading.abort();
    let deadline = std::time::Instant::now() + PATIENCE;
    while site.runtime.block_on(client.check(PORT)).is_err() {
        assert!(std::time::Instant::now() < deadline, "its place stays taken");
    }
}

#[test]
fn callers_that_say_nothing_give_way_to_a_client() {
    let site = Site::with_open_files(FEW_OPEN_FILES);
    let mut strangers = [(); 2].map(|()| TcpStream::connect(&site.gate).unwrap());
    let _ends = site.connect();
    let mut has_gone = |at: usize| next(&mut strangers[at], SILENCE) == Ok(None);
    assert!(has_gone(0) || has_gone(1), "they have no bound");
}
