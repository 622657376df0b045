//! What a checked manifest says of a volume with copies.

use crate::authority::Authority;
use crate::cell::CellRef;
use crate::group::{COPIES, Copies, GroupId, SignedGroup, StoreGroup};
use crate::ids::{Lineage, PublicKey, VolumeId};
use crate::manifest::{Program, SignedManifest};
use crate::signed::Untrusted;
use crate::token::Credentials;
use std::sync::Arc;

/// A volume with copies, as a manifest describes it whose signatures and group have been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CopiedVolume {
    id: VolumeId,
    born_in: Lineage,
    group_id: GroupId,
    homes: [PublicKey; COPIES],
    manifest: Arc<SignedManifest>,
}

impl CopiedVolume {
    pub fn verify(manifest: &SignedManifest, authority: &Authority) -> Result<Self, Untrusted> {
        if manifest.unverified().origin.authority != *authority {
            return Err(Untrusted::ForeignAuthority);
        }
        manifest.verify(authority)?;
        let mut trimmed = manifest.clone();
        trimmed.trim(authority);
        Self::of_verified(trimmed)
    }

    /// This launch's own volume, or none if it has one copy.
    pub fn of_launch(credentials: &Credentials) -> Option<Self> {
        Self::of_verified(credentials.token.manifest().clone()).ok()
    }

    fn of_verified(signed: SignedManifest) -> Result<Self, Untrusted> {
        let manifest = signed.unverified();
        let group = &manifest.copies().ok_or(Untrusted::Role("a program with copies"))?.group;
        group.check()?;
        let id = manifest.volume_id()?;
        Ok(Self {
            id,
            born_in: manifest.origin.lineage(),
            group_id: group.id(signed.signer_serial()),
            homes: group.homes(id),
            manifest: Arc::new(signed),
        })
    }

    pub fn id(&self) -> VolumeId {
        self.id
    }

    pub fn name(&self) -> &str {
        self.program().volume.as_str()
    }

    pub fn born_in(&self) -> Lineage {
        self.born_in
    }

    /// The cell that the manifest pins. The volume may have moved since.
    pub fn cell(&self) -> CellRef {
        self.program().cell
    }

    pub fn group(&self) -> &StoreGroup {
        &self.copies().group
    }

    pub fn group_id(&self) -> GroupId {
        self.group_id
    }

    pub fn signed_group(&self) -> SignedGroup {
        SignedGroup { id: self.group_id, signer_floor: self.copies().store_floors.signer_serial }
    }

    pub fn space(&self) -> u64 {
        self.copies().space
    }

    pub fn homes(&self) -> [PublicKey; COPIES] {
        self.homes
    }

    pub fn spares(&self) -> [Option<PublicKey>; COPIES] {
        self.group().spares(self.id)
    }

    pub fn manifest(&self) -> &SignedManifest {
        &self.manifest
    }

    fn program(&self) -> &Program {
        self.manifest.unverified().program().expect("it was checked")
    }

    fn copies(&self) -> &Copies {
        self.manifest.unverified().copies().expect("it was checked")
    }
}
