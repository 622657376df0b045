//! Taking a volume from an owner that never stops writing.

use crate::support::{Dev, Load, copy_files};

#[test]
fn a_new_instance_in_the_directory_of_a_busy_owner_takes_over_with_every_acked_write() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    // A larger volume is slower to verify, so the head has always moved by the time of the claim.
    let mut first = mesh.kv("hot", &disk).booted();
    (0..16).for_each(|key| _ = first.put(&key.to_string(), &"x".repeat(256 << 10)));
    for _ in 0..5 {
        let owner = Load::start([mesh.run_command("kv", "hot", &disk)]);
        owner.progress(100);
        let successor = mesh.kv("hot", &disk).booted();
        owner.progress(1000);
        let written = owner.stop().remove(0);
        assert_eq!(written.failure.as_ref().unwrap()["error"], "fenced");
        written.survives_in(successor);
    }
}

#[test]
fn clones_on_an_old_copy_leave_a_busy_owner_alone() {
    let mesh = Dev::start(&["--nodes", "3"]);
    let disk = mesh.scratch("disk");
    mesh.kv("hot", &disk).booted().put("key", "old");
    let old = copy_files(&disk, &mesh.scratch("old"));
    let owner = Load::start([mesh.run_command("kv", "hot", &disk)]);
    (0..3).for_each(|_| mesh.kv("hot", &old).refused("stale", 5));
    owner.stop_unharmed();
}
