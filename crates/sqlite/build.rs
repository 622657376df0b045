//! Compiles the engine's private SQLite.

fn main() {
    let source = std::env::var("DEP_SQLITE3_INCLUDE")
        .expect("libsqlite3-sys names its bundled source, unless it is told to use pkg-config");
    println!("cargo:rerun-if-changed=src/raw/sqlite.c");
    cc::Build::new().file("src/raw/sqlite.c").include(source).flag("-w").compile("tallyguard_sql");
}
