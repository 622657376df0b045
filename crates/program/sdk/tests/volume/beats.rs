//! An owner's beats and links while a transaction holds its volume.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tallyguard_copies::{Completes, FilePiece};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::copies::{
    CopiesDisk, FromStore, StoreInbox, StoreLinkId, StoreNetwork, ToStore,
};
use tallyguard_sdk::testbed::MemoryMesh;
use tallyguard_sdk::{Error, Options};

/// Five times the period of an idle owner's readings.
const TICKS: usize = 400;

#[derive(Default)]
struct SeenAtTheStores {
    inbox: OnceLock<StoreInbox>,
    beats: AtomicUsize,
    dialled: Mutex<Vec<StoreLinkId>>,
    withholds_receipts: AtomicBool,
    has_withheld_one: AtomicBool,
    /// As in the sockets.
    unread: Mutex<VecDeque<StoresAnswer>>,
    reading: Mutex<()>,
}

impl SeenAtTheStores {
    fn read(&self, inbox: &StoreInbox) {
        let _reading = self.reading.lock().unwrap();
        let unread = std::mem::take(&mut *self.unread.lock().unwrap());
        unread.into_iter().for_each(|deliver| deliver(inbox));
    }
}

type StoresAnswer = Box<dyn FnOnce(&StoreInbox) + Send>;

/// Stores that give a receipt for anything. One thread delivers, as on a real network.
#[derive(Clone)]
struct WillingStores(Arc<SeenAtTheStores>, Sender<()>);

impl WillingStores {
    fn answer(&self, answer: impl FnOnce(&StoreInbox) + Send + 'static) {
        self.0.unread.lock().unwrap().push_back(Box::new(answer));
        _ = self.1.send(());
    }

    fn beat(&self) {
        if self.0.inbox.wait().beat(|inbox| self.0.read(inbox)) {
            _ = self.1.send(());
        }
    }
}

impl StoreNetwork for WillingStores {
    fn start(&self, inbox: StoreInbox) {
        self.0.inbox.get_or_init(|| inbox);
    }

    fn dial(&self, link: StoreLinkId, _: PublicKey) -> std::io::Result<()> {
        self.0.dialled.lock().unwrap().push(link);
        self.answer(move |inbox| inbox.link_up(link));
        Ok(())
    }

    fn send(&self, link: StoreLinkId, message: ToStore) {
        match message {
            ToStore::Beat { .. } => _ = self.0.beats.fetch_add(1, SeqCst),
            ToStore::Append(_) if self.0.withholds_receipts.load(SeqCst) => {
                self.0.has_withheld_one.store(true, SeqCst);
            }
            ToStore::Ask { head: digest }
            | ToStore::Append(FilePiece { completes: Completes::State(digest), .. }) => {
                let receipt = FromStore::Receipt { digest, log: None };
                self.answer(move |inbox| inbox.receive(link, receipt));
            }
            ToStore::Read { id, .. } => {
                let bytes = FromStore::Bytes { id, bytes: Default::default() };
                self.answer(move |inbox| inbox.receive(link, bytes));
            }
            _ => {}
        }
    }

    fn hang_up(&self, _: StoreLinkId) {}
}

fn owner_that_has_written() -> (MemoryMesh, Volume, WillingStores) {
    let (mesh, bed, seen) =
        (MemoryMesh::new(1), Testbed::new(1), Arc::new(SeenAtTheStores::default()));
    let launch = bed.launch_with_copies(&mesh.cell().charter, 1, "v", &bed.group(1, &[0, 1, 2]));
    let (bell, rings) = channel();
    let stores = WillingStores(seen.clone(), bell);
    std::thread::spawn(move || {
        for () in rings {
            seen.read(&seen.inbox.wait().without_waiting());
            seen.inbox.wait().catch_up();
        }
    });
    let disk = CopiesDisk::new(&launch, stores.clone(), Options::default()).unwrap();
    let volume = Volume::open(launch, disk, mesh.link(), Options::default()).unwrap();
    volume.put("key", "first").unwrap();
    (mesh, volume, stores)
}

/// Returns how many beats went out in the ticks of one transaction.
fn beats_in_a_transaction(has_a_write_under_way: bool) -> usize {
    let (_mesh, volume, stores) = owner_that_has_written();
    let seen = &stores.0;
    if has_a_write_under_way {
        seen.withholds_receipts.store(true, SeqCst);
        drop(volume.pipelined().put("key", "second"));
        while !seen.has_withheld_one.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    let mut beats = None;
    drop(volume.pipelined().transact(|_| {
        let (stores, (done, counted)) = (stores.clone(), channel());
        std::thread::spawn(move || {
            let before = stores.0.beats.load(SeqCst);
            (0..TICKS).for_each(|_| stores.beat());
            _ = done.send(stores.0.beats.load(SeqCst) - before);
        });
        beats = counted.recv_timeout(Duration::from_secs(60)).ok();
        Ok::<_, Error>(())
    }));
    beats.expect("the beats wait for the transaction")
}

#[test]
fn no_transaction_holds_up_the_beats() {
    assert!(beats_in_a_transaction(false) >= 3 * TICKS);
}

#[test]
fn nor_does_it_cost_the_links_whose_receipts_nobody_reads_meanwhile() {
    assert!(beats_in_a_transaction(true) >= 3 * TICKS);
}

/// Ends one link once an idle owner's reading is due, and returns whether it is dialled again.
fn is_dialled_again(stores: &WillingStores, patience: Duration) -> bool {
    let seen = &stores.0;
    let beat = || {
        stores.beat();
        std::thread::sleep(Duration::from_millis(1));
    };
    (0..TICKS).for_each(|_| beat());
    let dialled = seen.dialled.lock().unwrap().clone();
    let link = *dialled.last().unwrap();
    stores.answer(move |inbox| inbox.link_down(link));
    let started = Instant::now();
    while started.elapsed() < patience {
        beat();
        if seen.dialled.lock().unwrap()[dialled.len()..].iter().any(|it| it.store() == link.store())
        {
            return true;
        }
    }
    false
}

#[test]
fn an_idle_owner_dials_a_restarted_store() {
    let (_mesh, _volume, stores) = owner_that_has_written();
    assert!(is_dialled_again(&stores, Duration::from_secs(60)));
}

#[test]
fn an_owner_dials_a_restarted_store_during_a_transaction() {
    let (_mesh, volume, stores) = owner_that_has_written();
    let mut has_dialled = None;
    drop(volume.pipelined().transact(|_| {
        let stores = stores.clone();
        let restart = move || is_dialled_again(&stores, Duration::from_secs(30));
        has_dialled = std::thread::spawn(restart).join().ok();
        Ok::<_, Error>(())
    }));
    assert!(has_dialled.unwrap(), "nobody dialled the store");
}
