//! A recovery in which every host gave an old log, as the stores see it.

use crate::copies::groups::drain;
use crate::copies::mending::{await_equal_copies, await_metric, contents, shelf, write};
use crate::copies::signing::{edit_config, json_of, sign};
use crate::copies::{await_copies, destroy_host, kv_on, on_host, with_hosts};
use crate::support::{Local, Program, Signal, copy_files, eventually, run, signal};
use std::collections::BTreeMap;
use tallyguard_sdk::Code;

#[test]
fn stores_keep_every_file_after_a_recovery_that_has_lost_writes() {
    let mesh = with_hosts(3);
    write(&mesh, 0);
    let (files, shelves) = mesh.recover_from_old_logs(|| {
        write(&mesh, 1);
        (await_equal_copies(&mesh), [0, 1, 2].map(|host| shelf(&mesh, host)))
    });

    // One store has only its disk to go by.
    mesh.local.hosts()[0].start().unwrap();
    Program::start(&mut on_host(&mesh, "kv", "ledger", 0)).refused("mesh_behind", 5);
    for (host, shelf) in shelves.iter().enumerate() {
        await_metric(&mesh, host, r#"volumes{state="frozen"}"#, |count| count == 1);
        let kept = contents(shelf).unwrap();
        assert!(files.iter().all(|(name, bytes)| name == "manifests" || kept[name] == *bytes));
    }
}

#[test]
fn spares_with_the_old_state_do_not_hide_lost_writes_while_the_homes_are_away() {
    let mesh = with_hosts(6);
    write(&mesh, 0);
    await_copies(&mesh, "ledger", 3);
    let names = json_of(&mesh, "volume homes ledger")["homes"].take();
    let is_home = |host: &usize| names.as_array().unwrap().contains(&format!("host-{host}").into());
    let (homes, spares): (Vec<_>, Vec<_>) = (0..6).partition(is_home);
    let hosts = mesh.local.hosts();
    for &spare in &spares {
        hosts[spare].kill();
        std::fs::remove_dir_all(shelf(&mesh, spare)).unwrap();
        copy_files(&shelf(&mesh, homes[0]), &shelf(&mesh, spare));
    }
    mesh.recover_from_old_logs(|| write(&mesh, 1));

    homes.iter().for_each(|&home| hosts[home].kill());
    spares.iter().for_each(|&spare| hosts[spare].start().unwrap());
    await_copies(&mesh, "ledger", 3);
    let mut boot = on_host(&mesh, "kv", "ledger", spares[0]);
    Program::start(boot.args(["--timeout", "2"])).refused("unavailable", 3);
    homes.iter().for_each(|&home| hosts[home].start().unwrap());
    Program::start(&mut on_host(&mesh, "kv", "ledger", spares[0])).refused("mesh_behind", 5);
}

#[test]
fn after_a_recovery_no_host_of_the_other_zones_is_safe_to_stop_while_one_zone_is_drained() {
    let mesh = with_hosts(4);
    // That leaves it free to take the place of host 0.
    drain(&mesh, "host-3");
    edit_config(&mesh, |text| text.replace("\ndraining = true", ""));
    write(&mesh, 0);
    await_copies(&mesh, "ledger", 3);
    mesh.recover_from_old_logs(|| ());
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    let ask = |words: &[&str]| run(mesh.command(&["stores", "safe-to-stop"]).args(words));
    ask(&["host-1", "--wait"]).ok();
    drain(&mesh, "host-0");
    ask(&["host-0", "--wait"]).ok();
    ask(&["host-1"]).fails(3, "that are not being drained");
}

/// The zones of hosts 0 and 1 ack the writes that a recovery then loses, and host 0 gets an empty disk.
fn leave_one_zone_with_the_lost_writes() -> Local {
    let mesh = with_hosts(3);
    let hosts = mesh.local.hosts();
    write(&mesh, 0);
    await_equal_copies(&mesh);
    hosts[2].kill();
    mesh.recover_from_old_logs(|| {
        write(&mesh, 1);
        destroy_host(&mesh, 0);
        hosts[1].kill();
    });
    [0, 2].into_iter().for_each(|host| hosts[host].start().unwrap());
    mesh
}

#[test]
fn limit_lost_writes_that_only_one_zone_has_go_unnoticed_while_it_is_away() {
    let mesh = leave_one_zone_with_the_lost_writes();
    assert_eq!(kv_on(&mesh, "ledger", 2).get("0").unwrap(), "0".repeat(200));
}

#[test]
fn one_zones_proof_stops_the_boot_and_outlasts_a_volume_that_goes_on_without_it() {
    let mesh = leave_one_zone_with_the_lost_writes();
    let (witness, shelf) = (&mesh.local.hosts()[1], shelf(&mesh, 1));
    witness.start().unwrap();
    await_metric(&mesh, 1, r#"volumes{state="frozen"}"#, |count| count == 1);
    Program::start(&mut on_host(&mesh, "kv", "ledger", 2)).refused("mesh_behind", 5);
    let has_proof = |files: &BTreeMap<String, _>| files.keys().any(|it| it.ends_with(".log.proof"));
    let mut proofs = eventually("it keeps its proof", || contents(&shelf).filter(has_proof));
    proofs.retain(|name, _| name.ends_with(".proof"));

    witness.kill();
    write(&mesh, 2);
    witness.start().unwrap();
    await_copies(&mesh, "ledger", 3);
    let kept = eventually("its files can be read", || contents(&shelf));
    assert!(proofs.iter().all(|(name, bytes)| kept[name] == *bytes));
}

#[test]
fn a_program_that_has_closed_leaves_proof_of_its_last_ack_with_one_copy_and_with_three() {
    let mesh = with_hosts(3);
    let launches =
        || [mesh.run_command("kv", "one", &mesh.scratch("one")), on_host(&mesh, "kv", "ledger", 0)];
    let mut programs = launches().map(|mut it| Program::start(&mut it).booted());
    programs.iter_mut().for_each(|it| _ = it.put("key", "live"));
    mesh.recover_from_old_logs(|| {
        programs.iter_mut().for_each(|it| _ = it.put("key", "deleted"));
        programs.iter_mut().for_each(|it| assert_eq!(it.finish(), Some(0)));
    });
    // They are left with only their disks to go by.
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    launches().iter_mut().for_each(|it| Program::start(it).refused("mesh_behind", 5));
}

#[test]
fn a_last_ack_is_not_lost_unnoticed_though_its_program_is_killed_and_the_next_only_reads() {
    let mesh = with_hosts(3);
    let launches =
        || [mesh.run_command("kv", "one", &mesh.scratch("one")), on_host(&mesh, "kv", "ledger", 0)];
    let mut programs = launches().map(|mut it| Program::start(&mut it).booted());
    programs.iter_mut().for_each(|it| _ = it.put("key", "live"));
    mesh.recover_from_old_logs(|| {
        for program in &mut programs {
            program.put("key", "deleted");
            signal(program.pid(), Signal::KILL);
        }
        for mut launch in launches() {
            assert_eq!(Program::start(&mut launch).booted().finish(), Some(0));
        }
        await_copies(&mesh, "ledger", 3);
    });
    mesh.local.hosts().iter().for_each(|host| host.start().unwrap());
    launches().iter_mut().for_each(|it| Program::start(it).refused("mesh_behind", 5));
}

#[test]
fn a_volume_whose_whole_record_was_lost_is_listed_with_no_copies() {
    let mesh = with_hosts(3);
    mesh.recover_from_old_logs(|| {
        kv_on(&mesh, "ledger", 0).put("key", "value");
        await_copies(&mesh, "ledger", 3);
    });
    let listed = eventually("its stores have heard of the recovery", || {
        json_of(&mesh, "volume copies --fewer-than 3")["volumes"].get(0).cloned()
    });
    assert_eq!((listed["state"].as_str(), listed["copies"].as_u64()), (Some("lost"), Some(0)));
}

#[test]
fn a_manifest_with_one_copy_stays_refused_if_a_recovery_loses_the_first_launch_with_three() {
    let mesh = with_hosts(3);
    let [moved, waiting] = ["ledger", "waiting"].map(|volume| {
        mesh.kv(volume, &mesh.scratch(volume)).booted().put("key", "live");
        sign(&mesh, &format!("--volume {volume} --copies 3 --space 1GiB")).ok();
        let mesh = &mesh;
        move || {
            let mut command = mesh.run_command("kv", volume, &mesh.scratch(volume));
            Program::start(command.args(["--timeout", "3"]))
        }
    });
    let flags =
        ["--machine", "host-1", "--manifest", "manifests/ledger.manifest", "--disk", "ledger"];
    run(mesh.command(&["volume", "seed"]).args(flags)).ok();
    mesh.recover_from_old_logs(|| {
        kv_on(&mesh, "ledger", 1).put("key", "deleted");
        await_copies(&mesh, "ledger", 3);
    });
    let hosts = mesh.local.hosts();
    hosts.iter().for_each(|host| host.kill());
    moved().refused("unavailable", 3);
    hosts.iter().for_each(|host| host.start().unwrap());
    (0..3).for_each(|it| await_metric(&mesh, it, r#"volumes{state="frozen"}"#, |n| n == 1));
    moved().refused("version_too_low", Code::VersionTooLow.exit_code().into());
    assert_eq!(waiting().booted().get("key").unwrap(), "live");
}

/// The remedy needs a word of the operator's that those disks are gone, which a revocation is not.
#[test]
#[should_panic = "three whole copies do not boot"]
fn known_issue_a_volume_with_a_host_gone_in_each_zone_boots_after_a_recovery() {
    let mesh = with_hosts(6);
    write(&mesh, 0);
    await_copies(&mesh, "ledger", 3);
    let names = json_of(&mesh, "volume homes ledger")["homes"].take();
    let is_home = |host: &usize| names.as_array().unwrap().contains(&format!("host-{host}").into());
    let (homes, spares): (Vec<_>, Vec<_>) = (0..6).partition(is_home);
    spares.iter().for_each(|&spare| mesh.local.hosts()[spare].kill());
    mesh.recover_from_old_logs(|| ());
    let mut boot = on_host(&mesh, "kv", "ledger", homes[0]);
    let outcome = run(boot.args(["--timeout", "2"]));
    assert!(outcome.code == Some(0), "three whole copies do not boot");
}

/// A host is also revoked when its secrets leak, and its disk may then have the only proof.
#[test]
fn revoked_homes_are_not_excused_from_vouching_for_a_recovered_head() {
    let mesh = with_hosts(6);
    write(&mesh, 0);
    await_copies(&mesh, "ledger", 3);
    let names = json_of(&mesh, "volume homes ledger")["homes"].take();
    let is_home = |host: &usize| names.as_array().unwrap().contains(&format!("host-{host}").into());
    let homes = Vec::from_iter((0..6).filter(is_home));
    let hosts = mesh.local.hosts();
    let away = [homes[2], (homes[2] + 3) % 6];
    away.iter().for_each(|&host| hosts[host].kill());
    mesh.recover_from_old_logs(|| {
        kv_on(&mesh, "ledger", homes[0]).put("0", "lost");
        homes[..2].iter().for_each(|&host| hosts[host].kill());
    });
    for host in &homes[..2] {
        json_of(&mesh, &format!("order revoke-machine host-{host} --yes"));
    }
    away.iter().for_each(|&host| hosts[host].start().unwrap());
    let mut boot = on_host(&mesh, "kv", "ledger", homes[2]);
    Program::start(boot.args(["--timeout", "8"])).refused("unavailable", 3);
}
