//! Compiles the library that hides a program's exit code.

const SOURCE: &str = "src/exit_code.c";

fn main() -> std::io::Result<()> {
    println!("cargo:rerun-if-changed={SOURCE}");
    let folder = std::path::PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets it"));
    let mut compiler = cc::Build::new().opt_level(2).debug(false).get_compiler().to_command();
    // It names no C library, so it works with whichever release of glibc a pack brings.
    compiler.args(["-shared", "-nostdlib", "-fno-stack-protector", "-s", "-Wl,-z,noexecstack"]);
    let status = compiler.arg(SOURCE).arg("-o").arg(folder.join("exit_code.so")).status()?;
    assert!(status.success(), "{SOURCE} does not compile");
    Ok(())
}
