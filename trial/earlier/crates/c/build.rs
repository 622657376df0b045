fn main() {
    // The number changes when a program that was linked against an earlier library would break.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libtallyguard.so.1");
    println!("cargo::rerun-if-changed=build.rs");
}
