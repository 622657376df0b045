//! What one machine's links may take of a store.
//!
//! Attestation says who is at the far end, and not that its host is honest. That host can keep the links of dead
//! launches open, or leave their answers unread. But an honest host can be as busy, and to drop its links would
//! throw their work away. So a long message or answer gets room before it is begun, and the links of a machine that
//! has none left take turns. Only a link that has stalled is dropped. See `journal/moving-work.md`.

use mio::Token;
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;
use tallyguard_copies::{MAX_READS, ToStore};
use tallyguard_protocol::ids::PublicKey;

/// A machine runs one store. The others are its earlier launches', whose ends may never arrive.
const MAX_LINKS_FROM_STORES: usize = 4;
/// Sixteen links that each have all the reads outstanding that they may.
const MACHINES_ROOM: usize = 128 << 20;
/// So much never waits for a turn, in either direction. So neither do small pieces, beats or the reads of blocks.
pub(crate) const LINKS_OWN_ROOM: usize = 64 << 10;
const STALL_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct MachineShares {
    /// Only those that have room, or wait for some.
    links: HashMap<Token, LinkRoom>,
    machines: HashMap<PublicKey, MachineRoom>,
}

#[derive(Default)]
struct MachineRoom {
    given: usize,
    /// The links that wait. Each has one turn, and then goes to the back.
    line: VecDeque<Token>,
}

struct LinkRoom {
    machine: PublicKey,
    /// For the message that is arriving.
    message: usize,
    /// The ids and lengths of the reads that the core has yet to answer.
    reads: Vec<(u64, usize)>,
    /// For answers that the kernel has yet to take.
    unsent: usize,
    /// The sum of those, as its machine has it.
    given: usize,
    wants: VecDeque<WantedRoom>,
}

/// What a link needs room for.
#[derive(Debug, PartialEq)]
pub(crate) enum WantedRoom {
    /// The rest of a message of this length. The link is not read meanwhile.
    Message(usize),
    /// The answer to this request. The link's later messages pass it.
    Read { id: u64, length: usize, request: ToStore },
}

impl WantedRoom {
    fn length(&self) -> usize {
        let (Self::Message(length) | Self::Read { length, .. }) = *self;
        length
    }
}

impl LinkRoom {
    fn new(machine: PublicKey) -> Self {
        let (message, reads, unsent, given, wants) = Default::default();
        Self { machine, message, reads, unsent, given, wants }
    }

    fn give(&mut self, wanted: &WantedRoom) {
        match *wanted {
            WantedRoom::Message(length) => self.message = length,
            WantedRoom::Read { id, length, .. } => self.reads.push((id, length)),
        }
    }

    fn waits_to_be_read(&self) -> bool {
        self.wants.iter().any(|it| matches!(it, WantedRoom::Message(_)))
    }
}

impl MachineShares {
    /// Whether the link may be read, while a message of `length` is arriving on it. If not, its turn will come.
    pub fn may_read(&mut self, token: Token, machine: PublicKey, length: usize) -> bool {
        match self.links.get(&token) {
            _ if length <= LINKS_OWN_ROOM => true,
            Some(link) if link.message > 0 => true,
            Some(link) if link.waits_to_be_read() => false,
            _ => self.ask(token, machine, WantedRoom::Message(length)).is_some(),
        }
    }

    /// Gives `wanted` back if it has its room now. Otherwise [`Self::next_turn`] will.
    pub fn ask(
        &mut self,
        token: Token,
        machine: PublicKey,
        wanted: WantedRoom,
    ) -> Option<WantedRoom> {
        let link = self.links.entry(token).or_insert_with(|| LinkRoom::new(machine));
        let room = self.machines.entry(machine).or_default();
        let is_small = wanted.length() == 0 || link.given + wanted.length() <= LINKS_OWN_ROOM;
        if is_small || room.line.is_empty() && room.given + wanted.length() <= MACHINES_ROOM {
            self.change(token, |link| link.give(&wanted));
            return Some(wanted);
        }
        room.line.extend(link.wants.is_empty().then_some(token));
        link.wants.push_back(wanted);
        None
    }

    /// Something that has waited, and now has its room.
    pub fn next_turn(&mut self) -> Option<(Token, WantedRoom)> {
        let (token, wanted) = self.machines.values_mut().find_map(|room| {
            let token = *room.line.front()?;
            let wants = &mut self.links.get_mut(&token).expect("a link leaves the line").wants;
            let wanted = wants.pop_front_if(|it| room.given + it.length() <= MACHINES_ROOM)?;
            room.line.pop_front();
            room.line.extend((!wants.is_empty()).then_some(token));
            Some((token, wanted))
        })?;
        self.change(token, |link| link.give(&wanted));
        Some((token, wanted))
    }

    pub fn note_message(&mut self, token: Token) {
        self.change(token, |link| link.message = 0);
    }

    pub fn note_answer(&mut self, token: Token, id: u64) {
        self.change(token, |link| {
            let at = link.reads.iter().position(|it| it.0 == id);
            link.unsent += at.map_or(0, |at| link.reads.swap_remove(at).1);
        });
    }

    pub fn note_unsent(&mut self, token: Token, unsent: usize) {
        self.change(token, |link| link.unsent = unsent.min(link.unsent));
    }

    pub fn forget(&mut self, token: Token) {
        if let Some(link) = self.links.get(&token).filter(|it| !it.wants.is_empty()) {
            self.machines.entry(link.machine).or_default().line.retain(|it| *it != token);
        }
        self.change(token, |link| {
            *link = LinkRoom { given: link.given, ..LinkRoom::new(link.machine) }
        });
    }

    fn change(&mut self, token: Token, change: impl FnOnce(&mut LinkRoom)) {
        let Some(link) = self.links.get_mut(&token) else { return };
        change(link);
        let given = link.message + link.unsent + link.reads.iter().map(|it| it.1).sum::<usize>();
        let room = self.machines.entry(link.machine).or_default();
        room.given = room.given + given - std::mem::replace(&mut link.given, given);
        if room.given == 0 && room.line.is_empty() {
            self.machines.remove(&link.machine);
        }
        if given == 0 && link.reads.is_empty() && link.wants.is_empty() {
            self.links.remove(&token);
        }
    }

    pub fn is_crowded(&self, machine: PublicKey) -> bool {
        self.machines.get(&machine).is_some_and(|it| !it.line.is_empty())
    }

    /// Such a link stands still by the store's own doing.
    pub fn waits_to_be_read(&self, token: Token) -> bool {
        self.links.get(&token).is_some_and(LinkRoom::waits_to_be_read)
    }

    /// Whether more of its reads wait than any caller may have outstanding.
    pub fn has_too_many_reads(&self, token: Token) -> bool {
        self.links.get(&token).is_some_and(|it| it.wants.len() > MAX_READS + 1)
    }

    /// Each machine's oldest links from stores, and those that have stalled while their machine is short of room.
    pub fn links_to_drop(&self, mut links: Vec<LinkLoad>) -> Vec<LinkLoad> {
        let (mut from_stores, mut buffered) = (HashMap::new(), HashMap::new());
        links.iter().for_each(|it| *buffered.entry(it.machine).or_insert(0) += it.buffered);
        links.sort_by_key(|it| Reverse(it.token));
        links.retain(|it| {
            let count = from_stores.entry(it.machine).or_insert(0);
            *count += usize::from(it.is_from_a_store);
            let is_short = self.is_crowded(it.machine) || buffered[&it.machine] > MACHINES_ROOM;
            it.is_from_a_store && *count > MAX_LINKS_FROM_STORES
                || is_short && it.still_for >= STALL_PATIENCE
                // Only a peer that this store has dialled, and that reads next to nothing, can get so far.
                || it.buffered > MACHINES_ROOM
        });
        links
    }
}

pub(crate) struct LinkLoad {
    /// A later link has a higher one.
    pub token: Token,
    pub machine: PublicKey,
    pub is_from_a_store: bool,
    /// What it has yet to send, and has of a message that is not whole.
    pub buffered: usize,
    /// For how long the far end has taken none of the former, or added nothing to the latter.
    pub still_for: Duration,
}

impl std::fmt::Display for LinkLoad {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { machine, buffered, still_for, .. } = self;
        write!(f, "machine {machine:.16} has left {buffered} bytes standing for {still_for:.0?}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const BUSY: PublicKey = PublicKey([0; 32]);
    const OTHER: PublicKey = PublicKey([1; 32]);

    fn read(id: u64, length: usize) -> WantedRoom {
        WantedRoom::Read { id, length, request: ToStore::Waiting }
    }

    /// The first 128 links have all of the busy machine's room.
    fn full() -> MachineShares {
        let mut shares = MachineShares::default();
        assert!((0..128).all(|token| shares.may_read(Token(token), BUSY, MIB)));
        shares
    }

    #[test]
    fn a_long_message_waits_for_its_room_and_nothing_small_or_of_another_machine_does() {
        let mut shares = full();
        assert!(!shares.may_read(Token(200), BUSY, MIB) && !shares.may_read(Token(200), BUSY, MIB));
        assert!(shares.may_read(Token(5), BUSY, MIB) && shares.may_read(Token(201), BUSY, 20_000));
        assert!(shares.ask(Token(202), BUSY, read(0, 4096)).is_some());
        assert!(shares.may_read(Token(203), OTHER, MIB));
        shares.forget(Token(202));
        assert_eq!(shares.next_turn(), None);

        shares.note_message(Token(5));
        assert!(!shares.may_read(Token(5), BUSY, MIB), "its next message goes to the back");
        assert_eq!(shares.next_turn(), Some((Token(200), WantedRoom::Message(MIB))));
        assert!(shares.may_read(Token(200), BUSY, MIB) && shares.next_turn().is_none());
        (0..204).for_each(|token| shares.forget(Token(token)));
        assert!(shares.links.is_empty() && shares.machines.is_empty());
    }

    #[test]
    fn readers_take_turns_as_their_answers_leave() {
        let mut shares = full();
        for (token, id) in [(200, 0), (200, 1), (201, 0), (201, 1)] {
            assert_eq!(shares.ask(Token(token), BUSY, read(id, MIB)), None);
        }
        shares.forget(Token(0));
        for (token, id) in [(Token(200), 0), (Token(201), 0), (Token(200), 1), (Token(201), 1)] {
            assert_eq!(shares.next_turn(), Some((token, read(id, MIB))));
            shares.note_answer(token, id);
            shares.note_unsent(token, 1);
            assert_eq!(shares.next_turn(), None);
            shares.note_unsent(token, 0);
        }
        assert!(!shares.is_crowded(BUSY));
    }

    #[test]
    fn a_machine_that_is_short_of_room_loses_its_stalled_links_and_no_other_link_is_lost() {
        let link = |token, machine, mib: usize, seconds| LinkLoad {
            token: Token(token),
            machine,
            is_from_a_store: false,
            buffered: mib * MIB,
            still_for: Duration::from_secs(seconds),
        };
        let dropped = |shares: &MachineShares, moving| {
            let links =
                vec![link(1, BUSY, 60, 10), link(2, BUSY, moving, 9), link(3, OTHER, 100, 60)];
            Vec::from_iter(shares.links_to_drop(links).iter().map(|it| it.token.0))
        };
        let mut shares = full();
        assert_eq!([dropped(&shares, 1), dropped(&shares, 70)], [vec![], vec![1]]);
        assert!(!shares.may_read(Token(200), BUSY, MIB));
        assert_eq!(dropped(&shares, 1), [1]);
    }
}
