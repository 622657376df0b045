//! New names are ASCII and look like no older one, and names that are in use keep their bytes.

use crate::support::{BINARY, Local, Outcome, Program, TIMEOUT, run};
use std::fs;
use tallyguard_dev::CellPlan;
use tallyguard_node_core::LEVEL;
use tallyguard_ops::manifests::{self, Release};
use tallyguard_ops::orders;
use tallyguard_ops::records::register::{Home, Register, RegisterEntry};
use tallyguard_protocol::ids::Hash;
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

/// Writes the manifest that an earlier release signed, in a directory that this one has not merged.
fn sign_as_earlier(mesh: &Local, program: &str, volume: &str) {
    let (charter, image) =
        (&mesh.local.charters()[0], manifests::measure(BINARY.as_ref()).unwrap());
    let (program, args) = (program.into(), vec!["enclave".into(), "kv".into()]);
    let release = Release { program, image, args, files: vec![], security_version: 1 };
    let manifest = release.manifest(volume, charter.body.rules.origin(), charter.reference());
    manifests::write_all(&mesh.scratch("out"), &[mesh.local.signer().sign(manifest)]).unwrap();
}

#[test]
fn no_new_volume_program_or_prefix_goes_beyond_ascii() {
    let mesh = one_cell();
    sign(&mesh, "kv", "--volume ledger").ok();
    let register = fs::read(mesh.dir.join("volumes.json")).unwrap();
    for name in
        [COMPOSED, DECOMPOSED, "l\u{435}dger", "led\u{200d}ger", "\u{ff4c}edger", "\u{6771}"]
    {
        for flags in ["", " --new"] {
            sign(&mesh, "kv", &format!("--volume {name}{flags}")).fails(2, "ASCII");
            sign(&mesh, name, &format!("--volume other{flags}")).fails(2, "ASCII");
        }
        for words in [
            format!("volume name {name}"),
            format!("run kv --disk disk --volume {name}"),
            format!("order set-program {name} --volume ledger --yes"),
            format!("signer new key --serial 1 --volume-prefix {name}"),
            format!("signer new key --serial 1 --volume-prefix l --program {name}"),
            format!("machine enrol {name} --platform-root x --out y"),
        ] {
            operator(&mesh, &words).fails(2, "ASCII");
        }
    }
    assert_eq!(fs::read(mesh.dir.join("volumes.json")).unwrap(), register);
}

#[test]
fn an_older_program_keeps_its_name_and_gets_no_twin() {
    let (mesh, program) = (one_cell(), "v\u{430}ult");
    sign_as_earlier(&mesh, program, "keys");
    launch(&mesh, "keys").put("attempts", "0");
    sign(&mesh, program, "--volume keys --cell main").ok();
    assert_eq!(launch(&mesh, "keys").get("attempts").unwrap(), "0");
    sign(&mesh, program, "--volume more --new").ok();
    operator(&mesh, &format!("signer new key --serial 1 --volume-prefix k --program {program}"))
        .ok();
    sign(&mesh, "vault", "--volume other").fails(2, "looks like");
    operator(&mesh, "order set-program vault --volume keys --yes").fails(2, "looks like");
}

/// Release 0.1's register has no programs.
#[test]
fn an_older_program_that_only_its_volume_shows_is_still_signed() {
    let (mesh, program) = (one_cell(), "caf\u{e9}");
    let lineage = mesh.local.charters()[0].body.rules.lineage();
    let entry = RegisterEntry::new(Home { born_in: lineage, kept_by: lineage });
    Register::update(&mesh.dir, |register| register.set("keys", entry)).unwrap();
    sign(&mesh, program, "--volume keys").fails(2, "ASCII");
    sign_as_earlier(&mesh, program, "keys");
    launch(&mesh, "keys").put("attempts", "0");
    sign(&mesh, program, "--volume keys").ok();
}

#[test]
fn a_volume_that_was_created_in_another_form_keeps_its_name_and_gets_no_twin() {
    let mesh = one_cell();
    sign_as_earlier(&mesh, "kv", DECOMPOSED);
    launch(&mesh, DECOMPOSED).put("attempts", "0");

    for _before_and_after_the_register_has_it in 0..2 {
        sign(&mesh, "kv", &format!("--volume {COMPOSED}")).fails(2, "ASCII");
        sign(&mesh, "kv", &format!("--volume {DECOMPOSED} --cell main")).ok();
    }
    sign(&mesh, "kv", &format!("--volume {DECOMPOSED}")).ok();
    assert_eq!(launch(&mesh, DECOMPOSED).get("attempts").unwrap(), "0");
    operator(&mesh, "signer new key --serial 1 --volume-prefix Z\u{fc}").fails(2, "ASCII");
    operator(&mesh, "signer new key --serial 1 --volume-prefix Zu\u{308}").ok();

    // Twins that exist already are both still signed.
    let lineage = mesh.local.charters()[0].body.rules.lineage();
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
    for (known, twin, why) in [(COMPOSED, DECOMPOSED, "ASCII"), ("Bern", "BERN", "look alike")] {
        fs::write(&path, config.replace(known, twin) + &seat(9, "host", twin)).unwrap();
        operator(&mesh, "order add-seat 9").fails(2, why);
    }
    fs::write(&path, config.clone() + &seat(9, "host", "Gen\u{e8}ve")).unwrap();
    operator(&mesh, "order add-seat 9").fails(2, "ASCII");
    fs::write(&path, config.clone() + &seat(9, "host", COMPOSED)).unwrap();
    operator(&mesh, "order add-seat 9").ok();

    let define = |zone: &str| {
        let seats = [seat(1, "main-0", COMPOSED), seat(2, "main-1", zone), seat(3, "host", "Bern")];
        fs::write(&path, format!("{config}\n[[cell]]\nname = 'next'\n{}", seats.concat())).unwrap();
        operator(&mesh, "cell define --cell next --voters 3")
    };
    define(DECOMPOSED).fails(2, "ASCII");
    define("bern").fails(2, "look alike");
    define("Geneva").ok();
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
        sign_one(twin).fails(2, "printable ASCII");
        run(&mut mesh.command(&["volume", "name", twin])).fails(2, "printable ASCII");
    }
    sign(&mesh, "kv\r", "--volume logins").fails(2, "printable ASCII");

    // An earlier release took such a name. It is still signed, and its clean form is not.
    let lineage = mesh.local.charters()[0].body.rules.lineage();
    let entry = RegisterEntry::new(Home { born_in: lineage, kept_by: lineage });
    Register::update(&mesh.dir, |register| register.set("logins\r", entry)).unwrap();
    sign_one("logins\r").ok();
    sign_one("logins").fails(2, "looks like");
}

fn create_unregistered(mesh: &Local, name: &str) {
    sign_as_earlier(mesh, "kv", name);
    launch(mesh, name).put("attempts", "0");
}

/// Release 0.4 signs such a name for a lone cell, though a later cell may have it.
#[test]
fn a_lone_cell_creates_no_name_that_ends_like_a_tag() {
    let (mesh, name) = (one_cell(), "logins@0123456789abcdef");
    sign_as_earlier(&mesh, "kv", name);
    let (charter, manifest) =
        (&mesh.local.charters()[0], format!("--manifest=out/{name}.manifest"));
    let mut kv = mesh.command(&["run", "kv", "--timeout=60", "--disk=disk", &manifest]);
    Program::start(&mut kv).refused("not_attested", 5);

    mesh.status_when("it is upgraded", |it| it["cells"][0]["view"]["level"] == LEVEL);
    let volumes = vec![MovingVolume { born_in: charter.body.rules.lineage(), name: name.into() }];
    for order in [
        Action::SetProgram { volumes: volumes.clone(), program: "kv".into() },
        Action::Enter { volumes, to_leave: false, nonce: Hash::random() },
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

/// A cell has only hashes, and cannot be asked for every spelling.
#[test]
fn limit_a_name_may_resemble_an_older_one_that_only_another_directory_knows() {
    let (mesh, older) = (one_cell(), "\u{441}\u{430}\u{440}\u{435}-\u{391}");
    create_unregistered(&mesh, older);
    mesh.copy_to("aware");
    let aware = |flags: &str| {
        let mut sign = crate::support::tallyguard();
        sign.current_dir(mesh.scratch(".")).args([
            "manifest",
            "program",
            "--mesh=aware",
            "--name=kv",
        ]);
        sign.args(["--security-version=1", "--out=theirs", "--image", BINARY])
            .args(flags.split(' '));
        run(sign.args(["--", "enclave", "kv"]))
    };
    aware(&format!("--volume {older} --cell main")).ok();
    aware("--volume cape-A --new").fails(2, "looks like");

    sign(&mesh, "kv", "--volume cape-A --new").ok();
    fs::rename(mesh.scratch("disk"), mesh.scratch("older")).unwrap();
    assert_eq!(launch(&mesh, "cape-A").get("attempts"), None);
}
