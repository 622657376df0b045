//! An owner's beats go on while a transaction holds its volume.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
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

/// Returns how many beats went out in the ticks of one transaction.
fn beats_in_a_transaction(has_a_write_under_way: bool) -> usize {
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
