//! A real gateway whose config changes while programs write through it.

use super::{point_programs_at, start_relay};
use crate::support::{BINARY, Load, Local, Program, Signal, eventually, run, signal, tallyguard};
use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use tallyguard_dev::{CellPlan, Reserved};
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::config::Config;

fn metrics(address: SocketAddr) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    std::io::read_to_string(socket).unwrap()
}

#[test]
fn a_cell_is_added_and_taken_away_with_no_restart_and_a_broken_config_changes_nothing() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let both = mesh.local.dir().config.clone();
    let [first, second] = [0, 1].map(|cell| both.cells[cell].name.to_string());
    for cell in [&first, &second] {
        mesh.kv(cell, &mesh.scratch(cell)).booted().put("key", "value");
        let found = run(&mut mesh.command(&["volume", "inspect", cell, "--json"])).ok().json();
        if found["cell"] != **cell {
            run(&mut mesh.command(&["order", "move", "--volume", cell, "--to", cell])).ok();
        }
    }

    let copy = mesh.scratch("gateway");
    let dir = mesh.local.dir();
    for file in dir.cells().iter().map(Cell::rules_path).chain([dir.path.join("authority.json")]) {
        let to = copy.join(file.strip_prefix(&dir.path).unwrap());
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        fs::copy(file, to).unwrap();
    }
    let write = |text: &str| fs::write(copy.join("tallyguard.toml"), text).unwrap();
    let list = |count: usize| {
        let config = Config { cells: both.cells[..count].to_vec(), ..Config::default() };
        write(&toml::to_string(&config).unwrap());
    };
    list(1);
    let (ports, log) = (Reserved::new(0).unwrap(), mesh.scratch("gateway.log"));
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec "$@" 2> "$0""#]).arg(&log).arg(BINARY);
    command.args(["gateway", "--listen", "127.0.0.1:0", "--metrics", &ports.agent.to_string()]);
    let (_gateway, gateway) = start_relay(command.arg("--mesh").arg(&copy));
    let (_agent, agent) =
        start_relay(tallyguard().args(["agent", "--listen", "127.0.0.1:0", "--gateway", &gateway]));
    point_programs_at(&mesh, &agent);
    signal(mesh.local.agent_pid(), Signal::KILL);
    let shows = |series: &str| metrics(ports.agent).contains(&format!("tallyguard_relay_{series}"));

    let load = Load::start([mesh.run_command("kv", &first, &mesh.scratch(&first))]);
    load.progress(20);
    assert!(!shows(&format!("has_leader{{cell=\"{second}\"}}")));
    list(2);
    let mut kv = mesh.kv(&second, &mesh.scratch(&second)).booted();
    assert_eq!(kv.get("key").as_deref(), Some("value"));
    let answered = format!("cell_answered_total{{cell=\"{second}\"}}");
    eventually("the new cell's answers are counted by its name", || {
        (shows(&answered) && !shows(&format!("{answered} 0\n"))).then_some(())
    });

    for (text, complaint) in [("[[cell", "TOML parse error"), ("", "nowhere to send")] {
        write(text);
        eventually(complaint, || {
            fs::read_to_string(&log).unwrap().contains(complaint).then_some(())
        });
        kv.put("key", complaint);
    }

    // A copy stalls at the end of the first cell, for several of the gateway's readings.
    list(2);
    let whole = fs::read_to_string(copy.join("tallyguard.toml")).unwrap();
    let (part, rest) = whole.split_at(whole.rfind("[[cell]]").unwrap());
    let mut file = fs::File::create(copy.join("tallyguard.toml")).unwrap();
    file.write_all(part.as_bytes()).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    kv.put("key", "during the copy");
    file.write_all(rest.as_bytes()).unwrap();
    drop(file);

    list(1);
    eventually("the cell is forgotten", || (!shows(&answered)).then_some(()));
    load.progress(20);
    load.stop_unharmed();
}

#[test]
fn a_program_returns_from_a_cell_that_its_agent_lacks() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    mesh.kv("v", &mesh.scratch("v")).booted().put("key", "value");
    let found = run(&mut mesh.command(&["volume", "inspect", "v", "--json"])).ok().json();
    let mut cells = mesh.local.dir().cells();
    cells.sort_by_key(|cell| found["cell"] != *cell.name);
    let nodes = cells[0].client_addresses().join(",");
    let (_agent, agent) =
        start_relay(tallyguard().args(["agent", "--listen", "127.0.0.1:0", "--cell", &nodes]));
    point_programs_at(&mesh, &agent);
    let mut kv = mesh.run_command("kv", "v", &mesh.scratch("v"));
    let mut kv = Program::start(kv.arg("--timeout=20")).booted();
    let [away, back] = [1, 0].map(|cell| {
        run(&mut mesh.command(&["order", "move", "--volume", "v", "--to", &cells[cell].name])).ok();
        kv.call(serde_json::json!({"op": "get", "key": "key"}))
    });
    assert_eq!(away["error"], "unavailable");
    assert_eq!(back["ok"], true, "the program is stranded");
}

/// A gateway of two cells, whose config is a link to the file `whole`. It returns the part before the
/// second cell, and a way to ask whether the gateway has that cell.
fn with_a_linked_config(mesh: &Local) -> (String, impl Fn() -> bool + use<>) {
    let copy = mesh.scratch("gateway");
    run(mesh.command(&["config", "export"]).arg(&copy)).ok();
    let config = Config { cells: mesh.local.dir().config.cells.clone(), ..Config::default() };
    let whole = toml::to_string(&config).unwrap();
    link_config(mesh, "whole", &whole);
    let ports = Reserved::new(0).unwrap();
    let mut command = tallyguard();
    command.args(["gateway", "--listen", "127.0.0.1:0", "--metrics", &ports.agent.to_string()]);
    let gateway = start_relay(command.arg("--mesh").arg(&copy));
    let series = format!("has_leader{{cell=\"{}\"}}", config.cells[1].name);
    let has_the_cell = move || {
        let (_running, ports) = (&gateway, &ports);
        metrics(ports.agent).contains(&series)
    };
    eventually("it has both cells", || has_the_cell().then_some(()));
    (whole[..whole.rfind("[[cell]]").unwrap()].into(), has_the_cell)
}

fn link_config(mesh: &Local, dir: &str, text: &str) {
    let (file, link) = (mesh.scratch(dir).join("config"), mesh.scratch("link"));
    fs::create_dir(mesh.scratch(dir)).and_then(|()| fs::write(&file, text)).unwrap();
    std::os::unix::fs::symlink(file, &link).unwrap();
    fs::rename(link, mesh.scratch("gateway/tallyguard.toml")).unwrap();
}

#[test]
fn a_relay_drops_a_cell_though_it_never_saw_its_config_being_written() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let (part, has_the_cell) = with_a_linked_config(&mesh);
    link_config(&mesh, "part", &part);
    eventually("the cell is forgotten", || (!has_the_cell()).then_some(()));
}

#[test]
#[should_panic = "a part passes for the whole"]
fn known_issue_a_copy_that_is_killed_at_a_cells_end_drops_no_cell() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 0); 2]);
    let (part, has_the_cell) = with_a_linked_config(&mesh);
    let copy = r#"exec > "$0"; printf %s "$1"; kill -KILL $$"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", copy]).arg(mesh.scratch("whole/config")).arg(part).status().unwrap();
    eventually("the cell is forgotten", || (!has_the_cell()).then_some(()));
    assert!(has_the_cell(), "a part passes for the whole");
}
