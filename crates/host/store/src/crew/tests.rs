//! A whole store, with real threads and sockets, on a disk that stalls.

use super::*;
use crate::history_file::StoreHistory;
use crate::metrics::StoreMetrics;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Condvar;
use std::time::{Duration, Instant};
use tallyguard_copies::{Completes, FilePiece, FromStore, StoreMessage, ToStore, Vacancy};
use tallyguard_enclave::Dir;
use tallyguard_layout::{FileKind, FileName};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::{Answer, Caller, SessionRoot};
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::ids::{Digest, PublicKey, VolumeId};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::store_link::StoreLink;
use tallyguard_protocol::store_settings::{HostBriefing, StoreSettings};
use tallyguard_protocol::testbed::{PaperCell, Testbed};
use tallyguard_protocol::token::Credentials;
use tallyguard_store_core::{
    CoreSettings, Shelf, ShelfOp, ShelfReply, ShelvedFile, StorePeriods, VolumeOp,
};

const EPOCH: u64 = u64::from_le_bytes([1; 8]) + 5;
/// A write before that epoch. It is in no file, so the store deletes nothing.
const HEAD: Digest = Digest([1; 32]);
const SEGMENT: FileName = FileName { counter: 1, kind: FileKind::Segment { serial: 0 } };
/// More than a store has threads for its disk.
const MANY_READS: u64 = 100;
/// Only a test that fails waits so long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Every volume has one segment. Each operation on a stalled volume waits until that is over.
#[derive(Clone, Default)]
struct StallingShelf(Arc<(Mutex<BTreeSet<VolumeId>>, Condvar)>);

impl StallingShelf {
    fn stall(&self, volumes: impl IntoIterator<Item = VolumeId>) {
        *self.0.0.lock().unwrap() = volumes.into_iter().collect();
        self.0.1.notify_all();
    }
}

impl Shelf for StallingShelf {
    fn run(&self, op: &ShelfOp) -> io::Result<ShelfReply> {
        let (volume, op) = match op {
            ShelfOp::Labels => return Ok(ShelfReply::Labels(Vec::new())),
            ShelfOp::Probe => return Ok(ShelfReply::Room { free: u64::MAX, size: u64::MAX }),
            ShelfOp::On(volume, op) => (volume, op),
        };
        drop(self.0.1.wait_while(self.0.0.lock().unwrap(), |stalled| stalled.contains(volume)));
        Ok(match op {
            VolumeOp::Open(_) | VolumeOp::Look => {
                let file = ShelvedFile { file: SEGMENT, length: 4, standing: Default::default() };
                ShelfReply::Files { files: vec![file], is_writable: true }
            }
            &VolumeOp::Read { offset: 1, length, .. } => ShelfReply::Bytes(vec![0; length].into()),
            VolumeOp::Read { .. } => ShelfReply::Bytes(Bytes::from_static(b"data")),
            _ => ShelfReply::Done,
        })
    }
}

/// Plays the agent and its cell, which names each of `owners` as its volume's.
fn serve_heads(agent: &TcpListener, paper: &PaperCell, owners: &[Caller]) -> io::Result<()> {
    let certificate = paper.charter.certificate.unverified().clone();
    let responder = Responder::new(&paper.nodes[0], certificate, &paper.secret);
    let (sessions, mut stream) = (SessionRoot::new(&paper.secret), agent.accept()?.0);
    let (mut input, mut buffer) = (Vec::new(), [0; 4096]);
    while let length @ 1.. = stream.read(&mut buffer)? {
        input.extend(&buffer[..length]);
        let (mut unread, mut output) = (&input[..], Vec::new());
        while let Some(envelope) = Envelope::read(&mut unread).unwrap() {
            if envelope.kind == Kind::Hello {
                let body = &responder.answer(envelope.body).unwrap().0;
                Envelope { kind: Kind::Welcome, body, ..envelope }.write(&mut output);
            } else if let Ok((request, reply_to)) = sessions.open_request(envelope.body) {
                let owner = owners.iter().find(|it| it.volume == request.caller.volume);
                let owner = owner.map(|it| it.sender.owner);
                let record =
                    Record { epoch: EPOCH, counter: EPOCH, digest: HEAD, owner, ..Record::UNBORN };
                Envelope::write_with(
                    Kind::Reply,
                    envelope.route,
                    envelope.tag,
                    &mut output,
                    |out| {
                        reply_to.seal(Answer::VolumeState(VolumeState::Live(record)), out);
                    },
                );
            }
        }
        input = unread.to_vec();
        stream.write_all(&output)?;
    }
    Ok(())
}

struct RunningStore {
    shelf: StallingShelf,
    address: SocketAddr,
    machine: PublicKey,
    owners: Vec<Credentials>,
}

impl RunningStore {
    fn start(volumes: usize) -> Self {
        let bed = Testbed::new(1);
        let (paper, group) = (bed.paper_cell(), bed.group(1, &[0, 1, 2]));
        let launch = |it: usize| bed.launch_with_copies(&paper.charter, 1, &it.to_string(), &group);
        let (owners, store) =
            (Vec::from_iter((0..volumes).map(launch)), bed.launch_store(&paper.charter, 0));
        let [listener, agent] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let (address, machine) = (listener.local_addr().unwrap(), store.identity().machine);
        let settings = StoreSettings {
            agent: agent.local_addr().unwrap(),
            listen: address,
            metrics: None,
            briefing: HostBriefing::default(),
            capacity: None,
        };
        let core = CoreSettings {
            machine,
            authority: bed.authority.clone(),
            capacity: u64::MAX,
            seed: 0,
            periods: StorePeriods::default(),
        };
        let lineage = paper.charter.body.rules.lineage();
        let callers = owners.iter().map(|it| Caller::new(&it.attested(), lineage).unwrap());
        let callers = Vec::from_iter(callers);
        std::thread::spawn(move || serve_heads(&agent, &paper, &callers));
        let (shelf, metrics) = (StallingShelf::default(), Arc::new(StoreMetrics::default()));
        let disk = DiskUser::new(shelf.clone(), metrics.clone());
        let scratch = tempfile::tempdir().unwrap();
        let history = StoreHistory::open(&Dir::at(scratch.path()).unwrap()).unwrap();
        let shell =
            StoreShell::new(store, &settings, core, listener, &disk, history, metrics).unwrap();
        std::thread::spawn(move || run(shell, disk));
        Self { shelf, address, machine, owners }
    }

    fn dial(&self, volume: usize) -> LaunchEnd {
        let (launch, stream) = (&self.owners[volume], TcpStream::connect(self.address).unwrap());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        let volume = CopiedVolume::of_launch(launch).unwrap().id();
        let mut end = LaunchEnd { stream, link: StoreLink::dial(launch, self.machine), volume };
        while end.link.peer().is_none() {
            end.exchange();
        }
        end
    }

    fn claim(&self, volume: usize) -> LaunchEnd {
        let mut owner = self.dial(volume);
        owner.send(ToStore::Claimed { epoch: EPOCH });
        owner.wait_for(|it| matches!(it, FromStore::Keeps { .. }));
        owner
    }
}

struct LaunchEnd {
    stream: TcpStream,
    link: StoreLink,
    volume: VolumeId,
}

impl LaunchEnd {
    fn exchange(&mut self) {
        self.stream.write_all(&self.link.take_output()).unwrap();
        let mut buffer = [0; 64 << 10];
        let length = self.stream.read(&mut buffer).expect("the store has stopped answering");
        assert!(length > 0, "the store has hung up");
        self.link.receive(&buffer[..length]).unwrap();
    }

    fn send(&mut self, message: ToStore) {
        self.link.send(&message.encode());
        self.stream.write_all(&self.link.take_output()).unwrap();
    }

    fn wait_for(&mut self, is_wanted: impl Fn(&FromStore) -> bool) {
        loop {
            match self.link.next_message() {
                Some(bytes) if is_wanted(&FromStore::decode(&bytes).unwrap()) => return,
                Some(_) => {}
                None => self.exchange(),
            }
        }
    }

    fn read(&mut self, id: u64) {
        self.send(ToStore::Read { id, volume: self.volume, file: SEGMENT, offset: 0, length: 4 });
    }

    fn wait_for_data(&mut self) {
        self.wait_for(|it| matches!(it, FromStore::Bytes { bytes, .. } if bytes == "data"));
    }

    fn watch(&mut self) {
        self.send(ToStore::Watch { volume: self.volume, epoch: EPOCH });
        self.wait_for(|it| matches!(it, FromStore::Vacancy(_)));
    }

    fn wait_for_vacancy(&mut self, is_vacant: bool) {
        self.wait_for(|it| *it == FromStore::Vacancy(Vacancy { epoch: EPOCH, is_vacant }));
    }

    /// Some come alone, which ties up the crew, and the rest fill the pool. The store has taken all when this ends.
    fn tie_up_the_disk(&mut self) {
        for id in 0..MANY_READS {
            self.send(ToStore::Watch { volume: self.volume, epoch: EPOCH });
            self.read(id);
            self.wait_for(|it| matches!(it, FromStore::Vacancy(_)));
        }
        self.watch();
    }
}

#[test]
fn a_stalled_volume_holds_up_no_other_volumes_reads_writes_or_boots() {
    let store = RunningStore::start(2);
    let (mut stalled, mut sound) = (store.claim(0), store.claim(1));
    store.shelf.stall([stalled.volume]);
    stalled.tie_up_the_disk();

    sound.read(0);
    sound.wait_for_data();
    let mut boot = store.dial(1);
    boot.send(ToStore::Ask { head: HEAD });
    boot.wait_for(|it| matches!(it, FromStore::Lacks { .. }));
    sound.send(ToStore::Append(FilePiece {
        file: FileName { counter: EPOCH, kind: FileKind::Checkpoint },
        offset: 0,
        completes: Completes::Nothing,
        acked: None,
        bytes: Bytes::from_static(b"part"),
    }));
    sound.wait_for(|it| matches!(it, FromStore::Taken { .. }));

    store.shelf.stall([]);
    (0..MANY_READS).for_each(|_| stalled.wait_for_data());
}

#[test]
fn a_stalled_disk_holds_up_no_new_link_beat_or_vacancy() {
    let store = RunningStore::start(4);
    let mut owners = Vec::from_iter((0..4).map(|volume| store.claim(volume)));
    store.shelf.stall(owners.iter().map(|it| it.volume));
    owners.iter_mut().for_each(LaunchEnd::tie_up_the_disk);

    let mut standby = store.dial(0);
    standby.send(ToStore::Watch { volume: standby.volume, epoch: EPOCH });
    for _ in 0..2 {
        standby.wait_for_vacancy(true);
        owners[0].send(ToStore::Beat { acked: None });
        standby.wait_for_vacancy(false);
    }

    store.shelf.stall([]);
    owners.iter_mut().for_each(|owner| (0..MANY_READS).for_each(|_| owner.wait_for_data()));
}

#[test]
fn two_stalled_volumes_hold_up_no_other_volumes_reads() {
    read_beside_stalled_volumes(2);
}

#[test]
fn nor_do_sixteen() {
    read_beside_stalled_volumes(16);
}

fn read_beside_stalled_volumes(count: usize) {
    let store = RunningStore::start(count + 1);
    let mut stalled = Vec::from_iter((0..count).map(|volume| store.claim(volume)));
    let mut sound = store.claim(count);
    store.shelf.stall(stalled.iter().map(|it| it.volume));
    stalled.iter_mut().for_each(LaunchEnd::tie_up_the_disk);

    sound.read(0);
    let (tell, told) = mpsc::channel();
    let reader = std::thread::spawn(move || {
        sound.wait_for_data();
        tell.send(()).ok();
    });
    let has_read = told.recv_timeout(Duration::from_secs(30)).is_ok();
    store.shelf.stall([]);
    reader.join().unwrap();
    assert!(has_read, "the sound volume's read waits");
}

/// The pieces are together more than one machine's share, and the last bytes of each come slowly.
#[test]
fn a_store_drops_no_link_whose_piece_is_still_arriving() {
    const OWNERS: usize = 160;
    const SLOW_BYTES: usize = 400;
    let store = RunningStore::start(OWNERS);
    let prepare = |volume| {
        let mut owner = store.claim(volume);
        let piece = FilePiece {
            file: FileName { counter: EPOCH, kind: FileKind::Checkpoint },
            offset: 0,
            completes: Completes::Nothing,
            acked: None,
            bytes: vec![1; tallyguard_copies::MAX_PIECE].into(),
        };
        owner.link.send(&ToStore::Append(piece).encode());
        (owner.link.take_output(), owner)
    };
    let owners = Vec::from_iter((0..OWNERS).map(prepare));
    // That is longer than a link may stand still, and those that wait for room do stand still.
    let slow_until = Instant::now() + Duration::from_secs(12);
    let send = |(bytes, mut owner): (Vec<u8>, LaunchEnd)| {
        let (most, rest) = bytes.split_at(bytes.len() - SLOW_BYTES);
        for part in [most].into_iter().chain(rest.chunks(1)) {
            owner.stream.write_all(part).expect("a link was dropped in the middle of its piece");
            if Instant::now() < slow_until {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        owner.wait_for(|it| matches!(it, FromStore::Taken { .. }));
    };
    std::thread::scope(|scope| owners.into_iter().for_each(|it| _ = scope.spawn(|| send(it))));
}

/// Together they ask for more than one machine's share, and nobody reads until the store has looked for stalls.
#[test]
fn a_store_answers_every_read_of_a_burst() {
    let (store, length) = (RunningStore::start(60), tallyguard_copies::MAX_PIECE as u32);
    let mut owners = Vec::from_iter((0..60).map(|volume| store.claim(volume)));
    for owner in &mut owners {
        for id in 0..8 {
            owner.send(ToStore::Read {
                id,
                volume: owner.volume,
                file: SEGMENT,
                offset: 1,
                length,
            });
        }
    }
    std::thread::sleep(Duration::from_secs(2));
    let read = |mut owner: LaunchEnd| {
        (0..8).for_each(|_| {
            owner.wait_for(|it| matches!(it, FromStore::Bytes { bytes, .. } if !bytes.is_empty()))
        })
    };
    std::thread::scope(|scope| owners.into_iter().for_each(|it| _ = scope.spawn(|| read(it))));
}
