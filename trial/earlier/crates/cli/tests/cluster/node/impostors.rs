//! What a running node does with callers that are not its cell's nodes.

use super::{metric, total};
use crate::support::{Local, NODE_IMAGE, eventually, run};
use serde::Serialize;
use serde_json::json;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_control::settings::{Addresses, Listening, Settings, StartMode};
use tallyguard_dev::ProgramHost;
use tallyguard_node::peers::attest::Attestor;
use tallyguard_ops::files::document::Document;
use tallyguard_platform::{LaunchSpec, MachineSecrets};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::keys::{LaunchKey, LaunchPublic, Secret};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::status::SeatState;
use tallyguard_protocol::testbed::Testbed;
use tallyguard_protocol::token::{Credentials, Machine};

#[derive(Serialize)]
struct LaunchStatement {
    manifest: SignedManifest,
    key: LaunchPublic,
}

impl Statement for LaunchStatement {
    const KIND: &'static str = "identity token";
}

/// What a platform that checked nothing would issue.
fn forge(machine: &Machine, manifest: SignedManifest) -> Arc<Credentials> {
    let launch_key = LaunchKey::new(Secret::random());
    let launch = Signed::by(LaunchStatement { manifest, key: launch_key.public() }, &machine.key);
    let token = json!({"enrolment": machine.enrolment, "launch": launch});
    let token = serde_json::from_value(token).unwrap();
    Arc::new(Credentials { token, launch_key, sealing_key: Secret::random() })
}

#[test]
fn a_peer_with_a_wrong_signer_image_role_machine_or_cell_gets_no_link() {
    let (mesh, stranger) = (Local::start(|_| {}), Testbed::new(1));
    let (node, charter) = (&mesh.local.nodes()[0], &mesh.local.charters()[0]);
    let gets_a_link = |credentials, cell| {
        let mut stream = TcpStream::connect(node.addresses.peer).unwrap();
        Attestor { credentials, cell }.initiate(&stream).is_ok()
            && stream.read_exact(&mut [0]).is_ok()
    };
    let (machine, cell) = (mesh.local.enrol(), charter.id());
    let genuine = SignedManifest::load(&node.job().manifest).unwrap();
    assert!(gets_a_link(forge(&machine, genuine.clone()), cell), "a true token must pass");

    let other_signer = stranger.signer.sign(genuine.unverified().clone());
    let mut other_image = serde_json::to_value(&genuine).unwrap();
    other_image["statement"]["body"]["image"] = json!("00".repeat(32));
    let program = Testbed::program_manifest(charter.body.rules.origin(), charter.reference(), "v");
    for (wrong, credentials) in [
        ("signer", forge(&machine, other_signer)),
        ("image", forge(&machine, serde_json::from_value(other_image).unwrap())),
        ("role", forge(&machine, mesh.local.signer().sign(program))),
        ("machine", forge(&stranger.machine(0), genuine.clone())),
    ] {
        assert!(!gets_a_link(credentials, cell), "a wrong {wrong} got a link");
    }
    assert_eq!(metric(node.addresses.metrics, "peers_rejected_total"), 4);
    assert!(!gets_a_link(forge(&machine, genuine), CellId([1; 32])));
    mesh.healthy();
}

#[test]
fn a_true_node_on_a_machine_with_no_seat_links_but_is_never_admitted() {
    let mesh = Local::start(|_| {});
    let (nodes, free) = (mesh.local.nodes(), ([127, 0, 0, 1], 0).into());
    let settings = Settings {
        left_under_0_4: false,
        start: StartMode::Join(Box::new(mesh.local.charters()[0].clone())),
        listen: Addresses { client: free, peer: free, metrics: free },
        peers: nodes.iter().map(|node| node.addresses.peer.to_string()).collect(),
    };
    let (dir, null) = (mesh.scratch("stranger"), File::open("/dev/null").unwrap());
    std::fs::create_dir(&dir).unwrap();
    let ((output, its_output), log) = (std::io::pipe().unwrap(), tempfile::tempfile().unwrap());
    let launch = LaunchSpec {
        manifest: &SignedManifest::load(&nodes[0].job().manifest).unwrap(),
        image: NODE_IMAGE.as_ref(),
        files: &[],
        dir: &dir,
        settings: &settings.to_json(),
        stdio: [null.as_fd(), its_output.as_fd(), log.as_fd()],
        timeout: crate::support::TIMEOUT,
    };
    let machine = ProgramHost::of(mesh.local.dir()).unwrap().machine;
    let _stranger = tallyguard_platform::launch(machine, launch).unwrap();
    drop(its_output);
    let line = BufReader::new(output).lines().next().unwrap().unwrap();
    let Listening { listening, .. } = serde_json::from_str(&line).unwrap();
    eventually("it has linked to every node", || {
        (metric(listening.metrics, "links{kind=\"peer\"}") == 5).then_some(())
    });

    // A rightful joiner that starts later is admitted meanwhile.
    nodes[4].kill();
    nodes[4].start().unwrap();
    eventually("all five vote", || {
        (total(nodes, "node_state{state=\"voter\"}") == 5).then_some(())
    });
    let reply = ask(&listening.client.to_string(), &AdminRequest::Status, Duration::from_secs(60));
    let Ok(AdminReply::Status(status)) = reply else { panic!("{reply:?}") };
    assert_eq!((status.state, status.seat, status.view), (SeatState::Joining, None, None));
    assert_eq!(std::fs::read_dir(dir).unwrap().count(), 0);
}

/// keys.md: once the cell has signed for a revocation, it "exchanges nothing with a node on that
/// machine". The message here is a thousandth of the longest that a link takes.
#[test]
fn a_revoked_machine_cannot_fill_a_nodes_memory() {
    const SHARDS: usize = 1 << 20;
    let mesh = Local::start(|_| {});
    let (node, charter) = (&mesh.local.nodes()[0], &mesh.local.charters()[0]);
    let leaked = mesh.local.enrol();
    leaked.key.public().create(&mesh.dir.join("machines/leaked.pub")).unwrap();
    run(&mut mesh.command(&["order", "revoke-machine", "leaked", "--yes"])).ok();
    let pid = node.pid().unwrap();
    let peak_mib = || {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    std::thread::sleep(Duration::from_millis(500));
    let before = peak_mib();

    // `Message::Tips` of one log, whose table has 2^20 empty shards of one byte each.
    let body = [&[2, 10, 1, 0x80, 0x80, 0x40][..], &vec![0; SHARDS]].concat();
    let message = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    let credentials = forge(&leaked, SignedManifest::load(&node.job().manifest).unwrap());
    let mut stream = TcpStream::connect(node.addresses.peer).unwrap();
    if let Ok(mut link) = (Attestor { credentials, cell: charter.id() }).initiate(&stream) {
        for chunk in message.chunks(60_000) {
            let mut sealed = vec![0; chunk.len() + 16];
            link.noise.write_message(chunk, &mut sealed).unwrap();
            stream.write_all(&[&(sealed.len() as u16).to_le_bytes()[..], &sealed].concat()).ok();
        }
    }
    std::thread::sleep(Duration::from_secs(3));
    let after = peak_mib();
    assert!(
        after < before + 32,
        "1 MiB from a revoked machine took the node's memory from {before} MiB to {after} MiB"
    );
}

#[test]
fn a_crowd_of_machines_with_no_seat_keeps_no_seated_one_out() {
    let mesh = Local::start(|_| {});
    let (node, cell) = (&mesh.local.nodes()[0], mesh.local.charters()[0].id());
    let manifest = SignedManifest::load(&node.job().manifest).unwrap();
    let link = |machine: &Machine| {
        let mut stream = TcpStream::connect(node.addresses.peer).unwrap();
        let credentials = forge(machine, manifest.clone());
        let link = Attestor { credentials, cell }.initiate(&stream).ok()?;
        stream.read_exact(&mut [0]).ok().map(|()| (stream, link.noise))
    };
    let seated = mesh.local.dir().cells()[0].seats[1].machine.clone();
    let seated = MachineSecrets::load(&mesh.local.keys().dir.join(format!("{seated}.machine")));
    let (seated, crowd) = (seated.unwrap().into_machine(), std::sync::Mutex::new(Vec::new()));
    std::thread::scope(|scope| {
        let test = scope.spawn(|| {
            while let Some(stranger) = link(&mesh.local.enrol()) {
                crowd.lock().unwrap().push(stranger);
            }
            assert!(crowd.lock().unwrap().len() >= 50);
            assert!(link(&seated).is_some());
        });
        // A link that falls silent would lose its place.
        while !test.is_finished() {
            for (stream, noise) in crowd.lock().unwrap().iter_mut() {
                let mut empty = [16, 0].into_iter().chain([0; 16]).collect::<Vec<u8>>();
                noise.write_message(&[], &mut empty[2..]).unwrap();
                stream.write_all(&empty).ok();
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    });
}
