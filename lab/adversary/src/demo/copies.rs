//! The scene in which a volume outlives the disk of its host.

use super::{Stage, put, read_back};
use crate::disk::Snapshot;
use crate::guest::LONG_WAIT;
use anyhow::{Result, ensure};
use tallyguard_ops::stores::visit::StoreVisit;
use tallyguard_ops::unavailable;
use tallyguard_ops::waiting::retry;

pub fn lost_disk(stage: &mut Stage) -> Result<&'static str> {
    const VALUE: &str = "the only key";
    let (mesh, guest) = (stage.mesh, stage.cast("kv", "copied")?);
    let guest = guest.with_copies(mesh)?.waiting(LONG_WAIT);
    let [first, second] = [0, 1].map(|host| &mesh.hosts()[host]);
    let kv = guest.on(first).launch(&Snapshot::default())?.booted()?;
    kv.demand(&put("treasury", VALUE))?;
    stage.say("kv", format_args!("has copies in three zones, and writes treasury = {VALUE}"));

    kv.kill()?;
    first.kill();
    std::fs::remove_dir_all(&first.data_dir)?;
    stage.say("host", "kills kv and its own store, and erases its disk");
    let kv = guest.on(second).launch(&Snapshot::default())?.booted()?;
    let state = read_back(&kv, "treasury", VALUE)?;
    stage.say("kv 2", format_args!("boots on a host in another zone, and reads {state}"));

    first.start()?;
    let bytes = retry(LONG_WAIT, || {
        let kept = StoreVisit::open(&mesh.dir().authority, &first.host, LONG_WAIT)?.volumes()?;
        let whole = kept.iter().find(|it| it.lacks.is_none() && it.bytes > 0);
        whole.map(|it| it.bytes).ok_or_else(|| unavailable!("the store has not mended its copy"))
    })?;
    ensure!(first.data_dir.read_dir()?.next().is_some(), "the store's disk is still empty");
    stage.say("store", format_args!("comes back empty, and fetches {bytes} bytes from the others"));
    Ok("With three copies, an acked write outlives its host.")
}
