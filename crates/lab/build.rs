//! Compiles the native handler, which the lab carries inside itself.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=handlers/probe.c");
    let output = Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("bootstrap");
    let compiler = env::var_os("CC").unwrap_or("cc".into());
    let status = Command::new(compiler).args(["-O2", "-s", "handlers/probe.c", "-o"]).arg(output).status();
    assert!(status.expect("a C compiler is needed").success(), "handlers/probe.c did not compile");
}
