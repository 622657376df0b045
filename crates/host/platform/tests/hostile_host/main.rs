//! Host-role code tries to get an enclave's secrets, as root's host and as an ordinary user's.
//!
//! Every attempt is aimed at processes and files that the test made, and each has a control: the
//! same attempt succeeds where the defence is absent.

mod crowding;
mod escapes;
mod lifecycle;
mod rig;
mod roles;
mod theft;
mod trickery;

use libtest_mimic::{Arguments, Failed, Trial};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use tallyguard_platform::shim;

const SCENARIOS: &[(&str, fn())] = &[
    ("key_files_stay_closed", theft::key_files_stay_closed),
    ("memory_stays_closed", theft::memory_stays_closed),
    ("no_core_is_dumped", theft::no_core_is_dumped),
    ("a_relay_acts_on_nothing_but_its_own", escapes::a_relay_acts_on_nothing_but_its_own),
    ("a_relay_has_no_terminal", escapes::a_relay_has_no_terminal),
    ("a_relay_launches_nothing", escapes::a_relay_launches_nothing),
    (
        "a_limited_keys_enclave_acts_on_nothing_but_its_own",
        escapes::a_limited_keys_enclave_acts_on_nothing_but_its_own,
    ),
    (
        "a_limited_keys_enclave_reads_only_its_disk",
        escapes::a_limited_keys_enclave_reads_only_its_disk,
    ),
    (
        "a_limited_keys_enclave_pins_its_first_thread_by_its_id",
        escapes::a_limited_keys_enclave_pins_its_first_thread_by_its_id,
    ),
    (
        "known_issue_a_limited_keys_enclave_cannot_pin_a_later_thread_by_its_id",
        escapes::known_issue_a_limited_keys_enclave_cannot_pin_a_later_thread_by_its_id,
    ),
    ("only_the_signed_image_starts", trickery::only_the_signed_image_starts),
    ("only_the_owners_manifest_starts", trickery::only_the_owners_manifest_starts),
    ("asking_the_platform_yields_no_secret", trickery::asking_the_platform_yields_no_secret),
    ("a_disk_must_be_open_to_its_host", trickery::a_disk_must_be_open_to_its_host),
    ("files_that_never_close_keep_nobody_out", crowding::files_that_never_close_keep_nobody_out),
    (
        "known_issue_a_user_shuts_out_none_of_its_own_launches",
        crowding::known_issue_a_user_shuts_out_none_of_its_own_launches,
    ),
    (
        "so_does_one_that_it_left_at_the_handover",
        lifecycle::so_does_one_that_it_left_at_the_handover,
    ),
    ("no_library_is_preloaded", trickery::no_library_is_preloaded),
    ("nothing_starts_unprotected", lifecycle::nothing_starts_unprotected),
    ("the_disk_stays_the_callers", lifecycle::the_disk_stays_the_callers),
    ("a_host_steers_its_enclave", lifecycle::a_host_steers_its_enclave),
    ("enclaves_die_with_their_host_alone", lifecycle::enclaves_die_with_their_host_alone),
    ("a_launch_that_its_platform_left_says_so", lifecycle::a_launch_that_its_platform_left_says_so),
    ("nothing_of_an_enclave_outlives_its_shim", lifecycle::nothing_of_an_enclave_outlives_its_shim),
];

/// Stands for an ordinary user when the tests run as root.
const ORDINARY_USER: u32 = 61_234;

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["play", ref role @ ..] => roles::play(role),
        [shim::ARGUMENT] => drop(shim::main()),
        ["scenario", name] => SCENARIOS.iter().find(|it| it.0 == name).unwrap().1(),
        _ => libtest_mimic::run(&Arguments::from_args(), trials()).exit(),
    }
}

fn trials() -> Vec<Trial> {
    let root = rustix::process::geteuid().is_root();
    let both_ways = SCENARIOS.iter().flat_map(|&(name, _)| {
        let user = root.then_some(ORDINARY_USER);
        [
            Trial::test(format!("as_root::{name}"), move || run(name, None))
                .with_ignored_flag(!root),
            Trial::test(format!("as_user::{name}"), move || run(name, user)),
        ]
    });
    both_ways.collect()
}

/// Runs a scenario in its own process, from a binary that only its user can reach.
fn run(scenario: &str, user: Option<u32>) -> Result<(), Failed> {
    let private = tempfile::tempdir()?;
    let binary = private.path().join("binary");
    // A copy written by this process could still be open in another thread's fork, and so not run.
    assert!(Command::new("cp").arg(std::env::current_exe()?).arg(&binary).status()?.success());
    for path in [private.path(), &binary] {
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o700))?;
        std::os::unix::fs::chown(path, user, user)?;
    }
    let mut command = Command::new(binary);
    if let Some(user) = user {
        command.uid(user).gid(user).env_remove("TMPDIR");
    }
    let output = command.args(["scenario", scenario]).current_dir("/").output()?;
    if output.status.success() {
        Ok(())
    } else {
        Err(String::from_utf8_lossy(&output.stderr).into())
    }
}
