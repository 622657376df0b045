//! Fleets in parts, against a mesh that is running already.

use super::{ARRIVALS, Bench, Report, SMALL, with_faults};
use crate::support::{
    BINARY, Dev, Local, Mesh, Outcome, Process, TIMEOUT, eventually, run, tallyguard,
};
use std::fs;
use std::process::Command;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::mesh::{HostileMesh, Wiring};
use tallyguard_dev::{CellPlan, LocalOptions};
use tallyguard_ops::in_parallel;
use tallyguard_ops::volumes::tagging::tag_local_mesh;

const JOURNALLED: [&str; 4] = ["--host-disk", "real", "--journal", "journal"];

fn against(dev: &Mesh, bench: &Bench, flags: &[&str]) -> Command {
    let mut command = bench.command(flags);
    command.args(["--run", "trial", "--mesh"]).arg(&dev.dir);
    command.arg("--platform-root").arg(dev.dir.join("throwaway/platform-root.key"));
    command
}

#[test]
fn the_parts_of_a_fleet_merge_into_the_whole() {
    let crash = r#"at_s = 0.5, kind = "program-crash", programs = 9, for_s = 0.2"#;
    let (dev, bench) = (Dev::start(&[]), Bench::new(&with_faults(&[crash])));
    let mesh: &Mesh = &dev;
    in_parallel(0..3, |part| {
        let flags =
            format!("--part {part}/3 --results part-{part} --history history-{part} --breakdown");
        run(&mut against(mesh, &bench, &flags.split(' ').collect::<Vec<_>>())).ok();
    });
    let merge = |parts: &[&str]| run(bench.tallyguard(&["bench", "merge", "--json"]).args(parts));
    let report = Report(merge(&["part-2", "part-0", "part-1"]).ok().json());
    assert_eq!((report.arrivals(), report.boots()), (ARRIVALS, [9, 0, 0]));
    assert!(report.spent("all", "sync") > 0.0);
    bench.check(&["history-0", "history-1", "history-2"]);
    merge(&["part-0", "part-2"]).fails(2, "parts [1] are missing");
    merge(&["part-0", "part-1", "part-1"]).fails(2, "given twice");
    assert!(Report(merge(&["part-0", "--partial"]).ok().json()).arrivals() < ARRIVALS);

    run(&mut against(&dev, &bench, &[])).fails(1, "did not start");
    run(&mut against(&dev, &bench, &["--start-at", "1"])).fails(2, "has passed");
}

#[test]
fn parts_of_different_sizes_and_disks_merge() {
    let (dev, bench) = (Dev::start(&[]), Bench::new(SMALL));
    let mesh: &Mesh = &dev;
    in_parallel([("0/3", "real"), ("1-2/3", "none")], |(part, disk)| {
        run(&mut against(mesh, &bench, &["--part", part, "--host-disk", disk, "--results", disk]))
            .ok();
    });
    let merge = |parts: &[&str]| run(bench.tallyguard(&["bench", "merge", "--json"]).args(parts));
    let report = Report(merge(&["real", "none"]).ok().json());
    assert_eq!((report.arrivals(), report.0["host_disk"].as_str()), (ARRIVALS, Some("none")));
    assert_eq!([report.get("programs.real"), report.get("programs.none")], [8.0, 16.0]);
    merge(&["real"]).fails(2, "parts [1, 2] are missing");
    for part in ["2-1/3", "1-3/3"] {
        run(&mut against(mesh, &bench, &["--part", part])).fails(2, "write I/N");
    }
}

#[test]
fn runs_share_a_filled_cell_and_can_be_told_their_start_once_they_have_booted() {
    let workload = SMALL.replace("zones = 3", "zones = 3\ndormant_volumes = 3000");
    let (dev, bench) = (Dev::start(&[]), Bench::new(&workload));
    let play = |name: &str, flags: &[&str]| {
        let mut command = bench.command(flags);
        command.args(["--run", name, "--host-disk", "none", "--mesh"]).arg(&dev.dir);
        for (flag, key) in [
            ("--platform-root", "platform-root"),
            ("--root-key", "root-1"),
            ("--root-key", "root-2"),
        ] {
            command.arg(flag).arg(dev.dir.join(format!("throwaway/{key}.key")));
        }
        command
    };
    let volumes = |name| Report(run(&mut play(name, &[])).ok().json()).get("mesh.volumes");
    assert_eq!([volumes("first"), volumes("second")], [3000.0 + 24.0, 3000.0 + 48.0]);

    fs::write(bench.path("start"), "1\n").unwrap();
    let told = play("third", &["--start-at", "-"])
        .stdin(fs::File::open(bench.path("start")).unwrap())
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&told.stdout).contains("not ready by the common start"),
        "{told:?}"
    );
}

#[test]
fn a_limited_key_is_refused_unless_it_reaches_the_runs_program_and_volumes() {
    let (dev, bench) = (Dev::start(&[]), Bench::new(SMALL));
    let play = |key: &str, prefix, program| {
        let limits = ["--serial=1", "--volume-prefix", prefix, "--program", program];
        run(dev.command(&["signer", "new", key]).args(limits)).ok();
        for holder in 1..=2 {
            let root = dev.dir.join(format!("throwaway/root-{holder}.key"));
            let delegation = dev.scratch(&format!("{key}.delegation"));
            run(tallyguard().args(["root", "sign", "--yes", "--key"]).args([root, delegation]))
                .ok();
        }
        run(against(&dev, &bench, &[]).arg("--signing-key").arg(dev.scratch(key)))
    };
    play("a.key", "trial", "bench").fails(2, "cannot sign the program \"tallyguard benchmark\"");
    play("b.key", "trial-1", "tallyguard benchmark").fails(2, "for the volumes trial-*");
    play("c.key", "trial-", "tallyguard benchmark").ok();
}

#[test]
fn a_config_that_lists_no_cell_is_refused() {
    let (dev, bench) = (Dev::start(&[]), Bench::new(SMALL));
    let config = "signing_key = 'throwaway/signing.key'\ngateways = ['127.0.0.1:1']";
    fs::write(dev.dir.join("tallyguard.toml"), config).unwrap();
    run(&mut against(&dev, &bench, &[])).fails(2, "lists no cell");
}

#[test]
fn nodes_that_the_benchmark_did_not_start_are_left_alone() {
    let bench =
        Bench::new(&with_faults(&[r#"at_s = 1, kind = "node-kill", target = 0, for_s = 1"#]));
    let flags = ["--mesh", "mesh", "--platform-root", "key", "--run", "trial"];
    run(&mut bench.command(&flags)).fails(2, "only nodes and gateways that it started");
}

#[test]
fn a_fleet_that_lost_power_is_checked_against_the_acks_before() {
    let (dev, bench) =
        (Dev::start(&[]), Bench::new(&SMALL.replace("duration_s = 2", "duration_s = 600")));
    let fleet = Process::spawn(&mut against(&dev, &bench, &JOURNALLED));
    let length = || fs::metadata(bench.path("journal")).ok().map(|file| file.len());
    eventually("the fleet is in full swing", || length().filter(|&bytes| bytes > 40_000));
    drop(fleet);
    let old_journal = fs::read(bench.path("journal")).unwrap();
    let disk = bench.path("trial-part-0/5");
    let old_disk = Snapshot::of_dir(&disk).unwrap();

    fs::write(bench.path("workload.toml"), SMALL).unwrap();
    let resume =
        || run(against(&dev, &bench, &JOURNALLED).args(["--resume", "--history", "history"]));
    let report = Report(resume().ok().json());
    assert_eq!((report.arrivals(), report.boots()), (ARRIVALS, [24, 0, 0]));
    assert!(bench.history("history").len() as u32 > ARRIVALS + 400, "it starts before the cut");
    bench.check(&["history"]);

    let findings = |outcome: Outcome| {
        let report = Report(outcome.json());
        assert_eq!(outcome.code, Some(1));
        (report.get("violations"), report.get("unbootable"), report.0["failures"].to_string())
    };
    old_disk.restore(&disk).unwrap();
    let (violations, unbootable, failures) = findings(resume());
    assert_eq!((violations, unbootable), (1.0, 1.0));
    assert!(failures.contains("program 5: its true disk was refused"), "{failures}");

    // To a witness that missed some writes, they look made up.
    fs::write(bench.path("journal"), old_journal).unwrap();
    let (violations, _, failures) = findings(resume());
    assert!(violations > 20.0 && failures.contains("a boot shows neither"), "{failures}");
    assert_eq!(run(&mut bench.tallyguard(&["check", "history"])).code, Some(1));
}

#[test]
fn a_run_enters_its_volumes_in_tagged_cells_and_resumes_on_the_same() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    tag_local_mesh(mesh.local.dir(), mesh.local.signer(), TIMEOUT).unwrap();
    let bench = Bench::new(SMALL);
    run(&mut against(&mesh, &bench, &JOURNALLED)).ok();
    let report = Report(run(against(&mesh, &bench, &JOURNALLED).arg("--resume")).ok().json());
    assert_eq!((report.arrivals(), report.boots()), (ARRIVALS, [24, 0, 0]));
    run(&mut against(&mesh, &bench, &[])).fails(2, "an earlier run used");
}

#[test]
fn the_first_boots_of_bare_sessions_wait_for_a_recovery_to_end() {
    let (place, bench) = (Mesh::empty(), Bench::new(SMALL));
    let mesh = HostileMesh::found(LocalOptions::new(&place.dir, BINARY), Wiring::Direct).unwrap();
    mesh.cut_power().unwrap();
    mesh.start_recovery(&Vec::from_iter(0..mesh.nodes().len()), &mesh.copy_disks().unwrap())
        .unwrap();
    mesh.open_and_abandon(mesh.plan(&[]).unwrap()).unwrap();
    let flags = ["--host-disk", "none", "--log", "info"];
    let mut fleet = Process::spawn(&mut against(&place, &bench, &flags));
    fleet.await_error_line("0 programs have booted");
    mesh.apply().unwrap();
    assert_eq!(fleet.finish(), Some(0));
}
