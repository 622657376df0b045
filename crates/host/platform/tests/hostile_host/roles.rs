//! The parts that this binary plays in its child processes.

use crate::rig::Guest;
use crate::{crowding, escapes, theft, trickery};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Signal, getpid};
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;
use tallyguard_enclave::{Enclave, Platform, StandIn};
use tallyguard_platform::{LaunchError, Server};
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_protocol::wire;

pub fn play(role: &[&str]) {
    match *role {
        ["platform", secrets] => {
            let server = Server::open(Path::new(secrets)).unwrap();
            println!("ready");
            server.serve(tallyguard_platform::OnExit::LeaveEnclaves)
        }
        ["enclave"] => {
            let entered = StandIn.enter().unwrap();
            assert!(matches!(StandIn.enter(), Err(tallyguard_enclave::NotAttested::EnteredBefore)));
            enclave(entered)
        }
        // An enclave that is still starting when its platform goes.
        ["latecomer"] => {
            let stdin = io::stdin();
            poll(&mut [PollFd::new(&stdin, PollFlags::IN)], None).unwrap();
            enclave(StandIn.enter().unwrap())
        }
        // An enclave that no handover reaches, though its platform has told the shim of one.
        ["unlucky"] => {
            rustix::net::shutdown(io::stdin(), rustix::net::Shutdown::Read).unwrap();
            enclave(StandIn.enter().unwrap())
        }
        // An enclave in the moment after exec, before it has shielded itself.
        ["newborn"] => loop {
            std::thread::park();
        },
        // An enclave that never enters, and so does nothing to die with its shim.
        ["loiterer"] => {
            let mut child = Command::new(tallyguard_platform::OWN_IMAGE);
            let mut child = child.args(["play", "newborn"]).spawn().unwrap();
            println!("{} {}", std::os::unix::process::parent_id(), child.id());
            child.wait().unwrap();
        }
        ["decoy"] => theft::decoy(),
        ["steal-file", way, path] => theft::report(theft::steal_file(way, Path::new(path))),
        ["steal-memory", way, pid, address] => {
            theft::report(theft::steal_memory(way, pid.parse().unwrap(), address.parse().unwrap()))
        }
        ["steal-from-decoy", way] => theft::report(theft::steal_from_decoy(way)),
        ["launch", image, question] => match launch_at_home(Path::new(image)) {
            Ok(mut guest) => println!("{}", guest.ask(question)),
            Err(refusal) => println!("{refusal}"),
        },
        ["launch-and-stay", image] => {
            let mut guest = launch_at_home(Path::new(image)).unwrap();
            println!("{}", guest.ask("pid"));
            guest.running.wait().unwrap();
        }
        ["escape", way, targets, pid] => println!("{}", escapes::attempt(way, targets, pid)),
        ["terminal", file] => println!("{}", escapes::use_terminal(file)),
        ["linger", count] => crowding::send_lingering_files(machine(), count.parse().unwrap()),
        ["eavesdrop"] => theft::report(trickery::eavesdrop()),
        _ => panic!("no such role: {role:?}"),
    }
}

pub fn machine() -> PublicKey {
    std::env::var("MACHINE").unwrap().parse().unwrap()
}

pub fn manifest_at_home() -> SignedManifest {
    wire::LAUNCH.decode(&std::fs::read("manifest").unwrap()).unwrap()
}

fn launch_at_home(image: &Path) -> Result<Guest, LaunchError> {
    Guest::launch(machine(), &manifest_at_home(), image, Path::new("."))
}

/// Unlike a real enclave it tells a thief exactly where to look.
fn enclave(Enclave { credentials, settings, dir }: Enclave) {
    // A core file goes to the working directory, so that must be writable.
    rustix::process::fchdir(&dir).unwrap();
    for question in io::stdin().lines() {
        let key = credentials.sealing_key.expose();
        let answer = match question.unwrap().as_str() {
            "key" => hex::encode(key),
            "address" => key.as_ptr().addr().to_string(),
            "pid" => std::process::id().to_string(),
            "user" => rustix::process::getuid().as_raw().to_string(),
            "environment" => format!("{:?}", std::env::vars_os().collect::<Vec<_>>()),
            "write" => {
                let written = dir.create("sealed").and_then(|mut file| file.write_all(&settings));
                format!("{written:?}")
            }
            "exit" => std::process::exit(7),
            "pin-itself" => escapes::pin_by_id(),
            "pin-a-thread" => std::thread::spawn(escapes::pin_by_id).join().unwrap(),
            "signal-itself" => {
                let sent = rustix::process::kill_process(getpid(), Signal::CONT);
                escapes::outcome(sent.map_err(Into::into))
            }
            other => match other.split(' ').collect::<Vec<_>>()[..] {
                ["read", path] => escapes::outcome(std::fs::read(path)),
                ["escape", way, targets, pid] => escapes::attempt(way, targets, pid),
                _ => panic!("no such question: {other}"),
            },
        };
        println!("{answer}");
    }
}
