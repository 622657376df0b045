//! The file by which a member says that it has stopped for good, and what its log then held.

use super::format::LogKeys;
use super::names::{LogFileKind, LogFileName};
use std::io::{self, Read};
use tallyguard_enclave::Dir;
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};
use tallyguard_protocol::disk::SyncedLog;
use tallyguard_protocol::wire::LOG_END;

/// A length byte, an encoding padded with zeros, and a tag.
pub type SealedEnd = [u8; 160 + TAG_LEN];
const MAX_NAME: u64 = 255;

/// Made ahead, since a stopping node cannot allocate. Each launch has its own name, and so its own key.
pub struct EndSealer {
    pub name: String,
    cipher: BlockCipher,
}

impl EndSealer {
    pub fn new(keys: &LogKeys) -> Self {
        let name = keys.name(LogFileKind::End, keys.first_number());
        Self { name: name.to_string(), cipher: keys.end_cipher(name) }
    }

    /// Room for [`Self::pack`].
    pub fn parcel(&self) -> Vec<u8> {
        Vec::with_capacity(self.name.len() + 1 + size_of::<SealedEnd>())
    }

    /// Seals the file for a keeper, after its name and a line break.
    pub fn pack(&self, log: SyncedLog, mut parcel: Vec<u8>) -> Vec<u8> {
        for part in [self.name.as_bytes(), b"\n", &self.seal(log)] {
            parcel.extend_from_slice(part);
        }
        parcel
    }

    pub fn unpack(parcel: &[u8]) -> Option<(String, Vec<u8>)> {
        let (name, rest) = parcel.split_at(parcel.iter().position(|&byte| byte == b'\n')?);
        Some((String::from_utf8(name.into()).ok()?, rest[1..].into()))
    }

    /// A launch seals one.
    pub fn seal(&self, log: SyncedLog) -> SealedEnd {
        let mut sealed: SealedEnd = [0; _];
        let (text, tag) = sealed.split_last_chunk_mut::<TAG_LEN>().expect("it has room for a tag");
        let (room, mut rest) = (text.len() - 1, &mut text[1..]);
        LOG_END.encode_into(&log, &mut rest);
        text[0] = (room - rest.len()) as u8;
        tag.copy_from_slice(self.cipher.seal(BlockNumber(0, 0), text).as_ref());
        sealed
    }
}

/// What the member's end file names, if it has one that opens. A power cut may have torn it.
pub fn read_end(dir: &Dir, keys: &LogKeys) -> io::Result<Option<SyncedLog>> {
    let is_a = |kind, name: &LogFileName| *name == keys.name(kind, name.number);
    let open = |mut name: LogFileName| {
        let (mut sealed, mut file): (SealedEnd, _) = ([0; _], dir.open(&name.to_string()).ok()?);
        file.read_exact(&mut sealed).ok()?;
        // On a full disk the marker holds the file, and then the file's name.
        if name.kind == LogFileKind::Owner {
            let rest = io::read_to_string(file.take(MAX_NAME)).ok()?;
            name = LogFileName::parse(&rest).filter(|it| is_a(LogFileKind::End, it))?;
        }
        let text = keys.end_cipher(name).open(BlockNumber(0, 0), &mut sealed)?;
        LOG_END.decode(text[1..].get(..text[0].into())?).ok()
    };
    let may_hold_it = |it: &_| is_a(LogFileKind::End, it) || is_a(LogFileKind::Owner, it);
    Ok(LogFileName::list(dir)?.into_iter().filter(may_hold_it).find_map(open))
}
