//! Whether a volume has three whole copies, on however many racks.

use super::files::Proof;
use super::rack::{RackReply, RackTask};
use super::rack_link::RackLink;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Digest, VolumeId};

pub struct CopiesAudit {
    /// With the hosts to look at on each.
    pub racks: Vec<(RackLink, Vec<usize>)>,
    pub volume: VolumeId,
    pub head: Digest,
    pub verdict: Box<dyn FnOnce(bool) + Send + Sync>,
}

/// One question to every rack. It is judged when the last of them lets go of it.
struct AuditRound {
    audit: Option<CopiesAudit>,
    proof: Proof,
    copies: AtomicUsize,
}

impl CopiesAudit {
    /// Nothing is hashed until three stores list the right files.
    pub fn begin(self) {
        self.ask_for(Proof::Listing);
    }

    fn ask_for(self, proof: Proof) {
        let (racks, volume, head) = (self.racks.clone(), self.volume, self.head);
        let round = Arc::new(AuditRound { audit: Some(self), proof, copies: 0.into() });
        for (rack, hosts) in racks {
            let round = round.clone();
            rack.ask(RackTask::CountCopies { hosts, volume, head, proof }, move |reply| {
                if let RackReply::Copies(count) = reply {
                    round.copies.fetch_add(count, Relaxed);
                }
            });
        }
    }
}

impl Drop for AuditRound {
    fn drop(&mut self) {
        let Some(audit) = self.audit.take() else { return };
        match (*self.copies.get_mut() >= COPIES, self.proof) {
            (true, Proof::Listing) => audit.ask_for(Proof::Hash),
            (has_three, _) => (audit.verdict)(has_three),
        }
    }
}
