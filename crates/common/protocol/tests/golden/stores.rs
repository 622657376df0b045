//! What release 0.7 added for stores. Its code computed `stores.json`, which is never remade.

use crate::{Papers, Vectors, secret};
use std::collections::BTreeMap;
use tallyguard_protocol::frame::SessionRoot;
use tallyguard_protocol::group::{GroupZone, StoreGroup};
use tallyguard_protocol::ids::{PublicKey, VolumeId};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::store_link::{LinkPeer, StoreLink};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire;

#[test]
fn a_groups_hash_its_homes_and_a_stores_request_are_as_released() {
    let zone = |at: u8| GroupZone {
        name: format!("zone-{at}"),
        machines: vec![PublicKey([at; 32]), PublicKey([at + 3; 32])],
    };
    let (group, mut today) =
        (StoreGroup { number: 300, zones: [0, 1, 2].map(zone) }, Vectors::default());
    today.add("group", group.hash().0);
    let homes = (0..16).flat_map(|volume| group.homes(VolumeId([volume; 16])));
    today.add("homes", Vec::from_iter(homes.map(|machine| machine.0[0])));

    let session =
        SessionRoot::new(&CellSecret::new(secret(4))).store_session(Papers::load().caller());
    today.add("session", wire::HANDSHAKE.encode(&session));
    let mut request = Vec::new();
    session.seal_head_for_store(300, VolumeId([5; 16]), &mut request);
    today.add("request", request);

    let released: BTreeMap<String, String> =
        serde_json::from_str(include_str!("stores.json")).unwrap();
    assert_eq!(today.0, released);
}

/// The visitor follows `wire-format.md`, and shares no code with the link.
#[test]
fn a_store_takes_the_released_handshake_and_framing() {
    let bed = Testbed::new(1);
    let store = bed.launch_store(&bed.paper_cell().charter, 0);
    let mut link = StoreLink::accept(&store);
    let builder = snow::Builder::new("Noise_XX_25519_AESGCM_SHA256".parse().unwrap());
    let builder = builder.local_private_key(&[7; 32]).unwrap().prologue(b"tallyguard store link 1");
    let (mut noise, mut bytes) = (builder.unwrap().build_initiator().unwrap(), [0; 8192]);
    let send = |link: &mut StoreLink, sealed: &[u8]| {
        link.receive(&[&(sealed.len() as u16).to_le_bytes(), sealed].concat()).unwrap();
    };

    let length = noise.write_message(&[1], &mut bytes).unwrap();
    send(&mut link, &bytes[..length]);
    let length = noise.read_message(&link.take_output()[2..], &mut bytes).unwrap();
    assert!(bytes[..length] == [&[1, 1], &wire::HANDSHAKE.encode(&store.token)[1..]].concat());
    let length = noise.write_message(&[1, 0], &mut bytes).unwrap();
    send(&mut link, &bytes[..length]);
    assert_eq!(link.peer(), Some(&LinkPeer::Visitor));

    let mut noise = noise.into_transport_mode().unwrap();
    let length = noise.write_message(b"\x02\0\0\0hi", &mut bytes).unwrap();
    send(&mut link, &bytes[..length]);
    assert_eq!(link.next_message().unwrap(), b"hi");
}
