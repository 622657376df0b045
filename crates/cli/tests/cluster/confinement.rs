//! What `dev`'s relays and a limited key's programs can reach. The platform's own tests try each way out.

use crate::support::{
    BINARY, Dev, Mesh, Process, Program, descendants, eventually, run, tallyguard,
};
use serde_json::json;
use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use tallyguard_channel::TlsIdentity;

pub fn limit_a_key(mesh: &Mesh) {
    let new = ["signer", "new", "limited.key", "--serial", "1", "--volume-prefix", "trial-"];
    run(&mut mesh.command(&new)).ok();
    for holder in 1..=2 {
        let key = mesh.dir.join(format!("throwaway/root-{holder}.key"));
        let delegation = mesh.scratch("limited.key.delegation");
        run(tallyguard().args(["root", "sign", "--yes", "--key"]).arg(key).arg(delegation)).ok();
    }
}

/// Signs `image` for `volume` with the limited key, and returns the command that launches it.
pub fn by_limited_key(
    mesh: &Mesh,
    volume: &str,
    image: &str,
    args: &[&str],
    disk: &Path,
) -> Command {
    let mut sign = mesh.command(&["manifest", "program", "--signing-key", "limited.key"]);
    sign.args(["--name", "any", "--security-version", "1", "--out", "manifests"]);
    run(sign.args(["--image", image, "--volume", volume, "--"]).args(args)).ok();
    let manifest = format!("manifests/{volume}.manifest");
    let mut launch = mesh.command(&["run", image, "--manifest", &manifest, "--timeout", "60"]);
    launch.arg("--disk").arg(disk);
    launch
}

#[test]
fn a_limited_keys_image_reads_its_disk_and_no_key() {
    let dev = Dev::start(&[]);
    limit_a_key(&dev);
    let cat = |file: &Path, disk: &Path| {
        run(&mut by_limited_key(&dev, "trial-1", "/bin/cat", &[file.to_str().unwrap()], disk))
    };
    let (disk, keys) = (dev.scratch("disk"), dev.dir.join("throwaway"));
    fs::create_dir(&disk).unwrap();
    fs::write(disk.join("own"), "its own").unwrap();
    assert_eq!(cat(&disk.join("own"), &disk).ok().stdout, "its own");
    for key in ["host.machine", "root-1.key"].map(|name| keys.join(name)) {
        assert_eq!(cat(&key, &disk).fails(1, "Permission denied").stdout, "");
        for above in [&keys, &dev.scratch(".")] {
            cat(&key, above).fails(1, "holds the machine's secrets");
        }
    }
}

#[test]
fn the_samples_work_under_a_limited_key() {
    let dev = Dev::start(&[]);
    limit_a_key(&dev);
    for (sample, write) in [
        ("kv", json!({"op": "put", "key": "a", "value": "1"})),
        (
            "limiter",
            json!({"op": "enrol", "account": "a", "pin": "1", "secret": "s", "attempts": 3}),
        ),
        ("vault", json!({"op": "create", "key": "a"})),
        ("sql", json!({"op": "execute", "sql": "create table payments (amount)"})),
    ] {
        let (volume, disk) = (format!("trial-{sample}"), dev.scratch(sample));
        let mut launch = by_limited_key(&dev, &volume, BINARY, &["enclave", sample], &disk);
        let mut program = Program::start(&mut launch).booted();
        assert_eq!(program.call(write)["ok"], true, "{sample}");
        assert_eq!(program.finish(), Some(0));
        Program::start(&mut launch).booted();
    }
}

#[test]
fn confined_services_share_a_port_only_on_one_volume() {
    let dev = Dev::start(&[]);
    limit_a_key(&dev);
    let caller = format!("--caller={}", TlsIdentity::generate(&["app"]).unwrap().pin());
    let serve = |volume: &str, address: &str| {
        let (args, disk) = (["enclave", "limiter", &caller], dev.scratch(volume));
        let mut launch = by_limited_key(&dev, volume, BINARY, &args, &disk);
        Program::start(launch.arg(format!("--set=listen={address}")))
    };
    let first = serve("trial-1", "127.0.0.1:0").booted();
    let address = first.boot["url"].as_str().unwrap().trim_start_matches("https://");
    serve("trial-2", address).refused("bad_request", 1);
    serve("trial-1", address).booted();
}

#[test]
fn the_relays_of_dev_are_filtered_and_leave_its_session() {
    let dev = Dev::start(&[]);
    let read =
        |pid: u32, file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let mut relays = descendants(dev.process.pid());
    relays.retain(|&pid| {
        matches!(read(pid, "cmdline").split('\0').nth(1), Some("agent" | "gateway"))
    });
    assert!(!relays.is_empty());
    for pid in relays {
        let status = read(pid, "status");
        assert!(status.contains(&format!("\nNSsid:\t{pid}\n")), "{status}");
        assert!(status.contains("\nSeccomp:\t2\n"), "{status}");
    }
}

fn replace_in_etc(mesh: &Mesh, name: &str, text: &str) {
    let etc = mesh.scratch("etc");
    fs::write(etc.join("new"), text).unwrap();
    fs::set_permissions(etc.join("new"), PermissionsExt::from_mode(0o644)).unwrap();
    fs::rename(etc.join("new"), etc.join(name)).unwrap();
}

/// Starts `dev` through `wrapper`, with an `/etc` of the test's own. None if this user may not mount.
fn dev_with_its_own_etc(mesh: &Mesh, wrapper: &[&str]) -> Option<Process> {
    if run(Command::new("unshare").args(["-m", "true"])).code != Some(0) {
        std::io::stderr().write_all(b"SKIPPED a test that mounts its own /etc\n").unwrap();
        return None;
    }
    let (etc, mut dev) = (mesh.scratch("etc"), tallyguard_platform::tied_command("unshare"));
    fs::create_dir(&etc).unwrap();
    replace_in_etc(mesh, "nsswitch.conf", "hosts: files\n");
    replace_in_etc(mesh, "hosts", "127.0.0.1 service.test\n");
    replace_in_etc(mesh, "secret", "a key");
    dev.args(["-m", "sh", "-ec", r#"mount --bind "$0" /etc; exec "$@""#]).arg(&etc);
    dev.args(wrapper).arg(BINARY).args(mesh.dev_command(&["--nodes=3"]).get_args());
    let dev = Process::spawn(&mut dev).expect_ready();
    limit_a_key(mesh);
    Some(dev)
}

fn confined_python(mesh: &Mesh, script: &str) -> Process {
    let (args, disk) = (["-ISc", script], mesh.scratch("disk"));
    Process::spawn(&mut by_limited_key(mesh, "trial-1", "/usr/bin/python3", &args, &disk))
}

#[test]
fn a_confined_program_may_watch_no_file() {
    const WATCH: &str = "import ctypes, errno, os
libc, file = ctypes.CDLL(None, use_errno=True), os.open(os.__file__, os.O_RDONLY)
def outcome(result): return 'ok' if result >= 0 else errno.errorcode[ctypes.get_errno()]
print(outcome(libc.fanotify_init(0x203, 0)), outcome(libc.fanotify_mark(-1, 1, ctypes.c_uint64(2), file, None)))";
    let mesh = Dev::start(&["--nodes=3"]);
    limit_a_key(&mesh);
    let outcomes = confined_python(&mesh, WATCH).read_line();
    // Only the filter says ENOSYS.
    assert_eq!(outcomes.unwrap(), "ENOSYS ENOSYS");
}

#[test]
fn a_confined_program_follows_the_files_of_name_lookups_when_they_are_replaced() {
    const LOOK_UP: &str = "import os, socket, time
while True:
    try: print(socket.gethostbyname('service.test'), open('/etc/resolv.conf').read(), flush=True)
    except FileNotFoundError: print('absent', flush=True)
    try: os._exit(len(open('/etc/secret').read()))
    except OSError: time.sleep(0.1)";
    let mesh = Mesh::empty();
    let Some(_dev) = dev_with_its_own_etc(&mesh, &[]) else { return };
    let mut program = confined_python(&mesh, LOOK_UP);
    assert_eq!(program.read_line().unwrap(), "absent");
    for address in ["127.0.0.2", "127.0.0.3"] {
        replace_in_etc(&mesh, "hosts", &format!("{address} service.test\n"));
        replace_in_etc(&mesh, "resolv.conf", &format!("# {address}"));
        eventually("the program sees both new files", || {
            let seen = program.read_line().expect("no lookup fails");
            (seen == format!("{address} # {address}")).then_some(())
        });
    }
}

#[test]
#[should_panic(expected = "no lookup was seen to succeed")]
fn known_issue_name_lookups_outlast_a_replaced_file_though_the_platform_may_not_mount() {
    const LOOK_UP: &str = "import os, socket, time
def look_up():
    try: print(socket.gethostbyname('service.test'), open('/etc/resolv.conf').read(), flush=True)
    except OSError as error: print(error, flush=True)
old = os.stat('/etc/resolv.conf').st_size
look_up()
while os.stat('/etc/resolv.conf').st_size == old: time.sleep(0.1)
look_up()";
    let mesh = Mesh::empty();
    let _dev =
        dev_with_its_own_etc(&mesh, &["setpriv", "--inh-caps=-all", "--bounding-set=-sys_admin"])
            .expect("no lookup was seen to succeed, since the test was skipped");
    replace_in_etc(&mesh, "resolv.conf", "# old");
    let mut program = confined_python(&mesh, LOOK_UP);
    assert_eq!(program.read_line().unwrap(), "127.0.0.1 # old");
    replace_in_etc(&mesh, "hosts", "127.0.0.1 service.test\n");
    replace_in_etc(&mesh, "resolv.conf", "# replaced");
    let seen = program.read_line().unwrap();
    assert!(seen.starts_with("127.0.0.1 # "), "no lookup was seen to succeed: {seen}");
}
