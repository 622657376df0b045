//! Fixed-size names. They are bytes on the wire and hex in files that people read.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

macro_rules! byte_names {
    ($($(#[$doc:meta])* $name:ident[$len:literal];)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "{}({self:.16})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = BadHex;

            fn from_str(text: &str) -> Result<Self, BadHex> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| BadHex(2 * $len))?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { to.serialize_bytes(&self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(D::Error::custom)
                } else {
                    <&[u8]>::deserialize(from)?.try_into().map(Self).map_err(D::Error::custom)
                }
            }
        }
    )*};
}

/// Text that should have been this many hex digits.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {0} hex digits")]
pub struct BadHex(usize);

byte_names! {
    /// A BLAKE3 hash.
    Hash[32];
    /// The tip of a volume's hash chain.
    Digest[32];
    /// The hash of a cell's genesis rules. It outlives recoveries and key changes.
    Lineage[32];
    /// One founding or recovery of a cell. Programs pin it.
    CellId[32];
    /// What relays know a cell by: the start of its lineage.
    Route[8];
    /// A volume, derived from its name and the lineage it was born in.
    VolumeId[16];
    /// One launch of a program.
    OwnerId[16];
    /// One launch of a node, and the member that it may become. Only a baton passes that on.
    MemberId[8];
    /// The start of a machine's platform key, for sharing capacity fairly.
    MachineTag[8];
    /// A program's name, hashed, for its security floor.
    ProgramId[8];
    /// An Ed25519 public key.
    PublicKey[32];
    /// An X25519 public key.
    ExchangeKey[32];
    /// An Ed25519 signature.
    Signature[64];
    /// A frame's authenticator.
    Mac[16];
}

/// A seat's number within its cell.
pub type SeatId = u16;

pub(crate) const MAX_ZONE_NAME: usize = 64;

/// The first `N` bytes of a hash or key.
pub(crate) fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|at| bytes[at])
}

impl Hash {
    /// Hashes a value's encoding. `purpose` keeps hashes of different things apart.
    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Self {
        Self(blake3::derive_key(purpose, &crate::wire::canonical(value)))
    }

    /// Measures an enclave image.
    pub fn of_image(image: &[u8]) -> Self {
        Self(blake3::hash(image).into())
    }
}

impl PublicKey {
    /// A point of small order, under which strict verification accepts nothing.
    pub(crate) const NOBODY: Self = Self([0; 32]);
}

impl Digest {
    /// The head of a volume that has never been written.
    pub const EMPTY: Self = Self([0; 32]);
}

impl Lineage {
    pub fn route(&self) -> Route {
        Route(prefix(&self.0))
    }
}

impl VolumeId {
    pub fn new(born_in: Lineage, name: &str) -> Self {
        Self(prefix(&Hash::of("tallyguard volume id", &(born_in, name)).0))
    }
}

impl ProgramId {
    pub fn new(name: &str) -> Self {
        Self(prefix(&Hash::of("tallyguard program id", name).0))
    }
}

impl MachineTag {
    pub fn new(machine: PublicKey) -> Self {
        Self(prefix(&machine.0))
    }
}
