//! Real requests, sent straight to nodes that an honest agent would pass over.

use super::{Scene, VIGIL, create, get, put};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use tallyguard_adversary::net::{Tap, Toward};
use tallyguard_ops::in_parallel;
use tallyguard_protocol::envelope::{Envelope, Kind};

/// The envelopes of a head, a claim, an advance and a read.
pub struct Wiretap(Vec<u8>);

impl Wiretap {
    pub fn record(scene: &Scene) -> Self {
        let tap = Tap::open(scene.mesh.agent(), 1).unwrap();
        let program = create(&scene.guest("tapped").via(tap.address()));
        put(&program, "key", "value");
        get(&program, "key");
        let mut bytes = Vec::new();
        tap.recorded(Toward::Mesh).iter().for_each(|request| request.envelope().write(&mut bytes));
        let wiretap = Self(bytes);
        assert!(wiretap.is_answered(scene), "an open cell answers replays, or they show nothing");
        wiretap
    }

    /// Whether any node on the mesh's own ports replies to any of them.
    pub fn is_answered(&self, scene: &Scene) -> bool {
        let doors = scene.mesh.nodes().iter().map(|node| node.addresses.client);
        in_parallel(doors, |door| self.is_answered_at(door)).contains(&true)
    }

    fn is_answered_at(&self, door: SocketAddr) -> bool {
        let mut heard = Vec::new();
        // It ends in silence, or when a node that has heard of its replacement exits.
        let _ = TcpStream::connect(door).and_then(|mut link| {
            link.set_read_timeout(Some(VIGIL))?;
            link.write_all(&self.0)?;
            link.read_to_end(&mut heard)
        });
        let mut unread = &heard[..];
        std::iter::from_fn(|| Envelope::read(&mut unread).unwrap()).any(|it| it.kind == Kind::Reply)
    }
}
