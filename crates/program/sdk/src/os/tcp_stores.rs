//! The real network between a launch and its stores.
//!
//! The main links share the poll of the [`TcpLink`] to the agent. So a caller that blocks sends its record,
//! reads the receipts, sends the advance and reads the ack, and no other thread wakes. The bulk links get a
//! thread when they are first needed, since sealing a large piece would hold up a record. The beats have
//! one too, since the others can wait for the volume's lock. It then reads the main links in their place.

use super::store_addresses::LatestAddresses;
use super::store_sockets::StoreSockets;
use super::tcp_link::check_poll;
use super::{TcpLink, tell_host, with_signals_blocked};
use crate::copies::{BEAT_INTERVAL, LinkUse, StoreInbox, StoreLinkId, StoreNetwork, ToStore};
use mio::{Events, Poll, Token, Waker};
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard};
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::store_link::StoreLink;
use tallyguard_protocol::store_settings::StoreAddresses;
use tallyguard_protocol::token::Credentials;

const WAKE: Token = Token(0);

/// One launch's attested links to the stores of its group, over TCP.
pub struct TcpStores {
    addresses: LatestAddresses,
    main: Arc<StoreSockets>,
    /// None once the instance has ended.
    running: Mutex<Option<RunningStores>>,
}

struct RunningStores {
    credentials: Credentials,
    /// The beats' thread waits for its inbox, and ends when this is dropped.
    beats: Sender<StoreInbox>,
    bulk: Option<BulkThread>,
}

struct BulkThread {
    /// None only while this is dropped.
    orders: Option<Sender<BulkOrder>>,
    waker: Arc<Waker>,
}

enum BulkOrder {
    Dial(StoreLinkId, SocketAddr, StoreLink),
    Send(StoreLinkId, Vec<ToStore>),
    HangUp(StoreLinkId),
}

impl TcpStores {
    /// `link` must be the same volume's, and have no other stores. An address can only slow the volume,
    /// since each link proves who listens there.
    ///
    /// # Errors
    /// Fails if the operating system gives no thread or descriptor.
    pub fn beside(
        link: &TcpLink,
        credentials: &Credentials,
        addresses: StoreAddresses,
    ) -> io::Result<Self> {
        let (beats, inboxes) = mpsc::channel::<StoreInbox>();
        let (ask_to_catch_up, main) = (link.stores_bell(), link.share_poll()?);
        let sockets = Arc::downgrade(&main);
        let beat = move || {
            let Ok(inbox) = inboxes.recv() else { return };
            while let Err(RecvTimeoutError::Timeout) = inboxes.recv_timeout(BEAT_INTERVAL) {
                if inbox.beat(|inbox| sockets.upgrade().iter().for_each(|it| it.serve_all(inbox))) {
                    ask_to_catch_up();
                }
            }
        };
        with_signals_blocked(|| tallyguard_io::spawn("volume-beats", beat))?;
        let credentials = Credentials {
            token: credentials.token.clone(),
            launch_key: credentials.launch_key.clone(),
            // A link has no use for the volume's.
            sealing_key: Secret::from_bytes([0; 32]),
        };
        let running = RunningStores { credentials, beats, bulk: None };
        let addresses = LatestAddresses::new(addresses);
        Ok(Self { addresses, main, running: Mutex::new(Some(running)) })
    }

    /// Takes later addresses from the launch's directory, where `tallyguard run` puts them.
    #[must_use]
    pub fn following(mut self, dir: Dir) -> Self {
        self.addresses.dir = Some(dir);
        self
    }

    fn running(&self) -> MutexGuard<'_, Option<RunningStores>> {
        self.running.lock().expect("nothing panics while it holds the links' threads")
    }

    fn order(&self, order: BulkOrder) {
        if let Some(RunningStores { bulk: Some(bulk), .. }) = &*self.running() {
            bulk.order(order);
        }
    }
}

impl StoreNetwork for TcpStores {
    fn start(&self, inbox: StoreInbox) {
        self.main.inbox.get_or_init(|| inbox.clone());
        self.running().as_ref().map(|running| running.beats.send(inbox));
    }

    fn dial(&self, link: StoreLinkId, machine: PublicKey) -> io::Result<()> {
        let address = self.addresses.of(machine)?;
        let mut running = self.running();
        let running = running.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let cipher = StoreLink::dial(&running.credentials, machine);
        let bulk = match (link.purpose, &mut running.bulk) {
            (LinkUse::Main, _) => return self.main.dial(link, address, cipher),
            (LinkUse::Bulk, Some(bulk)) => bulk,
            (LinkUse::Bulk, none) => {
                let inbox = self.main.inbox.get().expect("a network is started before it dials");
                none.insert(BulkThread::spawn(inbox.clone())?)
            }
        };
        bulk.order(BulkOrder::Dial(link, address, cipher));
        Ok(())
    }

    fn send(&self, link: StoreLinkId, message: ToStore) {
        self.send_all(link, &mut std::iter::once(message));
    }

    fn send_all(&self, link: StoreLinkId, messages: &mut dyn Iterator<Item = ToStore>) {
        match link.purpose {
            LinkUse::Main => self.main.send(link, messages),
            LinkUse::Bulk => self.order(BulkOrder::Send(link, messages.collect())),
        }
    }

    fn hang_up(&self, link: StoreLinkId) {
        match link.purpose {
            LinkUse::Main => self.main.hang_up(link),
            LinkUse::Bulk => self.order(BulkOrder::HangUp(link)),
        }
    }

    fn report(&self, line: std::fmt::Arguments) {
        tell_host(line);
    }

    fn stop(&self) {
        *self.running() = None;
    }
}

impl BulkThread {
    fn spawn(inbox: StoreInbox) -> io::Result<Self> {
        let (poll, (orders, given)) = (Poll::new()?, mpsc::channel());
        let waker = Arc::new(Waker::new(poll.registry(), WAKE)?);
        let sockets = StoreSockets::new(poll.registry().try_clone()?);
        sockets.inbox.get_or_init(|| inbox.clone());
        // A poll forgets the last wake of a waker that has been closed.
        let kept_open = waker.clone();
        let run = move || {
            serve_bulk(poll, &sockets, &inbox, &given);
            drop(kept_open);
        };
        with_signals_blocked(|| tallyguard_io::spawn("volume-bulk", run))?;
        Ok(Self { orders: Some(orders), waker })
    }

    fn order(&self, order: BulkOrder) {
        if let Some(orders) = &self.orders {
            orders.send(order).ok();
        }
        self.waker.wake().expect("an open eventfd can be written");
    }
}

impl Drop for BulkThread {
    fn drop(&mut self) {
        self.orders = None;
        self.waker.wake().expect("an open eventfd can be written");
    }
}

fn serve_bulk(
    mut poll: Poll,
    sockets: &StoreSockets,
    inbox: &StoreInbox,
    orders: &Receiver<BulkOrder>,
) {
    let mut events = Events::with_capacity(8);
    loop {
        match orders.try_recv() {
            Ok(BulkOrder::Dial(link, address, cipher)) => {
                if sockets.dial(link, address, cipher).is_err() {
                    inbox.link_down(link);
                }
            }
            Ok(BulkOrder::Send(link, messages)) => sockets.send(link, messages),
            Ok(BulkOrder::HangUp(link)) => sockets.hang_up(link),
            Err(TryRecvError::Empty) => {
                check_poll(poll.poll(&mut events, None));
                events.iter().filter(|it| it.token() != WAKE).for_each(|it| sockets.serve(it));
            }
            Err(TryRecvError::Disconnected) => return,
        }
    }
}
