//! The signed manifests that a store knows of one volume. It has one for each group, since the stores of an old
//! group and a new one must serve each other while the volume changes between them.

use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::group::{GroupId, SignedGroup};
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::planted::Bug;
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

    /// Whether a manifest with this group might be kept. That depends on its floors, which an offer leaves out.
    pub fn lacks(&self, id: GroupId) -> bool {
        self.manifests.iter().all(|it| it.group_id().hash != id.hash)
            && SignedGroup { id, signer_floor: u32::MAX }.may_replace(self.settled)
    }

    fn is_live(&self, manifest: &CopiedVolume) -> bool {
        manifest.signed_group().may_replace(self.settled)
    }

    /// Any group that could follow the head's is kept, at another's cost if need be. Within one group, only
    /// a larger quota or the owner's own manifest replaces another that could.
    pub fn add(&mut self, manifest: &Arc<CopiedVolume>, is_the_owners: bool, has_files: bool) {
        let is_same = |it: &Arc<CopiedVolume>| it.group_id().hash == manifest.group_id().hash;
        match self.manifests.iter().position(is_same) {
            Some(at) => {
                let old = &self.manifests[at];
                let is_better =
                    (self.is_live(manifest), manifest.space()) > (self.is_live(old), old.space());
                if is_the_owners || is_better {
                    self.manifests[at] = manifest.clone();
                }
            }
            None if !self.is_live(manifest) => {}
            None if self.manifests.len() < MAX_GROUPS => self.manifests.push(manifest.clone()),
            None if self.settled.is_none() && Bug::StoreLearnsOnlyFourGroups.is_planted() => {}
            None => {
                let at = if has_files { self.latest_unnamed() } else { 0 };
                self.manifests[at] = manifest.clone();
            }
        }
        self.sort();
        self.forget_old_groups();
    }

    /// A store with files can best do without this one, since [`Self::trusts_the_homes`] rests on the earlier ones.
    fn latest_unnamed(&self) -> usize {
        let is_named = |it: &Arc<CopiedVolume>| {
            self.settled.is_some_and(|head| it.group_id().hash == head.hash)
        };
        self.manifests.iter().rposition(|it| !is_named(it)).expect("a head names only one")
    }

    /// The last is the one that the volume is to have.
    fn sort(&mut self) {
        let floor = self.manifests.iter().map(|it| it.signed_group().lowest_live_serial()).max();
        let settled = self.settled;
        self.manifests.sort_by_key(|it| {
            let (group, id) = (it.signed_group(), it.group_id());
            (group.may_replace(settled), Some(id.signer_serial) >= floor, id.number, id)
        });
    }

    /// Takes the group of a head. It says whether that has made it forget a manifest.
    pub fn settle(&mut self, group: Option<GroupId>) -> bool {
        if std::mem::replace(&mut self.settled, group) == group {
            return false;
        }
        self.sort();
        self.forget_old_groups()
    }

    fn forget_old_groups(&mut self) -> bool {
        self.forget_groups_before(self.settled)
    }

    /// Forgets the groups that can never follow this one, unless only they say why this store has the volume.
    pub fn forget_groups_before(&mut self, group: Option<GroupId>) -> bool {
        let count = self.manifests.len();
        let is_live = |it: &Arc<CopiedVolume>| it.signed_group().may_replace(group);
        if self.manifests.iter().any(|it| is_live(it) && it.group().zone_of(self.machine).is_some())
        {
            self.manifests.retain(is_live);
        }
        self.manifests.len() < count
    }

    /// Whether an honest store is among the latest group's homes, even if a leaked key has signed that group. That
    /// is so if the host's own plan has the group, or if they span two zones of every group.
    pub fn trusts_the_homes(&self, planned: &[Hash]) -> bool {
        let homes = self.latest().homes();
        let zones = |it: &Arc<CopiedVolume>| {
            BTreeSet::from_iter(homes.iter().filter_map(|home| it.group().zone_of(*home)))
        };
        planned.contains(&self.latest().group_id().hash)
            || self.manifests.iter().all(|it| zones(it).len() >= 2)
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
