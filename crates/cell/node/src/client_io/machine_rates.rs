//! How much of the cell's costly work one machine may ask for while others are writing.
//!
//! An owner's write or read shares a round with thousands. All else takes a handshake or an entry
//! in the log, which every voter syncs and applies. A machine has a rate for that work, far above
//! what a real host needs. Only what it has proved with a MAC or a new token is charged to it. But
//! a MAC does not say who sent the copy, so what could be a replay has an account of its own.
//! A recording can spend those that a node takes for new, so behind each is one for recent dates.

use crate::threads::lock;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};
use tallyguard_io::RateLimit;
use tallyguard_protocol::dating::MessageDate;
use tallyguard_protocol::handshake::stated_source;
use tallyguard_protocol::ids::MachineTag;

/// What a request that goes through the log costs, so a node takes 200 a second.
pub const LOG_PRICE: Duration = Duration::from_millis(5);
/// An alarm is kept as an event too.
pub const ALARM_PRICE: Duration = LOG_PRICE.saturating_mul(4);
pub const HANDSHAKE_PRICE: Duration = LOG_PRICE.saturating_mul(5);
const BURST: Duration = LOG_PRICE.saturating_mul(1024);
/// Hellos are refused while less than this is left, so that the boots under way can finish.
const KEPT_FOR_REQUESTS: Duration = LOG_PRICE.saturating_mul(512);
/// A machine is left alone once no other has been served for this long.
const ALONE_AFTER: Duration = Duration::from_secs(1);

/// How often an I/O thread that serves owners says so. Their writes must not queue for a lock.
const NOTICE_PERIOD: Duration = Duration::from_millis(50);

/// Each of a machine's accounts has the whole rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RateAccount {
    /// Handshakes, and each launch's first few requests.
    Boots,
    /// Launches that go on asking and own nothing: their volumes are in a move, or they have been
    /// fenced, or they ended long ago and somebody kept their frames.
    Stragglers,
    Repeats,
    DatedBoots,
    DatedStragglers,
}

impl RateAccount {
    /// This account, and then the one that a message of that date may use once this is spent.
    pub fn then_for(self, date: MessageDate) -> impl Iterator<Item = Self> {
        let behind = match self {
            Self::Boots => Some(Self::DatedBoots),
            Self::Stragglers => Some(Self::DatedStragglers),
            _ => None,
        };
        let is_recent = move |_: &Self| date.is_near(SystemTime::now().into());
        std::iter::once(self).chain(behind.into_iter().filter(is_recent))
    }
}

/// Clones share their accounts, since a flooder picks its I/O threads by opening more links.
#[derive(Clone)]
pub struct MachineRates {
    accounts: Arc<Mutex<Accounts>>,
    /// The last two machines that this clone has reported as served, and when.
    reported: [Option<(MachineTag, Instant)>; 2],
}

impl MachineRates {
    pub fn new(now: Instant) -> Self {
        let (debts, served) = Default::default();
        let accounts = Accounts { debts, pruned: now, served };
        Self { accounts: Arc::new(accounts.into()), reported: [None; 2] }
    }

    pub fn note_served(&mut self, machine: MachineTag, now: Instant) {
        let recent = self.reported.map(|it| it.filter(|&(_, at)| now < at + NOTICE_PERIOD));
        if recent[1].is_none() && recent[0].is_none_or(|(latest, _)| latest != machine) {
            self.reported = [Some((machine, now)), recent[0]];
            lock(&self.accounts).note_served(machine, now);
        }
    }

    pub fn allows_request(&self, machine: MachineTag, account: RateAccount, now: Instant) -> bool {
        self.owed((machine, account), now) <= BURST
    }

    /// A hello that states a false machine or date is found out later, and charges nobody.
    pub fn account_for_hello(&self, hello: &[u8], now: Instant) -> Option<RateAccount> {
        let Some((machine, date)) = stated_source(hello) else { return Some(RateAccount::Boots) };
        let has_room =
            |&it: &RateAccount| self.owed((machine, it), now) + KEPT_FOR_REQUESTS <= BURST;
        RateAccount::Boots.then_for(date).find(has_room)
    }

    pub fn charge(&self, machine: MachineTag, account: RateAccount, price: Duration, now: Instant) {
        lock(&self.accounts).charge(machine, account, price, now);
    }

    pub fn refund(&self, machine: MachineTag, account: RateAccount, price: Duration) {
        lock(&self.accounts).debts.entry((machine, account)).and_modify(|debt| debt.refund(price));
    }

    fn owed(&self, debtor: (MachineTag, RateAccount), now: Instant) -> Duration {
        lock(&self.accounts).debts.get(&debtor).map_or(Duration::ZERO, |debt| debt.owed(now))
    }
}

struct Accounts {
    /// Only the machines that have lately been charged.
    debts: HashMap<(MachineTag, RateAccount), RateLimit>,
    pruned: Instant,
    /// The last two machines whose owners were served, and when. The latest is first.
    served: [Option<(MachineTag, Instant)>; 2],
}

impl Accounts {
    fn note_served(&mut self, machine: MachineTag, now: Instant) {
        if self.served[0].is_some_and(|(latest, _)| latest != machine) {
            self.served[1] = self.served[0];
        }
        self.served[0] = Some((machine, now));
    }

    fn charge(&mut self, machine: MachineTag, account: RateAccount, price: Duration, now: Instant) {
        if now >= self.pruned + BURST {
            self.debts.retain(|_, debt| !debt.owed(now).is_zero());
            self.pruned = now;
        }
        let mut served = self.served.iter().flatten();
        if served.any(|&(other, at)| other != machine && now < at + ALONE_AFTER) {
            let debt = self.debts.entry((machine, account)).or_insert(RateLimit::new(BURST, now));
            // Refused writes are charged late and so all at once. They must not cost minutes.
            debt.charge(price.min((2 * BURST).saturating_sub(debt.owed(now))), now);
        }
    }
}
