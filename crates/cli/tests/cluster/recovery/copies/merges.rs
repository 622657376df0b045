//! `config merge`, of a copy that a host has had its hands on.

use crate::recovery::{assert_kept, load, three_nodes};
use crate::support::{Local, Outcome, Signal, freeze, run, signal};
use serde_json::json;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_protocol::floors::FloorLevels;

impl Local {
    fn merge(&self, flags: &str) -> Outcome {
        self.operator(&format!("config merge copy{flags}"))
    }

    fn in_copys_cell(&self, name: &str) -> PathBuf {
        self.scratch("copy/cells/main").join(name)
    }

    /// The directory goes back to what it was at `copy_directory`, and the copy has what it knew.
    fn swap_cells_with_copy(&self) {
        let (ours, theirs, kept) = (self.cell().dir, self.in_copys_cell(""), self.scratch("kept"));
        for (from, to) in [(&ours, &kept), (&theirs, &ours), (&kept, &theirs)] {
            fs::rename(from, to).unwrap();
        }
    }
}

fn make_up_a_refusal(cell: &Path) {
    let record = json!({"covers": null, "generation": 65534, "last_plan": null, "confirmed": null});
    let refusal = json!({"format": "refusing holder's record", "version": 1, "body": record});
    fs::write(cell.join("refusal-0123456789abcdef.json"), refusal.to_string()).unwrap();
}

fn assert_same(dir: &Path, other: &Path) {
    run(Command::new("diff").arg("-r").arg(dir).arg(other)).ok();
}

#[test]
fn a_hosts_copy_gives_the_latest_charter_and_nothing_that_is_unsigned() {
    let mesh = three_nodes();
    mesh.copy_directory();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.operator("order cancel-permit").ok();
    let latest = mesh.cell().charter().unwrap().id();
    mesh.cut_power();
    mesh.swap_cells_with_copy();
    mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
    let pending = highest_in_any_cell(&mesh.dir).unwrap();
    let pending_file =
        fs::read_dir(mesh.cell().dir.join("floors")).unwrap().next().unwrap().unwrap();
    let before = mesh.scratch("before");
    run(Command::new("cp").arg("-r").arg(mesh.cell().dir).arg(&before)).ok();

    let emptied = mesh.in_copys_cell("floors").join(pending_file.file_name());
    FloorLevels::default().create(&emptied).unwrap();
    mesh.merge(" --trust --yes").fails(2, "has been altered");
    fs::remove_file(&emptied).unwrap();
    std::os::unix::fs::symlink("/dev/zero", &emptied).unwrap();
    mesh.merge(" --yes").fails(2, "neither a plain file nor a directory");
    fs::remove_file(&emptied).unwrap();
    let invented = mesh.in_copys_cell("floors/invented.json");
    FloorLevels { signer: 9, ..Default::default() }.create(&invented).unwrap();
    mesh.merge(" --trust").fails(2, "order signer-floor 9 --cell main");
    fs::write(mesh.scratch("copy/gone-0123456789abcdef"), "").unwrap();
    assert_same(&mesh.cell().dir, &before);

    make_up_a_refusal(&mesh.in_copys_cell(""));
    let receipt = fs::read_to_string(mesh.in_copys_cell("receipts/order-1.json")).unwrap();
    let renumbered = receipt.replace(r#""sequence": 1"#, r#""sequence": 99"#);
    fs::write(mesh.in_copys_cell("receipts/order-99.json"), renumbered).unwrap();
    fs::copy(mesh.scratch("copy/machines/host.pub"), mesh.scratch("copy/machines/next.pub"))
        .unwrap();
    let merged = mesh.merge(" --yes").ok().stdout;
    assert!(merged.contains("LEFT OUT machine next"), "{merged}");
    assert!(merged.contains("LEFT OUT floors") && !mesh.dir.join("gone-0123456789abcdef").exists());
    assert!(mesh.merge("").ok().stdout.contains("nothing to take"));
    assert_eq!(mesh.cell().charter().unwrap().id(), latest);
    assert_eq!(highest_in_any_cell(&mesh.dir).unwrap(), pending);

    // The programs of this test run on that machine.
    fs::remove_file(pending_file.path()).unwrap();
    assert_eq!(mesh.plan().ok().json()["generation"], 2);
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_hosts_copy_gives_the_latest_charter_though_an_old_directory_was_published_over_it() {
    let mesh = three_nodes();
    mesh.copy_directory();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.sign_and_apply();
    let latest = mesh.cell().charter().unwrap().id();
    mesh.cut_power();
    mesh.swap_cells_with_copy();
    fs::copy(mesh.cell().charter_path(), mesh.in_copys_cell("charter.json")).unwrap();

    mesh.merge("").ok();
    assert_eq!(mesh.cell().charter().unwrap().id(), latest);
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_merge_makes_no_abandoned_or_earlier_charter_current_and_loses_no_floor() {
    let mesh = three_nodes();
    let parent = mesh.cell().charter().unwrap();
    mesh.cut_power();
    mesh.plan().ok();
    let abandoned = mesh.open_inactive();
    mesh.copy_directory();
    abandoned.replace(&mesh.in_copys_cell("charter.json")).unwrap();
    let [own, its] = [0, 1].map(|it| mesh.in_copys_cell(&format!("receipts/activation-{it}.json")));
    fs::copy(own, its).unwrap();
    assert!(mesh.merge("").ok().stdout.contains("with no receipt of its activation"));
    assert_eq!(mesh.cell().charter().unwrap().id(), parent.id());

    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.operator("order node-floor 1 --yes").ok();
    let latest = mesh.cell().charter().unwrap().id();
    FloorLevels { signer: 1, ..Default::default() }
        .create(&mesh.in_copys_cell("floors.json"))
        .unwrap();
    for old in [abandoned, parent] {
        old.replace(&mesh.in_copys_cell("charter.json")).unwrap();
        mesh.merge(" --trust --yes").ok();
        assert_eq!(mesh.cell().charter().unwrap().id(), latest);
    }
    let floors = highest_in_any_cell(&mesh.dir).unwrap();
    assert_eq!((floors.node, floors.signer), (1, 1));
}

#[test]
fn no_holder_signs_away_every_generation_for_a_refusal_that_was_copied_in() {
    let mesh = three_nodes();
    mesh.cut_power();
    make_up_a_refusal(&mesh.cell().dir);
    assert_eq!(mesh.plan().ok().json()["generation"], 65535);
    mesh.sign_plan(1).fails(2, "is far above");
    for file in ["refusal-0123456789abcdef.json", "proposal.json"] {
        fs::remove_file(mesh.cell().dir.join(file)).unwrap();
    }
    assert_eq!(mesh.plan().ok().json()["generation"], 1);
    mesh.sign_and_apply();
}

#[test]
fn the_floors_that_release_0_2_kept_in_one_file_outlive_a_copy_over_it() {
    let mesh = three_nodes();
    let file = mesh.cell().dir.join("floors.json");
    FloorLevels { node: 1, ..Default::default() }.create(&file).unwrap();
    mesh.operator("status").ok();
    FloorLevels::default().replace(&file).unwrap();
    assert_eq!(highest_in_any_cell(&mesh.dir).unwrap().node, 1);
}

#[test]
fn a_trusted_copy_with_a_damaged_file_changes_nothing() {
    let mesh = three_nodes();
    mesh.copy_directory();
    mesh.operator("order cancel-permit").ok();
    mesh.swap_cells_with_copy();
    let before = mesh.scratch("before");
    run(Command::new("cp").arg("-r").arg(mesh.cell().dir).arg(&before)).ok();
    let cut: fn(&str) -> String = |text| text[..text.len() / 2].into();
    for (name, spoil) in [
        ("receipts/order-1.json", cut),
        ("receipts/order-1.json", |text| text.replace("\"sequence\": 1", "\"sequence\": 7")),
        ("node.manifest", cut),
        ("redirects", cut),
    ] {
        let path = mesh.in_copys_cell(name);
        let sound = fs::read_to_string(&path).unwrap_or_default();
        fs::write(&path, spoil(&sound)).unwrap();
        mesh.merge(" --trust --yes").fails(2, name);
        assert_same(&mesh.cell().dir, &before);
        mesh.in_copy("config check").fails(2, name);
        fs::write(&path, sound).unwrap();
    }
}

fn disks_as_of_now(mesh: &Local) -> Vec<Snapshot> {
    (0..3).for_each(|seat| freeze(mesh.node_pid(seat)));
    let disks = mesh.copy_disks();
    (0..3).for_each(|seat| signal(mesh.node_pid(seat), Signal::CONT));
    disks
}

fn recovered_without_the_copys_order() -> Local {
    let mesh = three_nodes();
    let old = disks_as_of_now(&mesh);
    mesh.operator("order cancel-permit").ok();
    mesh.copy_directory();
    fs::remove_file(mesh.cell().dir.join("receipts/order-1.json")).unwrap();
    mesh.cut_power();
    mesh.restore_disks(&old, 0..3);
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh
}

#[test]
fn the_receipt_for_an_order_that_a_recovery_lost_blocks_no_later_recovery() {
    let mesh = recovered_without_the_copys_order();
    mesh.merge(" --trust --yes").ok();
    assert!(mesh.cell().dir.join("receipts/order-1.json").exists());
    mesh.cut_power();
    mesh.plan().ok();
}

#[test]
fn nor_does_it_keep_out_the_successors_receipt_of_the_same_number() {
    let mesh = recovered_without_the_copys_order();
    let old = disks_as_of_now(&mesh);
    mesh.operator("order cancel-permit").ok();
    mesh.swap_cells_with_copy();
    let merged = mesh.merge(" --trust --yes").ok();
    mesh.cut_power();
    mesh.restore_disks(&old, 0..3);
    mesh.plan().fails(1, "lack order 1");
    assert!((merged.stdout + &merged.stderr).contains("a recovery has LOST"));
}

#[test]
fn a_higher_floor_that_is_only_pending_hides_none_of_the_copys() {
    let mesh = three_nodes();
    mesh.copy_directory();
    for dir in ["cells/main/floors", "every-cell/floors", "cells/former/floors"] {
        let put = |root: &Path, node| {
            let floor = FloorLevels { node, ..Default::default() };
            let path = root.join(dir).join(format!("node-floor-{}.json", floor.digest()));
            fs::create_dir_all(root.join(dir)).unwrap();
            floor.create(&path).map(|()| path).unwrap()
        };
        let copy = mesh.scratch("copy");
        let files = [put(&mesh.dir, 20), put(&copy, 20), put(&copy, 2)];
        mesh.merge(" --trust --yes").ok();
        files.iter().for_each(|file| fs::remove_file(file).unwrap());
        let kept_in = if dir.contains("former") { "floors" } else { dir };
        fs::remove_file(mesh.dir.join(kept_in).join(files[2].file_name().unwrap())).expect(dir);
    }
}

#[test]
fn damage_to_what_only_trust_takes_stops_no_other_merge() {
    let mesh = three_nodes();
    mesh.copy_directory();
    for name in ["node.manifest", "receipts/order-1.json", "redirects"] {
        fs::write(mesh.in_copys_cell(name), "{").unwrap();
    }
    mesh.merge("").ok();
}
