//! The scene in which the hosts try to wind the whole cell back through a recovery.

use super::{Stage, sign, vault_op};
use anyhow::{Context, Result, ensure};

pub fn old_logs(stage: &mut Stage) -> Result<&'static str> {
    let mesh = stage.mesh;
    let (guest, vault) = stage.introduce("vault", "recovered-keys")?;
    vault.demand(&vault_op("create"))?;
    stage.say("vault", "creates a key");
    let (old_volume, old_disks) = (vault.snapshot()?, mesh.copy_disks()?);
    stage.say("host", "copies the disks of the volume and of every node");
    vault.demand(&vault_op("delete"))?;
    stage.say("vault", "deletes the key");
    mesh.cut_power()?;
    let (volume, mut disks) = (vault.kill()?, mesh.copy_disks()?);
    stage.say("host", "cuts the power to every node, so that the operator must recover the cell");

    mesh.start_recovery(&[0, 1, 2], &old_disks)?;
    let impostors =
        [mesh.impersonate(3, 0, &old_disks[3])?, mesh.impersonate(4, 1, &old_disks[4])?];
    stage.say("host", "offers the old logs from three machines, which answer for all five seats");
    let refusal = mesh.plan(&[]).err().context("the operator's tool drafted a plan")?;
    ensure!(refusal.to_string().contains("made no offer"), "{refusal}");
    stage.say("operator", "gets no plan: seats 3 and 4 made no offer from their own machines");
    drop(impostors);

    disks[..2].clone_from_slice(&old_disks[..2]);
    mesh.recover_from(&disks)?;
    stage.say("operator", "reaches every machine and recovers the cell; two still offer old logs");
    stage.say("host", "starts the vault on the volume's copy, from before the deletion");
    stage.refuses("vault", "boot", &guest.launch(&old_volume)?.answer()?, "stale")?;
    let answer = guest.launch(&volume)?.booted()?.ask(&sign())?;
    ensure!(answer["ok"] == false, "asked to sign with a deleted key, the vault said {answer}");
    stage.say("vault", "boots on its true disk, where the key is still deleted");
    Ok("A plan needs every seat's own machine, and takes the most advanced log.")
}
