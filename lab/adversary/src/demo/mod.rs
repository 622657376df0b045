//! The story that `tallyguard demo` tells. Every line of it comes from a real enclave, and each
//! scene fails unless it ends as it should.

mod clones;
mod copies;
mod nodes;
mod recovery;
mod rollback;

use crate::disk::Snapshot;
use crate::guest::{Guest, Instance, Program};
use crate::mesh::{HostileMesh, Wiring};
use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};
use std::fmt::Display;
use std::path::Path;
use tallyguard_dev::LocalOptions;

/// Plays a scene, and returns its moral.
type Play = fn(&mut Stage) -> Result<&'static str>;

const SCENES: [(&str, &str, Play); 9] = [
    ("write", "A write is acked, and outlives a crash", rollback::sealed_write),
    ("control", "With sealing alone, a rollback works", rollback::sealing_alone),
    ("limiter", "With Tallyguard, the limiter cannot be wound back", rollback::limiter),
    ("deleted-key", "A deleted key stays dead", rollback::deleted_key),
    ("clones", "Five clones, one budget", clones::five_clones),
    ("paused-owner", "A paused owner wakes up fenced", clones::paused_owner),
    ("lost-disk", "A host destroys its disk, and the volume lives on", copies::lost_disk),
    ("old-node", "A mesh node comes back on an old disk", nodes::old_disk),
    ("recovery", "After a power cut, the hosts offer old logs", recovery::old_logs),
];

#[derive(Debug, Serialize)]
pub struct Story {
    /// Every scene ended as it should.
    pub ok: bool,
    pub scenes: Vec<Scene>,
}

#[derive(Debug, Serialize)]
pub struct Scene {
    pub name: &'static str,
    pub title: &'static str,
    pub ok: bool,
    pub steps: Vec<Step>,
    /// The moral, or what went wrong.
    pub outcome: String,
}

#[derive(Debug, Serialize)]
pub struct Step {
    pub who: String,
    pub what: String,
}

/// Founds a mesh in `dir` and plays every scene. `image` is the `tallyguard` binary, and `narrate`
/// gets each line as it happens.
pub fn play(dir: &Path, image: &Path, narrate: &mut dyn FnMut(&str)) -> Result<Story> {
    narrate("Starting a mesh of five nodes, each a process in a stand-in enclave...");
    let mesh = HostileMesh::found(
        LocalOptions { hosts: 3, ..LocalOptions::new(dir, image) },
        Wiring::Direct,
    )?;
    narrate(&format!("Cell {:.16} is up. Every host below is hostile.", mesh.charters()[0].id()));
    let mut stage = Stage { mesh: &mesh, image, narrate, steps: Vec::new() };
    let scenes: Vec<Scene> = (1..).zip(SCENES).map(|(at, scene)| stage.play(at, scene)).collect();
    let failed = scenes.iter().filter(|scene| !scene.ok).count();
    narrate(&match failed {
        0 => "\nThe rollback beat sealing alone. Against Tallyguard, every attack failed.".into(),
        _ => format!("\n{failed} of {} scenes did not end as they should.", scenes.len()),
    });
    Ok(Story { ok: failed == 0, scenes })
}

struct Stage<'a> {
    mesh: &'a HostileMesh,
    image: &'a Path,
    narrate: &'a mut dyn FnMut(&str),
    steps: Vec<Step>,
}

impl Stage<'_> {
    fn play(
        &mut self,
        number: u32,
        (name, title, play): (&'static str, &'static str, Play),
    ) -> Scene {
        (self.narrate)(&format!("\n{number}. {title}"));
        let played = play(self);
        let ok = played.is_ok();
        let outcome = played.map_or_else(|error| format!("FAILED: {error:#}"), String::from);
        (self.narrate)(&format!("   => {outcome}"));
        Scene { name, title, ok, steps: std::mem::take(&mut self.steps), outcome }
    }

    fn say(&mut self, who: &str, what: impl Display) {
        (self.narrate)(&format!("   {who:<8} {what}"));
        self.steps.push(Step { who: who.into(), what: what.to_string() });
    }

    fn cast(&self, program: &str, volume: &str) -> Result<Guest> {
        Guest::new(self.mesh, &Program::built_in(self.image, program)?, volume)
    }

    /// A built-in program on a new volume, and its first instance.
    fn introduce(&self, program: &str, volume: &str) -> Result<(Guest, Instance)> {
        let guest = self.cast(program, volume)?;
        let instance = guest.launch(&Snapshot::default())?.booted()?;
        Ok((guest, instance))
    }

    /// Checks that `answer` is the refusal called `error`, and tells of it.
    fn refuses(&mut self, who: &str, to: &str, answer: &Value, error: &str) -> Result<()> {
        ensure!(answer["error"] == error, "asked to {to}, the {who} said {answer}");
        self.say(who, format_args!("refuses to {to}: {error}"));
        Ok(())
    }
}

fn put(key: &str, value: &str) -> Value {
    json!({"op": "put", "key": key, "value": value})
}

/// What a `kv` instance holds under `key`, which must be `expected`.
fn read_back(kv: &Instance, key: &str, expected: &str) -> Result<String> {
    let answer = kv.demand(&json!({"op": "get", "key": key}))?;
    ensure!(answer["value"] == expected, "{key} should be {expected}, but kv said {answer}");
    Ok(format!("{key} = {expected}"))
}

const PIN: &str = "4071";
const ATTEMPTS: u32 = 3;

fn enrol(limiter: &Instance) -> Result<String> {
    limiter.demand(&json!({
        "op": "enrol", "account": "wallet", "pin": PIN, "secret": "the seed phrase",
        "attempts": ATTEMPTS,
    }))?;
    Ok(format!("guards a secret with a PIN, and allows {ATTEMPTS} guesses"))
}

fn guess(pin: impl Display) -> Value {
    json!({"op": "guess", "account": "wallet", "pin": pin.to_string()})
}

fn vault_op(op: &str) -> Value {
    json!({"op": op, "key": "treasury"})
}

fn sign() -> Value {
    json!({"op": "sign", "key": "treasury", "message": "pay the host"})
}
