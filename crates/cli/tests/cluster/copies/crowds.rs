//! What a hostile host can take of other hosts' stores, by its links to them.

use super::{await_copies, kv_on, with_hosts};
use crate::support::{Local, eventually};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tallyguard_adversary::guest::LONG_WAIT;
use tallyguard_copies::{StoreMessage, ToStore};
use tallyguard_dev::LocalHost;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::stores::plan::store_manifest_path;
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::store_link::StoreLink;

/// Returns once the store has answered on the link.
fn open(host: &LocalHost, mut link: StoreLink) -> TcpStream {
    let mut stream =
        TcpStream::connect(tallyguard_daemon::resolve(&host.host.store).unwrap()).unwrap();
    link.send(&ToStore::Offer(Vec::new()).encode());
    let mut bytes = [0; 4096];
    while link.next_message().is_none() {
        stream.write_all(&link.take_output()).unwrap();
        let length = stream.read(&mut bytes).unwrap();
        assert!(length > 0, "the store has hung up");
        link.receive(&bytes[..length]).unwrap();
    }
    stream
}

#[test]
fn a_host_cannot_keep_the_links_of_its_dead_stores_open() {
    let mesh = with_hosts(3);
    let (machine, victim) = (mesh.local.enrol(), &mesh.local.hosts()[0]);
    let manifest = SignedManifest::load(&store_manifest_path(&mesh.local.dir().path)).unwrap();
    let dial = |_| {
        let launch = machine.issue(manifest.clone(), Secret::random()).unwrap();
        let stream = open(victim, StoreLink::dial(&launch, victim.host.key));
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let links = Vec::from_iter((0..40).map(dial));
    let is_open =
        |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    eventually("the old links end", || (!links[..36].iter().any(is_open)).then_some(()));
    assert!(links[36..].iter().all(is_open));
}

/// Asks for surveys on many links at once, until it is told to stop.
fn pester(mesh: &Local, host: &LocalHost, is_over: &AtomicBool) {
    let visit = |_| StoreVisit::open(&mesh.local.dir().authority, &host.host, LONG_WAIT).unwrap();
    let mut visits = Vec::from_iter((0..50).map(visit));
    while !is_over.load(Relaxed) {
        for visit in &mut visits {
            (0..2).for_each(|_| visit.send(&ToStore::Survey { after: None }));
            visit.receive().unwrap();
        }
        visits.iter_mut().for_each(|visit| _ = visit.receive().unwrap());
    }
}

#[test]
fn among_many_visitors_each_is_answered_and_a_program_writes() {
    let (mesh, is_over) = (with_hosts(3), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for host in mesh.local.hosts() {
            scope.spawn(|| pester(&mesh, host, &is_over));
        }
        let work = scope.spawn(|| {
            let mut kv = kv_on(&mesh, "ledger", 0);
            (0..50).for_each(|key| _ = kv.put(&key.to_string(), "value"));
            await_copies(&mesh, "ledger", 3);
        });
        let outcome = work.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}
