//! The keys that a volume derives, and the digests that the mesh keeps.

use crate::driver::Driver;
use crate::format::chain::labelled;
use crate::{Error, Refusal};
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::keys::Secret;
use zeroize::Zeroizing;

const VERSION: u8 = 1;
/// The version and the salt.
const PREAMBLE_LEN: usize = 1 + 32;
/// Each message has a key of its own.
const ONLY_BLOCK: BlockNumber = BlockNumber(0, 0);

/// A secret that every launch on this volume derives alike, on any machine and in any release.
///
/// So does a clone, which makes it unsafe to count nonces under it. [`Self::seal`] needs no nonce.
/// It is wiped when dropped, so drop it when the instance [ends](super::Owner::ended).
#[derive(Debug, Clone)]
pub struct Key(Secret);

impl Key {
    /// How many bytes [`Self::seal`] adds.
    pub const OVERHEAD: usize = PREAMBLE_LEN + TAG_LEN;

    /// The longest plaintext that AES-GCM takes: 32 bytes short of 64 GiB.
    pub const MAX_PLAINTEXT: usize = (1 << 36) - 32;

    pub(super) fn new(driver: &Driver, purpose: &str) -> Result<Self, Error> {
        driver.derive("tallyguard bare key", purpose.as_bytes()).map(Self)
    }

    pub(super) fn for_gaps(driver: &Driver) -> Result<Self, Error> {
        driver.derive("tallyguard bare gaps", b"").map(Self)
    }

    /// The key's bytes, for a cipher of the program's own.
    pub fn expose(&self) -> &[u8; 32] {
        self.0.expose()
    }

    /// Encrypts and authenticates `plaintext`, with AES-256-GCM under a key that is used only once.
    ///
    /// # Panics
    /// If it is longer than [`Self::MAX_PLAINTEXT`].
    pub fn seal(&self, plaintext: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(plaintext.len() + Self::OVERHEAD);
        sealed.push(VERSION);
        sealed.extend_from_slice(Secret::random().expose());
        let cipher = self.cipher(&sealed);
        sealed.extend_from_slice(plaintext);
        let tag = cipher.seal(ONLY_BLOCK, &mut sealed[PREAMBLE_LEN..]);
        sealed.extend_from_slice(tag.as_ref());
        sealed
    }

    /// The plaintext of something that this key sealed, at any time. Only the head says that it is fresh.
    ///
    /// # Errors
    /// The alarm [`Refusal::Corrupt`], if `sealed` was altered or sealed with another key.
    pub fn open(&self, sealed: &[u8]) -> Result<Zeroizing<Vec<u8>>, Error> {
        let corrupt = || Refusal::Corrupt.because("sealed data is damaged, or has another key");
        let (preamble, ciphertext) = sealed.split_at_checked(PREAMBLE_LEN).ok_or_else(corrupt)?;
        let mut bytes = Zeroizing::new(ciphertext.to_vec());
        let length = self.cipher(preamble).open(ONLY_BLOCK, &mut bytes).ok_or_else(corrupt)?.len();
        bytes.truncate(length);
        Ok(bytes)
    }

    fn cipher(&self, preamble: &[u8]) -> BlockCipher {
        BlockCipher::new(&self.0.derive("tallyguard bare message key", preamble), &[])
    }
}

/// What a state's digest says of the [gaps](super::gaps) below it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum GapMark {
    /// There are none, or the state is from release 0.5 or earlier.
    None,
    LastEnd(u64),
    /// The state has no file, and so needs no record.
    NoFiles,
}

/// What the mesh keeps for `state`. It is keyed, so it tells the mesh nothing.
pub(super) fn digest(
    driver: &Driver,
    counter: u64,
    mark: GapMark,
    state: &[u8],
) -> Result<Digest, Error> {
    let mut context = counter.to_le_bytes().to_vec();
    match mark {
        GapMark::None => {}
        GapMark::LastEnd(end) => context.extend(end.to_le_bytes()),
        GapMark::NoFiles => context.push(0),
    }
    let key = driver.derive("tallyguard bare digest", &context)?;
    Ok(labelled(counter, blake3::keyed_hash(key.expose(), state)))
}
