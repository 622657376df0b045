//! Whether a volume has a whole copy in each zone, on however many racks.

use super::files::Proof;
use super::rack::{RackReply, RackTask};
use super::rack_link::RackLink;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use tallyguard_protocol::group::{COPIES, ZoneIndex};
use tallyguard_protocol::ids::{Digest, VolumeId};

/// Spares can give a volume four copies in two zones, so the stores' number says nothing.
pub fn are_all_zones(zones: impl IntoIterator<Item = ZoneIndex>) -> bool {
    BTreeSet::from_iter(zones).len() == COPIES
}

pub struct CopiesAudit {
    /// With the hosts to look at on each.
    pub racks: Vec<(RackLink, Vec<(ZoneIndex, usize)>)>,
    pub volume: VolumeId,
    pub head: Digest,
    pub verdict: Box<dyn FnOnce(bool) + Send + Sync>,
}

/// One question to every rack. It is judged when the last of them lets go of it.
struct AuditRound {
    audit: Option<CopiesAudit>,
    proof: Proof,
    /// Of each whole copy.
    zones: Mutex<Vec<ZoneIndex>>,
}

impl CopiesAudit {
    /// Nothing is hashed until three zones list the right files.
    pub fn begin(self) {
        self.ask_for(Proof::Listing);
    }

    fn ask_for(self, proof: Proof) {
        let (racks, volume, head) = (self.racks.clone(), self.volume, self.head);
        let round = Arc::new(AuditRound { audit: Some(self), proof, zones: Mutex::default() });
        for (rack, stores) in racks {
            let (round, hosts) = (round.clone(), stores.iter().map(|it| it.1).collect());
            rack.ask(RackTask::FindCopies { hosts, volume, head, proof }, move |reply| {
                if let RackReply::Copies(whole) = reply {
                    let zones = stores.iter().filter(|it| whole.contains(&it.1)).map(|it| it.0);
                    round.zones.lock().expect("no holder panics").extend(zones);
                }
            });
        }
    }
}

impl Drop for AuditRound {
    fn drop(&mut self) {
        let Some(audit) = self.audit.take() else { return };
        let zones = self.zones.get_mut().expect("no holder panics");
        match (are_all_zones(zones.drain(..)), self.proof) {
            (true, Proof::Listing) => audit.ask_for(Proof::Hash),
            (has_three, _) => (audit.verdict)(has_three),
        }
    }
}
