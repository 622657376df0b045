//! Programs follow an activation with the manifests that they have, and clients keep their checks.

use super::{assert_kept, load, three_nodes};
use crate::copies::signing::edit_config;
use crate::relays::{point_programs_at, start_relay};
use crate::support::{
    BINARY, Local, Program, Signal, descendants, eventually, freeze, run, signal,
};
use serde_json::{Value, json};
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::record::generation_of;
use tallyguard_sdk::{Expected, Proof};

impl Local {
    /// Signs `program` for a volume of the same name, into the directory `out`.
    fn sign_into(&self, out: &str, program: &str, flags: &str) {
        let is_new = Register::read(&self.dir).unwrap().get(program).unwrap().is_none();
        let new = if is_new { "--new --cell main" } else { "" };
        let words = format!(
            "manifest program --name {program} --volume {program} --security-version 1 --out {out} \
             {new} {flags}"
        );
        let mut sign = self.command(&words.split_whitespace().collect::<Vec<_>>());
        run(sign.args(["--image", BINARY, "--", "enclave", program])).ok();
    }

    fn launch(&self, from: &str, program: &str, timeout: &str) -> Program {
        let manifest = format!("--manifest={from}/{program}.manifest");
        let words = ["run", program, &manifest, "--disk", program, "--timeout", timeout];
        Program::start(&mut self.command(&words))
    }

    fn recover(&self) {
        self.cut_power();
        self.plan().ok();
        self.sign_and_apply();
    }

    fn move_away(&self, volume: &str) {
        self.operator(&format!("order move --volume {volume} --to cell1")).ok();
    }
}

/// Asserts that the program's next line, asked for or not, tells of a recovery, and that it exits.
#[track_caller]
fn assert_told_of_recovery(program: &mut Program) -> Value {
    let last = program.receive().unwrap();
    assert_eq!(last["error"], "unavailable", "{last}");
    assert!(last["message"].as_str().unwrap().contains("has been recovered"), "{last}");
    assert_eq!(program.receive(), None);
    assert_eq!(program.finish(), Some(3));
    last
}

#[test]
fn idle_and_waiting_programs_carry_on_and_new_launches_boot_on_their_first_manifest() {
    let mesh = three_nodes();
    mesh.sign_into("first", "kv", "");
    let mut idle = mesh.launch("first", "kv", "600").booted();
    let words = ["run", "kv", "--volume=waiting", "--disk=waiting", "--timeout=600"];
    let mut waiting = Program::start(&mut mesh.command(&words)).booted();
    for generation in 1..=3 {
        let value = generation.to_string();
        idle.put("key", &value);
        let written = mesh.cut_power_under(load(&mesh));
        mesh.plan().ok();
        mesh.open_inactive();
        waiting.send(&json!({"op": "put", "key": "a", "value": value}));
        mesh.finish([1, 2]);

        assert_eq!(waiting.receive().unwrap()["ok"], true);
        assert_eq!(generation_of(waiting.put("probe", "1")), generation);
        assert_eq!(idle.get("key"), Some(value));
        assert_eq!(generation_of(idle.put("probe", "1")), generation);
        assert_kept(&mesh, &written);
    }
    assert_eq!(mesh.launch("first", "kv", "60").booted().get("key").unwrap(), "3");
    assert_eq!(mesh.kv("waiting", &mesh.scratch("waiting")).booted().get("a").unwrap(), "3");
}

#[test]
fn no_manifest_boots_on_an_abandoned_identity_and_all_pass_over_one_that_was_never_activated() {
    let mesh = three_nodes();
    mesh.sign_into("first", "kv", "");
    let mut running = mesh.launch("first", "kv", "60").booted();
    running.put("key", "value");
    mesh.cut_power();
    mesh.plan().ok();
    let never_activated = mesh.open_inactive();
    // A supervisor tries again after this code, so the program is not stranded.
    mesh.launch("first", "kv", "1").refused("unavailable", 3);

    never_activated.replace(&mesh.cell().charter_path()).unwrap();
    mesh.sign_into("second", "kv", &format!("--identity {}", never_activated.id()));
    mesh.recover();
    assert_eq!(running.get("key").unwrap(), "value");
    for manifests in ["first", "second"] {
        assert_eq!(mesh.launch(manifests, "kv", "60").booted().get("key").unwrap(), "value");
    }
}

#[test]
fn genesis_rules_can_demand_new_manifests() {
    let mesh = Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0)];
        options.recovery = RecoveryRule::WithNewManifests;
    });
    mesh.sign_into("first", "kv", "");
    let mut running = mesh.launch("first", "kv", "60").booted();
    running.put("key", "value");
    mesh.recover();
    assert_told_of_recovery(&mut running);

    let refused = mesh.launch("first", "kv", "60");
    assert!(refused.boot["message"].as_str().unwrap().contains("demand a new manifest"));
    refused.refused("wrong_mesh", 5);
    mesh.sign_into("second", "kv", "");
    assert_eq!(mesh.launch("second", "kv", "60").booted().get("key").unwrap(), "value");
}

fn sign_with_a_newer_key(mesh: &Local) {
    mesh.operator("signer new new.key --serial 2").ok();
    for root in 1..=2 {
        let sign =
            format!("root sign new.key.delegation --yes --key mesh/throwaway/root-{root}.key");
        run(crate::support::tallyguard().args(sign.split(' ')).current_dir(mesh.scratch(""))).ok();
    }
    mesh.sign_into("first", "kv", "--signing-key new.key");
}

#[test]
fn a_manifest_follows_no_older_key_until_a_newer_one_activates_again() {
    let mesh = three_nodes();
    sign_with_a_newer_key(&mesh);
    mesh.launch("first", "kv", "60").booted().put("key", "value");
    mesh.recover();

    let refused = mesh.launch("first", "kv", "5");
    assert!(refused.boot["message"].as_str().unwrap().contains("an older key"));
    refused.refused("unavailable", 3);
    mesh.operator("recover apply --signing-key new.key").ok();
    // The receipt is the leader's, and a follower may show the older activation for a moment.
    let mut kv = crate::support::eventually("it boots", || {
        Some(mesh.launch("first", "kv", "60")).filter(|kv| kv.boot["ok"] == true)
    });
    assert_eq!(kv.get("key").unwrap(), "value");
}

#[test]
fn a_volume_that_has_moved_follows_the_recovery_of_either_cell() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    mesh.sign_into("first", "kv", "");
    mesh.launch("first", "kv", "60").booted().put("key", "1");
    mesh.move_away("kv");
    mesh.recover();
    let mut running = mesh.launch("first", "kv", "60").booted();
    running.put("key", "2");

    // It hears of the move back only after the cell that it names has been recovered.
    mesh.operator("order move --volume kv --to main").ok();
    mesh.recover();
    assert_eq!(running.get("key").unwrap(), "2");
    assert_eq!(mesh.launch("first", "kv", "60").booted().get("key").unwrap(), "2");
}

#[test]
fn an_owner_that_has_carried_on_follows_its_volume_away_and_back() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    mesh.sign_into("first", "kv", "");
    let mut running = mesh.launch("first", "kv", "60").booted();
    mesh.recover();
    // This write may get its counter before the program hears of the recovery.
    running.put("key", "in doubt");
    assert_eq!(generation_of(running.put("key", "carried on")), 1);
    for recovers_meanwhile in [false, true] {
        mesh.move_away("kv");
        running.put("key", "away");
        if recovers_meanwhile {
            mesh.recover();
        }
        mesh.operator("order move --volume kv --to main").ok();
        running.put("key", "back");
    }
    assert_eq!(mesh.launch("first", "kv", "60").booted().get("key").unwrap(), "back");
}

#[test]
fn an_owner_that_has_been_idle_since_its_move_hears_of_the_new_cells_recovery() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    mesh.sign_into("first", "kv", "");
    for is_back_before_it_wakes in [false, true] {
        mesh.move_away("kv");
        let mut idle = mesh.launch("first", "kv", "60").booted();
        idle.put("key", "value");
        let asleep = if is_back_before_it_wakes { descendants(idle.pid()) } else { Vec::new() };
        asleep.iter().for_each(|&pid| freeze(pid));
        mesh.operator("order move --volume kv --to main").ok();
        mesh.recover();
        if is_back_before_it_wakes {
            mesh.move_away("kv");
        }
        asleep.iter().for_each(|&pid| signal(pid, Signal::CONT));
        // It claims again with no call to prompt it.
        let claims = |events: Value| {
            let events = events["events"].as_array().unwrap().iter();
            events.filter(|it| it["kind"] == "claimed" && it["volume"] == "kv").count()
        };
        let wanted = if is_back_before_it_wakes { 4 } else { 2 };
        eventually("it claims again", || {
            (claims(mesh.operator("events --json").ok().json()) == wanted).then_some(())
        });
        assert_eq!(idle.get("key").unwrap(), "value");
    }
    assert_eq!(mesh.launch("first", "kv", "60").booted().get("key").unwrap(), "value");
}

#[test]
fn a_clients_check_and_a_saved_proof_survive_a_recovery_a_move_and_new_manifests() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let authority = mesh.cell().authority;
    let expected = Expected {
        authority: &authority,
        floors: &Default::default(),
        cell: mesh.cell().rules().unwrap().lineage(),
        program: "vault",
        volume: "vault",
        min_security_version: 1,
        min_signer_serial: 1,
    };
    let prove = |manifests: &str| {
        let request = json!({"op": "prove_deleted", "key": "k", "nonce": manifests});
        mesh.launch(manifests, "vault", "60").booted().call(request)
    };
    mesh.sign_into("first", "vault", "");
    let mut vault = mesh.launch("first", "vault", "60").booted();
    vault.call(json!({"op": "create", "key": "k"}));
    vault.call(json!({"op": "delete", "key": "k"}));
    let mut answers = vec![prove("first")];
    mesh.recover();
    answers.push(prove("first"));
    mesh.sign_into("recovered", "vault", "");
    answers.push(prove("recovered"));
    mesh.move_away("vault");
    mesh.sign_into("moved", "vault", "");
    answers.push(prove("moved"));

    let verified_counter = |answer: &Value| {
        let proof: Proof = serde_json::from_value(answer.clone()).unwrap();
        let record = answer["record"].as_str().unwrap().as_bytes();
        let in_other_cell = mesh.local.dir().cells()[1].rules().unwrap().lineage();
        assert!(Expected { cell: in_other_cell, ..expected }.verify_proof(&proof, record).is_err());
        expected.verify_proof(&proof, record).unwrap()
    };
    let counters: Vec<u64> = answers.iter().map(verified_counter).collect();
    assert!(counters.is_sorted_by(|earlier, later| earlier < later), "{counters:?}");
}

#[test]
fn the_signing_key_halts_the_survivor_of_frozen_nodes() {
    let mesh = three_nodes();
    mesh.nodes()[..2].iter().for_each(|node| signal(node.pid().unwrap(), Signal::STOP));
    eventually("the survivor gives up its links, and halts", || {
        let halt = mesh.operator("recover halt --json --timeout 1");
        assert_eq!(halt.code, Some(3), "the frozen nodes could resume");
        (halt.json()["seats"][2]["halted"] == true).then_some(())
    });
}

#[test]
fn the_signing_key_halts_survivors_but_not_a_cell_that_serves() {
    let mesh = three_nodes();
    let load = load(&mesh);
    mesh.operator("recover halt").fails(2, "only the roots can halt it");
    load.progress(20);
    mesh.nodes()[..2].iter().for_each(|node| node.kill());
    let written = load.kill();

    let halt = mesh.operator("recover halt --json").fails(3, "seats [0, 1] may be parked");
    assert_eq!(halt.json()["seats"][2]["halted"], true);
    let plan = mesh.plan().ok().json();
    let logs = plan["logs"].as_array().unwrap();
    assert!(logs.iter().any(|log| log["on_seat"] == 2 && log["halted"] == true), "{plan:#}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// A program whose calls soon give up. On a crowded machine, so may its first boots.
fn launch_impatient(mesh: &Local) -> Program {
    eventually("it boots", || {
        Some(mesh.launch("first", "kv", "4")).filter(|kv| kv.boot["ok"] == true)
    })
}

#[track_caller]
fn assert_no_call_blames_the_majority(program: &mut Program) {
    let answers = [(); 2].map(|()| {
        program.send(&json!({"op": "get", "key": "key"}));
        program.receive().unwrap_or_default()
    });
    let blames_it = |it: &Value| it["message"].as_str().is_some_and(|it| it.contains("majority"));
    assert!(!answers.iter().all(blames_it), "it has not learnt of the recovery: {answers:?}");
}

#[test]
fn a_running_program_learns_of_a_recovery_under_an_older_key() {
    let mesh = three_nodes();
    sign_with_a_newer_key(&mesh);
    let mut running = launch_impatient(&mesh);
    mesh.recover();
    assert_no_call_blames_the_majority(&mut running);
}

#[test]
fn an_owner_that_has_been_idle_since_its_move_learns_that_it_needs_a_new_manifest() {
    let mesh = Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0); 2];
        options.recovery = RecoveryRule::WithNewManifests;
    });
    mesh.sign_into("first", "kv", "");
    mesh.move_away("kv");
    mesh.sign_into("first", "kv", "");
    let mut idle = launch_impatient(&mesh);
    mesh.operator("order move --volume kv --to main").ok();
    mesh.recover();
    assert_no_call_blames_the_majority(&mut idle);
}

#[test]
fn an_idle_owner_carries_on_when_the_cell_that_it_has_left_is_recovered() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    mesh.sign_into("first", "kv", "");
    let mut idle = mesh.launch("first", "kv", "60").booted();
    mesh.move_away("kv");
    mesh.recover();
    assert_eq!(idle.get("key"), None);
}

#[test]
fn a_program_that_missed_its_move_exits_once_the_old_cell_is_given_up() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let (_agent, agent) = start_relay(&mut mesh.command(&["agent", "--listen", "127.0.0.1:0"]));
    point_programs_at(&mesh, &agent);
    mesh.sign_into("first", "kv", "");
    let mut idle = mesh.launch("first", "kv", "60").booted();
    idle.put("key", "value");
    mesh.move_away("kv");
    mesh.sign_into("second", "kv", "");
    mesh.nodes().iter().for_each(|node| node.kill());
    mesh.operator("cell give-up --cell main --lost --yes").ok();

    let answer = idle.call(json!({"op": "get", "key": "key"}));
    assert!(answer["message"].as_str().unwrap().contains("no longer leads to it"), "{answer}");
    assert_eq!(idle.finish(), Some(3));
    assert_eq!(mesh.launch("second", "kv", "60").booted().get("key").unwrap(), "value");
}

#[test]
fn a_recovery_takes_no_new_zone_beyond_ascii() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    let zone = format!("zone = {:?}", mesh.nodes()[0].zone);
    edit_config(&mesh, |text| text.replacen(&zone, "zone = \"Zürich\"", 1));
    let plan = mesh.operator("recover --cell=main plan --json");
    assert!(!plan.stdout.contains("Zürich"), "the plan has that zone");
    plan.fails(2, "ASCII");
}

#[test]
fn but_it_keeps_one_that_the_cell_has() {
    let zones = ["Zürich", "Bern", "Basel"].map(String::from).into();
    let mesh = Local::start(|options| options.cells = vec![CellPlan { voters: 3, zones }]);
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.plan().ok();
}
