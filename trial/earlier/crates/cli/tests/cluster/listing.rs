//! `volume list`, across cells, pages and failures.

use crate::support::{BINARY, Local, Mesh, Process, TIMEOUT, run};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::process::Command;
use tallyguard_dev::CellPlan;
use tallyguard_ops::orders;
use tallyguard_protocol::admin::PAGE_ITEMS;
use tallyguard_protocol::ids::{Lineage, VolumeId};
use tallyguard_protocol::order::{Action, MAX_ORDER_VOLUMES};

fn list(mesh: &Mesh, flags: &[&str]) -> (Vec<Value>, Value) {
    let mut report = run(mesh.command(&["volume", "list", "--json"]).args(flags)).ok().json();
    (serde_json::from_value(report["volumes"].take()).unwrap(), report["next"].take())
}

/// Gives the cells a record of each of these volumes, without launching them.
fn create(mesh: &Mesh, count: usize) -> BTreeSet<String> {
    let names: Vec<String> = (0..count).map(|number| format!("tenant {number}")).collect();
    std::fs::write(mesh.scratch("names"), names.join("\n")).unwrap();
    let mut sign = mesh.command(&["manifest", "program", "--name=old", "--security-version=1"]);
    run(sign.args(["--image", BINARY, "--volumes=names", "--new", "--out=out"])).ok();
    run(&mut mesh.command(&["order", "set-program", "kv", "--volumes=names", "--yes"])).ok();
    names.into_iter().collect()
}

#[test]
fn pages_add_up_to_the_whole_list_though_the_leader_dies_between_them() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    assert_eq!(list(&mesh, &[]), (Vec::new(), Value::Null));
    let names = create(&mesh, 2 * PAGE_ITEMS + 500);
    let _owner = mesh.kv("tenant 1", &mesh.scratch("disk")).booted();
    run(&mut mesh.command(&["order", "retire", "--volume=tenant 2", "--yes"])).ok();

    let (whole, next) = list(&mesh, &[]);
    let listed = whole.iter().map(|it| it["volume"].as_str().unwrap().to_owned());
    assert_eq!((listed.collect(), whole.len(), next), (names.clone(), names.len(), Value::Null));
    let described = |name| {
        let it = whole.iter().find(|it| it["volume"] == name).unwrap();
        json!([it["state"], it["program"], it["security_version"], it["machine"]])
    };
    assert_eq!(described("tenant 1"), json!(["live", "kv", 1, "host"]));
    assert_eq!(described("tenant 2"), json!(["destroyed", null, null, null]));
    let first_cell = whole[0]["cell"].as_str().unwrap();
    assert_eq!(list(&mesh, &["--cell", first_cell]).0, whole[..whole.len() / 2]);

    // The second page ends exactly where the first cell does, and the last where the list does.
    let limit = format!("--limit={}", whole.len() / 4);
    let (mut paged, mut next) = list(&mesh, &[&limit]);
    mesh.local.nodes()[mesh.leader()].kill();
    for _ in 0..3 {
        let (page, after) = list(&mesh, &[&limit, "--after", next.as_str().unwrap()]);
        paged.extend(page);
        next = after;
    }
    assert_eq!((paged, next), (whole, Value::Null));

    let head = r#"set -o pipefail; "$0" volume list --mesh "$1" | head -n 2"#;
    let text = run(Command::new("bash").args(["-c", head, BINARY]).arg(&mesh.dir)).ok();
    assert!(text.stdout.starts_with("ID ") && text.stdout.contains("tenant "), "{text:?}");
    assert_eq!(text.stderr, "");
    for (flag, words) in [
        ("--after=main", "expected CELL:ID"),
        (&format!("--after=other:{:032}", 0), "which is not listed"),
        ("--limit=0", "zero"),
    ] {
        run(&mut mesh.command(&["volume", "list", flag])).fails(2, words);
    }
}

#[test]
fn a_list_that_fails_part_of_the_way_is_still_one_object_and_says_why() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    create(&mesh, 1);
    let shard = mesh.dir.join("volumes").read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::write(shard, "{").unwrap();
    let failed =
        run(&mut mesh.command(&["volume", "list", "--json"])).fails(2, "is damaged").json();
    assert_eq!((&failed["volumes"], &failed["error"]), (&json!([]), &json!("bad_request")));

    mesh.local.nodes()[1..].iter().for_each(|node| node.kill());
    for command in [&["volume", "list"][..], &["events"]] {
        let mut asked = Process::spawn(mesh.command(command).args(["--json", "--timeout=1"]));
        assert!(asked.read_line().unwrap().contains(r#""error":"unavailable""#));
        assert_eq!(asked.finish(), Some(3));
    }
}

#[test]
fn a_long_list_asks_each_member_in_turn_and_passes_over_a_dead_one() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0)]);
    let (dir, cell) = (mesh.local.dir(), mesh.local.dir().cell(None).unwrap());
    let id = |number: usize| VolumeId::new(Lineage([0; 32]), &number.to_string());
    let ids: Vec<VolumeId> = (0..40 * PAGE_ITEMS).map(id).collect();
    let retire = |batch: &[VolumeId]| (cell.clone(), Action::Destroy(batch.to_vec()));
    let retirements = ids.chunks(MAX_ORDER_VOLUMES).map(retire).collect();
    orders::give(dir, &dir.signer(None).unwrap(), retirements, TIMEOUT).unwrap();
    mesh.local.nodes()[(mesh.leader() + 1) % 3].kill();

    let text = run(&mut mesh.command(&["volume", "list"])).ok().stdout;
    let listed = text.lines().skip(1).map(|line| line[..32].parse().unwrap());
    assert_eq!(text.lines().count(), 1 + ids.len());
    assert!(listed.collect::<BTreeSet<VolumeId>>() == BTreeSet::from_iter(ids));
}
