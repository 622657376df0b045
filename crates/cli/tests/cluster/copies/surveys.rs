//! What the stores' commands make of volumes, hosts and plans that the mesh directory has wrong.

use super::groups::{drain, homes, launch, outdated, sign_as};
use super::signing::{edit_config, json_of, sign};
use super::{await_copies, kv_on, with_hosts};
use crate::support::{BINARY, Dev, Local, Mesh, Outcome, Program, eventually, run, tallyguard};
use serde_json::json;
use tallyguard_dev::CellPlan;

fn in_dir(mesh: &Mesh, dir: &str, words: &str) -> Outcome {
    let mut command = tallyguard();
    command.current_dir(mesh.scratch("")).env("TALLYGUARD_MESH", dir);
    run(command.env("TALLYGUARD_TIMEOUT", "60").args(words.split(' ')))
}

fn sign_in(mesh: &Mesh, dir: &str, flags: &str) -> Outcome {
    let fixed =
        format!("manifest program --name kv --image {BINARY} --out there --security-version 1");
    in_dir(mesh, dir, &format!("{fixed} {flags} -- enclave kv"))
}

#[test]
fn every_check_fails_until_a_volume_that_another_directory_signed_is_merged_in() {
    let mesh = with_hosts(6);
    mesh.copy_to("other");
    sign_in(&mesh, "other", "--volume ledger --copies 3 --space 1GiB").ok();
    Program::start(&mut launch(&mesh, "there/ledger.manifest", "host-0"))
        .booted()
        .put("key", "value");
    edit_config(&mesh, |it| {
        it.replace("machine = \"host-0\"", "machine = \"host-0\"\ndraining = true")
    });
    let checks = [
        "stores plan",
        "stores outdated",
        "volume copies --fewer-than 3",
        "stores safe-to-stop host-0",
    ];
    checks.into_iter().for_each(|words| _ = in_dir(&mesh, "mesh", words).fails(2, "merge in"));

    in_dir(&mesh, "mesh", "config merge --trust other").ok();
    assert_eq!(json_of(&mesh, "stores plan")["replaced"], json!([[1, 2]]));
    assert_eq!(outdated(&mesh), json!(["ledger"]));
    in_dir(&mesh, "mesh", "config export published --machine host-1").ok();
    in_dir(&mesh, "published", "stores outdated").fails(2, "a machine's copy");
}

#[test]
fn one_zones_word_does_not_show_that_a_volume_has_left_its_group() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    drain(&mesh, "host-0");
    sign_as(&mesh, "second", "");
    Program::start(&mut launch(&mesh, "second", "host-1")).booted().put("key", "value");
    await_copies(&mesh, "ledger", 3);
    assert_eq!(outdated(&mesh), json!([]));
    [0, 3, 1, 4].into_iter().for_each(|host| mesh.local.hosts()[host].kill());
    assert_eq!(outdated(&mesh), json!(["ledger"]));
}

#[test]
fn a_stop_is_not_safe_while_the_owner_cannot_reach_one_of_the_other_zones() {
    let mesh = with_hosts(3);
    sign_as(&mesh, "first", "--space 1GiB");
    mesh.copy_to("astray");
    let (path, address) =
        (mesh.scratch("astray/tallyguard.toml"), &mesh.local.hosts()[2].host.store);
    let closed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let text =
        text.replace(&format!("\"{address}\""), &format!("\"{}\"", closed.local_addr().unwrap()));
    std::fs::write(path, text).unwrap();
    let mut astray = tallyguard();
    astray.current_dir(mesh.scratch("")).args(["run", "kv", "--mesh=astray", "--timeout=60"]);
    let mut owner = Program::start(astray.args(["--manifest=first", "--machine=host-0"])).booted();
    owner.put("key", "later");
    in_dir(&mesh, "mesh", "stores safe-to-stop host-2 --wait").ok();
    await_copies(&mesh, "ledger", 3);
    in_dir(&mesh, "mesh", "stores safe-to-stop host-1").fails(3, "not safe");
}

#[test]
fn after_a_recovery_a_stop_must_leave_every_store_of_two_zones() {
    let mut dev = Dev::start(&["--nodes", "3", "--hosts", "6"]);
    kv_on(&dev, "ledger", 0).put("key", "value");
    await_copies(&dev, "ledger", 3);
    let spares = json_of(&dev, "volume homes ledger")["spares"].take();
    let [first, second] = [0, 1].map(|zone| spares[zone].as_str().unwrap().to_owned());
    dev.stop();
    dev.recover();
    in_dir(&dev, "mesh", &format!("stores safe-to-stop {first} --wait")).ok();
    let stop_both = format!("stores safe-to-stop {first} {second}");
    eventually("the recovery is the objection", || {
        let verdict = in_dir(&dev, "mesh", &stop_both);
        assert_eq!(verdict.code, Some(3));
        verdict.stderr.contains("after a recovery").then_some(())
    });
    kv_on(&dev, "ledger", 0).put("key", "later");
    in_dir(&dev, "mesh", &format!("{stop_both} --wait")).ok();
}

#[test]
fn a_newer_key_signs_nothing_in_a_directory_that_has_missed_a_drain() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    mesh.copy_to("other");
    drain(&mesh, "host-0");
    sign_as(&mesh, "second", "");
    Program::start(&mut launch(&mesh, "second", &homes(&mesh)[1])).booted().put("key", "value");
    await_copies(&mesh, "ledger", 3);
    in_dir(&mesh, "mesh", "signer new newer.key --serial 9").ok();
    mesh.local.keys().sign_file(&mesh.scratch("newer.key.delegation")).unwrap();
    let flags = "--volume ledger --signing-key newer.key";
    sign_in(&mesh, "other", flags).fails(2, "has not planned");
    mesh.copy_to("third");
    sign_in(&mesh, "third", flags).ok();
    mesh.local.hosts().iter().for_each(|host| host.kill());
    sign_in(&mesh, "other", flags).fails(3, "stores in two zones");
    sign_in(&mesh, "other", "--volume ledger --copies 1").fails(3, "may have copies");
    sign_in(&mesh, "other", &format!("{flags} --any-group")).ok();
}

#[test]
fn nor_does_a_key_that_has_signed_there_before_once_any_key_is_retired() {
    let mesh = with_hosts(6);
    sign_as(&mesh, "first", "--space 1GiB");
    in_dir(&mesh, "mesh", "signer new newer.key --serial 9").ok();
    mesh.local.keys().sign_file(&mesh.scratch("newer.key.delegation")).unwrap();
    mesh.copy_to("other");
    let flags = "--volume ledger --signing-key newer.key";
    sign_in(&mesh, "other", flags).ok();
    drain(&mesh, "host-0");
    sign_as(&mesh, "second", "");
    Program::start(&mut launch(&mesh, "second", &homes(&mesh)[1])).booted().put("key", "value");
    await_copies(&mesh, "ledger", 3);
    in_dir(&mesh, "other", "order signer-floor 1 --yes --signing-key newer.key").ok();
    sign_in(&mesh, "other", flags).fails(2, "has not planned");
}

#[test]
fn a_drain_is_not_called_finished_while_no_store_of_the_old_group_answers() {
    let mesh = with_hosts(6);
    drain(&mesh, "host-0");
    assert_eq!(outdated(&mesh), json!([]));
    mesh.local.hosts().iter().for_each(|host| host.kill());
    in_dir(&mesh, "mesh", "stores outdated").fails(3, "no store of group 1 answers");
    edit_config(&mesh, |it| {
        it.replace("machine = \"host-1\"", "machine = \"host-1\"\ndraining = true")
    });
    in_dir(&mesh, "mesh", "stores plan").fails(3, "no store of group 1 answers");
}

#[test]
fn neither_an_unlaunched_volume_nor_one_of_a_lost_cell_holds_up_the_others() {
    let mesh = Local::start(|options| {
        (options.cells, options.hosts) = (vec![CellPlan::new(3, 0); 2], 6);
    });
    for (name, cell) in [("kept", "main"), ("lost", "cell1"), ("unlaunched", "main")] {
        sign(&mesh, &format!("--volume {name} --cell {cell} --new --copies 3 --space 1GiB")).ok();
    }
    for name in ["kept", "lost"] {
        kv_on(&mesh, name, 1).put("key", "value");
        await_copies(&mesh, name, 3);
    }
    mesh.local.nodes().iter().filter(|node| node.cell == 1).for_each(|node| node.kill());
    in_dir(&mesh, "mesh", "cell give-up --cell cell1 --lost --yes").ok();
    assert_eq!(json_of(&mesh, "volume copies unlaunched")["state"], "live");
    let count = eventually("no volume is listed", || {
        Some(json_of(&mesh, "volume copies --fewer-than 3")).filter(|it| it["volumes"] == json!([]))
    });
    assert_eq!(count["counted"], 1);
    in_dir(&mesh, "mesh", "stores safe-to-stop host-0 --wait").ok();
    drain(&mesh, "host-0");
    assert_eq!(outdated(&mesh), json!(["kept", "unlaunched"]));
}

#[test]
fn a_merge_does_not_give_a_retired_volume_its_room_back() {
    let mesh = with_hosts(3);
    sign_as(&mesh, "first", "--space 1GiB");
    mesh.copy_to("other");
    json_of(&mesh, "order retire --volume ledger --yes");
    for (dir, copy) in [("mesh", "other"), ("other", "mesh")] {
        in_dir(&mesh, dir, &format!("config merge --trust {copy}")).ok();
        assert_eq!(
            in_dir(&mesh, dir, "stores plan --json").ok().json()["groups"][0]["reserved"],
            0
        );
    }
}

#[test]
fn a_merge_takes_new_hosts_and_names_the_other_differences() {
    let mesh = with_hosts(6);
    mesh.copy_to("other");
    drain(&mesh, "host-0");
    edit_config(&mesh, |text| {
        let is_kept = |entry: &&str| !entry.contains("machine = \"host-0\"");
        let kept = Vec::from_iter(text.split("[[host]]").filter(is_kept)).join("[[host]]");
        let new = "[[host]]\nmachine = \"host-6\"\nzone = \"zone-0\"\nstore = \"127.0.0.1:1\"\ncapacity = \"1 GiB\"";
        format!(
            "{}\n{new}\n",
            kept.replace("machine = \"host-1\"", "machine = \"host-1\"\ndraining = true")
        )
    });
    let config = |dir| std::fs::read_to_string(mesh.scratch(dir).join("tallyguard.toml")).unwrap();
    let merged = in_dir(&mesh, "other", "config merge --trust mesh").ok();
    let said = merged.stdout + &merged.stderr;
    assert!(
        said.contains("drained [[host]] host-0") && said.contains("[[host]] host-1, which differs"),
        "{said}"
    );
    assert!(config("other").contains("host-6"));
    in_dir(&mesh, "mesh", "config merge --trust other").ok();
    assert!(!config("mesh").contains("host-0"));
}
