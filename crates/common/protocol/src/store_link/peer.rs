//! Who may be at the other end of a link to a store.

use crate::authority::Authority;
use crate::copied_volume::CopiedVolume;
use crate::group::{Copies, StoreFloors, ZoneIndex};
use crate::ids::{OwnerId, PublicKey};
use crate::manifest::Role;
use crate::signed::Untrusted;
use crate::token::{Credentials, Identity, Token, VerifiedToken};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum LinkPeer {
    Store(StorePeer),
    Program(Box<ProgramPeer>),
    /// Anyone at all, such as the operator's tool. It may be told counts and receipts, but no file.
    Visitor,
}

/// A store of this mesh. Whether it may have a volume depends on that volume's group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StorePeer {
    pub machine: PublicKey,
    pub launch: OwnerId,
    /// The highest floors that it meets.
    pub meets: StoreFloors,
}

/// A program whose group has both its own machine and this store's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProgramPeer {
    pub machine: PublicKey,
    pub zone: ZoneIndex,
    /// What the volume's record calls it, once it is the owner.
    pub launch: OwnerId,
    pub security_version: u32,
    pub volume: CopiedVolume,
}

impl LinkPeer {
    /// What the launch of `token` is to `me`. A link also proves that the other end is that launch.
    pub fn attest(token: &Token, me: &Credentials) -> Result<Self, Untrusted> {
        Standpoint::of(me).judge(token, |_| Ok(()))
    }
}

/// What one end needs to know of itself in order to judge the other.
pub(super) struct Standpoint {
    authority: Authority,
    kind: EndKind,
    pub signer_floor: u32,
}

enum EndKind {
    Store(PublicKey),
    Program(PublicKey, Box<Copies>),
    Visitor,
}

impl Standpoint {
    pub fn of(me: &Credentials) -> Self {
        let Identity { manifest, machine, .. } = me.identity();
        let kind = match &manifest.role {
            Role::Store => EndKind::Store(machine),
            Role::ProgramWithCopies(.., copies) => EndKind::Program(machine, copies.clone().into()),
            _ => EndKind::Visitor,
        };
        Self { authority: manifest.origin.authority.clone(), kind, signer_floor: 0 }
    }

    pub fn of_a_visitor(authority: &Authority) -> Self {
        Self { authority: authority.clone(), kind: EndKind::Visitor, signer_floor: 0 }
    }

    pub fn attest(&self, token: &Token, remote_key: Option<&[u8]>) -> Result<LinkPeer, Untrusted> {
        self.judge(token, |verified| verified.holds(remote_key).map(drop))
    }

    fn judge(
        &self,
        token: &Token,
        check_holder: impl FnOnce(VerifiedToken) -> Result<(), Untrusted>,
    ) -> Result<LinkPeer, Untrusted> {
        let verified = token.verify(&self.authority)?;
        check_holder(verified)?;
        let Identity { manifest, signer_serial, machine, key } = *verified;
        if signer_serial < self.signer_floor {
            return Err(Untrusted::RetiredSigner);
        }
        let (launch, security_version) = (key.owner_id(), manifest.security_version);
        let meets = StoreFloors { security_version, signer_serial };
        let store = LinkPeer::Store(StorePeer { machine, launch, meets });
        match (&self.kind, &manifest.role) {
            (EndKind::Store(_) | EndKind::Visitor, Role::Store) => Ok(store),
            (EndKind::Program(own_machine, copies), Role::Store) => {
                copies.group.zone_of(*own_machine).ok_or(Untrusted::OutsideGroup("program"))?;
                copies.group.zone_of(machine).ok_or(Untrusted::OutsideGroup("store"))?;
                if meets.reach(copies.store_floors) {
                    Ok(store)
                } else {
                    Err(Untrusted::RetiredStore)
                }
            }
            (EndKind::Program(..) | EndKind::Visitor, _) => Err(Untrusted::Role("a store")),
            (EndKind::Store(own_machine), _) => {
                let volume = CopiedVolume::verify(token.manifest(), &self.authority)?;
                let group = volume.group();
                group.zone_of(*own_machine).ok_or(Untrusted::OutsideGroup("store"))?;
                let zone = group.zone_of(machine).ok_or(Untrusted::OutsideGroup("program"))?;
                let program = ProgramPeer { machine, zone, launch, security_version, volume };
                Ok(LinkPeer::Program(program.into()))
            }
        }
    }
}
