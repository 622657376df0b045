//! An owner's beats and links while a transaction holds its volume.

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
}

type StoresAnswer = Box<dyn FnOnce(&StoreInbox) + Send>;

/// Stores that give a receipt for anything. One thread delivers, as on a real network.
struct WillingStores(Arc<SeenAtTheStores>, Sender<StoresAnswer>);

impl StoreNetwork for WillingStores {
    fn start(&self, inbox: StoreInbox) {
        self.0.inbox.get_or_init(|| inbox);
    }

    fn dial(&self, link: StoreLinkId, _: PublicKey) -> std::io::Result<()> {
        self.0.dialled.lock().unwrap().push(link);
        _ = self.1.send(Box::new(move |inbox| inbox.link_up(link)));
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
                _ = self.1.send(Box::new(move |inbox| inbox.receive(link, receipt)));
            }
            _ => {}
        }
    }

    fn hang_up(&self, _: StoreLinkId) {}
}

fn owner_that_has_written() -> (MemoryMesh, Volume, Arc<SeenAtTheStores>, Sender<StoresAnswer>) {
    let (mesh, bed, seen) =
        (MemoryMesh::new(1), Testbed::new(1), Arc::new(SeenAtTheStores::default()));
    let launch = bed.launch_with_copies(&mesh.cell().charter, 1, "v", &bed.group(1, &[0, 1, 2]));
    let (deliveries, due) = channel();
    let stores = WillingStores(seen.clone(), deliveries.clone());
    let reader = seen.clone();
    std::thread::spawn(move || due.iter().for_each(|deliver| deliver(reader.inbox.wait())));
    let disk = CopiesDisk::new(&launch, stores, Options::default()).unwrap();
    let volume = Volume::open(launch, disk, mesh.link(), Options::default()).unwrap();
    volume.put("key", "first").unwrap();
    (mesh, volume, seen, deliveries)
}

/// Returns how many beats went out in the ticks of one transaction.
fn beats_in_a_transaction(has_a_write_under_way: bool) -> usize {
    let (_mesh, volume, seen, deliveries) = owner_that_has_written();
    if has_a_write_under_way {
        seen.withholds_receipts.store(true, SeqCst);
        drop(volume.pipelined().put("key", "second"));
        while !seen.has_withheld_one.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    let mut beats = None;
    drop(volume.pipelined().transact(|_| {
        let (seen, deliveries, (done, counted)) = (seen.clone(), deliveries.clone(), channel());
        std::thread::spawn(move || {
            let before = seen.beats.load(SeqCst);
            (0..TICKS).for_each(|_| _ = seen.inbox.wait().beat());
            _ = done.send(seen.beats.load(SeqCst) - before);
            _ = deliveries.send(Box::new(StoreInbox::catch_up));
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
fn is_dialled_again(
    seen: &SeenAtTheStores,
    deliveries: &Sender<StoresAnswer>,
    patience: Duration,
) -> bool {
    let beat = || {
        if seen.inbox.wait().beat() {
            _ = deliveries.send(Box::new(StoreInbox::catch_up));
        }
        std::thread::sleep(Duration::from_millis(1));
    };
    (0..TICKS).for_each(|_| beat());
    let dialled = seen.dialled.lock().unwrap().clone();
    let link = *dialled.last().unwrap();
    _ = deliveries.send(Box::new(move |inbox| inbox.link_down(link)));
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
    let (_mesh, _volume, seen, deliveries) = owner_that_has_written();
    assert!(is_dialled_again(&seen, &deliveries, Duration::from_secs(60)));
}

#[test]
#[should_panic = "nobody dialled the store"]
fn known_issue_an_owner_dials_a_restarted_store_during_a_transaction() {
    let (_mesh, volume, seen, deliveries) = owner_that_has_written();
    let mut has_dialled = None;
    drop(volume.pipelined().transact(|_| {
        let (seen, deliveries) = (seen.clone(), deliveries.clone());
        let restart = move || is_dialled_again(&seen, &deliveries, Duration::from_secs(2));
        has_dialled = std::thread::spawn(restart).join().ok();
        Ok::<_, Error>(())
    }));
    assert!(has_dialled.unwrap(), "nobody dialled the store");
}
