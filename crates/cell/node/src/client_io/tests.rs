//! One real I/O thread, with the test in the core's place.

use super::repeats::Sighting::{First, Later, Second};
use super::*;
use prometheus_client::registry::Registry;
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::time::SystemTime;
use tallyguard_protocol::dating::MessageDate;
use tallyguard_protocol::duty::DUTY_WANTED;
use tallyguard_protocol::frame::{Caller, Request, Session};
use tallyguard_protocol::handshake::Initiator;
use tallyguard_protocol::ids::{Digest, OwnerId};
use tallyguard_protocol::keys::LaunchKey;
use tallyguard_protocol::record::{AlarmReason, Command, Record, Sender, VolumeState};
use tallyguard_protocol::short_reply::{SHORT_REPLIES_WANTED, ShortReply};
use tallyguard_protocol::testbed::{PaperCell, Testbed};

const LINKS: usize = 128;
const UNKNOWN: Answer = Answer::VolumeState(VolumeState::Unknown);

struct Rig {
    testbed: Testbed,
    cell: PaperCell,
    address: SocketAddr,
    io_threads: IoThreads,
    core: MailboxReceiver<Input>,
    metrics: Arc<Metrics>,
}

impl Rig {
    fn leading() -> Self {
        let (testbed, core) = (Testbed::new(1), MailboxReceiver::new().unwrap());
        let cell = testbed.paper_cell();
        let metrics = Arc::new(Metrics::new(&mut Registry::default()));
        let listener = tallyguard_daemon::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, certificate) =
            (listener.local_addr().unwrap(), cell.charter.certificate.unverified());
        let sizes = Sizes { io_threads: 1, handshake_threads: 1, links: LINKS };
        let mut io_threads =
            IoThreads::start(listener, certificate.lineage.route(), sizes, &core.mailbox, &metrics)
                .unwrap();
        let responder = Responder::new(&cell.nodes[0], certificate.clone(), &cell.secret);
        io_threads.admit(SessionRoot::new(&cell.secret), responder);
        io_threads.announce(RoutingHint { answers_hellos: true, serves: true, term: 1 });
        io_threads.drain();
        Self { testbed, cell, address, io_threads, core, metrics }
    }

    fn connect(&self) -> Client {
        let mut client =
            Client { stream: TcpStream::connect(self.address).unwrap(), unread: vec![] };
        assert_eq!(client.receive().unwrap().0, Kind::RoutingHint);
        client
    }

    /// The session of a program on machine `number`.
    fn session(&self, number: u8) -> Session {
        let program = self.testbed.launch_program(&self.cell.charter, "volume");
        let mut caller =
            Caller::new(&program.attested(), self.cell.charter.body.rules.lineage()).unwrap();
        caller.machine = MachineTag([number; 8]);
        caller.sender.owner = OwnerId([number; 16]);
        SessionRoot::new(&self.cell.secret).session(caller)
    }

    /// The requests that have reached the core since the last call.
    fn admitted(&mut self) -> Vec<(Request, Ticket)> {
        self.io_threads.drain();
        let mut inputs = Vec::new();
        self.core.collect(&mut inputs);
        let request = |input| match input {
            Input::Request(request, ticket) => Some((*request, ticket)),
            _ => None,
        };
        inputs.into_iter().filter_map(request).collect()
    }
}

struct Client {
    stream: TcpStream,
    unread: Vec<u8>,
}

fn envelope(kind: Kind, tag: u64, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Envelope { kind, route: Route([0; 8]), tag, body }.write(&mut bytes);
    bytes
}

fn heads(session: &Session, serials: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let head = |serial| {
        let mut frame = Vec::new();
        session.seal_request(serial, Command::Head, &mut frame);
        envelope(Kind::Request, serial, &frame)
    };
    serials.into_iter().flat_map(head).collect()
}

impl Client {
    /// None once the I/O thread has closed the link.
    fn receive(&mut self) -> Option<(Kind, Vec<u8>)> {
        loop {
            let mut rest = self.unread.as_slice();
            if let Some(envelope) = Envelope::read(&mut rest).unwrap() {
                let received = (envelope.kind, envelope.body.to_vec());
                self.unread = rest.to_vec();
                return Some(received);
            }
            let mut chunk = [0; 1024];
            let length = self.stream.read(&mut chunk).ok().filter(|&length| length > 0)?;
            self.unread.extend_from_slice(&chunk[..length]);
        }
    }

    /// Sends `bytes` and then a probe, and returns the kinds of all that came before its answer.
    fn exchange(&mut self, bytes: &[u8]) -> Vec<Kind> {
        let mut writer = self.stream.try_clone().unwrap();
        std::thread::scope(|scope| {
            scope
                .spawn(move || writer.write_all(&[bytes, &envelope(Kind::Probe, 0, &[])].concat()));
            let kinds = std::iter::from_fn(|| self.receive().map(|(kind, _)| kind));
            kinds.take_while(|&kind| kind != Kind::RoutingHint).collect()
        })
    }
}

#[test]
fn a_program_is_greeted_and_its_request_answered_under_its_session() {
    let mut rig = Rig::leading();
    let (mut client, program) = (rig.connect(), rig.testbed.launch_program(&rig.cell.charter, "v"));
    let mut initiator = Initiator::new(&program, rig.cell.charter.reference()).unwrap();
    for byte in envelope(Kind::Hello, 0, initiator.hello()) {
        client.stream.write_all(&[byte]).unwrap();
    }
    let session = initiator.finish(&client.receive().unwrap().1).unwrap();

    assert_eq!(client.exchange(&heads(&session, [9])), []);
    let [(request, ticket)] = rig.admitted()[..] else { panic!("one request was sent") };
    assert_eq!(request.caller, *session.caller());
    rig.io_threads.respond(ticket, RequestOutcome::Answer(UNKNOWN));
    rig.io_threads.flush();
    let reply = session.open_reply(&client.receive().unwrap().1).unwrap();
    assert_eq!((reply.serial, reply.answer), (9, UNKNOWN));
}

#[test]
fn only_a_link_that_has_asked_gets_short_replies() {
    let mut rig = Rig::leading();
    let (mut client, session, digest) = (rig.connect(), rig.session(1), Digest([7; 32]));
    let Sender { owner, security_version, .. } = session.caller().sender;
    let record =
        Record { counter: 5, digest, owner: Some(owner), security_version, ..Record::UNBORN };
    let mut advance = Vec::new();
    session.seal_request(1, Command::Advance { counter: 5, digest }, &mut advance);
    let mut answer = |client: &mut Client, record| {
        assert_eq!(client.exchange(&envelope(Kind::Request, 1, &advance)), []);
        let ticket = rig.admitted()[0].1;
        let answer = Answer::VolumeState(VolumeState::Live(record));
        rig.io_threads.respond(ticket, RequestOutcome::Answer(answer));
        rig.io_threads.flush();
        client.receive().unwrap()
    };
    let (kind, whole) = answer(&mut client, record);
    assert_eq!(kind, Kind::Reply);

    let mut probe = Vec::new();
    Envelope { kind: Kind::Probe, route: SHORT_REPLIES_WANTED, tag: 0, body: &[] }
        .write(&mut probe);
    client.stream.write_all(&probe).unwrap();
    assert_eq!(client.receive().unwrap().0, Kind::RoutingHint);
    let ((kind, short), mut restored) = (answer(&mut client, record), Vec::new());
    ShortReply::restore(&short, &advance, &mut restored).unwrap();
    assert_eq!((kind, restored), (Kind::ShortReply, whole));
}

#[test]
fn only_a_link_that_has_asked_hears_of_the_duty() {
    let mut rig = Rig::leading();
    let (mut asker, mut other, mut probe) = (rig.connect(), rig.connect(), Vec::new());
    let told = |duty: Duty| Some((Kind::Duty, tallyguard_protocol::wire::ENVELOPE.encode(&duty)));
    Envelope { kind: Kind::Probe, route: DUTY_WANTED, tag: 0, body: &[] }.write(&mut probe);
    asker.stream.write_all(&probe).unwrap();
    assert_eq!(asker.receive(), told(Duty::UNKNOWN));

    let duty = Duty { place: 1, load: 300 };
    rig.io_threads.tell_duty(duty);
    rig.io_threads.flush();
    assert_eq!(asker.receive(), told(duty));
    assert_eq!(other.exchange(&[]), []);
}

#[test]
fn no_altered_frame_reaches_the_core() {
    let mut rig = Rig::leading();
    let (mut client, honest) = (rig.connect(), heads(&rig.session(1), [1]));
    let body = tallyguard_protocol::envelope::HEADER_LEN..honest.len();
    for at in body.clone() {
        let mut altered = honest.clone();
        altered[at] ^= 1;
        assert_eq!(client.exchange(&altered), [Kind::Busy]);
    }
    assert!(rig.admitted().is_empty());
    assert_eq!(rig.metrics.forged.get() + rig.metrics.malformed.get(), body.len() as u64);
    client.stream.write_all(&[0xff; 64]).unwrap();
    assert_eq!(client.receive(), None);
}

#[test]
fn a_recovered_cell_turns_away_frames_that_it_cannot_check() {
    let mut rig = Rig::leading();
    let (mut client, mut frame) = (rig.connect(), heads(&rig.session(1), [1]));
    rig.io_threads.announce(RoutingHint {
        answers_hellos: true,
        serves: true,
        term: RoutingHint::term_of(1),
    });
    rig.io_threads.flush();
    assert_eq!(client.receive().unwrap().0, Kind::RoutingHint);
    *frame.last_mut().unwrap() ^= 1;
    assert_eq!(client.exchange(&frame), [Kind::Busy]);
    let counts = |rig: &Rig| (rig.metrics.shed_earlier_identity.get(), rig.metrics.forged.get());
    assert_eq!(counts(&rig), (1, 0));

    // Only a write that claims to be of this generation cannot be left over from the last.
    for (generation, expected) in [(0, (2, 0)), (1, (2, 1))] {
        let (counter, mut frame) = (RoutingHint::term_of(generation) + 1, Vec::new());
        let advance = Command::Advance { counter, digest: Digest::EMPTY };
        rig.session(1).seal_request(2, advance, &mut frame);
        *frame.last_mut().unwrap() ^= 1;
        assert_eq!(client.exchange(&envelope(Kind::Request, 2, &frame)), [Kind::Busy]);
        assert_eq!(counts(&rig), expected);
    }
    assert!(rig.admitted().is_empty());
}

#[test]
fn a_node_that_stops_leading_says_so_and_redirects() {
    let mut rig = Rig::leading();
    let mut client = rig.connect();
    rig.io_threads.announce(RoutingHint::default());
    rig.io_threads.flush();
    assert_eq!(client.receive().unwrap().0, Kind::RoutingHint);
    assert_eq!(client.exchange(&heads(&rig.session(1), [1])), [Kind::Redirect]);
}

#[test]
fn a_flooding_machine_gets_busy_while_another_gets_in() {
    let mut rig = Rig::leading();
    let flooder = rig.session(1);
    let shed = rig.connect().exchange(&heads(&flooder, 1..=40_000));
    let held = rig.admitted();
    assert!(held.len() < 20_000 && shed.iter().all(|&kind| kind == Kind::Busy));
    assert_eq!(held.len() + shed.len(), 40_000);

    // A fresh link is no way round the machine's budget.
    let mut gateway = rig.connect();
    assert_eq!(gateway.exchange(&heads(&flooder, [40_001])), [Kind::Busy]);
    assert_eq!(gateway.exchange(&heads(&rig.session(2), [1])), []);

    held.into_iter()
        .for_each(|(_, ticket)| rig.io_threads.respond(ticket, RequestOutcome::Redirect));
    assert_eq!(rig.admitted().len(), 1);
    assert_eq!(gateway.exchange(&heads(&flooder, [40_002])), []);
}

#[test]
fn a_machine_has_a_rate_for_costly_requests_and_its_owners_writes_need_none() {
    let (rig, start) = (Rig::leading(), std::time::Instant::now());
    let sessions = SessionRoot::new(&rig.cell.secret);
    let Record { epoch, digest, .. } = Record::UNBORN;
    let write = Command::Advance { counter: 1, digest };
    let alarm = Command::Alarm(AlarmReason::Stale);
    for command in
        [alarm, Command::Head, write, Command::Claim { epoch, digest }, Command::Fence { epoch }]
    {
        let (mut quotas, mut serial) = (quotas::Quotas::new(Default::default(), start), 0);
        let mut passes = |session: &Session, command, is_owner: bool, now| {
            let mut frame = Vec::new();
            serial += 1;
            session.seal_request(serial, command, &mut frame);
            let Ok(admitted) = quotas.admit(&frame, 0, &sessions, now) else { return false };
            let owner = is_owner.then_some(session.caller().sender.owner);
            let answer = Answer::VolumeState(VolumeState::Live(Record { owner, ..Record::UNBORN }));
            quotas.note_answer(&admitted, &answer, now);
            quotas.release(&admitted);
            true
        };
        let [flooder, honest] = [1, 2].map(|machine| rig.session(machine));
        let mut neighbour = *flooder.caller();
        neighbour.sender.owner = OwnerId([9; 16]);
        let neighbour = sessions.session(neighbour);
        assert!(passes(&neighbour, write, true, start));
        assert!((0..5000).all(|_| passes(&flooder, command, false, start)), "it was alone");

        let mut passed = 0;
        for now in (0..10_000).map(|millis| start + Duration::from_millis(millis)) {
            assert!(passes(&honest, write, true, now) && passes(&neighbour, write, true, now));
            assert!(passes(&honest, Command::Head, true, now));
            passed += (0..3).filter(|_| passes(&flooder, command, false, now)).count();
        }
        assert!((700..3100).contains(&passed), "{passed} of {command:?}");
    }
}

/// An I/O thread's quotas beside an owner on another machine, on a clock that the test moves.
struct Metered {
    quotas: quotas::Quotas,
    sessions: SessionRoot,
    victim: Caller,
    now: Instant,
}

impl Metered {
    fn new() -> Self {
        let (rig, now) = (Rig::leading(), Instant::now());
        let quotas = quotas::Quotas::new(Default::default(), now);
        let sessions = SessionRoot::new(&rig.cell.secret);
        Self { quotas, sessions, victim: *rig.session(1).caller(), now }
    }

    /// Whether a request from this launch on the victim's machine gets its `answer`.
    fn passes(
        &mut self,
        link: usize,
        launch: u128,
        request: (u64, Command),
        answer: Answer,
    ) -> bool {
        self.quotas.rates.note_served(MachineTag([2; 8]), self.now);
        let (mut caller, mut frame) = (self.victim, Vec::new());
        caller.sender.owner = OwnerId(launch.to_le_bytes());
        self.sessions.session(caller).seal_request(request.0, request.1, &mut frame);
        let admitted = self.quotas.admit(&frame, link, &self.sessions, self.now);
        let finish = |admitted| {
            self.quotas.note_answer(&admitted, &answer, self.now);
            self.quotas.release(&admitted);
        };
        admitted.map(finish).is_ok()
    }
}

#[test]
fn neither_replays_nor_a_stuck_move_keep_a_machine_from_booting() {
    let Record { epoch, digest, .. } = Record::UNBORN;
    let (claim, write) =
        (Command::Claim { epoch, digest }, Command::Advance { counter: 1, digest });
    let to = Rig::leading().cell.charter.reference();
    let moved = Answer::VolumeState(VolumeState::Moved { to, moves: 1 });
    type Flood<'a> = &'a dyn Fn(u64) -> (u128, (u64, Command), Answer);
    let floods: [(&str, Flood); 4] = [
        ("one claim", &|_| (1, (1, claim), UNKNOWN)),
        ("an old launch's writes", &|n| (1, (n, write), UNKNOWN)),
        ("two launches in one slot", &|n| (1 | u128::from(n % 2) << 120, (1, claim), UNKNOWN)),
        ("a stuck move", &|n| (u128::from(n % 100), (n, Command::Head), moved)),
    ];
    for (name, flood) in floods {
        let mut node = Metered::new();
        for n in 0..10_000 {
            let (launch, request, answer) = flood(n);
            node.passes(0, launch, request, answer);
            node.now += Duration::from_millis(1);
        }
        let mut boots = |launch| node.passes(1, launch, (1, Command::Head), UNKNOWN);
        assert!((1000..1100).all(&mut boots), "{name}");
    }
}

#[test]
fn a_new_launch_is_not_taken_for_the_straggler_that_had_its_slot() {
    let to = Rig::leading().cell.charter.reference();
    let moved = Answer::VolumeState(VolumeState::Moved { to, moves: 1 });
    let mut node = Metered::new();
    for n in 0..2000 {
        node.passes(0, u128::from(n % 100), (n, Command::Head), moved);
    }
    assert!(!node.passes(0, 1, (2000, Command::Head), moved), "the stragglers have spent theirs");
    assert!((0..100).all(|slot| node.passes(1, slot | 1 << 120, (1, Command::Head), UNKNOWN)));
}

fn date(seconds_ago: u64) -> MessageDate {
    (SystemTime::now() - Duration::from_secs(seconds_ago)).into()
}

#[test]
fn a_recording_of_many_launches_does_not_hold_up_their_machines_boots() {
    // A launch that has asked often, as a standby has, uses other accounts than a new one.
    for (launches, requests) in [(2000, 1), (1, 3000)] {
        let mut node = Metered::new();
        let mut passes = |launch, serial| node.passes(0, launch, (serial, Command::Head), UNKNOWN);
        let (live, asked) = (5000, requests.min(20));
        assert!((1..=asked).all(|serial| passes(live, serial)));
        for (launch, serial) in (0..launches).flat_map(|it| (0..requests).map(move |n| (it, n))) {
            passes(launch, date(100).put_in_serial(serial));
        }
        assert!(!passes(live, asked + 1), "the recording has spent the first account");
        assert!(passes(live, date(0).put_in_serial(asked + 2)));
        let flood = (3..5000).filter(|n| passes(live, date(0).put_in_serial(asked + n)));
        assert!(flood.count() < 2100, "dates have a ration too");
    }
}

#[test]
fn nor_does_a_recording_of_their_hellos_even_with_forged_dates() {
    let mut storm = Storm::new();
    storm.serve_another_machine();
    let mut looked_at = |count, date, is_forged| {
        let is_queued = |&tag: &u64| {
            let Rig { testbed, cell, .. } = &storm.rig;
            let mut program = testbed.launch_program(&cell.charter, "volume");
            let dated = |it: &_| Initiator::dated(it, cell.charter.reference(), date).unwrap();
            let mut hello = dated(&program).hello().to_vec();
            if is_forged {
                // The keys before the token are still the launch's own.
                program.launch_key = LaunchKey::new(testbed.secret());
                hello[64..].copy_from_slice(&dated(&program).hello()[64..]);
            }
            storm.take(0, Kind::Hello, tag, &hello)
        };
        let queued = (0..count).filter(is_queued).count();
        storm.serve(queued).len()
    };
    assert!((100..140).contains(&looked_at(300, date(100), false)));
    assert_eq!(looked_at(150, date(0), true), 150, "forgeries are charged to nobody");
    assert!((100..140).contains(&looked_at(200, date(0), false)));
}

#[test]
fn one_links_replays_do_not_shut_out_the_copy_that_another_brings() {
    let mut node = Metered::new();
    let record = Record { owner: Some(OwnerId(1_u128.to_le_bytes())), ..Record::UNBORN };
    let owned = Answer::VolumeState(VolumeState::Live(record));
    let mut passes = |link| node.passes(link, 1, (1, Command::Head), owned);
    assert!((0..1000).filter(|_| passes(0)).count() < 100);
    assert!(passes(1));
}

/// An I/O thread's admission with real handshake threads, on a clock that the test moves.
struct Storm {
    rig: Rig,
    admission: Admission,
    done: MailboxReceiver<IoMessage>,
    now: Instant,
}

impl Storm {
    fn new() -> Self {
        let (rig, done) = (Rig::leading(), MailboxReceiver::new().unwrap());
        let mut admission = Admission::new(
            0,
            Route([0; 8]),
            done.mailbox.clone(),
            MachineRates::new(Instant::now()),
            rig.metrics.clone(),
        );
        let handshake_pool = rig.io_threads.handshake_pool.clone();
        admission.authenticator =
            Some(Authenticator { sessions: SessionRoot::new(&rig.cell.secret), handshake_pool });
        admission.hint.serves = true;
        Self { rig, admission, done, now: Instant::now() }
    }

    fn take(&mut self, link: u64, kind: Kind, tag: u64, body: &[u8]) -> bool {
        let (link, route) = (tallyguard_io::ConnectionId { slot: 0, serial: link }, Route([0; 8]));
        let envelope = Envelope { kind, route, tag, body };
        self.admission.take(envelope, ReturnAddress { link, route, tag }, self.now, &mut Vec::new())
    }

    /// A machine has a rate only beside others.
    fn serve_another_machine(&mut self) {
        let (honest, mut frame) = (self.rig.session(2), Vec::new());
        honest.seal_request(1, Command::Head, &mut frame);
        assert!(self.take(1, Kind::Request, 1, &frame));
        let Some(Input::Request(_, ticket)) = self.admission.admitted.pop() else { unreachable!() };
        let record = Record { owner: Some(honest.caller().sender.owner), ..Record::UNBORN };
        let outcome = RequestOutcome::Answer(Answer::VolumeState(VolumeState::Live(record)));
        self.admission.finish_request(ticket, outcome, self.now, false, None);
    }

    /// Offers the hellos of new launches on one machine, and returns how many were queued.
    fn launch(&mut self, link: u64, tags: std::ops::Range<u64>) -> usize {
        let is_queued = |&tag: &u64| {
            let program = self.rig.testbed.launch_program(&self.rig.cell.charter, "volume");
            let initiator = Initiator::new(&program, self.rig.cell.charter.reference()).unwrap();
            self.take(link, Kind::Hello, tag, initiator.hello())
        };
        tags.filter(is_queued).count()
    }

    /// Runs until `count` hellos have been welcomed or shed. Returns the tags of the welcomed.
    fn serve(&mut self, mut count: usize) -> Vec<u64> {
        let mut welcomed = Vec::new();
        loop {
            count -= self.admission.start_handshakes(self.now).len();
            if welcomed.len() == count {
                return welcomed;
            }
            self.wait_for_welcomes(&mut welcomed);
        }
    }

    fn wait_for_welcomes(&mut self, tags: &mut Vec<u64>) {
        let mut messages = Vec::new();
        self.done.wait(None, Urgency::Routine).unwrap();
        self.done.collect(&mut messages);
        for message in messages {
            let IoMessage::HandshakeDone(done) = message else { unreachable!() };
            self.admission.finish_handshake(&done, self.now);
            tags.push(done.to.tag);
        }
    }
}

#[test]
fn a_storm_of_hellos_waits_and_links_take_turns_and_only_the_stale_are_shed() {
    let mut storm = Storm::new();
    assert_eq!(storm.launch(0, 0..1000) + storm.launch(1, 1000..1001), 1001);
    let mut first = Vec::new();
    storm.admission.start_handshakes(storm.now);
    while first.len() < 2 {
        storm.wait_for_welcomes(&mut first);
    }
    assert_eq!((first, storm.serve(999).len()), (vec![0, 1000], 999));

    assert_eq!(storm.launch(0, 0..10), 10);
    storm.now += Duration::from_secs(1);
    assert_eq!(storm.launch(0, 10..11), 1);
    assert_eq!(storm.serve(11), [10]);
}

#[test]
fn a_machine_that_floods_with_launches_is_held_to_its_rate_while_another_writes() {
    let mut storm = Storm::new();
    storm.serve_another_machine();
    assert_eq!(storm.launch(0, 0..500), 500);
    assert!((100..140).contains(&storm.serve(500).len()));
    assert_eq!(storm.launch(0, 0..10), 0);
    storm.now += Duration::from_secs(1);
    assert_eq!(storm.launch(0, 0..10), 10);
}

#[test]
fn reordered_requests_and_one_copy_of_each_need_no_ration() {
    let caller = *Rig::leading().session(1).caller();
    let mut repeats =
        repeats::Repeats::new(quotas::QuotaLimits::default().launches, std::time::Instant::now());
    // The low half of the serials wraps round on the way.
    let start = u64::from(u32::MAX) - 50;
    let mut note = |n| repeats.note(&Request { caller, serial: start + n, command: Command::Head });
    assert_eq!([40, 70, 39, 69, 7].map(&mut note), [First; 5]);
    assert_eq!([40, 70, 39, 69, 7].map(&mut note), [Second; 5]);
    assert_eq!([40, 70, 6].map(&mut note), [Later; 3]);
}

#[test]
fn repeats_are_rationed_by_machine_and_new_requests_are_not() {
    let (rig, now) = (Rig::leading(), std::time::Instant::now());
    let mut repeats = repeats::Repeats::new(quotas::QuotaLimits::default().launches, now);
    let [flooder, honest] = [1, 2].map(|machine| *rig.session(machine).caller());
    let request = |caller, serial| Request { caller, serial, command: Command::Head };
    let mut unrationed =
        || (1..10_000).filter(|&serial| repeats.note(&request(flooder, serial)) != Later).count();
    assert_eq!([(); 3].map(|()| unrationed()), [9_999, 64, 0]);

    let allowed = (1..10_000).filter(|&serial| repeats.allow(&request(flooder, serial), now));
    assert_eq!(allowed.count(), 64);
    assert!(repeats.allow(&request(honest, 1), now));
    assert!(repeats.allow(&request(flooder, 1), now + Duration::from_secs(1)));
}

#[test]
fn a_flood_of_admin_requests_is_shed_and_leaves_room_for_the_operator() {
    let rig = Rig::leading();
    let request = envelope(Kind::Admin, 0, &[1, 0]);
    assert_eq!(rig.connect().exchange(&request.repeat(100)), [Kind::Busy; 92]);
    assert_eq!(rig.connect().exchange(&request), []);
}

#[test]
fn only_a_node_that_is_no_member_takes_a_request_as_long_as_the_fullest_plan() {
    let plan = vec![0; tallyguard_protocol::envelope::MAX_INSTALL];
    let mut door = Storm::new();
    assert_eq!(door.rig.connect().exchange(&envelope(Kind::Admin, 0, &plan)), [Kind::Busy]);
    door.admission.authenticator = None;
    door.take(1, Kind::Admin, 0, &plan);
    assert_eq!(door.admission.admitted.len(), 1);
}

#[test]
fn links_that_hoard_memory_are_cut() {
    let rig = Rig::leading();
    let (mut honest, huge) = (rig.connect(), envelope(Kind::Admin, 0, &[0; 256 << 10]));
    let mut hoarders: Vec<_> = (0..100).map(|_| rig.connect()).collect();
    for hoarder in &mut hoarders {
        hoarder.stream.write_all(&huge[..huge.len() - 1]).ok();
    }
    while rig.metrics.links_cut.get() < 30 {
        assert_eq!(honest.exchange(&[]), []);
    }
    assert!(
        honest.stream.write_all(&envelope(Kind::Probe, 0, &[])).is_ok()
            && honest.receive().is_some()
    );
}

#[test]
fn a_link_that_never_reads_is_no_longer_read() {
    let rig = Rig::leading();
    let (mut deaf, probes) = (rig.connect(), envelope(Kind::Probe, 0, &[]).repeat(50_000));
    deaf.stream.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
    assert!((0..200).any(|_| deaf.stream.write_all(&probes).is_err()));
    assert_eq!(rig.metrics.links_cut.get(), 0);
    rig.connect();
}

#[test]
fn idle_links_make_room_and_a_working_one_stays() {
    let mut rig = Rig::leading();
    let (mut first_idle, mut working, session) = (rig.connect(), rig.connect(), rig.session(1));
    let mut idle = Vec::new();
    for serial in 1..=2 * LINKS as u64 {
        working.exchange(&heads(&session, [serial]));
        idle.push(rig.connect());
    }
    assert_eq!(first_idle.receive(), None);
    assert_eq!((rig.admitted().len(), rig.io_threads.link_count()), (2 * LINKS, LINKS));
}

#[test]
fn only_new_attested_launches_earn_a_link_the_fast_lane() {
    let rig = Rig::leading();
    let hello = |testbed: &Testbed| {
        let program = testbed.launch_program(&testbed.paper_cell().charter, "volume");
        envelope(
            Kind::Hello,
            0,
            Initiator::new(&program, rig.cell.charter.reference()).unwrap().hello(),
        )
    };
    let (mut client, first) = (rig.connect(), hello(&rig.testbed));
    let mut shake_hands = |hellos: &[Vec<u8>]| {
        for hello in hellos {
            client.stream.write_all(hello).unwrap();
            assert_eq!(client.receive().unwrap().0, Kind::Welcome);
        }
        rig.metrics.slow_hellos.get()
    };
    let launches: Vec<_> = (0..3).map(|_| hello(&rig.testbed)).collect();
    assert_eq!(shake_hands(&[hello(&Testbed::new(2)), first.clone()]), 2);
    assert_eq!(shake_hands(&launches), 2);
    // Four launches earned 16 places, and three of those are spent.
    assert_eq!(shake_hands(&vec![first; 20]), 2 + 7);
}

#[test]
fn no_request_or_answer_is_lost_while_the_door_moves_between_the_core_and_its_thread() {
    let mut rig = Rig::leading();
    let (mut client, session) = (rig.connect(), rig.session(1));
    let move_door = |rig: &mut Rig, to_core| {
        let thread = &mut rig.io_threads.threads[0];
        while thread.held().is_some() != to_core {
            thread.move_door(to_core);
            std::thread::yield_now();
        }
    };
    for serial in 0..40 {
        client.stream.write_all(&heads(&session, [serial])).unwrap();
        move_door(&mut rig, serial & 1 == 0);
        let (request, ticket) = loop {
            if let Some(door) = rig.io_threads.threads[0].held() {
                door.poll_and_read(Instant::now()).unwrap();
            }
            if let [admitted] = rig.admitted()[..] {
                break admitted;
            }
        };
        assert_eq!(request.serial, serial);
        rig.io_threads.respond(ticket, RequestOutcome::Answer(UNKNOWN));
        rig.io_threads.flush();
        move_door(&mut rig, serial & 2 == 0);
        rig.io_threads.answer_held(Instant::now());
        assert_eq!(session.open_reply(&client.receive().unwrap().1).unwrap().serial, serial);
    }
}

#[test]
fn the_last_replies_leave_by_a_door_that_is_on_its_way_to_the_core() {
    let mut rig = Rig::leading();
    let mut client = rig.connect();
    client.exchange(&heads(&rig.session(1), [1]));
    let (_, ticket) = std::iter::repeat_with(|| rig.admitted()).flatten().next().unwrap();
    rig.io_threads.threads[0].move_door(true);
    // The thread rings once it has let go of the door.
    rig.core.wait(None, Urgency::Urgent).unwrap();
    rig.io_threads.respond(ticket, RequestOutcome::Redirect);
    rig.io_threads.drain();
    drop(rig);
    assert_eq!(client.receive(), Some((Kind::Redirect, Vec::new())));
}
