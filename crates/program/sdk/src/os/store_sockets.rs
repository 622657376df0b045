//! A launch's attested TCP links of one use, one to each store of its group. Whoever polls serves them.

use super::tell_host;
use crate::copies::{LinkUse, StoreInbox, StoreLinkId};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustix::net::sockopt;
use smallvec::SmallVec;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tallyguard_copies::{FromStore, StoreMessage, ToStore};
use tallyguard_io::{Socket, refuse_self_connection, send_at_once};
use tallyguard_protocol::store_link::{LinkError, StoreLink};

const MOST_STORES: usize = 6;
/// A link ends once the store's machine has taken no byte for this long. TCP doubles its pause between
/// attempts, so by itself it would sleep on long after an outage.
const SILENCE_LIMIT_MS: u32 = 3000;
/// A standby sends nothing, so only this shows it that a store's machine has gone.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const READ_SIZE: usize = 64 << 10;

pub(super) struct StoreSockets {
    registry: Registry,
    pub inbox: OnceLock<StoreInbox>,
    slots: [Mutex<SocketSlot>; MOST_STORES],
    /// No token is used twice, so an old socket's event never reaches a new one. The lowest are left to the poller.
    dialled: AtomicUsize,
    /// It is held from a read until its messages are delivered, so that they keep their order.
    buffer: Mutex<Box<[u8]>>,
}

#[derive(Default)]
struct SocketSlot {
    open: Option<StoreSocket>,
    /// The last that the host was told of.
    complaint: Option<LinkError>,
}

struct StoreSocket {
    link: StoreLinkId,
    address: SocketAddr,
    token: Token,
    socket: Socket,
    cipher: StoreLink,
}

/// What one read of a socket has brought.
#[derive(Default)]
struct SocketNews {
    is_newly_up: bool,
    messages: SmallVec<[FromStore; 2]>,
    has_ended: bool,
}

impl StoreSockets {
    pub const FIRST_TOKEN: Token = Token(MOST_STORES);

    pub fn new(registry: Registry) -> Self {
        let (inbox, slots) = Default::default();
        let (dialled, buffer) = (AtomicUsize::new(1), Mutex::new(vec![0; READ_SIZE].into()));
        Self { registry, inbox, slots, dialled, buffer }
    }

    fn slot(&self, store: usize) -> MutexGuard<'_, SocketSlot> {
        self.slots[store].lock().expect("nothing panics while it holds a socket")
    }

    pub fn dial(
        &self,
        link: StoreLinkId,
        address: SocketAddr,
        cipher: StoreLink,
    ) -> io::Result<()> {
        let stream = refuse_self_connection(TcpStream::connect(address)?, address)?;
        match link.purpose {
            // Many links under BBR overrun a shared queue, and their beats then wait for lost packets.
            LinkUse::Main => send_at_once(&stream)?,
            LinkUse::Bulk => stream.set_nodelay(true)?,
        }
        sockopt::set_tcp_user_timeout(&stream, SILENCE_LIMIT_MS)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, PROBE_INTERVAL)?;
        sockopt::set_tcp_keepintvl(&stream, PROBE_INTERVAL)?;
        let token =
            Token(self.dialled.fetch_add(1, Ordering::Relaxed) * MOST_STORES + link.store());
        // The first event says that it has connected, and must find the socket in its place.
        let mut slot = self.slot(link.store());
        let socket = Socket::new(stream, &self.registry, token)?;
        slot.open = Some(StoreSocket { link, address, token, socket, cipher });
        Ok(())
    }

    pub fn send(&self, link: StoreLinkId, messages: impl IntoIterator<Item = ToStore>) {
        if let Some(open) = self.slot(link.store()).open.as_mut().filter(|it| it.link == link) {
            messages.into_iter().for_each(|message| open.cipher.send(&message.encode()));
            open.flush();
        }
    }

    pub fn hang_up(&self, link: StoreLinkId) {
        self.slot(link.store()).open.take_if(|open| open.link == link);
    }

    /// It can wait for the volume, but only once it has let go of the sockets.
    pub fn serve(&self, event: &Event) {
        if let Some(inbox) = self.inbox.get() {
            self.deliver(event.token().0 % MOST_STORES, Some(event), &inbox.without_waiting());
            inbox.catch_up();
        }
    }

    /// Reads each socket, in place of a poller that is held up. The inbox must not wait for the volume.
    pub fn serve_all(&self, inbox: &StoreInbox) {
        (0..MOST_STORES).for_each(|store| self.deliver(store, None, inbox));
    }

    fn deliver(&self, store: usize, event: Option<&Event>, inbox: &StoreInbox) {
        let mut buffer = self.buffer.lock().expect("no read panics");
        let mut slot = self.slot(store);
        let SocketSlot { open, complaint } = &mut *slot;
        let Some(socket) = open.as_mut() else { return };
        match event {
            Some(event) if event.token() != socket.token => return,
            Some(event) => socket.socket.note(event),
            None => socket.socket.assume_ready(),
        }
        let mut news = SocketNews::default();
        let read = socket.read(&mut buffer, &mut news);
        if let Err(error) = read
            && complaint.replace(error.clone()).as_ref() != Some(&error)
        {
            tell_host(format_args!("no link to the store at {}: {error}", socket.address));
        }
        socket.flush();
        // The rest waits for another event, so a store that never pauses cannot keep the others from being heard.
        if socket.socket.is_readable() && !news.has_ended {
            news.has_ended = socket.socket.rearm(&self.registry, socket.token).is_err();
        }
        let link = socket.link;
        open.take_if(|_| news.has_ended);
        // The inbox may send.
        drop(slot);
        if news.is_newly_up {
            inbox.link_up(link);
        }
        news.messages.into_iter().for_each(|message| inbox.receive(link, message));
        if news.has_ended {
            inbox.link_down(link);
        }
    }
}

impl StoreSocket {
    /// If the socket has broken, its reader finds out.
    fn flush(&mut self) {
        let output = self.cipher.take_output();
        if self.socket.unsent.is_empty() {
            self.socket.unsent = output;
        } else {
            self.socket.unsent.extend(output);
        }
        self.socket.flush().ok();
    }

    /// Fails if the far end has sent what no honest store does.
    fn read(&mut self, buffer: &mut [u8], news: &mut SocketNews) -> Result<(), LinkError> {
        if !self.socket.is_readable() {
            return Ok(());
        }
        news.has_ended = true;
        let Ok(length) = self.socket.read(buffer) else { return Ok(()) };
        let was_up = self.cipher.peer().is_some();
        self.cipher.receive(&buffer[..length])?;
        news.is_newly_up = !was_up && self.cipher.peer().is_some();
        while let Some(message) = self.cipher.next_message() {
            news.messages.push(FromStore::decode(&message)?);
        }
        news.has_ended = false;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Poll};
    use std::io::Write;
    use tallyguard_protocol::testbed::Testbed;

    #[test]
    fn a_store_that_has_sent_much_is_read_once_for_each_event_and_gets_another() {
        const READ: usize = 10;
        let (bed, mut poll) = (Testbed::new(1), Poll::new().unwrap());
        let mut sockets = StoreSockets::new(poll.registry().try_clone().unwrap());
        sockets.buffer = Mutex::new([0; READ].into());
        sockets.inbox.get_or_init(StoreInbox::default);
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let cipher = StoreLink::visit(&bed.authority, bed.machine(0).key.public());
        sockets.dial(StoreLinkId::FIRST, listener.local_addr().unwrap(), cipher).unwrap();
        // The start of a long message, which the cipher keeps.
        let (mut store, _) = listener.accept().unwrap();
        store.write_all(&[0xff; 20 * READ]).unwrap();

        let (mut events, mut taken) = (Events::with_capacity(1), 0);
        while taken < 20 * READ {
            poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
            sockets.serve(events.iter().next().expect("the rest is never read"));
            let now = sockets.slot(0).open.as_ref().unwrap().cipher.buffered();
            assert!(now <= std::mem::replace(&mut taken, now) + READ);
        }
    }

    #[test]
    fn a_link_is_greeted_and_seen_to_end_with_no_event() {
        let (bed, poll) = (Testbed::new(1), Poll::new().unwrap());
        let sockets = StoreSockets::new(poll.registry().try_clone().unwrap());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let cipher = StoreLink::visit(&bed.authority, bed.machine(0).key.public());
        sockets.dial(StoreLinkId::FIRST, listener.local_addr().unwrap(), cipher).unwrap();
        let (store, _) = listener.accept().unwrap();
        sockets.serve_all(&StoreInbox::default());
        store.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        assert_eq!(store.peek(&mut [0]).unwrap(), 1);

        drop(store);
        let has_ended = (0..60_000).any(|_| {
            std::thread::sleep(Duration::from_millis(1));
            sockets.serve_all(&StoreInbox::default());
            sockets.slot(0).open.is_none()
        });
        assert!(has_ended);
    }
}
