//! The store's TCP connections, and what bounds those that anyone can make.

use crate::shares::{LinkLoad, beyond_their_share};
use mio::net::TcpStream;
use mio::{Registry, Token};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::StoreMessage;
use tallyguard_io::Socket;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::store_link::{LinkPeer, StoreLink};

/// Callers that are not attested, or not yet. There is room for all of a store's programs to dial at once.
const MAX_STRANGERS: usize = 4096;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
const VISIT_PATIENCE: Duration = Duration::from_secs(60);
/// How long a refused caller has to read why. Closing at once would reset the connection under its writes.
const LINGER: Duration = Duration::from_secs(2);
/// A caller with this much unsent is not heard until it has read some.
const MAX_BACKLOG: usize = 2 << 20;
const MAX_VISITORS_BACKLOG: usize = 1;
const BYTES_KEPT: usize = 4 << 10;

pub(crate) struct TcpStoreLink {
    pub socket: Socket,
    /// None while a greeter has it, and once the link is closing.
    pub link: Option<StoreLink>,
    pub end: FarEnd,
    /// When it is dropped, unless it is attested or says more.
    deadline: Option<Duration>,
    /// Shows a greeter whether the link is still there.
    pub life: Arc<()>,
    /// A visitor that waits for its turn.
    is_in_line: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FarEnd {
    /// A caller that the core has not been told of.
    Stranger,
    Visitor,
    Attested,
    /// A caller that the core has refused.
    Closing,
    /// A store that this one has dialled, and whether its handshake has ended.
    Peer(PublicKey, bool),
}

impl TcpStoreLink {
    fn new(socket: Socket, link: StoreLink, end: FarEnd, deadline: Option<Duration>) -> Self {
        Self { socket, link: Some(link), end, deadline, life: Arc::default(), is_in_line: false }
    }

    /// None unless the far end is attested.
    fn load(&self, token: Token) -> Option<LinkLoad> {
        let link = self.link.as_ref()?;
        let (machine, is_from_a_store) = match link.peer()? {
            LinkPeer::Store(store) => (store.machine, self.end == FarEnd::Attested),
            LinkPeer::Program(program) => (program.machine, false),
            LinkPeer::Visitor => return None,
        };
        let buffered = self.socket.unsent.len() + link.buffered();
        Some(LinkLoad { token, machine, is_from_a_store, buffered })
    }

    pub fn may_be_heard(&self) -> bool {
        self.socket.unsent.len()
            < match self.end {
                FarEnd::Stranger | FarEnd::Visitor => MAX_VISITORS_BACKLOG,
                FarEnd::Attested => MAX_BACKLOG,
                FarEnd::Closing | FarEnd::Peer(..) => usize::MAX,
            }
    }

    pub fn take_output(&mut self) {
        let Some(link) = &mut self.link else { return };
        match link.take_output() {
            output if self.socket.unsent.is_empty() => self.socket.unsent = output,
            output => self.socket.unsent.extend(output),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()?;
        if self.socket.unsent.is_empty() {
            self.socket.unsent.shrink_to(BYTES_KEPT);
            if self.end == FarEnd::Closing {
                rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Write)?;
            }
        }
        Ok(())
    }
}

pub(crate) fn dial(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Socket> {
    let stream = tallyguard_io::refuse_self_connection(TcpStream::connect(address)?, address)?;
    tallyguard_daemon::send_at_once(&stream)?;
    Socket::new(stream, registry, token)
}

pub(crate) struct LinkTable {
    links: HashMap<Token, TcpStoreLink>,
    /// Tokens are never used again, so each is also its link's number.
    last_token: usize,
    pub dialled: BTreeMap<PublicKey, Token>,
    /// The callers that nobody has attested, by their source.
    strangers: BTreeMap<Token, IpAddr>,
    /// Links that may have something to read.
    pub ready: BTreeSet<Token>,
    /// Those of them that are visitors'.
    line: VecDeque<Token>,
    /// Links that may have something to write.
    pub unflushed: BTreeSet<Token>,
    scratch: Vec<u8>,
}

impl LinkTable {
    /// Its tokens are above `last_token`.
    pub fn new(last_token: Token) -> Self {
        let (links, dialled, strangers, ready, line, unflushed, scratch) = Default::default();
        Self {
            links,
            last_token: last_token.0,
            dialled,
            strangers,
            ready,
            line,
            unflushed,
            scratch,
        }
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    pub fn get(&mut self, token: Token) -> Option<&mut TcpStoreLink> {
        self.links.get_mut(&token)
    }

    /// The links to read in this turn. Anyone can be a visitor, so all of those together have one place.
    pub fn take_ready(&mut self) -> BTreeSet<Token> {
        let mut ready = std::mem::take(&mut self.ready);
        ready.retain(|token| {
            let visitor = self.links.get_mut(token).filter(|it| it.end == FarEnd::Visitor);
            let Some(visitor) = visitor else { return true };
            if !std::mem::replace(&mut visitor.is_in_line, true) {
                self.line.push_back(*token);
            }
            false
        });
        while let Some(token) = self.line.pop_front() {
            if let Some(visitor) = self.links.get_mut(&token) {
                visitor.is_in_line = false;
                ready.insert(token);
                break;
            }
        }
        // So that another turn follows.
        self.ready.extend(self.line.front());
        ready
    }

    fn next_token(&mut self) -> Token {
        self.last_token += 1;
        Token(self.last_token)
    }

    pub fn accept(
        &mut self,
        (stream, from): (TcpStream, SocketAddr),
        link: StoreLink,
        registry: &Registry,
        now: Duration,
    ) -> io::Result<()> {
        tallyguard_daemon::send_at_once(&stream)?;
        tallyguard_daemon::keep_alive(&stream)?;
        let token = self.next_token();
        let (socket, deadline) =
            (Socket::new(stream, registry, token)?, Some(now + HANDSHAKE_PATIENCE));
        self.links.insert(token, TcpStoreLink::new(socket, link, FarEnd::Stranger, deadline));
        self.strangers.insert(token, from.ip());
        Ok(())
    }

    pub fn dial(
        &mut self,
        machine: PublicKey,
        address: SocketAddr,
        link: StoreLink,
        registry: &Registry,
    ) -> io::Result<()> {
        let token = self.next_token();
        let (socket, end) = (dial(address, registry, token)?, FarEnd::Peer(machine, false));
        let mut link = TcpStoreLink::new(socket, link, end, None);
        link.take_output();
        self.links.insert(token, link);
        self.dialled.insert(machine, token);
        self.unflushed.insert(token);
        Ok(())
    }

    /// Notes who a caller has turned out to be, or that a visitor has spoken again.
    pub fn set_end(&mut self, token: Token, end: FarEnd, now: Duration) {
        let Some(link) = self.links.get_mut(&token) else { return };
        link.end = end;
        link.deadline = match end {
            FarEnd::Stranger => link.deadline,
            FarEnd::Visitor => Some(now + VISIT_PATIENCE),
            FarEnd::Closing => Some(now + LINGER),
            FarEnd::Attested | FarEnd::Peer(..) => None,
        };
        match end {
            FarEnd::Attested => _ = self.strangers.remove(&token),
            FarEnd::Closing => {
                link.link = None;
                self.unflushed.insert(token);
                self.ready.insert(token);
            }
            _ => {}
        }
    }

    pub fn send(&mut self, token: Token, message: &impl StoreMessage) {
        if let Some(tcp) = self.links.get_mut(&token)
            && let Some(link) = &mut tcp.link
        {
            self.scratch.clear();
            message.encode_into(&mut self.scratch);
            link.send(&self.scratch);
            tcp.take_output();
            self.unflushed.insert(token);
        }
    }

    pub fn remove(&mut self, token: Token) -> Option<FarEnd> {
        self.strangers.remove(&token);
        let end = self.links.remove(&token)?.end;
        if let FarEnd::Peer(machine, _) = end {
            self.dialled.remove(&machine);
        }
        Some(end)
    }

    /// If there are too many strangers, the older half of those from the source that has the most.
    pub fn crowding(&self) -> Vec<Token> {
        if self.strangers.len() <= MAX_STRANGERS {
            return Vec::new();
        }
        let mut sources = HashMap::<_, Vec<_>>::new();
        self.strangers
            .iter()
            .for_each(|(token, from)| sources.entry(from).or_default().push(*token));
        let mut most = sources
            .into_values()
            .max_by_key(|it| (it.len(), std::cmp::Reverse(it[0])))
            .unwrap_or_default();
        most.truncate(most.len().div_ceil(2));
        most
    }

    /// The links that have waited too long, or that take more than their machine's share.
    pub fn overdue(&self, now: Duration) -> Vec<Token> {
        let overdue = self.links.iter().filter(|it| it.1.deadline.is_some_and(|at| at <= now));
        let loads = self.links.iter().filter_map(|(token, link)| link.load(*token));
        overdue.map(|it| *it.0).chain(beyond_their_share(loads.collect())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::Poll;
    use std::net::TcpListener;
    use tallyguard_protocol::testbed::Testbed;

    /// A table of `count` links that one store has dialled to another, whose handshakes have ended.
    fn dialled(count: usize) -> (LinkTable, Vec<Token>) {
        let (bed, poll) = (Testbed::new(1), Poll::new().unwrap());
        let cell = bed.paper_cell().charter;
        let (me, peer) = (bed.launch_store(&cell, 0), bed.launch_store(&cell, 1));
        let (machine, listener) =
            (peer.identity().machine, TcpListener::bind("127.0.0.1:0").unwrap());
        let mut table = LinkTable::new(Token(0));
        for _ in 0..count {
            let (mut near, mut far) = (StoreLink::dial(&me, machine), StoreLink::accept(&peer));
            while near.peer().is_none() {
                far.receive(&near.take_output()).unwrap();
                near.receive(&far.take_output()).unwrap();
            }
            table.dial(machine, listener.local_addr().unwrap(), near, poll.registry()).unwrap();
        }
        (table, (1..=count).map(Token).collect())
    }

    #[test]
    fn a_peer_that_reads_nothing_loses_the_link_that_was_dialled_to_it() {
        let (mut table, tokens) = dialled(1);
        assert_eq!(table.overdue(Duration::ZERO), []);
        table.get(tokens[0]).unwrap().socket.unsent = vec![0; 129 << 20];
        assert_eq!(table.overdue(Duration::ZERO), tokens);
    }

    #[test]
    fn all_visitors_have_one_place_in_a_turn_and_take_it_in_order() {
        let (mut table, tokens) = dialled(4);
        let (&owner, visitors) = tokens.split_last().unwrap();
        visitors.iter().for_each(|it| table.set_end(*it, FarEnd::Visitor, Duration::ZERO));
        for &visitor in visitors.iter().cycle().take(7) {
            table.ready.extend(&tokens);
            assert_eq!(table.take_ready(), [visitor, owner].into());
        }
    }
}
