//! `events` and `volume inspect` on running cells: who did what, and from which machine.

use crate::support::{Local, Mesh, Program, copy_files, eventually, run};
use serde_json::{Value, json};
use tallyguard_dev::CellPlan;
use tallyguard_ops::MeshDir;
use tallyguard_ops::records::register::{Home, Register, RegisterEntry};
use tallyguard_protocol::admin::Inspection;
use tallyguard_protocol::ids::{MachineTag, PublicKey, Signature, VolumeId};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::FromCell;

fn events(mesh: &Mesh, flags: &[&str]) -> Vec<Value> {
    let mut report = run(mesh.command(&["events", "--json"]).args(flags)).ok().json();
    let mut events: Vec<Value> = serde_json::from_value(report["events"].take()).unwrap();
    // A time may still change by a second, until the leader has stamped it.
    for event in &mut events {
        humantime::parse_rfc3339(event["time"].take().as_str().unwrap()).unwrap();
    }
    events
}

/// Waits for the `count`th event, since a program does not stay for the answer to its alarm.
fn await_events(mesh: &Mesh, count: usize) -> Vec<Value> {
    eventually("the event is recorded", || Some(events(mesh, &[])).filter(|it| it.len() >= count))
}

fn fields<const N: usize>(events: &[Value], names: [&str; N]) -> Value {
    events.iter().map(|event| json!(names.map(|name| &event[name]).to_vec())).collect()
}

#[test]
fn rollbacks_and_clones_are_named_in_order_and_outlive_every_node() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let (name, disk) = ("a \"ledger\"\n", mesh.scratch("disk"));
    // An earlier release signed this name.
    let lineage = mesh.local.charters()[0].body.rules.lineage();
    let entry = RegisterEntry::new(Home { born_in: lineage, kept_by: lineage });
    Register::update(&mesh.dir, |register| register.set(name, entry)).unwrap();
    let mut writer = mesh.kv(name, &disk).booted();
    writer.put("key", "old");
    let old = copy_files(&disk, &mesh.scratch("old"));
    writer.put("key", "new");
    mesh.kv(name, &old).refused("stale", 5);
    await_events(&mesh, 2);
    let mut reader = mesh.kv(name, &copy_files(&disk, &mesh.scratch("clone"))).booted();
    assert_eq!(writer.call(json!({"op": "put", "key": "key", "value": "late"}))["error"], "fenced");
    await_events(&mesh, 4);
    let _last = mesh.kv(name, &copy_files(&mesh.scratch("clone"), &mesh.scratch("last"))).booted();
    assert_eq!(reader.call(json!({"op": "get", "key": "key"}))["error"], "fenced");
    await_events(&mesh, 6);
    mesh.kv("other", &old).refused("wrong_mesh", 5);

    let recorded = await_events(&mesh, 7);
    assert_eq!(
        fields(&recorded, ["kind", "reason", "volume", "program", "machine"]),
        json!([
            ["claimed", null, name, "kv", "host"],
            ["refused", "stale", name, "kv", "host"],
            ["claimed", null, name, "kv", "host"],
            ["fenced", "fenced", name, "kv", "host"],
            ["claimed", null, name, "kv", "host"],
            ["fenced", "fenced", name, "kv", "host"],
            ["refused", "wrong_mesh", "other", "kv", "host"],
        ])
    );
    assert_eq!(recorded[0]["launch"], recorded[3]["launch"]);
    assert_eq!(events(&mesh, &["--kind=refused", "--volume=other"]), recorded[6..]);
    assert_eq!(events(&mesh, &["--machine=main-0"]), recorded[..0]);
    let text = run(&mut mesh.command(&["events"])).ok().stdout;
    assert_eq!(text.lines().count(), 1 + recorded.len(), "{text}");

    let logged_fields = ["number", "kind", "reason", "launch"];
    for node in mesh.local.nodes() {
        let logged = eventually("the node logs them", || {
            let log = std::fs::read_to_string(&node.log).unwrap();
            let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            let lines: Vec<Value> = lines.filter(|line| line["launch"].is_string()).collect();
            Some(lines).filter(|lines| lines.len() >= recorded.len())
        });
        assert_eq!(fields(&logged, logged_fields), fields(&recorded, logged_fields));
    }

    let leader = mesh.leader();
    for node in mesh.local.nodes().iter().cycle().skip(leader).take(3) {
        node.kill();
        assert_eq!(events(&mesh, &[]), recorded);
        node.start().unwrap();
        mesh.healthy();
    }
}

#[test]
fn a_takeover_names_both_machines_and_filters_take_names_and_ids_and_no_typing_errors() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let _owner = mesh.kv("ledger", &mesh.scratch("disk")).booted();
    let copy = copy_files(&mesh.scratch("disk"), &mesh.scratch("copy"));
    let mut clone = mesh.run_command("kv", "ledger", &copy);
    Program::start(clone.arg("--machine=main-0")).booted();
    let recorded = events(&mesh, &[]);
    let machines = fields(&recorded, ["machine", "taken_from"]);
    assert_eq!(machines, json!([["host", null], ["main-0", "host"]]));

    let dir = MeshDir::open(&mesh.dir).unwrap();
    let id = VolumeId::new(dir.cells()[0].rules().unwrap().lineage(), "ledger");
    assert_eq!(events(&mesh, &[&format!("--volume={id}")]), recorded);
    let inspect = |text: &str| run(&mut mesh.command(&["volume", "inspect", "--json", text])).ok();
    assert_eq!(inspect(&id.to_string()).json()["volume"], "ledger");
    assert!(inspect("leger").stderr.contains("has no volume"));
    let key = dir.machine("main-0").unwrap();
    for machine in ["main-0".into(), key.to_string(), MachineTag::new(key).to_string()] {
        assert_eq!(events(&mesh, &["--machine", &machine]), recorded[1..]);
    }
    for typed in ["--volume=leger", "--volume=", "--machine=hots", "--machine=0123456789abcdef"] {
        run(&mut mesh.command(&["events", typed])).fails(2, "neither the mesh directory nor any");
    }
}

#[test]
fn inspect_names_the_owners_machine_and_prints_a_signature_that_verifies() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let mut owner = mesh.kv("ledger", &mesh.scratch("disk")).booted();
    let counter = owner.put("key", "value");
    let inspect = || run(&mut mesh.command(&["volume", "inspect", "ledger", "--json"])).ok().json();
    let (dir, home) = (MeshDir::open(&mesh.dir).unwrap(), inspect()["cell"].take());
    let other = dir.cells().into_iter().find(|cell| home != *cell.name).unwrap().name;
    run(&mut mesh.command(&["order", "move", "--volume=ledger", "--to", &other])).ok();

    let report = inspect();
    assert_eq!((&report["cell"], &report["machine"]), (&json!(other), &json!("host")));
    assert_eq!(report["owner"], events(&mesh, &[])[0]["launch"]);
    let signed: FromCell<Inspection> = serde_json::from_value(report["statement"].clone()).unwrap();
    let (certificate, seen) = signed.verify(&dir.authority).unwrap();
    assert_eq!(seen.machine, Some(MachineTag::new(dir.machine("host").unwrap())));
    assert_eq!(json!(seen.volume_state)["Live"]["counter"], counter);
    let key: PublicKey = serde_json::from_value(report["signed_by"].clone()).unwrap();
    let signature: Signature = serde_json::from_value(report["signature"].clone()).unwrap();
    assert_eq!(key, certificate.key);
    let key = ed25519_dalek::VerifyingKey::from_bytes(&key.0).unwrap();
    key.verify_strict(&seen.hash().0, &signature.0.into()).unwrap();
}
