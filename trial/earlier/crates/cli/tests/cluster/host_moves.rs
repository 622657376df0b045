//! "Move a program to another host" with the real `rsync`, which skips files that the stand-in copies.

use crate::runbooks::{BALANCE, RUNBOOKS, assert_says};
use crate::support::rehearsal::{Rehearsal, blocks};
use std::io::Write;
use std::process::Command;

/// No user `tallyguard` need exist here.
const REAL_RSYNC: &str = r#"rsync() {
  local word words=()
  for word in "$@"; do
    case $word in
      --chown=*) continue ;;
      *:*) word=$(rehearsed_path "${word%%:*}" "${word#*:}") ;;
    esac
    words+=("$word")
  done
  command rsync "${words[@]}"
}"#;

#[test]
fn the_last_copy_has_the_writes_that_followed_an_early_copy_within_a_second() {
    if Command::new("rsync").arg("--version").output().is_err() {
        // The test harness would hide `eprintln!`.
        return std::io::stderr().write_all(b"SKIPPED: a test that needs rsync\n").unwrap();
    }
    let (mut operator, _) = Rehearsal::set_up();
    operator.enrol("host-2");
    operator.shell(REAL_RSYNC);
    let runbook = &blocks(RUNBOOKS, "Move a program to another host")[0];
    let copies: Vec<_> = runbook.lines().filter(|line| line.contains("moving-")).collect();

    operator.shell(
        r#"mkfifo requests answers
        tallyguard run kv --machine host-1 --mesh host-1/mesh --disk host-1/account-1 \
          --manifest manifests/account-1.manifest < requests > answers &
        exec 7> requests 8< answers; read -r <&8
        put() { echo '{"op": "put", "key": "balance", "value": "'$1'"}' >&7; read -r <&8; }
        for value in $(seq 100 120); do put $value; done"#,
    );
    operator.shell(&copies.join("\n"));
    // A log's padding keeps its size. The times are set back, as if all this had taken less than a second.
    operator.shell(
        r#"put 80; kill $!; wait $! || true; cat <&8
        for file in host-1/account-1/*; do touch -r "moving-account-1/${file##*/}" "$file"; done"#,
    );
    let skipped =
        operator.shell("rsync -ain host-1/account-1/ moving-account-1 | grep '^>' || true");
    assert_eq!(skipped, "", "sizes and times must not give the write away");

    operator.shell(runbook);
    assert_says(&operator.shell(&BALANCE.replace("host-1", "host-2")), &[r#""value":"80""#]);
}
