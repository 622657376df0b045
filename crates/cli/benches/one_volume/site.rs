//! The mesh, and a directory for each volume.

use anyhow::Result;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use tallyguard_dev::{LocalMesh, LocalOptions, sample_release};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::token::Machine;
use tallyguard_sdk::blocking::Volume;
use tallyguard_sdk::enclave::{Dir, Enclave};
use tallyguard_sdk::{DirDisk, DiskThreads, HostSettings, Options, Standby, TcpLink};

const BINARY: &str = env!("CARGO_BIN_EXE_tallyguard");

pub struct Site {
    mesh: LocalMesh,
    machine: Machine,
    release: tallyguard_ops::manifests::Release,
    folder: tempfile::TempDir,
    /// Those of a scale model.
    options: Option<Options>,
}

/// Blocks keep their size, so the filters and indexes are the same share of the data.
fn scaled_down(scale: usize) -> Options {
    let mut options = Options::default();
    let Options { cache_bytes, spills, .. } = &mut options;
    let tables = [&mut spills.first_bytes, &mut spills.table_bytes, &mut spills.table_entries];
    let others = [cache_bytes, &mut spills.sizes.least_segment, &mut spills.sizes.most_segment];
    tables.into_iter().chain(others).for_each(|size| *size /= scale);
    options
}

impl Site {
    pub fn start(scale: Option<usize>) -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let mesh = LocalMesh::found(LocalOptions::new(folder.path().join("mesh"), BINARY))?;
        mesh.wait_healthy(Duration::from_secs(30))?;
        let release = sample_release("kv", BINARY.as_ref())?;
        Ok(Self { machine: mesh.enrol(), mesh, release, folder, options: scale.map(scaled_down) })
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Opens a volume in this process, just as a program in an enclave would.
    pub fn open(&self, volume: &str) -> Result<Volume> {
        self.open_in(self.enclave(volume)?)
    }

    pub fn open_in(&self, enclave: Enclave) -> Result<Volume> {
        let Some(options) = self.options else { return Ok(Volume::open_in(enclave)?) };
        let (disk, link) = self.disk_and_link(enclave.dir)?;
        Ok(Volume::open(enclave.credentials, disk, link, options)?)
    }

    fn disk_and_link(&self, dir: Dir) -> Result<(DirDisk, TcpLink)> {
        Ok((DiskThreads::spawn(2)?.disk(dir), TcpLink::connect(self.mesh.agent())?))
    }

    pub fn standby(&self, volume: &str) -> Result<Standby> {
        let Enclave { credentials, dir, .. } = self.enclave(volume)?;
        let (disk, link) = self.disk_and_link(dir)?;
        Ok(Standby::start(credentials, disk, link, self.options.unwrap_or_default())?)
    }

    pub fn enclave(&self, volume: &str) -> Result<Enclave> {
        self.enclave_that(volume, false)
    }

    pub fn enclave_that(&self, volume: &str, checks_later: bool) -> Result<Enclave> {
        let (cell, dir) = (&self.mesh.charters()[0], self.folder().join(volume));
        std::fs::create_dir_all(&dir)?;
        let manifest = self.release.manifest(volume, cell.body.rules.origin(), cell.reference());
        let manifest = manifest.checking_later(checks_later);
        let settings = HostSettings { agent: self.mesh.agent(), timeout_s: None };
        Ok(Enclave {
            credentials: self.machine.issue(self.mesh.signer().sign(manifest), Secret::random())?,
            settings: serde_json::to_vec(&settings)?,
            dir: Dir::at(dir)?,
        })
    }

    pub fn files(&self, volume: &str) -> Result<Vec<PathBuf>> {
        self.folder().join(volume).read_dir()?.map(|entry| Ok(entry?.path())).collect()
    }

    pub fn oldest_file(&self, volume: &str) -> Result<Option<PathBuf>> {
        Ok(self.files(volume)?.into_iter().min())
    }

    pub fn log_bytes(&self, volume: &str) -> Result<usize> {
        let logs =
            self.files(volume)?.into_iter().filter(|it| it.extension() == Some("log".as_ref()));
        Ok(logs.flat_map(|log| log.metadata()).map(|log| log.len() as usize).sum())
    }

    pub fn bytes(&self, volume: &str) -> Result<u64> {
        Ok(self.files(volume)?.iter().flat_map(|file| file.metadata()).map(|it| it.len()).sum())
    }

    /// How long eight threads take to read the volume's sealed files from the disk.
    pub fn read_cold(&self, volume: &str) -> Result<Duration> {
        self.evict(volume)?;
        let files =
            Vec::from_iter(self.files(volume)?.into_iter().filter(|it| !it.ends_with("reserve")));
        let (start, next) = (Instant::now(), AtomicUsize::new(0));
        let read = || -> Result<()> {
            let mut buffer = vec![0; 1 << 20];
            while let Some(path) = files.get(next.fetch_add(1, Ordering::Relaxed)) {
                let mut file = File::open(path)?;
                while file.read(&mut buffer)? > 0 {}
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let readers = [(); 8].map(|()| scope.spawn(read));
            readers.into_iter().try_for_each(|reader| reader.join().expect("no reader panics"))
        })?;
        Ok(start.elapsed())
    }

    /// Drops the volume's files from the page cache.
    pub fn evict(&self, volume: &str) -> Result<()> {
        self.files(volume)?.iter().try_for_each(|path| {
            Ok(rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?)
        })
    }

    /// How long one thread takes to read the volume's files and run the cipher over them.
    pub fn read_and_decrypt(&self, volume: &str, evict: bool) -> Result<Duration> {
        if evict {
            self.evict(volume)?;
        }
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[0; 32]).expect("256 bits"));
        let (start, mut held) = (Instant::now(), Vec::new());
        for path in self.files(volume)? {
            let file = File::open(path)?;
            let mut bytes = Vec::with_capacity(file.metadata()?.len() as usize);
            while let read @ 1.. = (&file).take(256 << 10).read_to_end(&mut bytes)? {
                let (at, nonce) = (bytes.len() - read, Nonce::assume_unique_for_key([0; 12]));
                // Sealing costs what opening does, and takes any bytes.
                let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut bytes[at..]);
                assert!(tag.is_ok());
            }
            held.push(bytes);
        }
        Ok(start.elapsed())
    }
}
