use super::attest::Attestor;
use super::channel::EncryptedChannel;
use super::connect::Connector;
use super::link::{MessageLink, Recipient};
use crate::mailbox::{MailboxReceiver, Urgency};
use mio::Token;
use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_io::Socket;
use tallyguard_protocol::testbed::Testbed;

/// The two ends of an attested link. Their clock moves only when a test moves it.
struct Pair {
    inbox: MailboxReceiver<()>,
    ends: [MessageLink<String>; 2],
    now: Instant,
}

impl Recipient<String> for Vec<String> {
    /// After the message "enough", it wants only short ones.
    fn longest(&self) -> usize {
        if self.iter().any(|it| it == "enough") { 100 } else { usize::MAX }
    }

    fn take(&mut self, message: String) {
        self.push(message);
    }
}

impl Pair {
    fn new() -> Self {
        let cell = Testbed::new(1).paper_cell();
        let id = cell.charter.id();
        let mut nodes = cell.nodes.into_iter();
        let [first, second] =
            [(); 2].map(|()| Attestor { credentials: Arc::new(nodes.next().unwrap()), cell: id });
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let far = listener.accept().unwrap().0;
        let (near_keys, far_keys) = std::thread::scope(|scope| {
            let responding = scope.spawn(|| second.respond(&far).unwrap());
            (first.initiate(&near).unwrap(), responding.join().unwrap())
        });
        let (inbox, now) = (MailboxReceiver::new().unwrap(), Instant::now());
        let ends = [(0, near, near_keys), (1, far, far_keys)].map(|(token, stream, keys)| {
            let socket = Socket::from_std(stream, inbox.registry(), Token(token)).unwrap();
            let mailbox = inbox.mailbox.clone();
            MessageLink::new(
                EncryptedChannel::new(socket, keys.noise, now),
                std::sync::Arc::new(move || mailbox.post(())),
            )
        });
        Self { inbox, ends, now }
    }

    fn note_events(&mut self) {
        let events = self.inbox.wait(Some(Duration::from_millis(1)), Urgency::Urgent).unwrap();
        for event in events.iter().filter(|event| event.token().0 < 2) {
            self.ends[event.token().0].channel.socket.note(event);
        }
    }

    /// Runs until the second end has `count` messages from the first.
    fn deliver(&mut self, count: usize) -> io::Result<Vec<String>> {
        let mut received = Vec::new();
        while received.len() < count {
            self.ends[0].flush(self.now)?;
            self.note_events();
            self.ends[1].receive(self.now, &mut received)?;
        }
        Ok(received)
    }
}

#[test]
fn small_and_bulky_messages_arrive_in_order() {
    let mut pair = Pair::new();
    let sizes = [1, 0, 5 << 20, 3, 65_000, 70_000, 300_000, 2, 1 << 20, 9];
    let messages = sizes.map(|size| "m".repeat(size));
    for message in &messages {
        match message.len() >= 1 << 20 {
            true => pair.ends[0].send_bulky(message.clone()),
            false => pair.ends[0].send(message),
        }
    }
    assert!(pair.deliver(messages.len()).unwrap() == messages);
}

#[test]
fn an_altered_replayed_or_dropped_message_breaks_the_link_and_none_is_in_the_clear() {
    let attacks: [fn(&mut Vec<u8>); 3] = [
        |wire| wire[10] ^= 1,
        |wire| wire.extend_from_within(..),
        |wire| drop(wire.drain(..wire.len() / 2)),
    ];
    for attack in attacks {
        let mut pair = Pair::new();
        let channel = &mut pair.ends[0].channel;
        (0..2).for_each(|_| channel.write(b"\x08\0\0\0\x01\x06secret", pair.now));
        assert!(!channel.socket.unsent.windows(6).any(|bytes| bytes == b"secret"));
        attack(&mut channel.socket.unsent);
        assert!(pair.deliver(3).unwrap_err().to_string().contains("altered or replayed"));
    }
}

#[test]
fn a_peer_that_does_not_read_loses_its_link_and_never_blocks_the_sender() {
    let (mut pair, message) = (Pair::new(), "m".repeat(100_000));
    let failure = (0..1000).find_map(|_| {
        pair.ends[0].send(&message);
        pair.ends[0].flush(pair.now).err()
    });
    assert!(failure.unwrap().to_string().contains("not reading"));
}

#[test]
fn an_idle_link_lives_and_a_silent_one_is_given_up() {
    let mut pair = Pair::new();
    for _ in 0..20 {
        pair.now += Duration::from_millis(200);
        pair.ends[0].flush(pair.now).unwrap();
        while !pair.ends[1].has_work() {
            pair.note_events();
        }
        let mut received = Vec::new();
        pair.ends[1].receive(pair.now, &mut received).unwrap();
        assert!(received.is_empty(), "nothing was sent");
    }
    let silence = pair.ends[1].receive(pair.now + Duration::from_secs(2), &mut Vec::new());
    assert!(silence.unwrap_err().to_string().contains("silent"));
}

#[test]
fn a_dial_that_is_misrouted_to_the_node_itself_is_tried_again() {
    let cell = Testbed::new(1).paper_cell();
    let (id, mut nodes) = (cell.charter.id(), cell.nodes.into_iter().map(Arc::new));
    let [me, peer] = [(); 2].map(|()| Attestor { credentials: nodes.next().unwrap(), cell: id });
    let [own_port, network] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, expected) = (network.local_addr().unwrap(), peer.credentials.identity().key);
    let (attestor, (deliver, linked)) =
        (Attestor { credentials: me.credentials.clone(), cell: id }, std::sync::mpsc::channel());
    std::thread::spawn(move || {
        let answers = |it: &Attestor| it.respond(network.accept().unwrap().0).is_ok();
        while !answers(&me) {}
        while !answers(&peer) {}
    });
    let deliver = Box::new(move |link| drop(deliver.send(link)));
    let metrics = Arc::new(crate::monitor::Metrics::new(&mut Default::default()));
    let connector = Connector { attestor, metrics, deliver };
    connector.start(own_port, vec![address.to_string()]).unwrap();
    let link = linked.recv_timeout(Duration::from_secs(60)).expect("it dials again");
    assert_eq!(link.attested.peer.member, expected.member_id());
}

#[test]
fn an_unwanted_message_is_passed_over_and_the_next_arrives() {
    let mut pair = Pair::new();
    for message in ["enough", &"m".repeat(200), "first", &"m".repeat(3 << 20), "second"] {
        pair.ends[0].send(&message.to_owned());
    }
    assert_eq!(pair.deliver(3).unwrap(), ["enough", "first", "second"]);
}
