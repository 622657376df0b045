//! Real stores whose disks are wiped, put back, damaged, filled and stalled.

use super::{await_copies, kv_on, on_host, with_hosts};
use crate::node::{http_get, metric};
use crate::support::{Load, Local, SmallDisk, copy_files, eventually, run};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tallyguard_layout::{Clear, block};

/// The directory of the mesh's one volume, in this host's store.
pub fn shelf(mesh: &Local, host: usize) -> PathBuf {
    let volume = run(&mut mesh.command(&["volume", "inspect", "ledger", "--json"])).ok().json();
    mesh.local.hosts()[host].data_dir.join(volume["id"].as_str().unwrap())
}

/// Each file's bytes, without the zeros that a log has ahead of its data. A last proof of an ack is left out too,
/// since no store mends past the head.
pub fn contents(shelf: &Path) -> Option<BTreeMap<String, Vec<u8>>> {
    let read = |entry: std::io::Result<fs::DirEntry>| {
        let (entry, is_data) = (entry.ok()?, |byte: &u8| *byte != 0);
        let mut bytes = fs::read(entry.path()).ok()?;
        let end = bytes.iter().rposition(is_data).unwrap_or(0);
        let mut last_record = end.saturating_sub(Clear::ACK_PROOF_LEN)..end;
        let proof =
            last_record.find(|&at| bytes[at..].starts_with(&block::framing(Clear::FIXED_LEN)));
        bytes
            .truncate(bytes[..proof.unwrap_or(bytes.len())].iter().rposition(is_data).unwrap_or(0));
        Some((entry.file_name().into_string().ok()?, bytes))
    };
    fs::read_dir(shelf).ok()?.map(read).collect()
}

/// Stores notice damage by themselves within a minute, and at once when their copies are counted.
pub fn await_equal_copies(mesh: &Local) -> BTreeMap<String, Vec<u8>> {
    let shelves = [0, 1, 2].map(|host| shelf(mesh, host));
    eventually("the three copies are the same", || {
        await_copies(mesh, "ledger", 3);
        let [first, second, third] = shelves.each_ref().map(|it| contents(it));
        first.filter(|it| Some(it) == second.as_ref() && second == third)
    })
}

/// Enough to make a checkpoint.
pub fn write(mesh: &Local, round: usize) {
    let mut kv = kv_on(mesh, "ledger", round % 3);
    (0..300).for_each(|key| _ = kv.put(&(key % 20).to_string(), &round.to_string().repeat(200)));
    assert_eq!(kv.finish(), Some(0));
}

fn store_metric(mesh: &Local, host: usize, series: &str) -> u64 {
    let address = mesh.local.hosts()[host].metrics;
    eventually("the store listens", || std::net::TcpStream::connect(address).ok());
    metric(address, &format!("store_{series}"))
}

pub fn await_metric(mesh: &Local, host: usize, series: &str, is_wanted: impl Fn(u64) -> bool) {
    eventually(series, || is_wanted(store_metric(mesh, host, series)).then_some(()));
}

#[test]
fn an_idle_volumes_copy_is_mended_whatever_is_done_to_it_and_whether_or_not_its_store_runs() {
    let mesh = with_hosts(3);
    write(&mesh, 0);
    await_equal_copies(&mesh);
    let (shelf, host) = (shelf(&mesh, 0), &mesh.local.hosts()[0]);
    let old = copy_files(&shelf, &mesh.scratch("old"));
    write(&mesh, 1);
    let sound = await_equal_copies(&mesh);
    let named = |end: &str| shelf.join(sound.keys().rfind(|it| it.ends_with(end)).unwrap());
    let flip = |end: &str| {
        let file = fs::File::options().read(true).write(true).open(named(end)).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, 150).unwrap();
        file.write_all_at(&[!byte[0]], 150).unwrap();
    };
    let take_away = |name: String| fs::rename(&shelf, mesh.scratch(&name)).unwrap();
    for is_running in [true, false] {
        let harms: [&dyn Fn(); 7] = [
            &|| take_away(format!("wiped-{is_running}")),
            &|| {
                let older = copy_files(&old, &mesh.scratch(&format!("older-{is_running}")));
                let flags = rustix::fs::RenameFlags::EXCHANGE;
                rustix::fs::renameat_with(rustix::fs::CWD, &older, rustix::fs::CWD, &shelf, flags)
                    .unwrap();
            },
            &|| {
                sound
                    .keys()
                    .filter(|it| *it != "manifests")
                    .for_each(|it| fs::remove_file(shelf.join(it)).unwrap())
            },
            &|| flip(".log"),
            &|| flip(".checkpoint"),
            &|| fs::File::options().write(true).open(named(".log")).unwrap().set_len(200).unwrap(),
            &|| fs::write(shelf.join("manifests"), "junk").unwrap(),
        ];
        for harm in harms {
            if !is_running {
                host.kill();
            }
            harm();
            if !is_running {
                host.start().unwrap();
            }
            assert!(await_equal_copies(&mesh) == sound);
        }
    }
    mesh.local.hosts()[2].kill();
    assert_eq!(kv_on(&mesh, "ledger", 0).get("7").unwrap(), "1".repeat(200));
}

#[test]
fn a_store_whose_whole_directory_goes_is_restarted_and_catches_a_busy_owner() {
    let mesh = with_hosts(3);
    let load = Load::start([on_host(&mesh, "kv", "ledger", 0)]);
    load.progress(50);
    fs::rename(&mesh.local.hosts()[1].data_dir, mesh.scratch("gone")).unwrap();
    let shelf = shelf(&mesh, 1);
    eventually("the store has a new directory", || shelf.exists().then_some(()));
    await_copies(&mesh, "ledger", 3);
    mesh.local.hosts()[0].kill();
    load.progress(50);
    load.stop_unharmed()[0].survives_in(kv_on(&mesh, "ledger", 2));
}

/// Starts the first host's store on another disk.
fn move_to(mesh: &Local, disk: &SmallDisk) {
    let host = &mesh.local.hosts()[0];
    host.kill();
    fs::remove_dir_all(&host.data_dir).unwrap();
    fs::create_dir(disk.path.join("store")).unwrap();
    std::os::unix::fs::symlink(disk.path.join("store"), &host.data_dir).unwrap();
    host.start().unwrap();
}

#[test]
fn a_store_with_a_full_disk_counts_as_dead_until_it_has_room() {
    let mesh = with_hosts(3);
    // A store counts only with room for a whole log, of 8 MiB.
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 12) else { return };
    move_to(&mesh, &disk);
    write(&mesh, 0);
    await_equal_copies(&mesh);
    disk.fill();
    write(&mesh, 1);
    await_copies(&mesh, "ledger", 2);
    await_metric(&mesh, 0, "volumes_short_of_copies", |count| count == 1);
    disk.make_room();
    let _reader = kv_on(&mesh, "ledger", 0);
    await_copies(&mesh, "ledger", 3);
    mesh.local.hosts()[1].kill();
    write(&mesh, 2);
}

#[test]
fn a_disk_that_hangs_holds_up_no_write_and_no_link() {
    let mesh = with_hosts(3);
    let Some(disk) = SmallDisk::with_a_cache(&mesh.scratch("small")) else { return };
    move_to(&mesh, &disk);
    let load = Load::start([on_host(&mesh, "kv", "ledger", 0)]);
    load.progress(20);
    await_copies(&mesh, "ledger", 3);
    let hung = disk.hang();
    eventually("the store shows that its disk hangs", || {
        let (_, text) = http_get(mesh.local.hosts()[0].metrics, "/metrics");
        let wait =
            text.lines().find_map(|it| it.strip_prefix("tallyguard_store_disk_wait_seconds "));
        (wait?.parse::<f64>().unwrap() > 1.5).then_some(())
    });
    load.progress(50);
    assert_eq!(store_metric(&mesh, 1, "peers_up"), 2);
    drop(hung);
    await_copies(&mesh, "ledger", 3);
    load.stop_unharmed()[0].survives_in(kv_on(&mesh, "ledger", 0));
}

#[test]
fn a_store_counts_its_short_volumes_and_the_alerts_and_guide_name_its_real_metrics() {
    fn names(text: &str) -> BTreeSet<&str> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        let stem = |name| {
            ["_bucket", "_count", "_sum", "_total"]
                .iter()
                .find_map(|it| str::strip_suffix(name, it))
                .unwrap_or(name)
        };
        words.filter_map(|word| word.strip_prefix("tallyguard_store_")).map(stem).collect()
    }
    let mesh = with_hosts(3);
    kv_on(&mesh, "ledger", 0).put("key", "value");
    await_copies(&mesh, "ledger", 3);
    await_metric(&mesh, 0, r#"volumes{state="whole"}"#, |count| count == 1);
    await_metric(&mesh, 0, "volumes_short_of_copies", |count| count == 0);
    mesh.local.hosts()[1].kill();
    await_metric(&mesh, 0, "volumes_short_of_copies", |count| count == 1);

    let (_, exposed) = http_get(mesh.local.hosts()[0].metrics, "/metrics");
    assert_eq!(names(include_str!("../../../../../docs/operate/monitoring.md")), names(&exposed));
    assert!(names(include_str!("../../../../../deploy/alerts.yml")).is_subset(&names(&exposed)));
}
