//! The store's TCP connections, and what bounds those that anyone can make.

use crate::shares::{LINKS_OWN_ROOM, LinkLoad, MachineShares};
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

/// What one link may bring in a turn, before the others have theirs.
pub(crate) const READ_SIZE: usize = 256 << 10;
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
    /// Whether any byte has come, and any has gone, since the last look for stalls.
    pub has_read: bool,
    has_written: bool,
    still_since: Option<Duration>,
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
        let (life, is_in_line, has_read, has_written, still_since) = Default::default();
        let link = Some(link);
        Self { socket, link, end, deadline, life, is_in_line, has_read, has_written, still_since }
    }

    /// None unless the far end is attested.
    pub fn machine(&self) -> Option<PublicKey> {
        match self.link.as_ref()?.peer()? {
            LinkPeer::Store(store) => Some(store.machine),
            LinkPeer::Program(program) => Some(program.machine),
            LinkPeer::Visitor => None,
        }
    }

    fn load(&mut self, token: Token, is_held_back: bool, now: Duration) -> Option<LinkLoad> {
        let (machine, link) = (self.machine()?, self.link.as_ref()?);
        let is_from_a_store =
            self.end == FarEnd::Attested && matches!(link.peer(), Some(LinkPeer::Store(_)));
        let (unsent, arrived) = (self.socket.unsent.len(), link.buffered());
        let is_still = unsent > 0 && !self.has_written
            || arrived > 0 && !self.has_read && !is_held_back && self.may_be_heard();
        (self.has_read, self.has_written) = (false, false);
        self.still_since = is_still.then(|| self.still_since.unwrap_or(now));
        let still_for = now - self.still_since.unwrap_or(now);
        Some(LinkLoad { token, machine, is_from_a_store, buffered: unsent + arrived, still_for })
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
        self.has_written |= self.socket.flush()? > 0;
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
    pub shares: MachineShares,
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
            shares: MachineShares::default(),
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
                self.shares.forget(token);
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
        self.shares.forget(token);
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

    /// The links that have waited too long for a handshake, a visitor's next word, or their end.
    pub fn overdue(&self, now: Duration) -> Vec<Token> {
        let overdue = self.links.iter().filter(|it| it.1.deadline.is_some_and(|at| at <= now));
        overdue.map(|it| *it.0).collect()
    }

    /// The links that only keep their machine's share from its others.
    pub fn beyond_their_share(&mut self, now: Duration) -> Vec<LinkLoad> {
        let loads = self.links.iter_mut().filter_map(|(&token, link)| {
            link.load(token, self.shares.waits_to_be_read(token), now)
        });
        self.shares.links_to_drop(loads.collect())
    }

    /// How much may be read of a link at once. None while its message waits for room.
    pub fn read_size(&mut self, token: Token) -> Option<usize> {
        let tcp = self.links.get(&token)?;
        match (tcp.end, tcp.machine().zip(tcp.link.as_ref())) {
            (FarEnd::Attested, Some((machine, link))) => {
                let size = if self.shares.is_crowded(machine) { LINKS_OWN_ROOM } else { READ_SIZE };
                self.shares.may_read(token, machine, link.arriving()).then_some(size)
            }
            // Little is kept for a caller that nobody has attested.
            (FarEnd::Stranger | FarEnd::Visitor | FarEnd::Peer(_, false), _) => {
                Some(READ_SIZE / 64)
            }
            // A peer sends only what this store has asked for.
            _ => Some(READ_SIZE),
        }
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
        assert_eq!(table.beyond_their_share(Duration::ZERO).len(), 0);
        table.get(tokens[0]).unwrap().socket.unsent = vec![0; 129 << 20];
        let dropped = table.beyond_their_share(Duration::ZERO);
        assert_eq!(Vec::from_iter(dropped.iter().map(|it| it.token)), tokens);
    }

    #[test]
    fn a_link_that_is_over_its_machines_share_is_dropped_only_once_it_has_stalled() {
        let (mut table, tokens) = dialled(2);
        tokens.iter().for_each(|it| table.get(*it).unwrap().socket.unsent = vec![0; 65 << 20]);
        for second in 0..=10 {
            table.get(tokens[0]).unwrap().has_written = true;
            let dropped = table.beyond_their_share(Duration::from_secs(second));
            let expected = if second < 10 { &[] } else { &tokens[1..] };
            assert_eq!(Vec::from_iter(dropped.iter().map(|it| it.token)), expected);
        }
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
