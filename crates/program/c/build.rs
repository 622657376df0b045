fn main() {
    // The number changes when a program that was linked against an earlier library would break.
    // Write `bindings/tests/exports.txt` afresh only then.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libtallyguard.so.2");
    println!("cargo::rerun-if-changed=build.rs");
}
