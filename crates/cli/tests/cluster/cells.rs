//! Two cells behind one agent and its gateways: they fail alone, and volumes move between them.

use crate::middleman::Middleman;
use crate::support::TIMEOUT;
use crate::support::{
    BINARY, Load, Local, Outcome, Program, Signal, Written, run, signal, tallyguard,
};
use serde_json::Value;
use std::process::Command;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_ops::files::keys;
use tallyguard_ops::manifests::{self, Hints, Release};
use tallyguard_ops::records::register::Register;
use tallyguard_protocol::admin::AdminRequest;

struct TwoCells {
    mesh: Local,
    names: [String; 2],
}

impl TwoCells {
    fn start() -> Self {
        let mesh = Local::start(|options| {
            options.cells = vec![CellPlan::new(3, 0); 2];
            options.gateways = 2;
        });
        let names = [0, 1].map(|cell| mesh.local.dir().cells()[cell].name.to_string());
        Self { mesh, names }
    }

    fn operator(&self, words: &str) -> Command {
        self.mesh.command(&words.split(' ').collect::<Vec<_>>())
    }

    /// Signs `kv` for these volumes, and lists them for [`Self::move_all`]. With `--cell`, they are new.
    fn sign(&self, volumes: &[&str], flags: &[&str]) {
        std::fs::write(self.mesh.scratch("volumes.txt"), volumes.join("\n")).unwrap();
        let mut sign = self.operator(
            "manifest program --name kv --security-version 1 --volumes volumes.txt --out manifests",
        );
        let new = flags.iter().any(|flag| flag.starts_with("--cell"));
        run(sign
            .args(flags)
            .args(new.then_some("--new"))
            .args(["--image", BINARY, "--", "enclave", "kv"]))
        .ok();
    }

    /// Signs `kv` as a lone cell's operator may, with no `--new`, so that only a boot creates each record.
    fn sign_ahead(&self, volumes: &[&str], cell: &str, key: &str) {
        std::fs::write(self.mesh.scratch("volumes.txt"), volumes.join("\n")).unwrap();
        let dir = self.mesh.local.dir();
        let signer = keys::load_signer(&dir.authority, &self.mesh.scratch(key)).unwrap();
        let release = Release {
            program: "kv".into(),
            image: manifests::measure(BINARY.as_ref()).unwrap(),
            args: vec!["enclave".into(), "kv".into()],
            files: Vec::new(),
            security_version: 1,
        };
        let hints = Hints { cell: Some(cell), ..Hints::creating_unlisted(TIMEOUT) };
        let volumes = Vec::from_iter(volumes.iter().map(|it| it.to_string()));
        let keep = |signed: &[_]| manifests::write_all(&self.mesh.scratch("manifests"), signed);
        manifests::sign_programs(dir, &signer, &release, &volumes, hints, keep).unwrap();
    }

    fn move_all(&self, to: usize) -> Command {
        self.operator(&format!("order move --volumes volumes.txt --to {}", self.names[to]))
    }

    fn kv_on(&self, volume: &str, disk: &str, timeout_s: u32) -> Command {
        self.operator(&format!(
            "run kv --manifest manifests/{volume}.manifest --disk {disk} --timeout {timeout_s}"
        ))
    }

    fn kv(&self, volume: &str) -> Command {
        self.kv_on(volume, volume, 60)
    }

    fn load(&self, volumes: &[&str]) -> Load {
        Load::start(volumes.iter().map(|volume| self.kv(volume)))
    }

    fn assert_kept(&self, volumes: &[&str], written: &[Written]) {
        for (volume, written) in volumes.iter().zip(written) {
            written.survives_in(Program::start(&mut self.kv(volume)));
        }
    }

    #[track_caller]
    fn assert_live(&self, volume: &str, cell: usize) {
        let said = run(&mut self.operator(&format!("volume inspect {volume}"))).ok().stdout;
        assert!(said.contains(&format!("is live in cell {}", self.names[cell])), "{said}");
    }

    fn nodes(&self, cell: usize) -> impl Iterator<Item = &LocalNode> {
        self.mesh.local.nodes().iter().filter(move |node| node.cell == cell)
    }

    fn signal(&self, cell: usize, what: Signal) {
        self.nodes(cell).for_each(|node| signal(node.pid().unwrap(), what));
    }

    /// While `work` runs, the config has addresses that serve the operator, and never take a volume.
    fn with_wrong_addresses(&self, work: impl FnOnce()) {
        let _middleman = Middleman::intercepting(&self.mesh, |_, node, request| match request {
            AdminRequest::Import(_) => None,
            _ => ask(node, request, TIMEOUT).ok(),
        });
        work();
    }

    /// Makes `trial.key`, which reaches only the volumes whose names start with `trial-`.
    fn limit_a_key(&self) {
        self.limit_a_key_to("trial");
    }

    fn limit_a_key_to(&self, name: &str) {
        let limits = format!("--volume-prefix {name}- --order move,retire");
        run(&mut self.operator(&format!("signer new {name}.key --serial 1 {limits}"))).ok();
        for holder in 1..=2 {
            let key = self.mesh.local.keys().dir.join(format!("root-{holder}.key"));
            let delegation = self.mesh.scratch(&format!("{name}.key.delegation"));
            run(tallyguard().args(["root", "sign", "--yes", "--key"]).arg(key).arg(delegation))
                .ok();
        }
    }

    fn of_cells(&self, field: &str) -> [Value; 2] {
        let status = self.mesh.status();
        [0, 1].map(|cell| status["cells"][cell].pointer(field).cloned().unwrap_or_default())
    }
}

#[test]
fn signing_spreads_new_volumes_over_the_cells() {
    let (cells, volumes) = (TwoCells::start(), ["a", "b", "c", "d"]);
    cells.sign(&volumes, &["--new"]);
    cells.load(&volumes).stop_unharmed();
    assert_eq!(cells.of_cells("/view/volumes"), [2, 2]);
}

#[test]
fn an_old_copy_of_the_register_does_not_give_a_name_a_second_volume() {
    let cells = TwoCells::start();
    let register = cells.mesh.dir.join("volumes.json");
    let old_copy = std::fs::read(&register).unwrap();
    cells.sign(&["a"], &["--cell", &cells.names[1]]);
    let release = "manifest program --name kv --security-version 2 --volume a --out next";
    run(cells.operator(release).args(["--image", BINARY])).ok();
    std::fs::write(&register, old_copy).unwrap();
    std::fs::remove_dir_all(cells.mesh.dir.join("volumes")).unwrap();
    run(cells.operator(release).args(["--image", BINARY])).fails(2, "does not list the volume");
}

#[test]
fn a_frozen_or_dead_cell_leaves_the_other_serving() {
    let cells = TwoCells::start();
    cells.sign(&["lucky", "late"], &["--cell", &cells.names[0]]);
    cells.sign(&["unlucky", "too-late"], &["--cell", &cells.names[1]]);
    let (lucky, unlucky) = (cells.load(&["lucky"]), cells.load(&["unlucky"]));

    cells.signal(1, Signal::STOP);
    lucky.progress(100);
    assert_eq!(cells.of_cells("/open"), [true, false]);
    cells.signal(1, Signal::CONT);
    unlucky.progress(100);

    cells.nodes(1).for_each(LocalNode::kill);
    Program::start(&mut cells.kv_on("too-late", "too-late", 1)).refused("unavailable", 3);
    Program::start(&mut cells.kv("late")).booted().put("key", "value");
    cells.assert_kept(&["lucky"], &lucky.stop_unharmed());
    let [unlucky] = &unlucky.kill()[..] else { unreachable!() };
    assert_eq!(unlucky.failure, Some(Value::Null), "it waited, and saw no error");
}

#[test]
fn running_programs_follow_their_volumes_singly_and_in_bulk() {
    let (cells, busy) = (TwoCells::start(), ["0", "600", "1199"]);
    let all: Vec<String> = (0..1200).map(|number| number.to_string()).collect();
    cells.sign(&all.iter().map(String::as_str).collect::<Vec<_>>(), &["--cell", &cells.names[0]]);
    let load = cells.load(&busy);

    run(&mut cells.operator(&format!("order move --volume 600 --to {}", cells.names[1]))).ok();
    cells.assert_live("600", 1);
    cells.assert_live("0", 0);
    for to in [1, 0, 1] {
        load.progress(20);
        run(&mut cells.move_all(to)).ok();
        busy.iter().for_each(|volume| cells.assert_live(volume, to));
    }

    // Once they have followed, they need nothing more from the old cell.
    load.progress(20);
    cells.signal(0, Signal::STOP);
    let written = load.stop_unharmed();
    cells.signal(0, Signal::CONT);
    cells.assert_kept(&busy, &written);
}

#[test]
fn a_manifest_that_pins_the_old_cell_never_starts_the_volume_afresh() {
    let cells = TwoCells::start();
    cells.sign(&["mover"], &["--cell", &cells.names[0]]);
    let load = cells.load(&["mover"]);
    let on_an_empty_disk =
        |timeout_s| Program::start(&mut cells.kv_on("mover", "empty", timeout_s));

    // With the new cell frozen, the volume stays in transit, through a change of leader too.
    cells.signal(1, Signal::STOP);
    let first = cells.mesh.force_move(0, &format!("--volume mover --to {}", cells.names[1]));
    first.fails(3, "not yet confirmed 1 volumes");
    run(cells.move_all(1).args(["--timeout", "3"])).fails(3, "not yet confirmed 1 volumes");
    on_an_empty_disk(1).refused("unavailable", 3);
    signal(cells.mesh.node_pid(cells.mesh.leader()), Signal::KILL);
    cells.signal(1, Signal::CONT);

    run(&mut cells.move_all(1)).ok();
    cells.assert_live("mover", 1);
    on_an_empty_disk(60).refused("missing", 5);
    cells.assert_kept(&["mover"], &load.stop_unharmed());
}

#[test]
fn a_move_is_refused_until_the_new_cell_has_the_old_ones_floors() {
    let (cells, floor) = (TwoCells::start(), "order program-floor kv 2 --yes");
    cells.sign(&["mover"], &["--cell", &cells.names[0]]);
    let release = "manifest program --name kv --security-version 2 --volume mover --out next";
    run(cells.operator(release).args(["--image", BINARY])).ok();
    run(cells.operator(floor).args(["--cell", &cells.names[0]])).ok();

    run(&mut cells.move_all(1)).fails(2, "order program-floor \"kv\" 2 --cell");
    let next = run(&mut cells.operator(&format!("order next --cell {}", cells.names[0]))).ok();
    run(cells.move_all(1).args(["--sequence", next.stdout.trim(), "--out", "move.order"])).ok();
    run(&mut cells.operator("order submit move.order")).fails(2, "has lower floors");

    run(cells.operator(floor).args(["--cell", &cells.names[1]])).ok();
    run(&mut cells.move_all(1)).ok();
    cells.sign(&["mover"], &[]);
    Program::start(&mut cells.kv("mover")).refused("version_too_low", 5);
}

#[test]
fn repeating_a_move_corrects_its_addresses() {
    let cells = TwoCells::start();
    cells.sign(&["mover"], &["--cell", &cells.names[0]]);
    let load = cells.load(&["mover"]);
    cells.with_wrong_addresses(|| {
        run(cells.move_all(1).args(["--timeout", "3"])).fails(3, "not yet confirmed 1 volumes");
    });

    run(&mut cells.move_all(1)).ok();
    cells.assert_live("mover", 1);
    load.progress(20);
    cells.assert_kept(&["mover"], &load.stop_unharmed());

    let [from, to] = &cells.names;
    let resend = format!("order resend --delivered --volume mover --cell {from} --to {to}");
    run(&mut cells.operator(&resend)).fails(2, "add --yes");
    run(cells.operator(&resend).arg("--yes")).ok();
    Program::start(&mut cells.kv_on("mover", "empty", 60)).refused("missing", 5);
    Program::start(&mut cells.kv("mover")).booted();
}

#[test]
fn a_restore_is_refused_by_a_cell_that_did_not_send_the_volume_there() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    let [a, b, c] = [0, 1, 2].map(|cell| mesh.local.dir().cells()[cell].name.to_string());
    let operator = |words: &str| run(&mut mesh.command(&words.split(' ').collect::<Vec<_>>()));
    let sign = "manifest program --name kv --security-version 1 --volume v --out manifests --new";
    operator(&format!("{sign} --cell {a} --image {BINARY}")).ok();
    operator(&format!("order move --volume v --to {b}")).ok();
    let restore = "order resend --delivered --yes --volume v";
    for (from, to) in [(&a, &c), (&c, &b), (&b, &c)] {
        operator(&format!("{restore} --cell {from} --to {to}")).fails(2, "did not send");
    }
    operator(&format!("{restore} --cell {a} --to {b}")).ok();
}

/// Had the second cell lost both moves, the volume would be live there again, at its old counter.
#[test]
fn a_restore_is_refused_for_a_volume_that_has_gone_on_to_a_third_cell() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    let [a, b, c] = [0, 1, 2].map(|cell| mesh.local.dir().cells()[cell].name.to_string());
    let operator = |words: &str| run(&mut mesh.command(&words.split(' ').collect::<Vec<_>>()));
    let sign = "manifest program --name kv --security-version 1 --volume v --out manifests --new";
    operator(&format!("{sign} --cell {a} --image {BINARY}")).ok();
    let move_to = |to| drop(operator(&format!("order move --volume v --to {to}")).ok());
    let restore = |from, to| {
        operator(&format!("order resend --delivered --yes --volume v --cell {from} --to {to}"))
    };
    [&b, &c].into_iter().for_each(move_to);
    restore(&a, &b).fails(2, "has been in cell");
    restore(&b, &c).ok();
    move_to(&b);
    restore(&a, &b).fails(2, "has been in cell");
    restore(&c, &b).ok();
    move_to(&c);
    operator("order retire --volume v --yes").ok();
    restore(&a, &b).fails(2, "has been in cell");
}

/// Three cells with the volume `v` in the first, and a copy of the directory, `other`.
fn with_another_directory() -> (Local, [String; 3]) {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    let names = [0, 1, 2].map(|cell| mesh.local.dir().cells()[cell].name.to_string());
    let sign = "manifest program --name kv --security-version 1 --volume v --out manifests --new";
    in_directory(&mesh, "mesh", &format!("{sign} --cell {} --image {BINARY}", names[0])).ok();
    mesh.copy_to("other");
    (mesh, names)
}

fn in_directory(mesh: &Local, dir: &str, words: &str) -> Outcome {
    run(tallyguard().args(words.split(' ')).args(["--mesh", dir]).current_dir(mesh.scratch("")))
}

#[test]
fn an_order_for_a_volume_that_has_left_corrects_the_register() {
    for order in ["move --to LAST", "retire --yes", "set-program kv-next --yes"] {
        let (mesh, [_, next, last]) = with_another_directory();
        for to in [&next, &last] {
            in_directory(&mesh, "other", &format!("order move --volume v --to {to}")).ok();
        }
        let order = format!("order {} --volume v", order.replace("LAST", &last));
        in_directory(&mesh, "mesh", &order).fails(1, "run this again");
        in_directory(&mesh, "mesh", &order).ok();
    }
}

#[test]
fn an_offline_directory_learns_of_its_move_from_a_merge() {
    let (mesh, [from, to, _]) = with_another_directory();
    let dir = tallyguard_ops::MeshDir::open(&mesh.dir).unwrap();
    let (signer, timeout) = (dir.signer(None).unwrap(), crate::support::TIMEOUT);
    tallyguard_ops::volumes::tagging::tag_local_mesh(&dir, &signer, timeout).unwrap();
    assert_a_merge_brings_an_offline_move(mesh, &from, &to);
}

#[test]
fn an_untagged_offline_directory_learns_of_a_second_move() {
    let (mesh, [_, from, to]) = with_another_directory();
    in_directory(&mesh, "mesh", &format!("order move --volume v --to {from}")).ok();
    in_directory(&mesh, "other", "config merge mesh --trust --yes").ok();
    assert_a_merge_brings_an_offline_move(mesh, &from, &to);
}

#[test]
fn an_untagged_offline_directory_learns_of_a_first_move() {
    let (mesh, [from, to, _]) = with_another_directory();
    assert_a_merge_brings_an_offline_move(mesh, &from, &to);
}

fn assert_a_merge_brings_an_offline_move(mesh: Local, from: &str, to: &str) {
    let next = in_directory(&mesh, "mesh", &format!("order next --cell {from}")).ok().stdout;
    let offline = format!("--yes --sequence {} --out move.order", next.trim());
    in_directory(&mesh, "other", &format!("order move --volume v --to {to} {offline}")).ok();
    in_directory(&mesh, "mesh", "order submit move.order").ok();
    in_directory(&mesh, "other", "config merge mesh --trust --yes").ok();
    let keeper = |dir: &str| {
        let mut register = Register::read(&mesh.scratch(dir)).unwrap();
        register.get("v").unwrap().unwrap().home.kept_by
    };
    assert_eq!(keeper("other"), keeper("mesh"), "the offline directory signs for the old cell");
}

#[test]
fn a_retired_volume_that_a_move_names_is_destroyed_in_both_cells() {
    let cells = TwoCells::start();
    cells.sign(&["gone"], &["--cell", &cells.names[0]]);
    Program::start(&mut cells.kv("gone")).booted().put("key", "value");
    run(&mut cells.operator("order retire --volume gone --yes")).ok();
    run(&mut cells.move_all(1)).ok();
    Program::start(&mut cells.kv("gone")).refused("destroyed", 5);
    cells.sign(&["gone"], &[]);
    Program::start(&mut cells.kv("gone")).refused("destroyed", 5);
}

#[test]
fn a_stuck_move_fails_no_other_and_is_cleared_without_its_name() {
    let cells = TwoCells::start();
    cells.sign(&["stuck", "ledger"], &["--cell", &cells.names[0]]);
    let [from, to] = &cells.names;
    cells.with_wrong_addresses(|| {
        let stuck = format!("order move --volume stuck --to {to} --timeout 3");
        run(&mut cells.operator(&stuck)).fails(3, "not yet confirmed 1 volumes");
    });
    run(&mut cells.operator(&format!("order move --volume ledger --to {to}"))).ok();
    assert_eq!(cells.of_cells("/view/volumes"), [2, 1]);

    run(&mut cells.operator(&format!("order resend-all --cell {from}"))).ok();
    cells.assert_live("stuck", 1);
}

#[test]
fn a_move_to_a_cell_that_was_given_up_keeps_no_other_from_being_sent_again() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    let cells = TwoCells { mesh, names: ["main", "cell1"].map(String::from) };
    cells.sign(&["stuck", "lost"], &["--cell=main"]);
    cells.with_wrong_addresses(|| {
        cells.mesh.force_move(0, "--volume stuck --to cell1").fails(3, "");
        std::fs::remove_file(cells.mesh.scratch("move.json")).unwrap();
        cells.mesh.force_move(0, "--volume lost --to cell2").fails(3, "");
    });
    cells.nodes(2).for_each(|node| node.kill());
    let gone = cells.mesh.local.dir().cells().remove(2);
    let lineage = gone.rules().unwrap().lineage();
    std::fs::remove_file(gone.charter_path()).unwrap();
    std::fs::write(cells.mesh.dir.join(format!("gone-{lineage:.16}")), "").unwrap();

    let said = run(&mut cells.operator("order resend-all --cell main")).ok().stderr;
    assert!(
        said.contains("1 volumes were on their way to a cell that has been given up"),
        "{said}"
    );
    cells.assert_live("stuck", 1);
}

#[test]
fn a_volume_in_a_stuck_move_is_not_called_unknown() {
    let cells = TwoCells::start();
    cells.sign(&["stuck"], &["--cell", &cells.names[0]]);
    Program::start(&mut cells.kv("stuck")).booted().put("key", "value");
    cells.with_wrong_addresses(|| {
        run(cells.move_all(1).args(["--timeout", "3"])).fails(3, "not yet confirmed 1 volumes");
    });
    run(&mut cells.operator("volume inspect stuck")).fails(3, "is in transit from cell");
}

#[test]
fn a_move_succeeds_only_if_the_volume_is_then_in_that_cell() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 3]);
    let names = [1, 2].map(|cell| mesh.local.dir().cells()[cell].name.to_string());
    let cells = TwoCells { mesh, names };
    cells.sign(&["mover"], &["--cell", "main"]);
    for copy in ["laptop", "offline"] {
        cells.mesh.copy_to(copy);
    }
    let in_copy = |copy: &str, words: &str| {
        let mut command = tallyguard();
        run(command
            .args(words.split(' '))
            .args(["--mesh", copy])
            .current_dir(cells.mesh.scratch("")))
    };
    for to in [0, 1] {
        run(&mut cells.move_all(to)).ok();
    }
    let order = format!("order move --volume mover --to {}", cells.names[0]);
    in_copy("offline", &format!("{order} --sequence 2 --out move.order")).ok();
    in_copy("offline", "order submit move.order").fails(1, "does not hold it");
    in_copy("laptop", &order).fails(1, "does not hold it");
    cells.assert_live("mover", 1);
}

#[test]
fn a_move_that_only_repeats_an_old_one_fails_and_leaves_the_register_right() {
    let cells = TwoCells::start();
    cells.sign(&["mover"], &["--cell", &cells.names[0]]);
    run(cells.move_all(1).args(["--sequence=1", "--out=move.order"])).ok();
    run(&mut cells.operator("order submit move.order")).ok();
    run(&mut cells.move_all(0)).ok();
    run(&mut cells.operator("order submit move.order")).fails(1, "does not hold it");

    // It is bound for a cell that it has left before, and cannot be called back.
    cells.with_wrong_addresses(|| {
        run(cells.move_all(1).args(["--timeout", "3"])).fails(3, "not yet confirmed 1 volumes");
    });
    run(&mut cells.operator("volume inspect mover")).fails(3, "is in transit from cell main");
    run(&mut cells.move_all(0)).fails(1, "does not hold it");
    run(&mut cells.move_all(1)).ok();
    run(&mut cells.operator("order retire --volume mover --yes")).ok();
}

#[test]
fn a_move_asks_before_it_takes_a_program_to_a_cell_that_shuts_it_out() {
    let (cells, volumes) = (TwoCells::start(), ["runs"]);
    let order = |words: &str| {
        run(&mut cells.operator(&format!("order {words} --yes --cell {}", cells.names[1]))).ok();
    };
    cells.sign(&volumes, &["--cell", &cells.names[0]]);
    let load = cells.load(&volumes);
    load.progress(1);
    let release = "manifest program --name kv --security-version 2 --volume runs --out next";
    run(cells.operator(release).args(["--image", BINARY])).ok();
    run(cells.move_all(1).args(["--sequence=1", "--out=move.order"])).ok();
    for floor in ["program-floor kv 2", "signer-floor 1", "revoke-machine host"] {
        order(floor);
        let kind = floor.split(' ').next().unwrap();
        run(&mut cells.move_all(1)).fails(2, kind).fails(2, "add --yes");
        run(&mut cells.operator("order submit move.order")).fails(2, kind);
    }
    cells.assert_kept(&volumes, &load.stop_unharmed());

    cells.sign(&["idle"], &["--cell", &cells.names[0]]);
    run(cells.move_all(1).arg("--yes")).ok();
}

#[test]
fn a_limited_key_leaves_the_last_records_to_other_keys() {
    let (cells, trial_key) = (TwoCells::start(), ["--signing-key", "trial.key"]);
    let [first, second] = &cells.names;
    cells.limit_a_key();
    let limit_to = |limit: u8| {
        run(&mut cells.operator(&format!("order volume-limit {limit} --cell {first}"))).ok();
    };
    limit_to(3);
    cells.sign_ahead(&["trial-1", "trial-2", "trial-3"], first, "trial.key");
    run(cells.operator("order retire --volumes volumes.txt --yes").args(trial_key))
        .fails(1, "share");
    limit_to(5);
    for volume in ["trial-1", "trial-2"] {
        Program::start(&mut cells.kv(volume)).booted().put("key", "value");
    }
    Program::start(&mut cells.kv("trial-3")).refused("cell_full", 5);
    limit_to(3);
    Program::start(&mut cells.kv("trial-3")).refused("cell_full", 5);
    assert_eq!(Program::start(&mut cells.kv("trial-1")).booted().get("key").unwrap(), "value");

    cells.sign(&["trial-4"], &["--cell", second]);
    run(cells.move_all(0).args(trial_key)).fails(2, "nothing was moved");
    cells.sign(&["ledger"], &["--cell", first]);
    Program::start(&mut cells.kv("ledger")).booted().put("key", "value");
}

#[test]
fn one_limited_keys_boots_leave_records_for_another() {
    let cells = TwoCells::start();
    let cell = &cells.names[0];
    ["trial", "paid"].into_iter().for_each(|name| cells.limit_a_key_to(name));
    run(&mut cells.operator(&format!("order volume-limit 32 --cell {cell}"))).ok();
    let boots = |volume: &str, key| {
        cells.sign_ahead(&[volume], cell, key);
        Program::start(&mut cells.kv(volume)).boot["error"] != "cell_full"
    };
    assert!((0..33).any(|number| !boots(&format!("trial-{number}"), "trial.key")));
    assert!(boots("paid-1", "paid.key"), "a key that has made no volume is crowded out");
}

#[test]
fn a_revocation_does_not_succeed_without_a_cell_whose_charter_arrives_meanwhile() {
    let two = TwoCells::start();
    let [first, second] = [0, 1].map(|cell| two.mesh.local.dir().cells().remove(cell));
    let (charter, aside) = (second.charter_path(), two.mesh.scratch("charter"));
    let machine = two.mesh.scratch("machine.secrets");
    let mut enrol = two.operator("machine enrol leaked");
    run(enrol
        .arg("--platform-root")
        .arg(two.mesh.dir.join("throwaway/platform-root.key"))
        .arg("--out")
        .arg(machine))
    .ok();
    let pids = [0, 1, 2].map(|node| two.mesh.node_pid(node));
    std::fs::rename(&charter, &aside).unwrap();
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));

    let mut revoke = two.operator("order revoke-machine leaked --yes");
    let revoking = std::thread::spawn(move || run(&mut revoke));
    let pending = first.charter_path().with_file_name("floors");
    crate::support::eventually("the order is pending", || {
        let has_files = std::fs::read_dir(&pending).is_ok_and(|mut it| it.next().is_some());
        (has_files || revoking.is_finished()).then_some(())
    });
    std::fs::rename(&aside, &charter).unwrap();
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let outcome = revoking.join().unwrap();
    assert_eq!(outcome.code, Some(3), "{outcome:?}");
    assert!(outcome.stderr.contains("got its charter meanwhile"), "{outcome:?}");
}
