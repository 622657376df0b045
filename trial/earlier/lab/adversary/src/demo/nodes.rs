//! The scene in which the host under a mesh node tries a rollback of its own.

use super::{Stage, put, read_back};
use crate::guest::LONG_WAIT;
use crate::mesh::NodeDisk;
use anyhow::{Context, Result, ensure};

pub fn old_disk(stage: &mut Stage) -> Result<&'static str> {
    let mesh = stage.mesh;
    let (guest, kv) = stage.introduce("kv", "account")?;
    kv.demand(&put("balance", "100"))?;
    stage.say("kv", "writes balance = 100");
    let old_volume = kv.snapshot()?;
    mesh.remember_disks()?;
    stage.say("host", "copies the disks of the volume and of every node");
    kv.demand(&put("balance", "0"))?;
    stage.say("kv", "writes balance = 0");

    let leader = mesh.leader()?;
    let member = || -> Result<_> {
        mesh.wait_healthy(LONG_WAIT)?.nodes[leader].member.context("the seat is empty")
    };
    let before = member()?;
    mesh.restart(leader, NodeDisk::Old)?;
    stage.say("host", format_args!("kills the leader, node {leader}, and starts it on its copy"));
    kv.demand(&put("memo", "written during the failover"))?;
    stage.say("kv", "writes on, and sees no error");
    let after = member()?;
    ensure!(after != before, "the node came back as the same member");
    let news = format!("was member {before:.8}; it catches up from its peers as member {after:.8}");
    stage.say(&format!("node {leader}"), news);

    stage.say("host", "starts a second kv on the volume's copy, which matches that node's");
    stage.refuses("kv 2", "boot", &guest.launch(&old_volume)?.answer()?, "stale")?;
    stage.say("kv", format_args!("reads {}", read_back(&kv, "balance", "0")?));
    Ok("A node never believes its own disk, so rolling it back changes nothing.")
}
