//! Scenes in which the host runs more than one instance of a volume.

use super::{ATTEMPTS, Stage, enrol, guess, sign, vault_op};
use crate::disk::Snapshot;
use crate::guest::LONG_WAIT;
use crate::net::{Tap, Toward};
use anyhow::{Result, ensure};
use serde_json::json;

pub fn five_clones(stage: &mut Stage) -> Result<&'static str> {
    let (guest, original) = stage.introduce("limiter", "cloned")?;
    stage.say("limiter", enrol(&original)?);
    let disk = original.kill()?;
    stage.say("host", format_args!("starts five clones at once, for {ATTEMPTS} guesses with each"));
    let clones = guest.launch_clones(5, &disk)?;
    let boots = clones.iter().map(|clone| clone.answer()).collect::<Result<Vec<_>>>()?;
    let mut judged_in_all = 0;
    for (number, (clone, mut answer)) in (1..).zip(clones.iter().zip(boots)) {
        let mut judged = 0;
        while answer["ok"] == true && answer["verdict"] != "locked" && judged <= ATTEMPTS {
            answer = clone.ask(&guess(number * 1000 + judged))?;
            judged += u32::from(answer["verdict"] == "wrong");
        }
        let end = answer["error"].as_str().unwrap_or("locked");
        stage.say(&format!("clone {number}"), format_args!("judges {judged} guesses: {end}"));
        judged_in_all += judged;
    }
    ensure!(judged_in_all == ATTEMPTS, "the clones judged {judged_in_all} guesses");
    Ok("Only the last clone to claim the volume is served. The host gained no guess.")
}

pub fn paused_owner(stage: &mut Stage) -> Result<&'static str> {
    let guest = stage.cast("vault", "paused")?;
    let tap = Tap::open(stage.mesh.agent(), 1)?;
    let owner = guest.via(tap.address()).launch(&Snapshot::default())?.booted()?;
    owner.demand(&vault_op("create"))?;
    stage.say("vault", "creates a key, which it holds in memory");
    tap.hold(Toward::Mesh);
    owner.send(json!({"op": "create", "key": "in flight"}));
    ensure!(tap.catch(Toward::Mesh, LONG_WAIT), "the vault never sent its write");
    owner.enclave.pause()?;
    stage.say("host", "holds back its next write, freezes it, and starts a clone");
    let clone = guest.launch(&owner.snapshot()?)?.booted()?;
    clone.demand(&vault_op("delete"))?;
    stage.say("clone", "takes over the volume, and deletes the key");

    owner.send(sign());
    owner.enclave.resume()?;
    tap.release();
    stage.say("host", "wakes the old vault, delivers the write, and asks for a signature");
    stage.refuses("vault", "go on", &owner.answer()?, "fenced")?;
    ensure!(owner.answer().ok().is_none_or(|next| next["ok"] == false), "the old vault signed");
    let late = clone.ask(&json!({"op": "describe", "key": "in flight"}))?;
    ensure!(late["error"] == "bad_request", "asked about the held write, the clone said {late}");
    stage.say("clone", "still owns the volume, and the held write is not in it");
    Ok("No clock or lease is involved, so a pause of any length ends the same way.")
}
