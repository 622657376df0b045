use crate::{ClientTable, ConnectionId, ReadBuffer, ReadError, Socket};
use mio::{Events, Poll};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Route;

struct Server {
    poll: Poll,
    table: ClientTable<()>,
}

impl Server {
    fn new() -> Self {
        Self { poll: Poll::new().unwrap(), table: ClientTable::new(3) }
    }

    fn connect(&mut self) -> (ConnectionId, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (near, _) = listener.accept().unwrap();
        let register = |token| Socket::from_std(near, self.poll.registry(), token);
        (self.table.add((), register).unwrap(), far)
    }

    fn wait(&mut self) {
        let mut events = Events::with_capacity(8);
        self.poll.poll(&mut events, None).unwrap();
        events.iter().for_each(|event| self.table.note(event));
    }

    /// Plays rounds until `count` envelopes have come, and returns their bodies.
    fn receive(
        &mut self,
        buffer: &mut ReadBuffer,
        count: usize,
    ) -> Result<Vec<Vec<u8>>, ReadError> {
        let mut bodies = Vec::new();
        while bodies.len() < count {
            match self.table.next_turn(Instant::now()) {
                Some(client) => {
                    bodies.extend(client.stream.read(buffer)?.1.map(|it| it.body.to_vec()))
                }
                None => self.wait(),
            }
            while self.table.flush_next().is_some() {}
        }
        Ok(bodies)
    }
}

fn send(far: &mut TcpStream, bodies: &[Vec<u8>]) {
    let mut bytes = Vec::new();
    for body in bodies {
        Envelope { kind: Kind::Admin, route: Route([1; 8]), tag: 0, body }.write(&mut bytes);
    }
    far.write_all(&bytes).unwrap();
}

#[test]
fn envelopes_arrive_whole_wherever_the_reads_cut_them() {
    let bodies = [0, 1, 300, 21, 0, 300, 77].map(|length| (0..length).map(|n| n as u8).collect());
    let mut server = Server::new();
    let (_, mut far) = server.connect();
    for read_size in 1..400 {
        send(&mut far, &bodies);
        let received = server.receive(&mut ReadBuffer::new(read_size, 300), bodies.len());
        assert_eq!(received.unwrap(), bodies, "{read_size}");
    }
}

#[test]
fn an_envelope_that_outgrows_the_buffer_is_an_error() {
    let mut server = Server::new();
    let (_, mut far) = server.connect();
    send(&mut far, &[vec![0; 1000]]);
    assert!(matches!(
        server.receive(&mut ReadBuffer::new(7, 300), 1),
        Err(ReadError::Malformed(_))
    ));
}

#[test]
fn a_backlog_larger_than_the_kernel_takes_is_sent_in_full() {
    const LENGTH: usize = 32 << 20;
    let mut server = Server::new();
    let (id, mut far) = server.connect();
    let reader = std::thread::spawn(move || far.read_exact(&mut vec![0; LENGTH]));
    server.table.touch(id).unwrap().stream.socket.unsent.resize(LENGTH, 1);
    while server.table.flush_next().unwrap().0.stream.backlog() > 0 {
        server.wait();
    }
    reader.join().unwrap().unwrap();
}

#[test]
fn a_client_waits_out_its_pause_and_its_slot_does_not_inherit_it() {
    let (mut server, now) = (Server::new(), Instant::now());
    let until = now + Duration::from_secs(1);
    let [(closed, _), (paused, _far)] = [server.connect(), server.connect()];
    server.table.pause(closed, until);
    server.table.pause(paused, until);
    server.table.remove(closed).unwrap();
    assert_eq!(server.connect().0.slot, closed.slot);
    assert!(server.table.touch(closed).is_none() && server.table.next_turn(now).is_none());
    assert_eq!(server.table.wake_at(now), Some(until));
    assert_eq!(server.table.next_turn(until).unwrap().id, paused);
    assert!(server.table.next_turn(until).is_none());
}
