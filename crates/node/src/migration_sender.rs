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
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::MAX_SEATS;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::signed::Statement;
use tallyguard_serve::contain;

/// For each signing key, since its orders choose the addresses. The core repeats a batch until it
/// has the receipt, so one that finds no room is dropped.
const MAX_UNDER_WAY: usize = 16 * MAX_SEATS;
const MAX_AT_ONE_ADDRESS: usize = 4;
/// It doubles whenever an address takes a batch and does not answer in time.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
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
        self.lanes.retain(|_, lane| {
            let queue = lane.lock();
            !queue.under_way.is_empty() || queue.offered.elapsed() < FORGOTTEN_AFTER
        });
        let own = self.lanes.iter().filter(|((key, _), _)| *key == signer);
        let under_way: usize = own.map(|(_, lane)| lane.lock().under_way.len()).sum();
        // A config may also list the seats that are about to replace others.
        for address in addresses.into_iter().take(2 * MAX_SEATS) {
            let lane = self.lanes.entry((signer, address));
            let lane = lane.or_insert_with_key(|(_, address)| Arc::new(AddressLane::new(address)));
            if !lane.needs_a_thread_for(&parcel, under_way < MAX_UNDER_WAY) {
                continue;
            }
            let (carrier, first, core) = (lane.clone(), parcel.clone(), self.core.clone());
            if let Err(why) = spawn("migration", move || carrier.carry(first, &core)) {
                lane.lock().under_way.remove(&subject);
                tracing::warn!(%why, "cannot deliver a move yet");
            }
        }
    }
}

impl AddressLane {
    fn new(address: &str) -> Self {
        let (under_way, waiting) = Default::default();
        let queue =
            LaneQueue { under_way, waiting, patience: FIRST_PATIENCE, offered: Instant::now() };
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
            return queue.under_way.insert(parcel.subject);
        } else if !queue.under_way.is_empty() {
            queue.waiting.push_back(parcel.clone());
        }
        false
    }

    fn carry(&self, mut parcel: Parcel, core: &Mailbox<Input>) {
        loop {
            self.deliver(&parcel, core);
            let mut queue = self.lock();
            queue.under_way.remove(&parcel.subject);
            let Some(next) = queue.waiting.pop_front() else { return };
            queue.under_way.insert(next.subject);
            parcel = next;
        }
    }

    fn deliver(&self, parcel: &Parcel, core: &Mailbox<Input>) {
        let (address, patience) = (&self.address, self.lock().patience);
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
                if matches!(why, AdminError::TimedOut) {
                    let mut queue = self.lock();
                    queue.patience = queue.patience.max(2 * patience);
                }
                tracing::warn!(address, %why, "cannot deliver a move there");
            }
            Some(Ok(_)) | None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "not sent again")]
    fn known_issue_a_batch_is_not_sent_again_beside_a_long_wait() {
        let lane = AddressLane::new("127.0.0.1:0");
        lane.lock().patience = Duration::from_secs(3600);
        let (subject, request) = (Hash([0; 32]), Arc::new(AdminRequest::Status));
        let mut parcel = Parcel { subject, request, offered: Instant::now() };
        assert!(lane.needs_a_thread_for(&parcel, true));
        parcel.offered += Duration::from_secs(60);
        assert!(lane.needs_a_thread_for(&parcel, true), "not sent again");
    }
}
