//! Release 0.4's real recovery node, on a log that has changed to blocks.

use super::running::{
    SET_UP, assert_old_programs_kept, await_level, binary_of, install, keep_both_releases,
    old_load, recover, rehearse, replace_node,
};
use crate::support::eventually;
use tallyguard_node_core::LEVEL;

/// With its checkpoint from before the change, the log begins as that release would have written it.
#[test]
fn release_0_4_refuses_it_from_either_checkpoint_and_this_release_reads_it_from_the_older() {
    let Some(release) = binary_of("0.4") else { return };
    let mut operator = rehearse(&release, SET_UP);
    let load = old_load(&operator, &release);
    keep_both_releases(&mut operator);
    [1, 2].into_iter().for_each(|seat| replace_node(&mut operator, seat, "today"));
    let member = operator.status()["nodes"][0]["member"].as_str().unwrap().to_owned();
    let checkpoints = format!("node-1/data/*-{member}-*.checkpoint");
    let older = operator.shell(&format!("mkdir older; cp {checkpoints} older; ls older"));
    replace_node(&mut operator, 3, "today");
    await_level(&mut operator, 0, LEVEL);
    let replaced = operator.path("node-1/data").join(older.trim());
    eventually("a checkpoint follows the change", || (!replaced.exists()).then_some(()));
    load.progress(50);
    operator.shell("for n in 1 2 3; do stop node-$n node; done");
    let written = load.kill();

    install(&mut operator, 1, "earlier");
    for change in ["true".into(), format!("rm {checkpoints}; cp older/* node-1/data")] {
        let said = operator.shell(&format!(
            "{change}; rm node-1/node.log
            start node-1 node --start recover 2> /dev/null && echo offered; cat node-1/node.log"
        ));
        assert!(said.contains("format 4 is from a newer release"), "{said}");
        assert!(!said.contains("offered"), "{said}");
    }

    install(&mut operator, 1, "today");
    // The plan then needs the first seat's log, whose end file would name the newer checkpoint.
    operator.shell("rm node-2/data/*.checkpoint; rm -f node-1/data/*.end");
    recover(&mut operator, "main", &[1, 2, 3]);
    assert_old_programs_kept(&operator, &release, &written);
}
