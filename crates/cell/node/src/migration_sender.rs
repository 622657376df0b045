//! Carries the records of moving volumes to their new cell, and brings back its receipt.
//!
//! Every address is sent every batch, and has its own queue and its own patience. So nothing that one
//! host of the new cell answers, or fails to, holds up another's answer.

use crate::input::Input;
use crate::mailbox::Mailbox;
use crate::threads::spawn;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use tallyguard_control::admin_client::{AdminError, ask};
use tallyguard_daemon::contain;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::MAX_SEATS;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::signed::Statement;

/// For each signing key, since its orders choose the addresses. The core repeats a batch until it
/// has the receipt, so one that finds no room is dropped.
const MAX_UNDER_WAY: usize = 16 * MAX_SEATS;
const MAX_AT_ONE_ADDRESS: usize = 4;
/// It doubles whenever an address takes a batch and does not answer in time.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// The least time between an address's last attempt and a probe. See [`LaneQueue::probe_gap`].
const LEAST_PROBE_GAP: Duration = Duration::from_secs(16);
/// How often an address that owes an answer is asked for its status, and how long it has for that.
const PING_GAP: Duration = Duration::from_secs(2);
/// A batch or an address that the core has not named for this long is no longer wanted.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

pub struct MigrationSender {
    core: Arc<Mailbox<Input>>,
    lanes: HashMap<(PublicKey, String), Arc<AddressLane>>,
}

#[derive(Clone)]
struct Parcel {
    subject: Hash,
    request: Arc<AdminRequest>,
    offered: Instant,
}

/// One signing key's batches for one address.
struct AddressLane {
    address: String,
    queue: Mutex<LaneQueue>,
}

struct LaneQueue {
    /// Each has a thread, which then takes the first that is waiting.
    under_way: BTreeSet<Hash>,
    waiting: VecDeque<Parcel>,
    patience: Duration,
    offered: Instant,
    last_attempt: Instant,
    last_ping: Instant,
    /// The last attempt or ping that ended got no answer.
    is_silent: bool,
    /// A probe was answered, so what is under way is probably on dead connections.
    is_superseded: bool,
}

impl LaneQueue {
    /// A long wait may be on a connection that died in an outage, so a short one runs beside it.
    /// Probes become rarer, or they could keep a slow address's queue longer than any patience.
    fn probe_gap(&self) -> Duration {
        Duration::from_secs(self.patience.as_secs().isqrt()).max(LEAST_PROBE_GAP)
    }
}

impl MigrationSender {
    pub fn new(core: Arc<Mailbox<Input>>) -> Self {
        Self { core, lanes: HashMap::new() }
    }

    pub fn send_migration(
        &mut self,
        addresses: Vec<String>,
        request: AdminRequest,
        signer: PublicKey,
    ) {
        let AdminRequest::Import(batch) = &request else { return };
        let subject = batch.statement.unverified().hash();
        let parcel = Parcel { subject, request: Arc::new(request), offered: Instant::now() };
        self.offer(addresses, parcel, signer);
    }

    fn offer(&mut self, addresses: Vec<String>, parcel: Parcel, signer: PublicKey) {
        self.lanes.retain(|_, lane| {
            let queue = lane.lock();
            let is_used = !queue.under_way.is_empty() || queue.offered.elapsed() < FORGOTTEN_AFTER;
            is_used && !queue.is_superseded
        });
        let own = self.lanes.iter().filter(|((key, _), _)| *key == signer);
        let under_way: usize = own.map(|(_, lane)| lane.lock().under_way.len()).sum();
        // A config may also list the seats that are about to replace others.
        for address in addresses.into_iter().take(2 * MAX_SEATS) {
            let lane = self.lanes.entry((signer, address));
            let lane = lane.or_insert_with_key(|(_, address)| Arc::new(AddressLane::new(address)));
            let (carrier, first, core) = (lane.clone(), parcel.clone(), self.core.clone());
            let started = if lane.needs_a_thread_for(&parcel, under_way < MAX_UNDER_WAY) {
                spawn("migration", move || carrier.carry(first, &core))
                    .inspect_err(|_| _ = lane.lock().under_way.remove(&parcel.subject))
            } else if lane.needs_a_probe(parcel.offered) {
                spawn("migration", move || carrier.probe(&first, &core))
            } else if lane.needs_a_ping(parcel.offered) {
                spawn("migration", move || carrier.ping(&first, &core))
            } else {
                continue;
            };
            if let Err(why) = started {
                tracing::warn!(%why, "cannot deliver a move yet");
            }
        }
    }
}

impl AddressLane {
    fn new(address: &str) -> Self {
        let ((under_way, waiting, is_silent, is_superseded), now) =
            (Default::default(), Instant::now());
        let queue = LaneQueue {
            under_way,
            waiting,
            patience: FIRST_PATIENCE,
            offered: now,
            last_attempt: now,
            last_ping: now,
            is_silent,
            is_superseded,
        };
        Self { address: address.into(), queue: Mutex::new(queue) }
    }

    fn lock(&self) -> MutexGuard<'_, LaneQueue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn needs_a_thread_for(&self, parcel: &Parcel, has_room: bool) -> bool {
        let mut queue = self.lock();
        queue.offered = parcel.offered;
        queue.waiting.retain(|it| it.offered.elapsed() < FORGOTTEN_AFTER);
        if queue.under_way.contains(&parcel.subject) {
            return false;
        }
        if let Some(same) = queue.waiting.iter_mut().find(|it| it.subject == parcel.subject) {
            same.offered = parcel.offered;
        } else if has_room && queue.under_way.len() < MAX_AT_ONE_ADDRESS {
            queue.last_attempt = parcel.offered;
            return queue.under_way.insert(parcel.subject);
        } else if !queue.under_way.is_empty() {
            queue.waiting.push_back(parcel.clone());
        }
        false
    }

    fn needs_a_probe(&self, now: Instant) -> bool {
        let mut queue = self.lock();
        let is_due = !queue.under_way.is_empty() && queue.last_attempt + queue.probe_gap() <= now;
        if is_due {
            queue.last_attempt = now;
        }
        is_due
    }

    fn needs_a_ping(&self, now: Instant) -> bool {
        let mut queue = self.lock();
        let is_due = !queue.under_way.is_empty()
            && queue.last_attempt.max(queue.last_ping) + PING_GAP <= now;
        if is_due {
            queue.last_ping = now;
        }
        is_due
    }

    /// Finds the end of an outage. Unlike a batch, a ping costs the other cell next to nothing, and
    /// its answer shows that a probe would join no queue.
    fn ping(&self, parcel: &Parcel, core: &Mailbox<Input>) {
        let answer = contain(|| ask(&self.address, &AdminRequest::Status, PING_GAP));
        let is_silent = !matches!(answer, Some(Ok(_)));
        let was_silent = std::mem::replace(&mut self.lock().is_silent, is_silent);
        if was_silent && !is_silent {
            self.probe(parcel, core);
        }
    }

    fn probe(&self, parcel: &Parcel, core: &Mailbox<Input>) {
        let patience = self.lock().probe_gap();
        if self.deliver(parcel, patience, core).is_ok() {
            let mut queue = self.lock();
            queue.is_superseded = true;
            queue.waiting.clear();
        }
    }

    fn carry(&self, mut parcel: Parcel, core: &Mailbox<Input>) {
        loop {
            let patience = self.lock().patience;
            let outcome = self.deliver(&parcel, patience, core);
            let mut queue = self.lock();
            queue.is_silent = outcome.is_err();
            if matches!(outcome, Err(AdminError::TimedOut)) {
                queue.patience = queue.patience.max(2 * patience);
            }
            queue.under_way.remove(&parcel.subject);
            let Some(next) = queue.waiting.pop_front() else { return };
            queue.under_way.insert(next.subject);
            queue.last_attempt = Instant::now();
            parcel = next;
        }
    }

    /// Succeeds if the address answered at all.
    fn deliver(
        &self,
        parcel: &Parcel,
        patience: Duration,
        core: &Mailbox<Input>,
    ) -> Result<(), AdminError> {
        let address = &self.address;
        match contain(|| ask(address, &parcel.request, patience)) {
            Some(Ok(AdminReply::Receipt(receipt))) => match receipt.statement.unverified() {
                said if said.subject != parcel.subject => {
                    tracing::warn!(address, "a move was answered with a receipt for something else")
                }
                said if let Err(why) = &said.outcome => {
                    tracing::warn!(address, %why, "the other cell refused a move")
                }
                _ => core.post(Input::Delivered(receipt)),
            },
            Some(Ok(AdminReply::Refused(why))) => {
                tracing::warn!(address, why, "the other cell refused a move")
            }
            Some(Err(why)) => {
                tracing::warn!(address, %why, "cannot deliver a move there");
                return Err(why);
            }
            Some(Ok(_)) | None => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::MailboxReceiver;
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use tallyguard_protocol::envelope::{Envelope, Kind};
    use tallyguard_protocol::ids::Route;
    use tallyguard_protocol::wire;

    fn parcel(number: u8, offered: Instant) -> Parcel {
        Parcel { subject: Hash([number; 32]), request: Arc::new(AdminRequest::Status), offered }
    }

    /// An address, and a way to wait for its next connection.
    fn listen() -> (String, impl Fn() -> TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (arrival, arrivals) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            listener.incoming().flatten().try_for_each(|it| arrival.send(it))
        });
        (address, move || arrivals.recv_timeout(Duration::from_secs(30)).expect("not sent"))
    }

    fn answer(mut caller: TcpStream) {
        let body = &wire::ADMIN.encode(&AdminReply::Refused("any answer will do".into()));
        let mut bytes = Vec::new();
        Envelope { kind: Kind::AdminReply, route: Route([0; 8]), tag: 0, body }.write(&mut bytes);
        caller.write_all(&bytes).unwrap();
        std::io::copy(&mut caller, &mut std::io::sink()).unwrap();
    }

    #[track_caller]
    fn await_that(holds: impl Fn() -> bool) {
        let start = Instant::now();
        while !holds() {
            assert!(start.elapsed() < Duration::from_secs(60), "it never came about");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn batches_do_not_wait_for_connections_that_died_in_an_outage() {
        let (address, next_connection) = listen();
        let (core, signer) = (MailboxReceiver::new().unwrap(), PublicKey([0; 32]));
        let mut sender = MigrationSender::new(core.mailbox.clone());
        let lane = Arc::new(AddressLane::new(&address));
        lane.lock().patience = Duration::from_secs(3600);
        sender.lanes.insert((signer, address.clone()), lane.clone());
        let start = Instant::now();
        let mut offer = |number: u8, after: u64| {
            let offered = start + Duration::from_secs(after);
            sender.offer(vec![address.clone()], parcel(number, offered), signer);
        };
        (0..4).for_each(|number| offer(number, 0));
        let _dead: Vec<_> = (0..4).map(|_| next_connection()).collect();

        offer(0, 60);
        answer(next_connection());
        await_that(|| lane.lock().is_superseded);

        (1..5).for_each(|number| offer(number, 61));
        let _live: Vec<_> = (1..5).map(|_| next_connection()).collect();
    }

    #[test]
    fn a_batch_is_sent_again_within_seconds_of_an_outages_end() {
        let (address, next_connection) = listen();
        let (core, signer) = (MailboxReceiver::new().unwrap(), PublicKey([0; 32]));
        let mut sender = MigrationSender::new(core.mailbox.clone());
        let lane = Arc::new(AddressLane::new(&address));
        lane.lock().patience = Duration::from_secs(3600);
        sender.lanes.insert((signer, address.clone()), lane.clone());
        let start = Instant::now();
        let mut offer = |after: u64| {
            let offered = start + Duration::from_secs(after);
            sender.offer(vec![address.clone()], parcel(0, offered), signer);
        };
        offer(0);
        let _dead = next_connection();
        offer(2);
        let _lost_ping = next_connection();
        await_that(|| lane.lock().is_silent);

        std::thread::spawn(move || {
            std::iter::repeat_with(next_connection).take(2).for_each(answer)
        });
        offer(4);
        await_that(|| lane.lock().is_superseded);
    }

    #[test]
    fn a_batch_is_sent_again_beside_a_long_wait_but_seldom() {
        let lane = AddressLane::new("127.0.0.1:0");
        lane.lock().patience = Duration::from_secs(3600);
        let parcel = parcel(0, Instant::now());
        assert!(lane.needs_a_thread_for(&parcel, true));
        let is_probed =
            |after: &u64| lane.needs_a_probe(parcel.offered + Duration::from_secs(*after));
        assert_eq!((0..=180).filter(is_probed).collect::<Vec<_>>(), [60, 120, 180]);
    }
}
