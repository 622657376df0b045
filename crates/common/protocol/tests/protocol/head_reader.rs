//! A store reads heads from cells that exist only on paper.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallyguard_protocol::activation::{self, Activation, SignedActivation};
use tallyguard_protocol::cell::{CellCertificate, CellRef};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::event::Event;
use tallyguard_protocol::frame::{Answer, BadFrame, SessionRoot};
use tallyguard_protocol::handshake::{Initiator, Responder};
use tallyguard_protocol::head_reader::{HeadReader, ReadHead, StoreRefusal};
use tallyguard_protocol::ids::{MachineTag, VolumeId};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::store_settings::HostBriefing;
use tallyguard_protocol::testbed::{PaperCell, Testbed};

const TICK: Duration = Duration::from_millis(50);

struct Cell {
    reference: CellRef,
    responder: Responder,
    sessions: SessionRoot,
    activation: Option<SignedActivation>,
    answers: BTreeMap<VolumeId, Answer>,
    /// None in a cell of release 0.7.
    revoked: Option<BTreeSet<MachineTag>>,
    highest_generation: Option<u16>,
}

impl Cell {
    fn new(paper: &PaperCell) -> Self {
        Self::of(paper, paper.charter.certificate.unverified().clone(), &paper.secret)
    }

    fn of(paper: &PaperCell, certificate: CellCertificate, secret: &CellSecret) -> Self {
        Self {
            reference: certificate.reference(),
            responder: Responder::new(&paper.nodes[0], certificate, secret),
            sessions: SessionRoot::new(secret),
            activation: None,
            answers: BTreeMap::new(),
            revoked: None,
            highest_generation: None,
        }
    }

    fn answer(&self, Envelope { kind, body, .. }: Envelope) -> Option<(Kind, Vec<u8>)> {
        match kind {
            Kind::Hello if body == activation::QUERY => {
                Some((Kind::Welcome, activation::encode_answer(self.activation.as_ref())))
            }
            Kind::Hello => {
                let (welcome, caller) = self.responder.answer(body).unwrap();
                assert!(self.responder.creation(body, caller.unwrap()).is_none());
                Some((Kind::Welcome, welcome))
            }
            Kind::Request => {
                let (request, reply_to) = self.sessions.open_request(body).ok()?;
                let unknown = Answer::VolumeState(VolumeState::Unknown);
                let answer = match request.asks_for_revocations().zip(self.revoked.clone()) {
                    Some((from, revoked)) => {
                        let mut page = from.answer(revoked.into_iter().rev());
                        page.highest_generation = self.highest_generation;
                        Answer::Revocations(page)
                    }
                    None => *self.answers.get(&request.caller.volume).unwrap_or(&unknown),
                };
                let is_refusal = !matches!(answer, Answer::VolumeState(_) | Answer::Revocations(_));
                assert_eq!(Event::answered(&request, &answer).is_some(), is_refusal);
                let mut reply = Vec::new();
                reply_to.seal(answer, &mut reply);
                Some((Kind::Reply, reply))
            }
            _ => None,
        }
    }
}

struct Scene {
    bed: Testbed,
    paper: PaperCell,
    cells: Vec<Cell>,
    volume: CopiedVolume,
    reader: HeadReader,
    now: Duration,
}

fn live(counter: u64, moves: u32) -> Record {
    Record { counter, moves, security_version: 9, ..Record::UNBORN }
}

impl Scene {
    fn new() -> Self {
        let bed = Testbed::with_nonce(1, 1);
        let paper = bed.paper_cell();
        let reader = HeadReader::new(bed.launch_store(&paper.charter, 0).into(), &bed.secret());
        let (cells, volume) = (vec![Cell::new(&paper)], volume(&bed, &paper, "volume"));
        Self { bed, paper, cells, volume, reader, now: Duration::ZERO }
    }

    fn put(&mut self, cell: usize, state: VolumeState) {
        self.cells[cell].answers.insert(self.volume.id(), Answer::VolumeState(state));
    }

    /// The host lists these cells.
    fn list(&mut self, cells: &[usize]) {
        let cells = cells.iter().map(|&at| self.cells[at].reference).collect();
        self.reader.take_briefing(&HostBriefing { cells, ..HostBriefing::default() });
    }

    /// The cells' answers to all that the reader has sent.
    fn answers(&mut self) -> Vec<u8> {
        let (output, mut answers) = (self.reader.take_output(), Vec::new());
        let mut unread = &output[..];
        while let Some(envelope) = Envelope::read(&mut unread).unwrap() {
            let cell = self.cells.iter().find(|cell| cell.reference.route == envelope.route);
            if let Some((kind, body)) = cell.and_then(|cell| cell.answer(envelope)) {
                Envelope { kind, body: &body, ..envelope }.write(&mut answers);
            }
        }
        answers
    }

    fn deliver(&mut self, mut answers: &[u8]) {
        while let Some(envelope) = Envelope::read(&mut answers).unwrap() {
            self.reader.receive(envelope, self.now);
        }
    }

    /// The next reading, if one comes within a minute.
    fn wait(&mut self) -> Option<ReadHead> {
        for _ in 0..1200 {
            let answers = self.answers();
            self.deliver(&answers);
            if let Some(reading) = self.reader.next_reading() {
                return Some(reading.head);
            }
            self.now += TICK;
            self.reader.tick(self.now);
        }
        None
    }

    fn ask(&mut self) {
        self.now += TICK;
        self.reader.ask(&self.volume, self.now.as_millis() as u64, self.now);
    }

    fn read(&mut self) -> Option<ReadHead> {
        self.ask();
        self.wait()
    }
}

fn volume(bed: &Testbed, paper: &PaperCell, name: &str) -> CopiedVolume {
    let launch = bed.launch_with_copies(&paper.charter, 0, name, &bed.group(1, &[0, 1, 2]));
    CopiedVolume::of_launch(&launch).unwrap()
}

#[test]
fn a_store_reads_each_state_and_each_refusal() {
    let mut scene = Scene::new();
    assert_eq!(scene.read(), Some(ReadHead::Unborn));
    scene.put(0, VolumeState::Live(live(7, 0)));
    assert_eq!(scene.read(), Some(ReadHead::Live(live(7, 0))));
    scene.put(0, VolumeState::Destroyed);
    assert_eq!(scene.read(), Some(ReadHead::Destroyed));
    scene.cells[0].answers.insert(scene.volume.id(), Answer::MachineRevoked);
    assert_eq!(scene.read(), Some(ReadHead::Refused(StoreRefusal::MachineRevoked)));
    assert!(!scene.reader.is_waiting());
}

impl Scene {
    /// Gives the last news of revocations, and how many answers came.
    fn watch_for(&mut self, seconds: u32) -> (Option<BTreeSet<MachineTag>>, usize) {
        let mut replies = 0;
        for _ in 0..20 * seconds {
            self.reader.watch_revocations(self.now);
            let answers = self.answers();
            let mut unread = &answers[..];
            replies += std::iter::from_fn(|| Envelope::read(&mut unread).unwrap()).count();
            self.deliver(&answers);
            self.now += TICK;
            self.reader.tick(self.now);
        }
        assert_eq!(self.reader.next_reading(), None);
        (self.reader.next_revocations(), replies)
    }
}

#[test]
fn it_learns_every_revocation_and_reads_a_long_list_only_when_that_has_changed() {
    let mut scene = Scene::new();
    scene.list(&[0]);
    let mut revoked = BTreeSet::new();
    for added in [&[][..], &[0], &[255], &Vec::from_iter(100..140), &[200], &[1]] {
        revoked.extend(added.iter().map(|it| MachineTag([*it; 8])));
        scene.cells[0].revoked = Some(revoked.clone());
        assert_eq!(scene.watch_for(2).0, (!added.is_empty()).then(|| revoked.clone()));
        assert_eq!(scene.watch_for(10), (None, 10));
    }
}

#[test]
fn a_silent_cell_or_one_of_release_0_7_hides_no_revocation() {
    let mut scene = Scene::new();
    let (known, ordered) = (MachineTag([1; 8]), MachineTag([2; 8]));
    let gone =
        CellRef { route: tallyguard_protocol::ids::Route([9; 8]), ..scene.cells[0].reference };
    let (cells, revoked) = (vec![gone, scene.cells[0].reference], [known].into());
    scene.reader.take_briefing(&HostBriefing { cells, revoked, ..HostBriefing::default() });
    assert!(!scene.reader.has_heard_of_revocations());
    assert_eq!(scene.watch_for(5).0, Some([known].into()));
    assert!(scene.reader.has_heard_of_revocations());
    scene.cells[0].revoked = Some([ordered].into());
    assert_eq!(scene.watch_for(40).0, Some([known, ordered].into()));
}

#[test]
fn a_volume_that_comes_with_no_owner_is_suspect_until_the_export_is_as_new_as_its_cell_knows() {
    let mut scene = Scene::new();
    let (cells, id) = (vec![scene.cells[0].reference], scene.volume.id());
    let read = |scene: &mut Scene, head| {
        scene.put(0, VolumeState::Live(head));
        assert_eq!(scene.read(), Some(ReadHead::Live(head)));
        scene.reader.next_arrival()
    };
    let hear = |scene: &mut Scene, generation| {
        scene.cells[0].highest_generation = generation;
        scene.watch_for(3);
        scene.reader.next_arrival()
    };
    scene.list(&[0]);
    scene.cells[0].revoked = Some(BTreeSet::new());
    assert_eq!(read(&mut scene, live(7, 0)), None);
    assert_eq!(hear(&mut scene, Some(0)), None);

    // This answer is from before the volume came.
    scene.now += Duration::from_secs(1);
    scene.reader.watch_revocations(scene.now);
    let late = scene.answers();
    assert!(!late.is_empty());
    assert_eq!(read(&mut scene, live(7, 2)), Some((id, true)));
    scene.deliver(&late);
    assert_eq!(hear(&mut scene, None), None);
    assert_eq!(hear(&mut scene, Some(1)), Some((id, true)));
    let briefing = HostBriefing { cells, highest_generation: 1, ..HostBriefing::default() };
    scene.reader.take_briefing(&briefing);
    assert_eq!(scene.reader.next_arrival(), Some((id, false)));
    assert_eq!(read(&mut scene, live(7, 2)), None);

    assert_eq!(read(&mut scene, live(7, 4)), Some((id, true)));
    let owner = Some(tallyguard_protocol::ids::OwnerId([1; 16]));
    assert_eq!(read(&mut scene, Record { owner, ..live(8, 4) }), Some((id, false)));
    assert_eq!(read(&mut scene, live(8, 4)), None, "a fence is no arrival");
}

#[test]
#[should_panic = "the volume stays suspect"]
fn known_issue_a_new_export_does_for_a_moved_volume_below_level_8() {
    let mut scene = Scene::new();
    let cells = vec![scene.cells[0].reference];
    let briefing = HostBriefing { cells, highest_generation: 1, ..HostBriefing::default() };
    scene.reader.take_briefing(&briefing);
    scene.cells[0].revoked = Some(BTreeSet::new());
    scene.cells[0].highest_generation = None;
    // The cell's own recovery has cleared the owner.
    scene.put(0, VolumeState::Live(live(7, 2)));
    assert_eq!(scene.read(), Some(ReadHead::Live(live(7, 2))));
    scene.watch_for(3);
    let is_suspect = scene.reader.next_arrival().is_some_and(|it| it.1);
    assert!(!is_suspect, "the volume stays suspect");
}

#[test]
fn one_session_reads_many_volumes() {
    let mut scene = Scene::new();
    for number in 0..100 {
        scene.reader.ask(&volume(&scene.bed, &scene.paper, &number.to_string()), 1, scene.now);
    }
    assert_eq!(std::iter::from_fn(|| scene.wait()).count(), 100);
}

/// A cell that answers ten requests a second, behind an agent that passes on no envelope that it still holds.
struct SlowCell {
    scene: Scene,
    queue: VecDeque<(u64, Vec<u8>)>,
    requests: usize,
    readings: usize,
}

impl SlowCell {
    fn asked_for(volumes: usize) -> Self {
        let mut scene = Scene::new();
        scene.read().unwrap();
        for number in 0..volumes {
            scene.reader.ask(&volume(&scene.bed, &scene.paper, &number.to_string()), 1, scene.now);
        }
        Self { scene, queue: VecDeque::new(), requests: 0, readings: 0 }
    }

    /// Lets a tenth of a second pass, and then gives the oldest request its response.
    fn step(&mut self, respond: impl FnOnce(&Cell, Envelope) -> Option<(Kind, Vec<u8>)>) {
        let Scene { reader, cells, now, .. } = &mut self.scene;
        *now += 2 * TICK;
        reader.tick(*now);
        let output = reader.take_output();
        let mut unread = &output[..];
        while let Some(Envelope { kind, tag, body, .. }) = Envelope::read(&mut unread).unwrap() {
            if kind == Kind::Request && !self.queue.contains(&(tag, body.to_vec())) {
                self.requests += 1;
                self.queue.push_back((tag, body.to_vec()));
            }
        }
        let Some((tag, body)) = self.queue.pop_front() else { return };
        let request =
            Envelope { kind: Kind::Request, route: cells[0].reference.route, tag, body: &body };
        if let Some((kind, body)) = respond(&cells[0], request) {
            reader.receive(Envelope { kind, body: &body, ..request }, *now);
        }
        self.readings += std::iter::from_fn(|| reader.next_reading()).count();
    }
}

#[test]
fn a_slow_cell_is_sent_each_read_once_and_only_a_few_at_a_time() {
    let mut cell = SlowCell::asked_for(120);
    for _ in 0..120 {
        cell.step(Cell::answer);
        assert!(cell.queue.len() <= 8, "{} reads wait at the cell", cell.queue.len());
    }
    assert_eq!((cell.requests, cell.readings), (120, 120));
}

#[test]
fn a_read_that_is_lost_turned_away_or_answered_falsely_goes_again() {
    for response in [None, Some((Kind::Busy, vec![])), Some((Kind::Reply, vec![7; 100]))] {
        let mut cell = SlowCell::asked_for(10);
        (0..10).for_each(|_| cell.step(|_, _| response.clone()));
        (0..50).for_each(|_| cell.step(Cell::answer));
        assert_eq!(cell.readings, 10, "after {response:?}");
    }
}

#[test]
fn an_earlier_answer_never_passes_for_a_later_ask() {
    let mut scene = Scene::new();
    scene.put(0, VolumeState::Live(live(1, 0)));
    scene.read().unwrap();
    scene.reader.ask(&scene.volume, 1000, scene.now);
    let withheld = scene.answers();
    scene.put(0, VolumeState::Live(live(2, 0)));
    scene.reader.ask(&scene.volume, 1001, scene.now);

    let (mut asked, old) = (&scene.reader.take_output()[..], &mut &withheld[..]);
    let tag = Envelope::read(&mut asked).unwrap().unwrap().tag;
    scene.reader.receive(Envelope { tag, ..Envelope::read(old).unwrap().unwrap() }, scene.now);
    assert_eq!(scene.reader.next_reading(), None);
    scene.deliver(&withheld);
    assert_eq!(scene.reader.next_reading().unwrap().ticket, 1000);
    assert_eq!(scene.wait(), Some(ReadHead::Live(live(2, 0))));
}

#[test]
fn it_follows_a_move_there_and_back_and_takes_no_gap_for_a_new_volume() {
    let mut scene = Scene::new();
    scene.cells.push(Cell::new(&scene.bed.paper_cell()));
    let [first, second] = [0, 1].map(|at| scene.cells[at].reference);
    scene.put(0, VolumeState::Moved { to: second, moves: 1 });
    assert_eq!(scene.read(), None);
    scene.put(1, VolumeState::Live(live(5, 1)));
    assert_eq!(scene.wait(), Some(ReadHead::Live(live(5, 1))));

    scene.put(1, VolumeState::Moved { to: first, moves: 2 });
    assert_eq!(scene.read(), None);
    // As a recovery of the first cell would leave it, had that lost writes.
    for forgotten in [VolumeState::Unknown, VolumeState::Live(live(3, 0))] {
        scene.put(0, forgotten);
        assert_eq!(scene.wait(), None);
    }
    scene.put(0, VolumeState::Live(live(6, 2)));
    assert_eq!(scene.wait(), Some(ReadHead::Live(live(6, 2))));
}

#[test]
fn it_follows_its_volumes_out_of_a_drained_cell_before_that_stops() {
    let mut scene = Scene::new();
    scene.cells.push(Cell::new(&scene.bed.paper_cell()));
    let [first, second] = [0, 1].map(|at| scene.cells[at].reference);
    scene.list(&[0, 1]);
    scene.put(0, VolumeState::Live(live(4, 0)));
    assert_eq!(scene.read(), Some(ReadHead::Live(live(4, 0))));

    scene.put(0, VolumeState::Moved { to: second, moves: 1 });
    scene.put(1, VolumeState::Live(live(5, 1)));
    let hint = RoutingHint { term: RoutingHint::DRAINED, ..RoutingHint::default() };
    let body = tallyguard_protocol::wire::ENVELOPE.encode(&hint);
    let envelope = Envelope { kind: Kind::RoutingHint, route: first.route, tag: 0, body: &body };
    scene.reader.receive(envelope, scene.now);
    assert_eq!(scene.wait(), None, "nobody has asked for a reading");
    scene.cells.remove(0);
    assert_eq!(scene.read(), Some(ReadHead::Live(live(5, 1))));
}

#[test]
fn it_finds_a_volume_that_came_back_from_a_cell_which_has_stopped() {
    let mut scene = Scene::new();
    let to = scene.bed.paper_cell().charter.reference();
    scene.put(0, VolumeState::Moved { to, moves: 1 });
    assert_eq!(scene.read(), None);
    scene.put(0, VolumeState::Live(live(6, 2)));
    assert_eq!(scene.wait(), Some(ReadHead::Live(live(6, 2))));
}

#[test]
fn it_asks_the_other_cells_only_once_its_host_no_longer_lists_the_one_that_it_knows() {
    let mut scene = Scene::new();
    scene.cells.extend([0, 1].map(|_| Cell::new(&scene.bed.paper_cell())));
    scene.put(2, VolumeState::Live(live(5, 1)));
    scene.list(&[0, 1, 2]);
    scene.cells.remove(0);
    assert_eq!(scene.read(), None);
    scene.list(&[0, 1]);
    assert_eq!(scene.wait(), Some(ReadHead::Live(live(5, 1))));
}

#[test]
fn a_cell_that_only_an_older_key_pins_is_not_believed() {
    let mut scene = Scene::new();
    scene.cells.push(Cell::new(&scene.bed.paper_cell()));
    scene.put(0, VolumeState::Live(live(5, 0)));
    scene.put(1, VolumeState::Destroyed);
    let (origin, false_cell) = (scene.paper.charter.body.rules.origin(), scene.cells[1].reference);
    let forged = Testbed::program_manifest(origin, false_cell, "volume");
    let forged = Testbed::with_copies(forged, scene.bed.group(1, &[0, 1, 2]), 1 << 30);
    scene.volume =
        CopiedVolume::verify(&scene.bed.signer(0).sign(forged), &scene.bed.authority).unwrap();
    scene.list(&[0]);
    assert_eq!(scene.read(), Some(ReadHead::Live(live(5, 0))));
}

#[test]
fn it_believes_the_successor_that_its_host_lists_though_no_manifest_may_follow_it() {
    let mut scene = Scene::new();
    let secret = CellSecret::new(scene.bed.secret());
    let first = scene.paper.charter.certificate.unverified().clone();
    let certificate = CellCertificate { generation: 1, key: secret.signing().public(), ..first };
    scene.cells[0] = Cell::of(&scene.paper, certificate, &secret);
    assert_eq!(scene.read(), None);
    scene.list(&[0]);
    assert_eq!(scene.wait(), Some(ReadHead::Unborn));
}

#[test]
fn it_follows_a_recovery_only_once_that_is_activated() {
    let mut scene = Scene::new();
    assert_eq!(scene.read(), Some(ReadHead::Unborn));
    let (secret, pinned) = (CellSecret::new(scene.bed.secret()), scene.cells[0].reference.id);
    let first = scene.paper.charter.certificate.unverified().clone();
    let certificate = CellCertificate { generation: 1, key: secret.signing().public(), ..first };
    scene.cells[0] = Cell::of(&scene.paper, certificate, &secret);
    scene.put(0, VolumeState::Live(live(8, 0)));
    assert_eq!(scene.read(), None);
    assert!(!scene.reader.is_export_old());

    let (cell, predecessors) = (scene.cells[0].reference.id, vec![pinned]);
    let activation = Activation { cell, generation: 1, predecessors, manifests_follow: true };
    scene.cells[0].activation = Some(scene.bed.signer(0).sign(activation.clone()));
    assert_eq!(scene.wait(), None, "an older key than the volume's manifest has activated it");
    scene.cells[0].activation = Some(scene.bed.signer.sign(activation));
    assert_eq!(scene.wait(), Some(ReadHead::Live(live(8, 0))));
    assert!(scene.reader.is_export_old());
    scene.list(&[0]);
    assert!(!scene.reader.is_export_old());
    scene.list(&[]);

    scene.cells[0] = Cell::new(&scene.paper);
    assert_eq!(scene.read(), None, "a node that has outlived its identity led the store back");
}

#[test]
fn a_stores_keys_only_read_and_a_programs_keys_read_no_other_volume() {
    let scene = Scene::new();
    let (cell, charter) = (&scene.cells[0], &scene.paper.charter);
    let [store, program] =
        [scene.bed.launch_store(charter, 0), scene.bed.launch_program(charter, "a")].map(
            |launch| {
                let mut initiator = Initiator::new(&launch, cell.reference).unwrap();
                initiator.finish(&cell.responder.answer(initiator.hello()).unwrap().0).unwrap()
            },
        );
    let mut frames = [Vec::new(), Vec::new()];
    store.seal_request(1, Command::Fence { epoch: 0 }, &mut frames[0]);
    program.seal_head_for_store(1, scene.volume.id(), &mut frames[1]);
    for frame in frames {
        assert_eq!(cell.sessions.open_request(&frame).err(), Some(BadFrame::Forged));
    }
}

#[test]
fn a_given_up_cells_tombstone_counts_only_once_every_listed_cell_lacks_the_volume() {
    let mut scene = Scene::new();
    scene.cells = [0, 1].map(|_| Cell::new(&scene.bed.paper_cell())).into();
    let cells = Vec::from_iter(scene.cells.iter().map(|it| it.reference));
    let tombstones = [scene.volume.id()].into();
    let briefing = HostBriefing { cells, tombstones, ..HostBriefing::default() };
    scene.list(&[0, 1]);
    assert_eq!(scene.read(), None);

    scene.reader.take_briefing(&briefing);
    let silent = scene.cells.pop().unwrap();
    assert_eq!(scene.read(), None);
    scene.cells.push(silent);
    assert_eq!(scene.wait(), Some(ReadHead::Destroyed));

    scene.put(1, VolumeState::Live(live(7, 1)));
    assert_eq!(scene.read(), Some(ReadHead::Live(live(7, 1))));
}
