//! What a program with copies takes from its stores, as it boots and as it writes.

use crate::Target;
use crate::stores::{CHECKPOINT_BYTES, EPOCH, LOG, STORED, messages, script};
use std::collections::BTreeSet;
use tallyguard_copies::{FromStore, ToStore};
use tallyguard_layout::Listed;
use tallyguard_protocol::ids::Hash;
use tallyguard_sdk::copies::{CopiesCore, CopiesOutput, LinkUse, StoreLinkId};
use tallyguard_sdk::{DiskOp, DiskReply, Ends, Lane, News};

/// A launch whose every dial succeeds. Each of its three stores is in a zone of its own.
struct InstantLaunch {
    core: CopiesCore,
    /// By store: its link, and the id of its last read.
    links: [Option<(StoreLinkId, u64)>; 3],
    /// The stores that have given a receipt for the head, since the launch last asked for any.
    vouchers: BTreeSet<usize>,
    is_owner: bool,
    is_acked: bool,
}

impl InstantLaunch {
    fn new() -> Self {
        let mut core = CopiesCore::new(&STORED.owner.volume, STORED.machine);
        core.submit(Lane::Main, DiskOp::List { head: STORED.head, is_recovered: false });
        let (links, vouchers) = Default::default();
        let mut launch = Self { core, links, vouchers, is_owner: false, is_acked: false };
        launch.carry_out();
        launch
    }

    fn hear(&mut self, store: usize, mut message: FromStore) {
        let Some((link, read)) = self.links[store] else { return };
        match &mut message {
            FromStore::Bytes { id, .. } => *id ^= read,
            FromStore::Receipt { digest, .. } if *digest == STORED.head => {
                _ = self.vouchers.insert(store)
            }
            _ => {}
        }
        self.core.receive(link, message);
        self.carry_out();
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.core.next_output() {
            match output {
                CopiesOutput::Dial(link, _) if link.purpose == LinkUse::Main => {
                    self.links[link.store()] = Some((link, 0));
                    self.core.link_up(link);
                }
                CopiesOutput::Send(link, ToStore::Read { id, .. }) => {
                    self.links[link.store()] = Some((link, id));
                }
                CopiesOutput::Done(_, Ok(DiskReply::Files(_))) => self.boot(),
                CopiesOutput::Done(_, Ok(DiskReply::Bytes(bytes))) => {
                    assert!(
                        bytes == STORED.log || bytes == CHECKPOINT_BYTES,
                        "it boots on forged bytes"
                    );
                }
                CopiesOutput::Done(_, Ok(DiskReply::Done)) if self.is_owner => {
                    assert!(self.vouchers.len() > 1, "one zone's word has acked a write");
                    self.is_acked = true;
                }
                _ => {}
            }
        }
    }

    /// Reads the files, claims the volume, and writes the same record again.
    fn boot(&mut self) {
        assert!(std::mem::take(&mut self.vouchers).len() > 1, "it boots on one zone's word");
        for file in [LOG, STORED.checkpoint.file] {
            self.core.submit(Lane::Main, DiskOp::Read { file, offset: 0, length: 1 << 20 });
        }
        self.core.note(News::Claimed { epoch: EPOCH });
        let (bytes, ends) = (STORED.log.clone(), Ends::State(STORED.head));
        self.core.submit(Lane::Main, DiskOp::Append { file: LOG, offset: 0, bytes, ends });
        self.is_owner = true;
    }
}

pub const STORE_ANSWERS: Target = Target {
    name: "store_answers",
    samples: || {
        let (digest, length) = (STORED.head, STORED.log.len() as u64);
        let log = Some(Listed { file: LOG, length, hash: Hash(digest.0) });
        vec![script(&[
            (0, FromStore::Receipt { digest, log }),
            (0, FromStore::Bytes { id: 0, bytes: STORED.log.clone().into() }),
            (3, FromStore::Bytes { id: 0, bytes: CHECKPOINT_BYTES.into() }),
            (1, FromStore::Receipt { digest, log }),
            (2, FromStore::Keeps { is_holder: true }),
            (2, FromStore::Taken { file: LOG, end: length }),
            (2, FromStore::Receipt { digest, log: None }),
            (4, FromStore::Missed),
            (1, FromStore::Receipt { digest, log: None }),
        ])]
    },
    feed: |bytes| {
        let mut launch = InstantLaunch::new();
        for (link, message) in messages(bytes) {
            launch.hear((link % 3).into(), message);
            for _ in 0..link / 3 % 8 {
                launch.core.tick();
                launch.carry_out();
            }
        }
        launch.is_acked
    },
};
