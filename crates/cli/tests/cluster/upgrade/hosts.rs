//! A host that release 0.7's manual has set up, with a mounted program.

use super::running::{PAGE, SET_UP, assert_says, binary_of, rehearse};
use crate::mount::can_mount_with;
use crate::runbooks::RUNBOOKS;
use tallyguard_channel::TlsIdentity;

#[test]
fn a_mounted_program_of_0_7_launches_from_its_unit_once_its_host_is_upgraded() {
    let Some(release) = binary_of("0.7").filter(|_| can_mount_with(&[])) else { return };
    let mut operator = rehearse(&release, SET_UP);
    let pin = TlsIdentity::generate(&[]).unwrap().pin();
    operator.shell(&format!(
        "export TALLYGUARD_TIMEOUT=120
        tallyguard pack sh --mount /data --out db.pack -- -c 'echo again >> launches'
        tallyguard manifest program --name db --image db.pack --security-version 1 --volume db \
          --out host-1/mesh/manifests -- --caller {pin}
        rsync db.pack host-1:/usr/local/lib/tallyguard/program"
    ));
    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    operator.turn_to(PAGE, "Upgrade the hosts").next_block();
    operator.rest();
    operator.turn_to(RUNBOOKS, "Upgrade the platforms").rest();
    let printed = operator.shell(
        "mv host-1/programs/{account-1,db}
        echo 'TALLYGUARD_RUN_FLAGS=--set listen=127.0.0.1:7443' > host-1/programs/db/settings
        ssh host-1 systemctl start tallyguard-program@db",
    );
    assert_says(&printed, r#""ok":true"#, 1);
}
