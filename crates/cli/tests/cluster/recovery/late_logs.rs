//! Logs that come on offer after a plan has been drafted.

use super::marks::{await_marks, exchange};
use super::{assert_kept, load, three_nodes};
use crate::middleman::Middleman;
use crate::support::{
    Local, Signal, TIMEOUT, Written, clone_node_disk, copy_files, eventually, freeze, signal,
};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::ids::CellId;
use tallyguard_recovery_rules::{HolderRecord, Proposal};
use tallyguard_supervisor::node::{NodeJob, Ports};
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

/// They are of one moment, so none shows another to be old.
pub(super) fn copy_all_disks(mesh: &Local) -> [PathBuf; 3] {
    let pids = [0, 1, 2].map(|seat| mesh.node_pid(seat));
    pids.into_iter().for_each(freeze);
    let copy = |seat| clone_node_disk(&mesh.disk(seat), &mesh.scratch(&format!("old-{seat}")));
    let copies = [0, 1, 2].map(copy);
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    copies
}

/// The power is off, and seats 0 and 1 have old disks. Also returns an old disk of seat 2.
pub(super) fn with_two_old_disks() -> (Local, Vec<Written>, PathBuf) {
    let mesh = three_nodes();
    let load = load(&mesh);
    mesh.status_when("it has marks", |it| {
        it["cells"][0]["view"]["level"] == tallyguard_node_core::LEVEL
    });
    let [first, second, third] = copy_all_disks(&mesh);
    await_marks(&mesh, &load, 2);
    // From here on, seat 2 has every acked write.
    mesh.nodes()[0].kill();
    load.progress(20);
    let written = mesh.cut_power_under(load);
    exchange(&mesh.disk(0), &first);
    exchange(&mesh.disk(1), &second);
    (mesh, written, third)
}

fn restart_on(mesh: &Local, seat: usize, disk: &std::path::Path) {
    mesh.nodes()[seat].kill();
    exchange(&mesh.disk(seat), disk);
    mesh.read_logs_on([seat]);
}

#[test]
fn a_seat_that_returns_and_shows_the_plans_logs_old_stops_that_plan() {
    let (mesh, written, _) = with_two_old_disks();
    mesh.read_logs_on(0..2);
    mesh.operator("recover --without 2").fails(6, "");
    mesh.read_logs_on([2]);
    mesh.operator("recover").fails(1, "the logs on seats [0, 1] are damaged or old copies");
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.operator("recover --without 2").fails(1, "damaged or old copies");
    mesh.operator("recover --all").fails(1, "damaged or old copies");
    mesh.operator("recover apply").fails(1, "seats [2] offer logs that the plan lacks");

    mesh.operator("recover --accept-damage").fails(6, "signatures are void");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn so_does_one_that_answers_slowly_and_then_goes_away_again() {
    let (mesh, ..) = with_two_old_disks();
    mesh.read_logs_on(0..2);
    mesh.operator("recover --without 2").fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.read_logs_on([2]);
    let far = Middleman::new(&mesh, |seat, request, reply| {
        if seat == 2 && matches!(request, AdminRequest::Offer { .. }) {
            std::thread::sleep(Duration::from_secs(1));
        }
        reply
    });
    mesh.operator("recover").fails(1, "damaged or old copies");
    drop(far);
    mesh.nodes()[2].kill();
    mesh.operator("recover --timeout 0.1").fails(3, "waits for nodes");
    mesh.apply().fails(1, "seats [2] offer logs that the plan lacks");
}

#[test]
fn a_plan_is_drafted_again_when_a_seat_that_offered_nothing_has_its_disk_back() {
    let (mesh, written, _) = with_two_old_disks();
    let aside = mesh.scratch("not-mounted");
    fs::create_dir(&aside).unwrap();
    exchange(&mesh.disk(2), &aside);
    mesh.plan().ok();
    restart_on(&mesh, 2, &aside);
    mesh.operator("recover --accept-damage").fails(6, "saved plan lacks");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn the_same_holds_for_a_named_seat_whose_old_disk_the_plan_has_read() {
    let (mesh, written, other) = with_two_old_disks();
    exchange(&mesh.disk(2), &other);
    mesh.read_logs_on(0..3);
    let guide = || mesh.operator("recover --without 2 --accept-damage");
    guide().fails(6, "");
    restart_on(&mesh, 2, &other);
    guide().fails(6, "saved plan lacks");

    // Its host gains nothing by going back and forth.
    mesh.sign_plan(1).ok();
    let signed = fs::read(mesh.cell().proposal_path()).unwrap();
    for _ in 0..2 {
        restart_on(&mesh, 2, &other);
        guide().fails(6, "");
        assert!(fs::read(mesh.cell().proposal_path()).unwrap() == signed);
    }
    mesh.sign_plan(3).ok();
    mesh.finish([1, 3]);
    assert_kept(&mesh, &written);
}

fn with_a_successor_that_lacks_writes(flags: &str) -> (Local, Vec<Written>) {
    let (mesh, written, _) = with_two_old_disks();
    mesh.read_logs_on(0..2);
    mesh.operator(&format!("recover --without 2{flags}")).fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.apply().fails(6, "");
    mesh.read_logs_on([2]);
    (mesh, written)
}

#[test]
fn a_successor_that_is_shown_to_lack_writes_is_not_put_up_for_confirmation() {
    let (mesh, written) = with_a_successor_that_lacks_writes("");
    for command in ["recover", "recover --accept-damage", "recover apply"] {
        mesh.operator(command).fails(1, "Let no holder confirm it");
    }
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage").fails(6, "");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn one_that_has_been_confirmed_is_activated_only_on_the_operators_word() {
    let (mesh, _) = with_a_successor_that_lacks_writes("");
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.apply().fails(1, "--accept-damage");
    mesh.operator("recover").fails(1, "--accept-damage");
    mesh.operator("recover --accept-damage").ok();
}

/// The operator starts again by the checklist.
fn start_again(mesh: &Local) {
    mesh.cut_power();
    mesh.operator("recover --timeout 0.1").fails(3, "waits for nodes");
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage").fails(6, "");
}

fn planned(mesh: &Local) -> CellId {
    Proposal::load(&mesh.cell().proposal_path()).unwrap().charter.id()
}

#[test]
fn a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes() {
    let (mesh, written) = with_a_successor_that_lacks_writes(" --waiver");
    let abandon = format!("--abandon {}", planned(&mesh));
    // Not even once a plain draft has replaced that successor's plan.
    start_again(&mesh);
    mesh.operator("recover --accept-damage --waiver").fails(1, &abandon);
    let planned = mesh.operator(&format!("recover --accept-damage --waiver {abandon}"));
    planned.fails(6, "this plan abandons");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good() {
    let (mesh, _) = with_a_successor_that_lacks_writes(" --waiver");
    let (old, id) = (format!("{:.16}", mesh.cell().charter().unwrap().id()), planned(&mesh));
    let round = |flag: &str, code, said| {
        mesh.read_logs_on(0..3);
        mesh.operator(&format!("recover --waiver{flag}")).fails(code, said);
    };
    start_again(&mesh);
    for file in (0..2).flat_map(|seat| fs::read_dir(mesh.disk(seat)).unwrap().map(Result::unwrap)) {
        if file.file_name().to_string_lossy().contains(&old) {
            fs::remove_file(file.path()).unwrap();
        }
    }
    round(" --accept-damage", 1, "--go-on-from");
    round(&format!(" --abandon {id}"), 1, "--go-on-from");
    round(&format!(" --go-on-from {id}"), 3, "has gone on to");
    round("", 6, "");
}

#[test]
fn a_first_run_with_the_nodes_down_does_not_go_on_from_a_confirmed_successor() {
    let (mesh, _) = with_a_successor_that_lacks_writes("");
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.cut_power();
    for command in ["recover", "recover --accept-damage", "recover plan"] {
        mesh.operator(&format!("{command} --timeout 0.1")).fails(3, "seats [0, 1, 2] must offer");
    }
    mesh.read_logs_on(0..2);
    mesh.operator("recover --timeout 0.1").fails(3, "seats [2] must offer");
    mesh.read_logs_on([2]);
    mesh.operator("recover").fails(1, "--accept-damage");
}

#[test]
fn a_merge_takes_an_objection() {
    let (mesh, _) = with_a_successor_that_lacks_writes("");
    mesh.copy_directory();
    mesh.operator("recover").fails(1, "Let no holder confirm it");
    exchange(&mesh.cell().dir, &mesh.scratch("copy/cells/main"));
    mesh.nodes()[2].kill();
    mesh.operator("config merge copy --trust --yes").ok();
    mesh.operator("recover").fails(1, "Let no holder confirm it");
}

#[test]
fn nor_does_one_holders_confirmation_choose_it() {
    let (mesh, written) = with_a_successor_that_lacks_writes("");
    mesh.confirm(1).ok();
    start_again(&mesh);
    mesh.sign_plan(1).fails(2, "latest identity");
    mesh.operator("recover").fails(1, "holders who have not confirmed it");
    mesh.operator("recover --accept-damage").fails(1, "holders who have not confirmed it");
    [2, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.finish([2, 3]);
    assert_kept(&mesh, &written);
}

#[test]
fn a_waiver_does_not_give_up_a_successor_that_has_served() {
    let (mesh, _) = with_a_successor_that_lacks_writes("");
    mesh.nodes()[2].kill();
    let copy = |dir: PathBuf, name| (copy_files(&dir, &mesh.scratch(name)), dir);
    let disks = [copy(mesh.disk(0), "before-0"), copy(mesh.disk(1), "before-1")];
    mesh.copy_directory();
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.apply().ok();
    mesh.cut_power();
    // Neither the directory nor the old logs, which are put back, tell of the activation.
    exchange(&mesh.cell().dir, &mesh.scratch("copy/cells/main"));
    for (before, disk) in disks {
        for file in fs::read_dir(before).unwrap().map(Result::unwrap) {
            if !disk.join(file.file_name()).exists() {
                fs::copy(file.path(), disk.join(file.file_name())).unwrap();
            }
        }
    }
    let go_on = format!(" --go-on-from {}", planned(&mesh));
    for (flag, code, said) in [("", 1, go_on.trim()), (&go_on, 3, "has gone on to"), ("", 6, "")] {
        mesh.read_logs_on(0..3);
        mesh.operator(&format!("recover --waiver{flag}")).fails(code, said);
    }
    assert_eq!(mesh.cell().charter().unwrap().predecessors().len(), 1);
}

#[test]
fn an_older_log_that_returns_does_not_stop_a_successor_that_lacks_nothing() {
    let mesh = three_nodes();
    let load = load(&mesh);
    load.progress(20);
    mesh.nodes()[2].kill();
    load.progress(20);
    let written = mesh.cut_power_under(load);
    mesh.read_logs_on(0..2);
    mesh.operator("recover --without 2").fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.apply().fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.operator("recover --timeout 0.1").fails(3, "has gone on to");
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_refused_successor_stays_refused_while_the_nodes_are_down() {
    for is_restarted in [false, true] {
        let (mesh, _) = with_a_successor_that_lacks_writes("");
        [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
        if is_restarted {
            mesh.cut_power();
            mesh.read_logs_on(0..3);
        }
        mesh.operator("recover").fails(1, "--accept-damage");
        mesh.cut_power();
        mesh.operator("recover --timeout 0.1").fails(1, "--accept-damage");
        mesh.operator("recover --timeout 0.1 --accept-damage").fails(3, "has gone on to");
    }
}

#[test]
fn a_seat_that_has_stopped_a_plan_stops_the_next_if_its_disk_is_gone_again() {
    let (mesh, ..) = with_two_old_disks();
    let aside = mesh.scratch("not-mounted");
    fs::create_dir(&aside).unwrap();
    exchange(&mesh.disk(2), &aside);
    mesh.plan().ok();
    restart_on(&mesh, 2, &aside);
    mesh.operator("recover").fails(1, "damaged or old copies");
    restart_on(&mesh, 2, &aside);
    for command in ["recover", "recover plan"] {
        mesh.operator(command).fails(1, "now offers none");
    }
    mesh.operator("recover --without 2").fails(6, "");
}

#[test]
fn a_seat_that_is_listed_after_the_draft_is_asked_too() {
    let (mesh, written, _) = with_two_old_disks();
    mesh.read_logs_on(0..3);
    let path = mesh.dir.join("tallyguard.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.replace("id = 2\n", "id = 9\n")).unwrap();
    let hidden = Middleman::intercepting(&mesh, |seat, node, request| {
        ask((seat < 2).then_some(node)?, request, TIMEOUT).ok()
    });
    mesh.operator("recover --without 2 --without 9").fails(6, "");
    drop(hidden);
    fs::write(&path, config).unwrap();
    mesh.operator("recover --accept-damage").fails(6, "saved plan lacks");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_cell_that_serves_beside_a_confirmed_successor_is_not_called_well() {
    let mesh = three_nodes();
    mesh.healthy();
    let to_recover = FirstLaunch::Recover(Box::new(mesh.cell().charter().unwrap()));
    let readers = mesh.nodes().iter().zip(copy_all_disks(&mesh)).map(|(node, data_dir)| {
        let job = NodeJob { data_dir, ports: Ports::Free, ..node.job() };
        Supervisor::start(job, to_recover.clone(), Policy::default()).unwrap()
    });
    let readers = Vec::from_iter(readers);
    let to_readers = Middleman::intercepting(&mesh, move |seat, _, request| {
        ask(&readers[seat].process()?.listening.client.to_string(), request, TIMEOUT).ok()
    });
    mesh.operator("recover plan").ok();
    drop(to_readers);
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.operator("recover").ok();

    let mut record = HolderRecord::default();
    record.confirmed = Some(Proposal::load(&mesh.cell().proposal_path()).unwrap().charter);
    record.create(&mesh.cell().dir.join("refusal-1.json")).unwrap();
    mesh.operator("recover").fails(1, "a holder has confirmed its successor");
}

#[test]
fn a_log_that_only_a_later_draft_has_seen_still_stops_a_successor() {
    let (mesh, _) = with_a_successor_that_lacks_writes("");
    mesh.confirm(1).ok();
    start_again(&mesh);
    mesh.sign_plan(1).fails(2, "latest identity");
    let aside = mesh.scratch("not-mounted");
    fs::create_dir(&aside).unwrap();
    restart_on(&mesh, 2, &aside);
    mesh.operator("recover").fails(1, "holders who have not confirmed it");
}

#[test]
fn an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over() {
    let (mesh, written, _) = with_two_old_disks();
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage").fails(6, "");
    let go_on = format!("--go-on-from {}", mesh.open_inactive().id());
    for node in mesh.nodes() {
        let votes = || {
            node.status(TIMEOUT).is_ok_and(|it| it.view.is_some_and(|it| it.failures_tolerated > 0))
        };
        eventually("it has the successor's log", || votes().then_some(()));
    }
    mesh.cut_power();
    let round = |flag: &str, code, said: &str| {
        mesh.read_logs_on(0..2);
        mesh.operator(&format!("recover --without 2 {flag}")).fails(code, said);
    };
    round("--accept-damage", 1, &go_on);
    round(&format!("{go_on} --timeout 1"), 3, "has gone on to");
    round(&go_on, 6, "");
    let again = || mesh.operator(&format!("recover --without 2 {go_on}"));
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    again().fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    let wrong = format!("recover --without 2 --timeout 1 --go-on-from {}", "0".repeat(64));
    mesh.operator(&wrong).fails(1, "without --go-on-from");
    again().ok();
    assert!(again().ok().stdout.contains("needs no recovery"));
    assert_kept(&mesh, &written);
}
