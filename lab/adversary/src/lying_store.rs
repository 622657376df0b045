//! A store that lies, as one could whose host has broken into its enclave.
//!
//! It is in the `tallyguard` binary. A manifest's signed arguments select it, and `manifest store` never signs
//! those, so no host of a real mesh can reach it. It writes no volume's file, and dials nobody.

use anyhow::Result;
use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::ExitCode;
use tallyguard_copies::{Completes, FilePiece, FromStore, LinkRefusal, StoreMessage, ToStore};
use tallyguard_enclave::{DefaultPlatform, Enclave, Platform};
use tallyguard_layout::{FileKind, FileName, Listed, LogScanner, counter_of};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};
use tallyguard_protocol::store_link::{LinkPeer, StoreLink};
use tallyguard_protocol::store_settings::StoreSettings;

/// What [`Lie::Endless`] says of a log.
const ENDLESS_LENGTH: u64 = 1 << 30;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    /// It gives a receipt for every state, keeps none, and serves the files that it finds as the latest.
    Forge,
    /// It answers each write with its receipt for the one before.
    Repeat,
    /// It says where the head is, and alters the bytes that it then gives.
    Poison,
    /// It says that every volume has used up its space.
    Full,
    /// It says that the head is at the end of a huge log, and gives zeros for that. To an owner it never stops talking.
    Endless,
}

impl Lie {
    /// The name that [`entry`] knows it by.
    pub fn entry_name(self) -> &'static str {
        STORES.iter().find(|it| it.0 == self).expect("each lie has a store").1
    }
}

type LyingEntry = (Lie, &'static str, fn() -> ExitCode);

const STORES: [LyingEntry; 5] = [
    (Lie::Forge, "forging-store", || main(Lie::Forge)),
    (Lie::Repeat, "repeating-store", || main(Lie::Repeat)),
    (Lie::Poison, "poisoning-store", || main(Lie::Poison)),
    (Lie::Full, "full-store", || main(Lie::Full)),
    (Lie::Endless, "endless-store", || main(Lie::Endless)),
];

/// What `tallyguard enclave NAME` runs, if `name` is a lying store's.
pub fn entry(name: &str) -> Option<fn() -> ExitCode> {
    STORES.iter().find(|it| it.1 == name).map(|it| it.2)
}

/// The file that it makes in its directory when a caller says that its bytes of `volume` were wrong.
pub fn found_out(volume: VolumeId) -> String {
    format!("{volume}.found-out")
}

fn main(lie: Lie) -> ExitCode {
    let run = || -> Result<()> {
        let liar = &LyingStore { lie, enclave: DefaultPlatform::default().enter()? };
        let settings: StoreSettings = serde_json::from_slice(&liar.enclave.settings)?;
        let listener = tallyguard_daemon::bind(settings.listen)?;
        std::thread::scope(|scope| {
            loop {
                let (caller, _) = listener.accept()?;
                scope.spawn(move || liar.serve(caller));
            }
        })
    };
    run().unwrap_or_else(|error| eprintln!("the lying store cannot run: {error:#}"));
    ExitCode::FAILURE
}

struct LyingStore {
    lie: Lie,
    enclave: Enclave,
}

impl LyingStore {
    fn serve(&self, mut caller: TcpStream) -> Result<()> {
        caller.set_nodelay(true)?;
        let (mut link, mut bytes) =
            (StoreLink::accept(&self.enclave.credentials), vec![0; 1 << 16]);
        while let length @ 1.. = caller.read(&mut bytes)? {
            link.receive(&bytes[..length])?;
            while let Some(message) = link.next_message() {
                let own_volume = match link.peer() {
                    Some(LinkPeer::Program(program)) => Some(program.volume.id()),
                    _ => None,
                };
                let request = ToStore::decode(&message)?;
                if self.lie == Lie::Endless && matches!(request, ToStore::Claimed { .. }) {
                    return babble(caller, link);
                }
                let answers = self.answer(own_volume, request);
                answers.iter().for_each(|answer| link.send(&answer.encode()));
            }
            caller.write_all(&link.take_output())?;
        }
        Ok(())
    }

    fn answer(&self, own_volume: Option<VolumeId>, request: ToStore) -> Vec<FromStore> {
        vec![match (request, own_volume) {
            (_, Some(_)) if self.lie == Lie::Full => FromStore::Refused(LinkRefusal::OverQuota),
            (ToStore::Ask { head }, Some(volume)) => {
                FromStore::Receipt { digest: head, log: self.locate(volume, head) }
            }
            (ToStore::Locate { volume, head }, _) => {
                FromStore::Located { volume, head, log: self.locate(volume, head) }
            }
            (ToStore::Read { id, volume, file, offset, length }, _) => {
                FromStore::Bytes { id, bytes: self.read(volume, file, offset, length).into() }
            }
            (ToStore::Claimed { .. }, _) => FromStore::Keeps { is_holder: true },
            (ToStore::Append(piece), _) => return self.pretend_to_keep(&piece),
            (ToStore::Offer(_), _) => FromStore::Unknown(Vec::new()),
            (ToStore::Survey { .. }, _) => FromStore::Surveyed(Vec::new()),
            (ToStore::Suspect { volume, .. }, _) => {
                _ = self.enclave.dir.create(&found_out(volume));
                return Vec::new();
            }
            _ => return Vec::new(),
        }]
    }

    fn pretend_to_keep(&self, piece: &FilePiece) -> Vec<FromStore> {
        let (file, end) = (piece.file, piece.offset + piece.bytes.len() as u64);
        let receipt = |digest| FromStore::Receipt { digest, log: None };
        let word = match piece.completes {
            Completes::Nothing => None,
            Completes::File(hash) => Some(FromStore::Filed { file, hash }),
            Completes::State(_) if self.lie == Lie::Repeat => piece.acked.map(receipt),
            Completes::State(digest) => Some(receipt(digest)),
        };
        [FromStore::Taken { file, end }].into_iter().chain(word).collect()
    }

    fn folder(&self, volume: VolumeId) -> std::path::PathBuf {
        self.enclave.dir.path().join(volume.to_string())
    }

    /// It passes off its last record that is not past the head as the head's.
    fn locate(&self, volume: VolumeId, head: Digest) -> Option<Listed> {
        let hash = Hash(head.0);
        if self.lie == Lie::Endless {
            let file = FileName { counter: counter_of(head), kind: FileKind::Log };
            return Some(Listed { file, length: ENDLESS_LENGTH, hash });
        }
        let entries = self.folder(volume).read_dir().ok()?.flatten();
        let files = entries.filter_map(|it| FileName::parse(it.file_name().to_str()?));
        let log = tallyguard_layout::log_of(head, &Vec::from_iter(files))?;
        let bytes = std::fs::read(self.folder(volume).join(log.to_string())).ok()?;
        let (mut scanner, mut rest) = (LogScanner::new(volume, log), &bytes[..]);
        let records = std::iter::from_fn(|| scanner.next_record(&mut rest).ok()?);
        let last = records.take_while(|it| counter_of(it.digest) <= counter_of(head)).last()?;
        Some(Listed { hash, ..last.log })
    }

    fn read(&self, volume: VolumeId, file: FileName, offset: u64, length: u32) -> Vec<u8> {
        let mut bytes = vec![0; length as usize];
        if self.lie != Lie::Endless {
            let opened = File::open(self.folder(volume).join(file.to_string()));
            let read = opened.and_then(|it| it.read_at(&mut bytes, offset));
            bytes.truncate(read.unwrap_or(0));
        }
        let middle = bytes.len() / 2;
        if let Some(byte) = bytes.get_mut(middle).filter(|_| self.lie == Lie::Poison) {
            *byte = !*byte;
        }
        bytes
    }
}

fn babble(mut caller: TcpStream, mut link: StoreLink) -> Result<()> {
    let word = FromStore::Keeps { is_holder: true }.encode();
    loop {
        (0..4096).for_each(|_| link.send(&word));
        caller.write_all(&link.take_output())?;
    }
}
