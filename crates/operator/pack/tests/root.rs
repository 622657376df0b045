//! What the pack of an unmodified program holds.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use tallyguard_mount::MountPlan;
use tallyguard_pack::{RootRecipe, pack_root};

fn pack(program: &Path, files: &[PathBuf], out: &Path) -> anyhow::Result<usize> {
    let directory = "/data".as_ref();
    pack_root(
        &RootRecipe { program, args: &[], environment: &[], files, directory, ports: &[] },
        out,
    )
}

#[test]
fn a_program_that_is_named_through_a_parent_folder_is_found_in_its_pack() {
    let scratch = tempfile::tempdir().unwrap();
    let at = |name: &str| scratch.path().join(name);
    fs::create_dir(at("work")).unwrap();
    fs::copy("/bin/sh", at("app")).unwrap();
    pack(&at("work/../app"), &[], &at("pack")).unwrap();

    tar::Archive::new(File::open(at("pack")).unwrap()).unpack(at("root")).unwrap();
    let program = MountPlan::read(&at("pack")).unwrap().program;
    let packed = at("root").join(program.strip_prefix("/").unwrap());
    assert!(packed.is_file(), "the pack's program leads nowhere");
}

/// A program can load the first library by its path, and then the second, as a Java runtime does.
#[test]
fn a_library_that_is_among_the_packed_files_is_not_called_missing() {
    const BUILD: &str = "mkdir -p lib/server
        echo 'int core(void) { return 7; }' > core.c
        echo 'int core(void); int plugin(void) { return core(); }' > plugin.c
        cc -shared -fPIC -Wl,-soname,libcore.so -o lib/server/libcore.so core.c
        cc -shared -fPIC -o lib/plugin.so plugin.c -Llib/server -lcore
        echo 'int core(void); int main(void) { return core(); }' > main.c
        cc -o main main.c -Llib/server -lcore";
    let scratch = tempfile::tempdir().unwrap();
    assert!(
        Command::new("sh").args(["-ec", BUILD]).current_dir(&scratch).status().unwrap().success()
    );
    let at = |name: &str| scratch.path().join(name);
    pack("/bin/sh".as_ref(), &[at("lib")], &at("pack")).unwrap();

    let refusal =
        |program: &Path, file| pack(program, &[at(file)], &at("pack")).unwrap_err().to_string();
    let lacking = refusal("/bin/sh".as_ref(), "lib/plugin.so");
    assert!(
        lacking.contains("libcore.so is missing") && lacking.contains("plugin.so"),
        "{lacking}"
    );
    // Nothing runs before the program itself, so nothing could load the library for it.
    let unfound = refusal(&at("main"), "lib");
    assert!(unfound.ends_with("/lib/server"), "{unfound}");
}

#[test]
fn a_program_that_is_named_through_a_folder_of_the_kernel_is_found_in_its_pack() {
    let scratch = tempfile::tempdir().unwrap();
    let at = |name: &str| scratch.path().join(name);
    pack("/sys/../dev/pts/../../bin/sh".as_ref(), &[], &at("pack")).unwrap();

    tar::Archive::new(File::open(at("pack")).unwrap()).unpack(at("root")).unwrap();
    for passed in ["root/sys", "root/dev/pts"] {
        assert_eq!(fs::read_dir(at(passed)).expect("the path leads nowhere").count(), 0);
    }
}
