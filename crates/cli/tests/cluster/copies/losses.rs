//! What a volume with copies outlives.

use super::{await_copies, destroy_host, kv_on, on_host, with_hosts};
use crate::support::{
    Dev, Load, Local, Process, Program, Signal, copy_files, eventually, freeze, run, signal,
};
use serde_json::json;
use tallyguard_dev::CellPlan;

#[test]
fn kv_boots_on_another_host_with_every_acked_write_after_its_own_disk_is_deleted() {
    let dev = Dev::start(&["--nodes", "3", "--hosts", "3"]);
    let stores =
        run(&mut dev.command(&["status", "--json", "--timeout=60"])).json()["stores"].take();
    for (number, store) in stores.as_array().unwrap().iter().enumerate() {
        let expected = json!([format!("host-{number}"), format!("zone-{number}"), "up"]);
        assert_eq!(json!([store["machine"], store["zone"], store["state"]]), expected);
    }
    let load = Load::start([on_host(&dev, "kv", "ledger", 0)]);
    load.progress(50);
    let pid = stores[0]["pid"].as_u64().unwrap() as u32;
    freeze(pid);
    let written = load.kill();
    std::fs::remove_dir_all(stores[0]["data_dir"].as_str().unwrap()).unwrap();
    signal(pid, Signal::KILL);

    written[0].survives_in(kv_on(&dev, "ledger", 1));
    dev.status_when("the store is restarted", |status| {
        status["stores"][0]["state"] == "up" && status["stores"][0]["pid"] != pid
    });
    await_copies(&dev, "ledger", 3);
}

#[test]
fn sql_outlives_each_hosts_disk_in_turn() {
    let mesh = with_hosts(3);
    let execute = |sql: &mut Program, text: &str| {
        let answer = sql.call(json!({"op": "execute", "sql": text}));
        assert_eq!(answer["ok"], true, "{answer}");
        answer["rows"].clone()
    };
    for round in 0..4 {
        let host = round % 3;
        let mut sql = Program::start(&mut on_host(&mesh, "sql", "books", host)).booted();
        execute(&mut sql, "create table if not exists visits (round integer)");
        let rows = execute(&mut sql, "select round from visits order by round");
        assert_eq!(rows, json!(Vec::from_iter((0..round).map(|it| [it]))));
        execute(&mut sql, &format!("insert into visits values ({round})"));
        signal(sql.pid(), Signal::KILL);
        destroy_host(&mesh, host);
        mesh.local.hosts()[host].start().unwrap();
        await_copies(&mesh, "books", 3);
    }
}

#[test]
fn writes_go_on_without_any_one_store() {
    let mesh = with_hosts(3);
    let load = Load::start([on_host(&mesh, "kv", "ledger", 0)]);
    for host in mesh.local.hosts() {
        host.kill();
        load.progress(30);
        await_copies(&mesh, "ledger", 2);
        host.start().unwrap();
        await_copies(&mesh, "ledger", 3);
    }
    let written = load.stop();
    assert_eq!(written[0].failure, None);
    written[0].survives_in(kv_on(&mesh, "ledger", 2));
}

#[test]
fn with_two_stores_down_nothing_is_acked() {
    let mesh = with_hosts(3);
    let impatient = || Program::start(on_host(&mesh, "kv", "ledger", 0).args(["--timeout", "1"]));
    let mut kv = eventually("it boots within its short timeout", || {
        Some(impatient()).filter(|kv| kv.boot["ok"] == true)
    });
    let put = json!({"op": "put", "key": "key", "value": "acked"});
    eventually("a write is acked", || kv.call(put.clone())["counter"].as_u64());
    let head = || run(&mut mesh.command(&["volume", "inspect", "ledger", "--json"])).ok().json();
    let before = head();
    mesh.local.hosts()[1..].iter().for_each(|host| host.kill());

    let answer = kv.call(json!({"op": "put", "key": "key", "value": "after"}));
    assert_eq!(answer["error"], "unavailable", "{answer}");
    impatient().refused("unavailable", 3);
    assert_eq!((&head()["digest"], &head()["owner"]), (&before["digest"], &before["owner"]));
    run(&mut mesh.command(&["stores", "safe-to-stop", "host-0"])).fails(3, "not safe");

    mesh.local.hosts()[1].start().unwrap();
    eventually("a write is acked", || kv.call(put.clone())["counter"].as_u64());
}

#[test]
fn a_volume_that_every_store_has_lost_shows_no_copies_and_refuses_to_boot() {
    let mesh = with_hosts(3);
    kv_on(&mesh, "ledger", 0).put("key", "value");
    (0..3).for_each(|host| destroy_host(&mesh, host));
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    let few = run(&mut mesh.command(&["volume", "copies", "--fewer-than", "1", "--json"])).ok();
    assert_eq!(few.json()["volumes"][0]["volume"], "ledger");
    Program::start(&mut on_host(&mesh, "kv", "ledger", 0)).refused("missing", 5);
}

#[test]
fn a_manifest_with_one_copy_cannot_take_the_volume_even_with_a_stores_files() {
    let mesh = with_hosts(3);
    let mut owner = kv_on(&mesh, "ledger", 0);
    owner.put("key", "value");
    await_copies(&mesh, "ledger", 3);
    let id =
        run(&mut mesh.command(&["volume", "inspect", "ledger", "--json"])).json()["id"].clone();
    let kept = mesh.local.hosts()[1].data_dir.join(id.as_str().unwrap());
    let disk = copy_files(&kept, &mesh.scratch("disk"));
    let mut thief = mesh.kv("ledger", &disk);
    assert!(thief.boot["message"].as_str().unwrap().contains("names none"), "{}", thief.boot);
    assert_eq!(thief.finish(), Some(5));
    owner.put("key", "still the owner's");
}

#[test]
fn a_standby_takes_over_from_a_host_that_is_destroyed() {
    let mesh = with_hosts(3);
    let mut owner = kv_on(&mesh, "ledger", 0);
    let standby = Process::spawn(on_host(&mesh, "kv", "ledger", 1).arg("--standby"));
    owner.put("key", "value");
    signal(owner.pid(), Signal::KILL);
    destroy_host(&mesh, 0);
    let mut successor = Program::of(standby).booted();
    assert_eq!(successor.get("key").unwrap(), "value");
    successor.put("key", "next");
}

#[test]
fn stores_outlive_a_recovery_and_mend_after_it() {
    let mut dev = Dev::start(&["--nodes", "3", "--hosts", "3"]);
    let disk = dev.status()["stores"][2]["data_dir"].as_str().unwrap().to_owned();
    kv_on(&dev, "ledger", 0).put("key", "value");
    await_copies(&dev, "ledger", 3);
    dev.stop();
    std::fs::remove_dir_all(disk).unwrap();
    dev.recover();
    await_copies(&dev, "ledger", 3);
    assert_eq!(kv_on(&dev, "ledger", 2).get("key").unwrap(), "value");
}

#[test]
fn stores_follow_a_volume_to_another_cell() {
    let mesh = Local::start(|options| {
        (options.cells, options.hosts) = (vec![CellPlan::new(3, 0); 2], 3);
    });
    let mut kv = kv_on(&mesh, "ledger", 0);
    kv.put("key", "before");
    let cell =
        run(&mut mesh.command(&["volume", "inspect", "ledger", "--json"])).json()["cell"].clone();
    let other = if cell == "main" { "cell1" } else { "main" };
    run(&mut mesh.command(&["order", "move", "--volume", "ledger", "--to", other])).ok();
    kv.put("key", "after");
    drop(kv);

    destroy_host(&mesh, 0);
    mesh.local.hosts()[0].start().unwrap();
    await_copies(&mesh, "ledger", 3);
    assert_eq!(kv_on(&mesh, "ledger", 1).get("key").unwrap(), "after");
}
