//! Compiles the engine's private SQLite.

use std::path::PathBuf;

/// SQLite's copy of a value forgets its connection, and so how many digits that gives a real number.
/// FTS5 would then delete other words than it had inserted, in a database that keeps 15 digits.
const FORGETFUL: &str = "  pNew->flags &= ~MEM_Dyn;\n  pNew->db = 0;\n";
const MINDFUL: &str =
    "  pNew->flags &= ~MEM_Dyn;\n  pNew->db = pNew->flags & MEM_Real ? pOrig->db : 0;\n";

fn main() -> std::io::Result<()> {
    let [from, to] = ["DEP_SQLITE3_INCLUDE", "OUT_DIR"].map(|name| {
        PathBuf::from(std::env::var_os(name).expect("libsqlite3-sys is built with its own source"))
    });
    let source = std::fs::read_to_string(from.join("sqlite3.c"))?;
    assert_eq!(source.matches(FORGETFUL).count(), 1, "sqlite3_value_dup has changed");
    std::fs::write(to.join("sqlite3.c"), source.replace(FORGETFUL, MINDFUL))?;
    let version =
        source.lines().find_map(|line| line.strip_prefix("#define SQLITE_VERSION_NUMBER "));
    println!("cargo:rustc-env=SQLITE_VERSION_NUMBER={}", version.expect("it has a version"));
    println!("cargo:rerun-if-changed=src/raw/sqlite.c");
    cc::Build::new().file("src/raw/sqlite.c").include(to).flag("-w").compile("tallyguard_sql");
    Ok(())
}
