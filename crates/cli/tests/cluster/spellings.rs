//! No name gets a twin that only reads the same, and names that are in use keep their bytes.

use crate::support::{BINARY, Local, Outcome, Program, TIMEOUT, run};
use std::fs;
use tallyguard_dev::CellPlan;
use tallyguard_mesh::LEVEL;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::manifests::{self, Release};
use tallyguard_ops::orders;
use tallyguard_ops::records::register::{Home, Register, RegisterEntry};
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused};

const COMPOSED: &str = "Z\u{fc}rich";
const DECOMPOSED: &str = "Zu\u{308}rich";

fn one_cell() -> Local {
    Local::start(|options| {
        let zones = [COMPOSED, "Bern", "Basel"].map(String::from).into();
        options.cells = vec![CellPlan { voters: 3, zones }];
    })
}

fn operator(mesh: &Local, words: &str) -> Outcome {
    run(&mut mesh.command(&words.split(' ').collect::<Vec<_>>()))
}

fn sign(mesh: &Local, program: &str, flags: &str) -> Outcome {
    let words = format!("manifest program --name {program} --security-version 1 --out out {flags}");
    let mut sign = mesh.command(&words.split(' ').collect::<Vec<_>>());
    run(sign.args(["--image", BINARY, "--", "enclave", "kv"]))
}

fn launch(mesh: &Local, volume: &str) -> Program {
    let mut kv = mesh.command(&["run", "kv", "--timeout", "60", "--disk", "disk"]);
    Program::start(kv.arg("--manifest").arg(manifests::path_in(&mesh.scratch("out"), volume)))
        .booted()
}

#[test]
fn a_second_spelling_of_a_volume_a_program_or_a_prefix_is_refused() {
    let mesh = one_cell();
    sign(&mesh, "caf\u{e9}", &format!("--volume {COMPOSED} --volume ledger")).ok();
    let register = fs::read(mesh.dir.join("volumes.json")).unwrap();
    for (twin, why) in [
        (DECOMPOSED, "composed form"),
        ("l\u{435}dger", "looks like"),
        ("led\u{200d}ger", "looks like"),
        ("\u{ff4c}edger", "looks like"),
    ] {
        for flags in ["", " --new"] {
            sign(&mesh, "caf\u{e9}", &format!("--volume {twin}{flags}")).fails(2, why);
        }
        operator(&mesh, &format!("run kv --disk disk --volume {twin}")).fails(2, why);
        operator(&mesh, &format!("signer new key --serial 1 --volume-prefix {twin}")).fails(2, why);
    }
    for (twin, why) in [("cafe\u{301}", "composed form"), ("\u{441}af\u{e9}", "looks like")] {
        sign(&mesh, twin, "--volume other").fails(2, why);
        operator(&mesh, &format!("order set-program {twin} --volume ledger --yes")).fails(2, why);
        let limits = format!("--volume-prefix l --program {twin}");
        operator(&mesh, &format!("signer new key --serial 1 {limits}")).fails(2, why);
    }
    assert_eq!(fs::read(mesh.dir.join("volumes.json")).unwrap(), register);
    operator(&mesh, &format!("machine enrol {COMPOSED} --platform-root x --out y"))
        .fails(2, "ASCII");
}

#[test]
fn a_volume_that_was_created_in_another_form_keeps_its_name_and_gets_no_twin() {
    let mesh = one_cell();
    // As release 0.4 signed it, in another copy of the directory.
    let (charter, image) =
        (&mesh.local.charters()[0], manifests::measure(BINARY.as_ref()).unwrap());
    let args = vec!["enclave".into(), "kv".into()];
    let release = Release { program: "kv".into(), image, args, files: vec![], security_version: 1 };
    let manifest = release.manifest(DECOMPOSED, charter.body.rules.origin(), charter.reference());
    fs::create_dir(mesh.scratch("out")).unwrap();
    let path = manifests::path_in(&mesh.scratch("out"), DECOMPOSED);
    mesh.local.signer().sign(manifest).create(&path).unwrap();
    launch(&mesh, DECOMPOSED).put("attempts", "0");

    for _before_and_after_the_register_has_it in 0..2 {
        sign(&mesh, "kv", &format!("--volume {COMPOSED}")).fails(2, "looks like");
        sign(&mesh, "kv", &format!("--volume {DECOMPOSED} --cell main")).ok();
    }
    sign(&mesh, "kv", &format!("--volume {DECOMPOSED}")).ok();
    assert_eq!(launch(&mesh, DECOMPOSED).get("attempts").unwrap(), "0");
    operator(&mesh, "signer new key --serial 1 --volume-prefix Z\u{fc}").fails(2, "looks like");
    operator(&mesh, "signer new key --serial 1 --volume-prefix Zu\u{308}").ok();

    // Twins that exist already are both still signed.
    let lineage = charter.body.rules.lineage();
    let entry = RegisterEntry::new(Home { born_in: lineage, kept_by: lineage });
    Register::update(&mesh.dir, |register| register.set(COMPOSED, entry)).unwrap();
    sign(&mesh, "kv", &format!("--volume {DECOMPOSED} --volume {COMPOSED}")).ok();
}

#[test]
fn no_seat_is_given_a_second_spelling_of_a_zone() {
    let mesh = one_cell();
    let path = mesh.dir.join("tallyguard.toml");
    let config = fs::read_to_string(&path).unwrap();
    let seat = |id: u8, machine: &str, zone: &str| {
        format!(
            "\n[[cell.seat]]\nid = {id}\nmachine = '{machine}'\nzone = '{zone}'\n\
             client = '127.0.0.1:{id}'\npeer = '127.0.0.1:1{id}'\n"
        )
    };
    for twin in [DECOMPOSED, "z\u{fc}rich", "\u{412}ern", "\u{ff22}asel"] {
        fs::write(&path, config.clone() + &seat(9, "host", twin)).unwrap();
        operator(&mesh, "config check").fails(2, "look alike");
        operator(&mesh, "order add-seat 9").fails(2, "look alike");
        // The nodes of a cell that has twins already must go on reading their config.
        operator(&mesh, "order next").ok();
    }
    // Only the cell has the first spelling.
    let respelled = config.replace(COMPOSED, DECOMPOSED);
    fs::write(&path, respelled + &seat(9, "host", DECOMPOSED)).unwrap();
    operator(&mesh, "order add-seat 9").fails(2, "look alike");

    let seats =
        [seat(1, "main-0", COMPOSED), seat(2, "main-1", DECOMPOSED), seat(3, "host", "Bern")];
    fs::write(&path, format!("{config}\n[[cell]]\nname = 'next'\n{}", seats.concat())).unwrap();
    operator(&mesh, "cell define --cell next --voters 3").fails(2, "look alike");
}

#[test]
fn a_stray_line_end_or_space_makes_no_twin() {
    let mesh = one_cell();
    let sign_one = |name: &str| {
        let words = "manifest program --name kv --security-version 1 --out out";
        let mut sign = mesh.command(&words.split(' ').collect::<Vec<_>>());
        run(sign.args(["--volume", name, "--image", BINARY, "--", "enclave", "kv"]))
    };
    for twin in [
        "logins\r",
        "logins\n",
        "log\tins",
        "logins ",
        " logins",
        "\u{feff}logins",
        "logins\u{2800}",
    ] {
        sign_one(twin).fails(2, "looks like");
        run(&mut mesh.command(&["volume", "name", twin])).fails(2, "looks like");
    }
    sign(&mesh, "kv\r", "--volume logins").fails(2, "looks like");

    // An earlier release took such a name. It is still signed, and its clean form is not.
    let lineage = mesh.local.charters()[0].body.rules.lineage();
    let entry = RegisterEntry::new(Home { born_in: lineage, kept_by: lineage });
    Register::update(&mesh.dir, |register| register.set("logins\r", entry)).unwrap();
    sign_one("logins\r").ok();
    sign_one("logins").fails(2, "looks like");
}

fn create_unregistered(mesh: &Local, name: &str) {
    mesh.copy_to("unaware");
    sign(mesh, "kv", &format!("--volume {name}")).ok();
    launch(mesh, name).put("attempts", "0");
    fs::remove_dir_all(mesh.dir.join("volumes")).unwrap();
    fs::copy(mesh.scratch("unaware/volumes.json"), mesh.dir.join("volumes.json")).unwrap();
}

#[test]
fn a_directory_that_lacks_a_name_gives_it_no_twin() {
    let mesh = one_cell();
    create_unregistered(&mesh, "cape");
    for twin in ["c\u{430}pe", "\u{ff43}ape", "ca\u{200d}pe", "\u{441}\u{430}\u{440}\u{435}"] {
        sign(&mesh, "kv", &format!("--volume {twin}")).fails(2, "looks like");
    }
    sign(&mesh, "kv", "--volume user-\u{440}\u{435}\u{441}\u{443}\u{440}\u{441}").ok();
}

/// Release 0.4 signs such a name for a lone cell, though a later cell may have it.
#[test]
fn a_lone_cell_creates_no_name_that_ends_like_a_tag() {
    let (mesh, name) = (one_cell(), "logins@0123456789abcdef");
    let (charter, image) =
        (&mesh.local.charters()[0], manifests::measure(BINARY.as_ref()).unwrap());
    let args = vec!["enclave".into(), "kv".into()];
    let release = Release { program: "kv".into(), image, args, files: vec![], security_version: 1 };
    let manifest = release.manifest(name, charter.body.rules.origin(), charter.reference());
    mesh.local.signer().sign(manifest).create(&mesh.scratch("twin")).unwrap();
    let mut kv = mesh.command(&["run", "kv", "--timeout=60", "--disk=disk", "--manifest=twin"]);
    Program::start(&mut kv).refused("not_attested", 5);

    mesh.status_when("it is upgraded", |it| it["cells"][0]["view"]["level"] == LEVEL);
    let volumes = vec![MovingVolume { born_in: charter.body.rules.lineage(), name: name.into() }];
    for order in [
        Action::SetProgram { volumes: volumes.clone(), program: "kv".into() },
        Action::Enter { volumes, to_leave: false, nonce: image },
    ] {
        let dir = mesh.local.dir();
        let order = vec![(dir.cells().remove(0), order)];
        let given = orders::give(dir, &dir.signer(None).unwrap(), order, TIMEOUT);
        assert!(given.unwrap_err().is::<OrderRefused>());
    }
}

#[test]
fn an_ascii_name_is_refused_if_only_the_cell_has_its_twin_in_another_script() {
    let (mesh, cyrillic) = (one_cell(), "\u{441}\u{430}\u{440}\u{435}");
    create_unregistered(&mesh, cyrillic);
    assert_ne!(sign(&mesh, "kv", "--volume cape").code, Some(0), "the twin was signed");
}

#[test]
#[should_panic = "the twin was signed"]
fn known_issue_so_is_one_whose_twin_has_words_of_several_scripts() {
    let mesh = one_cell();
    create_unregistered(&mesh, "\u{441}\u{430}\u{440}\u{435}-\u{391}");
    assert_ne!(sign(&mesh, "kv", "--volume cape-A").code, Some(0), "the twin was signed");
}
