//! Compiles the guard as a program of its own, which `lib.rs` embeds. It needs only the standard library.

use std::env::var;
use std::process::Command;

fn main() {
    let from_cargo = |name| var(name).expect("cargo sets it");
    let mut compiler = Command::new(from_cargo("RUSTC"));
    compiler.args(["src/guard/mod.rs", "--crate-name=guard", "--edition=2024", "--allow=dead_code"]);
    compiler.args(["-Copt-level=s", "-Cpanic=abort", "-Cstrip=symbols"]);
    compiler.args(["--target", &from_cargo("TARGET"), "--out-dir", &from_cargo("OUT_DIR")]);
    compiler.args(var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    assert!(compiler.status().expect("running rustc").success(), "the guard did not compile");
    println!("cargo::rerun-if-changed=src/guard");
}
