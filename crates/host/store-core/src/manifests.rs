//! The signed manifests that a store knows of one volume. It has one for each group, since the stores of an old
//! group and a new one must serve each other while the volume changes between them.

use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use tallyguard_layout::GroupId;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::wire::Format;

const LABEL: Format = Format::new("store label", 1);
/// The head's group, and some that no head has named yet.
const MAX_GROUPS: usize = 4;
/// The longest label that is read.
pub const MAX_LABEL: usize = 1 << 20;

/// Never empty, and in the order of their groups.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct KnownManifests {
    manifests: Vec<Arc<CopiedVolume>>,
    /// The store's own.
    machine: PublicKey,
    /// The group of the last head that was verified.
    pub settled: Option<GroupId>,
}

/// The manifests in a label, or in a peer's introduction, that `authority` has signed.
pub fn manifests_in(label: &[u8], authority: &Authority) -> Vec<CopiedVolume> {
    let signed = (label.len() <= MAX_LABEL).then(|| LABEL.decode::<Vec<SignedManifest>>(label));
    let signed = signed.into_iter().flatten().flatten().take(MAX_GROUPS);
    signed.filter_map(|manifest| CopiedVolume::verify(&manifest, authority).ok()).collect()
}

impl KnownManifests {
    pub fn new(manifest: Arc<CopiedVolume>, machine: PublicKey) -> Self {
        Self { manifests: vec![manifest], machine, settled: None }
    }

    pub fn latest(&self) -> &Arc<CopiedVolume> {
        self.manifests.last().expect("it is never empty")
    }

    pub fn label(&self) -> Bytes {
        LABEL.encode(&Vec::from_iter(self.manifests.iter().map(|it| it.manifest()))).into()
    }

    /// Whether one of them has the group of the last head that was verified.
    pub fn has_the_heads(&self) -> bool {
        self.settled
            .is_some_and(|head| self.manifests.iter().any(|it| it.group_id().hash == head.hash))
    }

    /// Whether a manifest with this group would be kept.
    pub fn lacks(&self, group: GroupId) -> bool {
        self.manifests.iter().all(|it| it.group_id().hash != group.hash)
            && group.may_replace(self.settled)
    }

    /// Within one group, only a larger quota or the owner's own manifest replaces another.
    pub fn add(&mut self, manifest: &Arc<CopiedVolume>, is_the_owners: bool) {
        let group = manifest.group_id();
        if self.lacks(group) {
            if self.manifests.len() == MAX_GROUPS {
                // Until a head has named one, any of them may be the true one.
                let is_spare = |it: &Arc<CopiedVolume>| {
                    self.settled.is_some_and(|head| it.group_id().hash != head.hash)
                };
                let Some(at) = self.manifests.iter().rposition(is_spare) else { return };
                self.manifests.remove(at);
            }
            self.manifests.push(manifest.clone());
        } else if let Some(old) =
            self.manifests.iter_mut().find(|it| it.group_id().hash == group.hash)
            && (is_the_owners || manifest.space() > old.space())
        {
            *old = manifest.clone();
        }
        self.manifests.sort_by_key(|it| it.group_id());
        self.forget_old_groups();
    }

    /// Takes the group of a head. It says whether that has made it forget a manifest.
    pub fn settle(&mut self, group: Option<GroupId>) -> bool {
        std::mem::replace(&mut self.settled, group) != group && self.forget_old_groups()
    }

    /// Forgets the groups that can never follow the head's, unless only they say why this store has the volume.
    fn forget_old_groups(&mut self) -> bool {
        let (count, settled) = (self.manifests.len(), self.settled);
        let is_live = |it: &Arc<CopiedVolume>| it.group_id().may_replace(settled);
        if self.manifests.iter().any(|it| is_live(it) && it.group().zone_of(self.machine).is_some())
        {
            self.manifests.retain(is_live);
        }
        self.manifests.len() < count
    }

    /// Whether the latest group's homes span two zones of every group, so that an honest store is among them
    /// even if a leaked key has signed that group.
    pub fn trusts_the_homes(&self) -> bool {
        let homes = self.latest().homes();
        let zones = |it: &Arc<CopiedVolume>| {
            BTreeSet::from_iter(homes.iter().filter_map(|home| it.group().zone_of(*home)))
        };
        self.manifests.iter().all(|it| zones(it).len() >= 2)
    }

    pub fn space(&self) -> u64 {
        self.manifests.iter().map(|it| it.space()).max().unwrap_or(0)
    }

    pub fn is_home(&self, machine: PublicKey) -> bool {
        self.manifests.iter().any(|it| it.homes().contains(&machine))
    }

    pub fn lists(&self, machine: PublicKey) -> bool {
        self.manifests.iter().any(|it| it.group().zone_of(machine).is_some())
    }

    pub fn machines(&self) -> BTreeSet<PublicKey> {
        self.manifests.iter().flat_map(|it| it.group().machines()).map(|it| it.1).collect()
    }
}
