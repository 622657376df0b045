//! Links `tallyguard-node` statically, so that its hash covers the C library too.
//!
//! Rust's own switch, `crt-static`, applies to a whole build, and the C bindings cannot be built
//! with it. So for this one binary, the linker first finds scripts that have the shared libraries'
//! names and that point to the archives.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const SHARED_LIBRARIES: [&str; 7] = ["gcc_s", "util", "rt", "pthread", "m", "dl", "c"];
const ARCHIVES: &str = "GROUP(-l:libm.a -l:libc.a -l:libgcc_eh.a -l:libgcc.a)";

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("CARGO_CFG_TARGET_ENV").as_deref() != Ok("gnu") {
        return Ok(());
    }
    if !has_static_c_library()? {
        println!("cargo::warning=libc.a is missing, so tallyguard-node is linked dynamically");
        return Ok(());
    }
    let scripts = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    for name in SHARED_LIBRARIES {
        fs::write(scripts.join(format!("lib{name}.so")), ARCHIVES)?;
    }
    println!("cargo::rustc-link-arg-bin=tallyguard-node=-L{}", scripts.display());
    println!("cargo::rustc-link-arg-bin=tallyguard-node=-static-pie");
    Ok(())
}

fn has_static_c_library() -> io::Result<bool> {
    let linker = env::var_os("RUSTC_LINKER").unwrap_or_else(|| "cc".into());
    let found = Command::new(linker).arg("-print-file-name=libc.a").output()?.stdout;
    Ok(Path::new(String::from_utf8_lossy(&found).trim()).is_absolute())
}
