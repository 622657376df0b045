//! Who may be given copies, and where they may run.

use super::{await_copies, destroy_host, kv_on, on_host, with_hosts};
use crate::support::{BINARY, Mesh, Outcome, Program, copy_files, eventually, run};
use serde_json::Value;

pub fn sign(mesh: &Mesh, flags: &str) -> Outcome {
    let fixed = ["manifest", "program", "--name", "kv", "--image", BINARY, "--out", "manifests"];
    let mut command = mesh.command(&fixed);
    command.args(["--security-version", "1"]).args(flags.split(' '));
    run(command.args(["--", "enclave", "kv"]))
}

pub fn json_of(mesh: &Mesh, words: &str) -> Value {
    run(mesh.command(&Vec::from_iter(words.split(' '))).arg("--json")).ok().json()
}

pub fn edit_config(mesh: &Mesh, edit: impl FnOnce(String) -> String) {
    let path = mesh.dir.join("tallyguard.toml");
    // A launch may be reading it.
    let draft = mesh.scratch("tallyguard.toml");
    std::fs::write(&draft, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
    std::fs::rename(draft, path).unwrap();
}

#[test]
fn signing_fills_the_emptiest_group_and_overfills_none() {
    let mesh = with_hosts(9);
    edit_config(&mesh, |text| text.replace("\"1.0 PiB\"", "\"10 GiB\""));
    sign(&mesh, "--volume a --copies 3").fails(2, "give it a --space");
    sign(&mesh, "--volume a --volume b --volume c --copies 3 --space 5GiB")
        .fails(2, "left; add hosts");
    sign(&mesh, "--volume a --volume b --copies 3 --space 5GiB").ok();
    let group = |name| json_of(&mesh, &format!("volume homes {name}"))["group"].clone();
    assert_eq!([group("a"), group("b")], [1, 2]);
    sign(&mesh, "--volume a --copies 3 --space 10GiB").fails(2, "left; add hosts");
    sign(&mesh, "--volume a --copies 3 --space 1GiB").fails(2, "cannot be lowered");
    sign(&mesh, "--volume a --copies 1").fails(2, "has copies");

    sign(&mesh, "--volume b --volume plain").ok();
    let text = |name| std::fs::read_to_string(mesh.scratch(&format!("manifests/{name}.manifest")));
    assert!(text("b").unwrap().contains("copies") && !text("plain").unwrap().contains("copies"));
    let run_b_at_home_of = |volume: &str| {
        let home = json_of(&mesh, &format!("volume homes {volume}"))["homes"][0].clone();
        let mut command = mesh.command(&["run", "kv", "--manifest", "manifests/b.manifest"]);
        command.args(["--timeout", "60", "--machine", home.as_str().unwrap()]);
        command
    };
    run(&mut run_b_at_home_of("a")).fails(2, "serve only the machines");
    Program::start(&mut run_b_at_home_of("b")).booted();
}

#[test]
fn run_says_what_is_missing_or_too_much() {
    let mesh = with_hosts(3);
    let run_kv =
        |flags: &str| run(mesh.command(&["run", "kv", "--volume", "a"]).args(flags.split(' ')));
    run_kv("--copies 3").fails(2, "in no group");
    run_kv("--copies 2 --machine host-0").fails(2, "invalid value");
    run_kv("--copies 1").fails(2, "needs --disk");
    run_kv("--copies 3 --machine host-0 --space 1KiB").fails(2, "at least");
    run_kv("--copies 3 --machine host-9").fails(2, "not known here");
    run(&mut mesh.command(&["volume", "copies", "a"])).fails(2, "no manifest");
}

#[test]
fn a_limited_key_signs_neither_copies_nor_stores() {
    let mesh = with_hosts(3);
    let limited = ["signer", "new", "team.key", "--serial", "1", "--volume-prefix", "team-"];
    run(&mut mesh.command(&limited)).ok();
    mesh.local.keys().sign_file(&mesh.scratch("team.key.delegation")).unwrap();
    sign(&mesh, "--signing-key team.key --volume team-a --copies 3 --space 1GiB")
        .fails(2, "copies");
    let store = ["manifest", "store", "--image", BINARY, "--security-version", "1"];
    run(mesh.command(&store).args(["--signing-key", "team.key"])).fails(2, "store's manifest");
    sign(&mesh, "--signing-key team.key --volume team-a").ok();
}

#[test]
fn a_retired_store_is_believed_by_no_cell_and_by_no_later_manifest() {
    let mesh = with_hosts(3);
    kv_on(&mesh, "ledger", 0).put("key", "value");
    let store = |version| {
        run(&mut mesh.command(&[
            "manifest",
            "store",
            "--image",
            BINARY,
            "--security-version",
            version,
        ]))
    };
    store("2").ok();
    mesh.local.hosts()[0].start().unwrap();
    run(&mut mesh.command(&["order", "program-floor", "tallyguard-store", "2", "--yes"])).ok();
    store("1").fails(2, "version 2 or later");
    assert!(await_copies(&mesh, "ledger", 1).to_string().contains("is retired"));
    Program::start(on_host(&mesh, "kv", "ledger", 0).args(["--timeout", "1"]))
        .refused("unavailable", 3);

    mesh.local.hosts()[1..].iter().for_each(|host| host.start().unwrap());
    assert_eq!(kv_on(&mesh, "ledger", 0).get("key").unwrap(), "value");
    await_copies(&mesh, "ledger", 3);
}

#[test]
fn a_volume_that_was_launched_with_copies_too_early_can_still_be_seeded() {
    let (mesh, manifest) = (with_hosts(3), "manifests/ledger.manifest");
    let disk = mesh.scratch("disk");
    mesh.kv("ledger", &disk).booted().put("key", "value");
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    Program::start(&mut on_host(&mesh, "kv", "ledger", 0)).refused("missing", 5);

    let seed = |disk: &str| {
        let flags = ["--json", "--machine", "host-1", "--manifest", manifest, "--disk", disk];
        run(mesh.command(&["volume", "seed"]).args(flags))
    };
    seed("manifests").fails(2, "no log");
    assert_eq!(seed("disk").ok().json()["restart_the_store"], true);
    mesh.local.hosts()[1].start().unwrap();
    await_copies(&mesh, "ledger", 3);
    assert_eq!(kv_on(&mesh, "ledger", 0).get("key").unwrap(), "value");
    seed("disk").fails(2, "already holds");
}

#[test]
fn a_seed_must_fit_its_space_and_can_be_repeated_after_the_old_program_has_written() {
    let (mesh, manifest) = (with_hosts(3), "manifests/ledger.manifest");
    let disk = mesh.scratch("disk");
    let mut old = mesh.kv("ledger", &disk).booted();
    old.put("key", "first");
    sign(&mesh, "--volume ledger --copies 3 --space 100MiB").ok();
    let flags = ["volume", "seed", "--machine", "host-1", "--manifest", manifest, "--disk", "disk"];
    let large = disk.join("0000000000000001.log");
    std::fs::File::create(&large).unwrap().set_len(50 << 20).unwrap();
    run(&mut mesh.command(&flags)).fails(2, "larger --space");
    std::fs::remove_file(large).unwrap();
    run(&mut mesh.command(&flags)).ok();

    // A launch that reaches one store tells it of the volume, and claims nothing.
    [0, 2].into_iter().for_each(|host| mesh.local.hosts()[host].kill());
    eventually("the store holds the first write", || {
        Program::start(on_host(&mesh, "kv", "ledger", 1).args(["--timeout", "1"]))
            .refused("unavailable", 3);
        (json_of(&mesh, "volume copies ledger")["copies"] == 1).then_some(())
    });
    old.put("key", "second");
    run(&mut mesh.command(&flags)).ok();
    drop(old);
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    assert_eq!(kv_on(&mesh, "ledger", 1).get("key").unwrap(), "second");
}

#[test]
fn a_seed_takes_nothing_from_a_store_that_cannot_vouch_for_its_copy() {
    let (mesh, manifest) = (with_hosts(3), "manifests/ledger.manifest");
    let disk = mesh.scratch("disk");
    let mut old = mesh.kv("ledger", &disk).booted();
    old.put("key", "first");
    let backup = copy_files(&disk, &mesh.scratch("backup"));
    old.put("key", "second");
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let seed = |disk: &str| {
        let flags = ["--machine", "host-1", "--manifest", manifest, "--disk", disk];
        run(mesh.command(&["volume", "seed"]).args(flags))
    };
    // No launch has told the store of the volume, so it says nothing of it.
    seed("backup").ok();
    seed("disk").ok();
    seed("backup").fails(2, "already holds");

    let log = std::fs::read_dir(&backup)
        .unwrap()
        .map(|it| it.unwrap().path())
        .find(|it| it.extension() == Some("log".as_ref()))
        .unwrap();
    let mut bytes = std::fs::read(&log).unwrap();
    let last = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    bytes[last - 1] ^= 1;
    std::fs::write(log, bytes).unwrap();
    seed("backup").fails(2, "one of the two files is damaged");
    drop(old);
    assert_eq!(kv_on(&mesh, "ledger", 0).get("key").unwrap(), "second");
}

#[test]
fn a_seed_puts_nothing_in_the_volumes_folder_until_it_has_copied_every_file() {
    let (mesh, manifest) = (with_hosts(3), "manifests/ledger.manifest");
    mesh.kv("ledger", &mesh.scratch("disk")).booted().put("key", "value");
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    std::fs::create_dir(mesh.scratch("disk/0000000000000001.checkpoint")).unwrap();
    let flags = ["volume", "seed", "--machine", "host-1", "--manifest", manifest, "--disk", "disk"];
    run(&mut mesh.command(&flags)).fails(1, "cannot copy");
    let id = json_of(&mesh, "volume inspect ledger")["id"].take();
    let (id, store) = (id.as_str().unwrap(), &mesh.local.hosts()[1].data_dir);
    assert!(!store.join(id).exists() && !store.join(format!(".{id}.seed")).exists());
}

#[test]
fn a_retired_volume_gives_its_space_back_and_its_stores_delete_it() {
    let mesh = with_hosts(3);
    edit_config(&mesh, |text| text.replace("\"1.0 PiB\"", "\"10 GiB\""));
    sign(&mesh, "--volume a --copies 3 --space 5GiB").ok();
    kv_on(&mesh, "a", 0).put("key", "value");
    await_copies(&mesh, "a", 3);
    sign(&mesh, "--volume b --copies 3 --space 5GiB").fails(2, "left; add hosts");
    json_of(&mesh, "order retire --volume a --yes");
    sign(&mesh, "--volume b --copies 3 --space 5GiB").ok();

    let host = &mesh.local.hosts()[0];
    host.start().unwrap();
    eventually("its files are gone", || {
        host.data_dir
            .read_dir()
            .unwrap()
            .all(|it| matches!(it.unwrap().file_name().to_str(), Some(".history" | "seal")))
            .then_some(())
    });
}

#[test]
fn a_revoked_host_gets_no_new_volume_and_loses_its_place() {
    let mesh = with_hosts(6);
    sign(&mesh, "--volume ledger --copies 3 --space 1GiB").ok();
    let homes = json_of(&mesh, "volume homes ledger")["homes"].as_array().unwrap().clone();
    let is_home = |host: &usize| homes.contains(&format!("host-{host}").into());
    // On a crowded machine a spare could stand in, and the count would then be another.
    let spares = || (0..6).filter(|it| !is_home(it)).map(|it| &mesh.local.hosts()[it]);
    spares().for_each(|host| host.kill());
    kv_on(&mesh, "ledger", (0..6).find(is_home).unwrap()).put("key", "value");
    await_copies(&mesh, "ledger", 3);
    spares().for_each(|host| host.start().unwrap());
    let revoked = homes[0].as_str().unwrap().to_owned();
    json_of(&mesh, &format!("order revoke-machine {revoked} --yes"));
    sign(&mesh, "--volume new --copies 3 --space 1GiB").fails(2, "stores plan");
    assert!(await_copies(&mesh, "ledger", 2).to_string().contains("its machine is revoked"));
    assert!(mesh.status()["stores"].to_string().contains("its machine is revoked"));
    let other = json_of(&mesh, "volume homes ledger")["homes"][1].as_str().unwrap().to_owned();
    run(&mut mesh.command(&["stores", "safe-to-stop", &other])).fails(3, "not safe");
    let plan = json_of(&mesh, "stores plan");
    assert_eq!(plan["groups"][0]["hosts"].as_array().unwrap().len(), 5, "{plan}");
    assert_eq!(json_of(&mesh, "stores outdated")["volumes"][0], "ledger");

    assert_eq!(kv_on(&mesh, "ledger", 1).get("key").unwrap(), "value");
    let count = await_copies(&mesh, "ledger", 3);
    assert!(!count.to_string().contains(&revoked), "{count}");
}

#[test]
fn a_host_that_is_listed_before_it_is_enrolled_stops_no_other() {
    let mesh = with_hosts(3);
    kv_on(&mesh, "ledger", 0).put("key", "value");
    let listed =
        "[[host]]\nmachine = 'next'\nzone = 'zone-0'\nstore = '127.0.0.1:1'\ncapacity = '1 GiB'\n";
    edit_config(&mesh, |text| text + listed);
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    assert_eq!(kv_on(&mesh, "ledger", 1).get("key").unwrap(), "value");
    assert_eq!(mesh.status()["stores"][3]["state"], "down");
    run(&mut mesh.command(&["stores", "plan"])).fails(2, "machine enrol");
}

#[test]
fn an_idle_volume_of_an_older_key_than_the_stores_is_mended_and_then_runs_under_the_new_key() {
    let mesh = with_hosts(3);
    kv_on(&mesh, "ledger", 0).put("key", "value");
    await_copies(&mesh, "ledger", 3);
    json_of(&mesh, "signer new new.key --serial 5");
    mesh.local.keys().sign_file(&mesh.scratch("new.key.delegation")).unwrap();
    json_of(
        &mesh,
        &format!("manifest store --signing-key new.key --image {BINARY} --security-version 1"),
    );
    destroy_host(&mesh, 0);
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    await_copies(&mesh, "ledger", 3);

    sign(&mesh, "--signing-key new.key --volume ledger").ok();
    mesh.local.hosts()[1].kill();
    let flags = ["--manifest", "manifests/ledger.manifest", "--machine", "host-0", "--timeout=60"];
    let mut kv = Program::start(mesh.command(&["run", "kv"]).args(flags)).booted();
    assert_eq!(kv.get("key").unwrap(), "value");
    kv.put("key", "later");
}
