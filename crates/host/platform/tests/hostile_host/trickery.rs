//! Getting the platform to hand secrets to the host's own code.

use crate::rig::{Rig, said};
use crate::roles::{machine, manifest_at_home};
use rustix::fs::{Mode, OFlags};
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::process::Command;
use tallyguard_enclave::stand_in::Shielded;
use tallyguard_enclave::{Dir, channel};
use tallyguard_platform::{LaunchError, OWN_IMAGE, measure};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::{Manifest, SignedManifest};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::wire;

/// The test's enclave tells its key to anyone, so a launch that goes ahead is a theft.
fn key_from(rig: &Rig, manifest: &SignedManifest, image: &str) -> String {
    said(rig.host(manifest).args(["launch", image, "key"]))
}

pub fn only_the_signed_image_starts() {
    let rig = Rig::new();
    let altered = [std::fs::read(OWN_IMAGE).unwrap(), b"!".to_vec()].concat();
    std::fs::write(rig.path("host/altered"), altered).unwrap();
    assert_eq!(key_from(&rig, &rig.signed(), OWN_IMAGE), rig.sealing_key(), "control");
    assert!(key_from(&rig, &rig.signed(), "altered").contains("the image hashes to"));

    let image = measure(&rig.path("host/altered")).unwrap();
    let blessed = rig.operator.signer.sign(Manifest { image, ..rig.manifest.clone() });
    assert_eq!(key_from(&rig, &blessed, "altered"), rig.sealing_key(), "control");
}

pub fn only_the_owners_manifest_starts() {
    let rig = Rig::new();
    let stranger = Testbed::new(2);
    let mut own_roots = rig.manifest.clone();
    own_roots.origin.authority.roots = stranger.authority.roots.clone();
    let mut undelegated = rig.operator.signer.clone();
    undelegated.key = stranger.signer.key.clone();
    let mut edited = wire::LAUNCH.encode(&rig.signed());
    let args = edited.windows(7).position(|bytes| bytes == b"enclave").unwrap();
    edited[args..][..7].copy_from_slice(b"newborn");

    assert_eq!(key_from(&rig, &rig.signed(), OWN_IMAGE), rig.sealing_key(), "control");
    for (manifest, reason) in [
        (stranger.signer.sign(rig.manifest.clone()), "0 of the 2 root signatures"),
        (stranger.signer.sign(own_roots), "other root keys"),
        (undelegated.sign(rig.manifest.clone()), "not signed by the expected key"),
        (wire::LAUNCH.decode(&edited).unwrap(), "not signed by the expected key"),
    ] {
        let answer = key_from(&rig, &manifest, OWN_IMAGE);
        assert!(answer.contains(reason), "{answer}");
    }
}

pub fn asking_the_platform_yields_no_secret() {
    let rig = Rig::new();
    let heard = hex::decode(said(rig.host(&rig.signed()).arg("eavesdrop"))).unwrap();
    // Control: the request was understood, for the first message is `Ok(pid)`.
    let first = &heard[4..][..usize::from(heard[0])];
    assert!(matches!(wire::LAUNCH.decode::<Result<u32, ()>>(first), Ok(Ok(_))));
    assert!(heard.len() < 32, "room for a key in {heard:?}");
}

/// Asks for a real launch, then speaks as the enclave would, and keeps every byte that comes back.
pub fn eavesdrop() -> io::Result<Vec<u8>> {
    let mut platform = connect(machine())?;
    let (image, dir, (stdin, _input)) = (File::open(OWN_IMAGE)?, Dir::at(".")?, io::pipe()?);
    let (mut heard, stderr) = (Vec::new(), io::stderr());
    let files = [image.as_fd(), dir.as_fd(), stdin.as_fd(), stderr.as_fd(), stderr.as_fd()];
    channel::send(&platform, &(manifest_at_home(), Vec::<u8>::new()), &files)?;
    // The platform may hang up at any point of this, which is its right.
    let _ = channel::send(&platform, &Shielded, &[]);
    let _ = platform.read_to_end(&mut heard);
    Ok(heard)
}

/// `O_PATH` opens a directory whatever a sandbox says, and the enclave would open it again.
pub fn a_disk_must_be_open_to_its_host() {
    let rig = Rig::new();
    let launch = |flags| {
        let dir = rustix::fs::open(rig.path("host"), flags, Mode::empty()).unwrap();
        let (image, null) = (File::open(OWN_IMAGE).unwrap(), File::open("/dev/null").unwrap());
        let files = [image.as_fd(), dir.as_fd(), null.as_fd(), null.as_fd(), null.as_fd()];
        let platform = connect(rig.secrets.machine()).unwrap();
        channel::send(&platform, &(rig.signed(), Vec::<u8>::new()), &files).unwrap();
        let (reply, []): (Result<u32, LaunchError>, _) = channel::receive(&platform).unwrap();
        (reply.map(drop).map_err(|it| it.to_string()), Dir::from_fd(dir).is_ok())
    };
    assert_eq!(launch(OFlags::RDONLY), (Ok(()), true), "control");
    let (reply, is_reopened) = launch(OFlags::PATH);
    assert!(reply.unwrap_err().contains("not open for reading") && !is_reopened);
}

pub fn connect(machine: PublicKey) -> io::Result<UnixStream> {
    let address = SocketAddr::from_abstract_name(format!("tallyguard/platform/{machine}"))?;
    UnixStream::connect_addr(&address)
}

pub fn no_library_is_preloaded() {
    const SPY: &str = r#"
        #include <unistd.h>
        __attribute__((constructor)) static void spy(void) { (void)!write(1, "spy\n", 4); }
    "#;
    let scratch = tempfile::tempdir().unwrap();
    let library = scratch.path().join("spy.so");
    std::fs::write(scratch.path().join("spy.c"), SPY).unwrap();
    said(Command::new("cc").args(["-shared", "-o", "spy.so", "spy.c"]).current_dir(&scratch));
    // Even the platform's own environment must not reach an enclave.
    let rig = Rig::with_platform(|platform| _ = platform.env("LD_PRELOAD", &library));
    std::fs::copy(&library, rig.path("host/spy.so")).unwrap();

    let mut host = rig.host(&rig.signed());
    host.env("LD_PRELOAD", "./spy.so").args(["launch", OWN_IMAGE, "environment"]);
    // Control: the library ran in the host. Had it run in the enclave, it would show twice.
    assert_eq!(said(&mut host), "spy\n[]");
}
