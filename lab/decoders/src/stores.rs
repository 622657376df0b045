//! What a store takes from its callers, its peers and its disk. Messages go on into a running core.

use crate::Target;
use crate::fixture::FIXTURE;
use std::sync::LazyLock;
use std::time::Duration;
use tallyguard_copies::{Completes, FilePiece, FromStore, StoreMessage, ToStore};
use tallyguard_layout::{Clear, FileKind, FileName, Inventory, Listed, LogChain, block};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::head_reader::{HeadReading, ReadHead};
use tallyguard_protocol::ids::{Digest, Hash, PublicKey};
use tallyguard_protocol::record::Record;
use tallyguard_protocol::store_link::{LinkPeer, ProgramPeer};
use tallyguard_store_core::{
    CoreSettings, LinkNumber, MemoryShelf, Shelf, ShelfOp, ShelfReply, StoreCore, StoreInput,
    StoreOutput, manifests_in,
};

pub const EPOCH: u64 = 100;
pub const LOG: FileName = FileName { counter: EPOCH + 1, kind: FileKind::Log };
const CHECKPOINT: FileName = FileName { counter: EPOCH, kind: FileKind::Checkpoint };
pub const CHECKPOINT_BYTES: &[u8] = b"a sealed state";
/// Far more than any one input calls for.
const MAX_JOBS: usize = 10_000;

/// A volume whose one record lists one checkpoint.
pub struct StoredFixture {
    pub owner: ProgramPeer,
    peer: LinkPeer,
    pub machine: PublicKey,
    pub log: Vec<u8>,
    pub head: Digest,
    pub checkpoint: Listed,
}

pub static STORED: LazyLock<StoredFixture> = LazyLock::new(|| {
    let (bed, cell) = (&FIXTURE.bed, &FIXTURE.cell.charter);
    let (store, group) = (bed.launch_store(cell, 0), bed.group(1, &[0, 1, 2]));
    let attest =
        |it: tallyguard_protocol::token::Credentials| LinkPeer::attest(&it.token, &store).unwrap();
    let LinkPeer::Program(owner) = attest(bed.launch_with_copies(cell, 0, "copied", &group)) else {
        unreachable!("it is a program")
    };
    let hash = Hash::of_image(CHECKPOINT_BYTES);
    let checkpoint = Listed { file: CHECKPOINT, length: CHECKPOINT_BYTES.len() as u64, hash };
    let inventory =
        Inventory { files: vec![checkpoint], mark: EPOCH, group: Some(owner.volume.group_id()) };
    let (fixed, inventory) =
        Clear { counter: LOG.counter, acked: None, inventory: Some(inventory) }.encode();
    let preamble = block::preamble(&block::salt_of(owner.volume.id(), [1; 32]));
    let header = [&preamble[..], &block::framing(32), &[0; 32], &[2; 16]].concat();
    let log =
        [&header[..], &block::framing(fixed.len() + inventory.len()), &fixed, &inventory, &[3; 16]]
            .concat();
    let head = LogChain::new(owner.volume.id(), LOG).extend(Digest::EMPTY, LOG.counter, &log);
    let (peer, machine) = (attest(bed.launch_store(cell, 1)), store.identity().machine);
    StoredFixture { owner: *owner, peer, machine, log, head, checkpoint }
});

/// A store whose disk and mesh answer at once, and that has its owner's, a peer's and a tool's link.
struct InstantStore {
    core: StoreCore,
    shelf: MemoryShelf,
    head: Digest,
    now: Duration,
    /// The last request to a peer that awaits an answer.
    asked: Option<(PublicKey, ToStore)>,
}

impl InstantStore {
    fn new(head: Digest) -> Self {
        let (machine, authority) = (STORED.machine, FIXTURE.authority().clone());
        let settings = CoreSettings {
            machine,
            authority,
            capacity: u64::MAX,
            seed: 0,
            periods: Default::default(),
        };
        let (core, shelf) = (StoreCore::new(settings, Duration::ZERO), MemoryShelf::default());
        let mut store = Self { core, shelf, head, now: Duration::ZERO, asked: None };
        let callers = [
            LinkPeer::Program(STORED.owner.clone().into()),
            STORED.peer.clone(),
            LinkPeer::Visitor,
        ];
        for (link, peer) in (0..).map(LinkNumber).zip(callers) {
            store.give(StoreInput::Accepted { link, peer });
        }
        store.give(StoreInput::Tick);
        store
    }

    fn give(&mut self, input: StoreInput) {
        self.core.handle(self.now, input);
        let (volume, mut jobs) = (STORED.owner.volume.id(), 0);
        while let Some(output) = self.core.next_output() {
            let input = match output {
                StoreOutput::Send { message: FromStore::Receipt { digest, .. }, .. } => {
                    // An owner's later word may have let the store delete an earlier state.
                    assert!(
                        self.shelf.verify(volume, digest).is_ok()
                            || !self.core.holds(volume, digest)
                    );
                    continue;
                }
                StoreOutput::ToPeer {
                    machine,
                    message: it @ (ToStore::Locate { .. } | ToStore::Read { .. }),
                } => {
                    self.asked = Some((machine, it));
                    continue;
                }
                StoreOutput::Dial(machine) => StoreInput::PeerUp(machine),
                StoreOutput::Disk(job) => {
                    jobs += 1;
                    assert!(jobs < MAX_JOBS, "one input keeps the disk busy: {:?}", job.op);
                    StoreInput::Disk { ticket: job.ticket, result: self.shelf.run(&job.op) }
                }
                StoreOutput::ReadHead { volume, ticket } => {
                    let (counter, digest, owner) =
                        (LOG.counter, self.head, Some(STORED.owner.launch));
                    let head = ReadHead::Live(Record {
                        counter,
                        digest,
                        owner,
                        epoch: EPOCH,
                        ..Record::UNBORN
                    });
                    StoreInput::Head(HeadReading { volume: volume.id(), ticket, head })
                }
                _ => continue,
            };
            self.core.handle(self.now, input);
        }
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.give(StoreInput::Tick);
    }

    /// It must never believe more than its shelf bears out.
    fn holds_the_volume(&self) -> bool {
        let (volume, head) = (STORED.owner.volume.id(), STORED.head);
        let believes = self.core.holds(volume, head);
        assert!(!believes || self.shelf.verify(volume, head).is_ok());
        believes
    }
}

/// Each message follows a byte that picks its link, and its length in two.
pub fn script<M: StoreMessage>(messages: &[(u8, M)]) -> Vec<u8> {
    let framed = |(link, message): &(u8, M)| {
        let bytes = message.encode();
        [&[*link][..], &(bytes.len() as u16).to_le_bytes(), &bytes].concat()
    };
    messages.iter().flat_map(framed).collect()
}

pub fn messages<M: StoreMessage>(mut script: &[u8]) -> impl Iterator<Item = (u8, M)> {
    let next = move || {
        let (&[link, low, high], rest) = script.split_first_chunk()?;
        let bytes;
        (bytes, script) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        Some(M::decode(bytes).ok().map(|message| (link, message)))
    };
    std::iter::from_fn(next).flatten()
}

fn label() -> Vec<u8> {
    match InstantStore::new(Digest::EMPTY).shelf.run(&ShelfOp::Labels) {
        Ok(ShelfReply::Labels(labels)) => labels[0].to_vec(),
        other => unreachable!("{other:?}"),
    }
}

pub const TO_STORE: Target = Target {
    name: "to_store",
    samples: || {
        let (volume, head, acked) = (STORED.owner.volume.id(), STORED.head, Some(STORED.head));
        let append = |file, offset, bytes: &[u8], completes| {
            let bytes = bytes.to_vec().into();
            ToStore::Append(FilePiece { file, offset, completes, acked: None, bytes })
        };
        vec![script(&[
            (0, ToStore::Watch { volume, epoch: 0 }),
            (0, ToStore::Ask { head: Digest::EMPTY }),
            (0, ToStore::Claimed { epoch: EPOCH }),
            (0, append(LOG, 0, &STORED.log[..50], Completes::Nothing)),
            (0, append(CHECKPOINT, 0, &CHECKPOINT_BYTES[..5], Completes::Nothing)),
            (0, append(LOG, 40, &STORED.log[40..], Completes::State(head))),
            (
                0,
                append(
                    CHECKPOINT,
                    5,
                    &CHECKPOINT_BYTES[5..],
                    Completes::File(STORED.checkpoint.hash),
                ),
            ),
            (0, ToStore::Beat { acked }),
            (0, ToStore::Waiting),
            (0, ToStore::Substitute),
            (1, ToStore::Locate { volume, head }),
            (1, ToStore::Read { id: 1, volume, file: LOG, offset: 3, length: 100 }),
            (1, ToStore::Suspect { volume, file: LOG }),
            (1, ToStore::Offer(vec![(volume, STORED.owner.volume.group_id())])),
            (1, ToStore::Introduce { warrant: vec![1, 0].into(), is_needed: true }),
            (2, ToStore::Count { volume, head }),
            (2, ToStore::Survey { after: None }),
            (0, ToStore::Leaving { acked }),
        ])]
    },
    feed: |bytes| {
        let mut store = InstantStore::new(Digest::EMPTY);
        for (link, message) in messages(bytes) {
            store.give(StoreInput::Request { link: LinkNumber((link % 3).into()), message });
            store.pass(Duration::from_millis(u64::from(link / 3) * 50));
        }
        store.pass(Duration::from_secs(3));
        store.holds_the_volume()
    },
};

/// The answers of a peer from which an empty store mends.
pub const FROM_STORE: Target = Target {
    name: "from_store",
    samples: || {
        let (volume, head) = (STORED.owner.volume.id(), STORED.head);
        let log = Some(Listed { file: LOG, length: STORED.log.len() as u64, hash: Hash(head.0) });
        vec![script(&[
            (0, FromStore::Unknown(vec![volume])),
            (0, FromStore::Located { volume, head, log }),
            (0, FromStore::Bytes { id: 0, bytes: STORED.log.clone().into() }),
            (0, FromStore::Bytes { id: 0, bytes: CHECKPOINT_BYTES.into() }),
        ])]
    },
    feed: |bytes| {
        let mut store = InstantStore::new(STORED.head);
        for (_, mut message) in messages(bytes) {
            let Some((machine, asked)) = &store.asked else { break };
            if let (FromStore::Bytes { id, .. }, ToStore::Read { id: wanted, .. }) =
                (&mut message, asked)
            {
                *id ^= wanted;
            }
            store.give(StoreInput::FromPeer { machine: *machine, message });
            store.pass(Duration::from_millis(50));
        }
        for file in store.shelf.files(STORED.owner.volume.id()) {
            let read = tallyguard_store_core::VolumeOp::Read {
                file,
                offset: 0,
                length: 1000,
                is_cold: false,
            };
            let genuine = if file == LOG { &STORED.log } else { CHECKPOINT_BYTES };
            let kept = store.shelf.run(&ShelfOp::On(STORED.owner.volume.id(), read)).unwrap();
            assert_eq!(
                kept,
                ShelfReply::Bytes(genuine.to_vec().into()),
                "it has kept forged bytes"
            );
        }
        store.holds_the_volume()
    },
};

/// The manifests in a store's directory, or in a peer's introduction.
pub const STORE_LABEL: Target = Target {
    name: "store_label",
    samples: || vec![label()],
    feed: |bytes| {
        let manifests: Vec<CopiedVolume> = manifests_in(bytes, FIXTURE.authority());
        assert!(manifests.iter().all(|it| *it == STORED.owner.volume));
        !manifests.is_empty()
    },
};
