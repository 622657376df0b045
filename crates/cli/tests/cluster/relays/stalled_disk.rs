//! A volume with one copy, on a disk that hangs.

use crate::node::metric;
use crate::support::rehearsal::Rehearsal;
use crate::support::{Program, SmallDisk, eventually};
use serde_json::json;

#[test]
fn a_stalled_disk_is_named_in_the_error_and_counted_by_the_hosts_agent() {
    let (mut operator, _) = Rehearsal::set_up();
    let Some(disk) = SmallDisk::with_a_cache(&operator.path("small")) else { return };
    std::fs::create_dir(disk.path.join("volume")).unwrap();
    std::os::unix::fs::symlink(disk.path.join("volume"), operator.path("host-1/account-2"))
        .unwrap();
    let metrics = operator.shell(
        "stop host-1 agent; start host-1 agent --metrics 127.0.0.1:7408; echo 127.0.0.1:7408",
    );
    let stalled_seconds =
        || metric(metrics.trim().parse().unwrap(), "relay_disk_stall_seconds_total");
    let mut kv = eventually("it boots within its short timeout", || {
        Some(Program::start(operator.kv("account-2").args(["--timeout", "2"])))
            .filter(|it| it.boot["ok"] == true)
    });
    let put = json!({"op": "put", "key": "key", "value": "value"});
    eventually("a write is acked", || kv.call(put.clone())["counter"].as_u64());

    let (before, hung) = (stalled_seconds(), disk.hang());
    eventually("a write blames the disk", || {
        let answer = kv.call(put.clone());
        assert_eq!(answer["error"], "unavailable", "{answer}");
        answer["message"].as_str().unwrap().contains("disk has stalled").then_some(())
    });
    eventually("the agent has counted that", || (stalled_seconds() > before).then_some(()));
    drop(hung);
    eventually("a write is acked again", || kv.call(put.clone())["counter"].as_u64());
}
