//! Scenes in which the host keeps an old copy of a disk.

use super::{ATTEMPTS, PIN, Stage, enrol, guess, put, read_back, sign, vault_op};
use crate::controls::SEALED_LIMITER;
use crate::disk::Snapshot;
use crate::guest::{Guest, Instance};
use anyhow::{Result, ensure};

pub fn sealed_write(stage: &mut Stage) -> Result<&'static str> {
    const VALUE: &str = "1,000,000 coins";
    let (guest, kv) = stage.introduce("kv", "ledger")?;
    let counter = &kv.demand(&put("balance", VALUE))?["counter"];
    stage.say("kv", format_args!("writes balance = {VALUE}; the mesh acks counter {counter}"));
    let disk = kv.kill()?;
    ensure!(!disk.shows(VALUE.as_bytes()), "the disk shows the value in the clear");
    stage.say("host", "kills it, finds only ciphertext on the disk, and starts it again");
    let state = read_back(&guest.launch(&disk)?.booted()?, "balance", VALUE)?;
    stage.say("kv", format_args!("checks the disk against the mesh, and reads {state}"));
    Ok("An honest crash loses nothing.")
}

pub fn sealing_alone(stage: &mut Stage) -> Result<&'static str> {
    let (_, rewound, _) = exhaust_and_rewind(stage, SEALED_LIMITER)?;
    let rewound = rewound.booted()?;
    stage.say("limiter", "unseals the old copy, which is genuine, and boots");
    let answer = rewound.demand(&guess(PIN))?;
    ensure!(answer["verdict"] == "right", "the control was meant to fall, but said {answer}");
    stage.say("host", format_args!("guesses {PIN}: right, and takes {}", answer["secret"]));
    Ok("The host can guess for ever. This limiter is a control, and exists only in the lab.")
}

pub fn limiter(stage: &mut Stage) -> Result<&'static str> {
    let (guest, rewound, true_disk) = exhaust_and_rewind(stage, "limiter")?;
    stage.refuses("limiter", "boot", &rewound.answer()?, "stale")?;
    stage.say("host", "erases the disk instead");
    stage.refuses("limiter", "boot", &guest.launch(&Snapshot::default())?.answer()?, "missing")?;
    let answer = guest.launch(&true_disk)?.booted()?.demand(&guess(PIN))?;
    ensure!(answer["verdict"] == "locked", "the budget is spent, but the limiter said {answer}");
    stage.say("host", format_args!("gives the true disk back, and guesses {PIN}: locked"));
    Ok("The same attack fails: only the latest disk boots.")
}

/// The attack on both limiters. Returns the instance on the old disk, and the true disk.
fn exhaust_and_rewind(stage: &mut Stage, program: &str) -> Result<(Guest, Instance, Snapshot)> {
    let (guest, limiter) = stage.introduce(program, program)?;
    stage.say("limiter", enrol(&limiter)?);
    let old_disk = limiter.snapshot()?;
    let mut verdicts = Vec::new();
    for pin in 1000..=1000 + ATTEMPTS {
        let answer = limiter.demand(&guess(pin))?;
        verdicts.push(format!("{pin}: {}", answer["verdict"].as_str().unwrap_or_default()));
    }
    let verdicts = verdicts.join(", ");
    ensure!(verdicts.ends_with("locked"), "the limiter did not lock: {verdicts}");
    stage.say("host", format_args!("copies the disk, then guesses {verdicts}"));
    let true_disk = limiter.kill()?;
    stage.say("host", "kills the limiter, and starts it on the copy");
    let rewound = guest.launch(&old_disk)?;
    Ok((guest, rewound, true_disk))
}

pub fn deleted_key(stage: &mut Stage) -> Result<&'static str> {
    let (guest, vault) = stage.introduce("vault", "keys")?;
    vault.demand(&vault_op("create"))?;
    let signed = vault.demand(&sign())?;
    let signature = signed["signature"].as_str().unwrap_or_default();
    stage.say("vault", format_args!("creates a key, and signs with it: {signature:.16}..."));
    let with_key = vault.snapshot()?;
    stage.say("host", "copies the disk, with the sealed key on it");
    vault.demand(&vault_op("delete"))?;
    stage.say("vault", "deletes the key");
    stage.say("host", "starts a second vault on the copy");
    stage.refuses("vault 2", "boot", &guest.launch(&with_key)?.answer()?, "stale")?;
    let answer = vault.ask(&sign())?;
    ensure!(answer["error"] == "bad_request", "asked to sign, the vault said {answer}");
    let reason = answer["message"].as_str().unwrap_or_default();
    stage.say("vault", format_args!("is undisturbed, and will not sign: {reason}"));
    Ok("The key's ciphertext is still on the copy, but nothing will open it.")
}
