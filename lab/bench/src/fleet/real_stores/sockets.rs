//! The programs' ends of their TCP links to real stores.
//!
//! The SDK's own take three threads for each volume. These do the same work for all of a shard's.

use crate::fleet::port::{Address, Event, Mailbox};
use crate::fleet::stores::LinkEvent;
use mio::net::TcpStream;
use mio::{Events, Poll, Registry, Token, Waker};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;
use tallyguard_copies::StoreMessage;
use tallyguard_io::Socket;
use tallyguard_protocol::store_link::StoreLink;
use tallyguard_sdk::copies::{FromStore, StoreInbox, StoreLinkId, ToStore};
use tallyguard_store_core::LinkNumber;

const READ_SIZE: usize = 256 << 10;
const BELL: Token = Token(0);

/// An instance's end of a link.
#[derive(Clone, Copy)]
pub struct LinkEnd {
    pub address: Address,
    pub link: StoreLinkId,
    /// What the two zones add to a message and its answer.
    pub round_trip: Duration,
}

pub enum SocketOrder {
    Dial(LinkEnd, StoreInbox, SocketAddr, StoreLink),
    Send(ToStore),
    HangUp,
}

pub struct LinkSockets {
    registry: Registry,
    first: Token,
    links: FxHashMap<LinkNumber, ProgramsSocket>,
    buffer: Box<[u8]>,
    /// Links with a step of their handshake to take, which costs as much as ten writes.
    pub greetings: VecDeque<LinkNumber>,
    pub news: Vec<(LinkEnd, LinkEvent)>,
}

struct ProgramsSocket {
    end: LinkEnd,
    socket: Socket,
    cipher: StoreLink,
}

impl LinkSockets {
    /// Its tokens are above `first`.
    pub fn new(registry: Registry, first: Token) -> Self {
        let (links, greetings, news) = Default::default();
        Self { registry, first, links, buffer: vec![0; READ_SIZE].into(), greetings, news }
    }

    pub fn has(&self, link: LinkNumber) -> bool {
        self.links.contains_key(&link)
    }

    pub fn obey(&mut self, number: LinkNumber, order: SocketOrder) {
        match order {
            SocketOrder::Dial(end, _, address, cipher) => match self.connect(number, address) {
                Ok(socket) => _ = self.links.insert(number, ProgramsSocket { end, socket, cipher }),
                Err(_) => self.news.push((end, LinkEvent::Down(end.link))),
            },
            SocketOrder::Send(message) => {
                if let Some(link) = self.links.get_mut(&number) {
                    link.cipher.send(&message.encode());
                    link.flush();
                }
            }
            SocketOrder::HangUp => _ = self.links.remove(&number),
        }
    }

    fn connect(&self, number: LinkNumber, address: SocketAddr) -> io::Result<Socket> {
        let tcp = tallyguard_io::refuse_self_connection(TcpStream::connect(address)?, address)?;
        tcp.set_nodelay(true)?;
        Socket::new(tcp, &self.registry, Token(self.first.0 + number.0 as usize))
    }

    pub fn note(&mut self, event: &mio::event::Event) {
        let number = LinkNumber((event.token().0 - self.first.0) as u64);
        let Some(link) = self.links.get_mut(&number) else { return };
        link.socket.note(event);
        if link.cipher.peer().is_none() && link.socket.is_readable() {
            self.greetings.push_back(number);
        } else {
            self.serve(number);
        }
    }

    pub fn serve(&mut self, number: LinkNumber) {
        let Some(link) = self.links.get_mut(&number) else { return };
        if link.read(&mut self.buffer, &mut self.news).is_some() {
            return link.flush();
        }
        self.news.push((link.end, LinkEvent::Down(link.end.link)));
        self.links.remove(&number);
    }
}

impl ProgramsSocket {
    /// If the socket has broken, its reader finds out.
    fn flush(&mut self) {
        match self.cipher.take_output() {
            output if self.socket.unsent.is_empty() => self.socket.unsent = output,
            output => self.socket.unsent.extend(output),
        }
        _ = self.socket.flush();
    }

    /// None if the link has ended.
    fn read(&mut self, buffer: &mut [u8], news: &mut Vec<(LinkEnd, LinkEvent)>) -> Option<()> {
        let (end, link) = (self.end, self.end.link);
        while self.socket.is_readable() {
            let (length, was_up) = (self.socket.read(buffer).ok()?, self.cipher.peer().is_some());
            self.cipher.receive(&buffer[..length]).ok()?;
            if !was_up && self.cipher.peer().is_some() {
                news.push((end, LinkEvent::Up(link)));
            }
            while let Some(message) = self.cipher.next_message() {
                news.push((end, LinkEvent::Receive(link, FromStore::decode(&message).ok()?)));
            }
        }
        Some(())
    }
}

/// The links that carry large files have a thread, as in the SDK. It ends when this is dropped.
pub struct BulkSockets {
    orders: Option<mpsc::Sender<(LinkNumber, SocketOrder)>>,
    bell: Arc<Waker>,
}

impl BulkSockets {
    pub fn spawn(mailbox: Arc<Mailbox>) -> io::Result<Self> {
        let (poll, (orders, given)) = (Poll::new()?, mpsc::channel());
        let bell = Arc::new(Waker::new(poll.registry(), BELL)?);
        let sockets = LinkSockets::new(poll.registry().try_clone()?, BELL);
        // A poll forgets the last wake of a waker that has been closed.
        let kept_open = bell.clone();
        tallyguard_io::spawn("fleet-bulk", move || {
            serve_bulk(poll, sockets, &given, &mailbox);
            drop(kept_open);
        })?;
        Ok(Self { orders: Some(orders), bell })
    }

    pub fn order(&self, link: LinkNumber, order: SocketOrder) {
        self.orders.iter().zip([order]).for_each(|(to, order)| _ = to.send((link, order)));
        self.bell.wake().expect("an event counter takes one more");
    }
}

impl Drop for BulkSockets {
    fn drop(&mut self) {
        self.orders = None;
        self.bell.wake().expect("an event counter takes one more");
    }
}

fn serve_bulk(
    mut poll: Poll,
    mut sockets: LinkSockets,
    orders: &mpsc::Receiver<(LinkNumber, SocketOrder)>,
    mailbox: &Mailbox,
) {
    let (mut events, mut inboxes) = (Events::with_capacity(256), FxHashMap::default());
    loop {
        match orders.try_recv() {
            Ok((number, order)) => {
                if let SocketOrder::Dial(end, inbox, ..) = &order {
                    inboxes.insert(end.address, inbox.clone());
                }
                sockets.obey(number, order);
            }
            Err(TryRecvError::Empty) => {
                _ = poll.poll(&mut events, None);
                events.iter().for_each(|event| sockets.note(event));
                while let Some(number) = sockets.greetings.pop_front() {
                    sockets.serve(number);
                }
            }
            Err(TryRecvError::Disconnected) => return,
        }
        for (end, event) in sockets.news.drain(..) {
            match event {
                // The instance hashes a block on the thread that brings it.
                LinkEvent::Receive(link, message) => inboxes[&end.address].receive(link, message),
                event => mailbox.post(end.address, Event::Stores(event)),
            }
        }
    }
}
