//! `limiter` and `vault` as network services, and the `attest` command.

mod attesting;
mod handover;
mod limiter;
mod refusals;
mod vault;

use crate::support::{Mesh, Program, TIMEOUT};
use serde_json::{Value, json};
use std::net::SocketAddr;
use std::process::Command;
use std::sync::LazyLock;
use tallyguard_adversary::net::HttpsClient;
use tallyguard_channel::{AttestedServer, TlsIdentity, Trust, attest};

static CALLER: LazyLock<TlsIdentity> = LazyLock::new(|| TlsIdentity::generate(&["app"]).unwrap());

struct Service {
    program: Program,
    url: String,
    server: AttestedServer,
}

/// `run`, with these flags of its own and these arguments for the program.
fn launch(mesh: &Mesh, program: &str, volume: &str, flags: &[&str], args: &[&str]) -> Command {
    let mut command = mesh.run_command(program, volume, &mesh.scratch(volume));
    command.arg("--timeout=60").args(flags).arg("--").args(args);
    command
}

fn caller_flag() -> String {
    format!("--caller={}", CALLER.pin())
}

fn time_flag(mesh: &Mesh) -> String {
    format!("--time-key={}", std::fs::read_to_string(mesh.dir.join("time/key")).unwrap().trim())
}

fn enrol(account: &str, attempts: u32) -> Value {
    json!({"op": "enrol", "account": account, "pin": "right", "secret": "s", "attempts": attempts})
}

fn guess(account: &str, pin: &str) -> Value {
    json!({"op": "guess", "account": account, "pin": pin})
}

impl Service {
    #[track_caller]
    fn start(mesh: &Mesh, program: &str, volume: &str, args: &[&str]) -> Self {
        let mut command = launch(mesh, program, volume, &["--set=listen=127.0.0.1:0"], args);
        Self::attested(mesh, command.arg(caller_flag()), program, volume)
    }

    #[track_caller]
    fn attested(mesh: &Mesh, command: &mut Command, name: &str, volume: &str) -> Self {
        Self::of(mesh, Program::start(command), name, volume)
    }

    #[track_caller]
    fn of(mesh: &Mesh, program: Program, name: &str, volume: &str) -> Self {
        let program = program.booted();
        let url = program.boot["url"].as_str().unwrap().to_owned();
        let trust = Trust::load(&mesh.dir.join("authority.json"), name, volume).unwrap();
        Self { program, server: attest(&url, &trust, TIMEOUT).unwrap(), url }
    }

    fn address(&self) -> SocketAddr {
        self.url.trim_start_matches("https://").parse().unwrap()
    }

    fn connect(&self) -> HttpsClient {
        HttpsClient::connect(self.address(), &self.server, Some(&CALLER)).unwrap()
    }

    #[track_caller]
    fn call(&self, request: Value) -> (u16, Value) {
        let (status, body) = self.connect().post(&request.to_string()).unwrap();
        (status, serde_json::from_str(&body).unwrap())
    }

    #[track_caller]
    fn demand(&self, request: Value) -> Value {
        let (status, answer) = self.call(request);
        assert_eq!((status, &answer["ok"]), (200, &true.into()), "{answer}");
        answer
    }

    #[track_caller]
    fn remaining(&self, account: &str) -> u64 {
        self.demand(json!({"op": "remaining", "account": account}))["remaining"].as_u64().unwrap()
    }
}
