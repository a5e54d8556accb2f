//! Compiles the native libraries that the runtimes load inside a sandbox. They need only libc's headers.

use std::path::Path;

/// What turns any runtime into a template.
const TEMPLATE: &[&str] = &[
    "native/template.h",
    "native/internal.h",
    "native/template.c",
    "native/descriptors.c",
    "native/draws.h",
    "native/draws.c",
    "native/libraries.h",
    "native/libraries.c",
    "native/sockets.c",
    "native/tmp.c",
];
const CHANNEL: &[&str] = &["native/channel.h", "native/channel.c", "native/output.h"];
const NODE_CLONING: &[&str] = &[
    "node/napi.h",
    "node/cloning.c",
    "node/deferred_ids.h",
    "node/deferred_ids.c",
    "node/linking.h",
    "node/linking.c",
    "node/purity.h",
    "node/purity.c",
    "node/renewal.h",
    "node/renewal.c",
    "node/threads.h",
    "node/threads.c",
    "node/watcher.h",
    "node/watcher.c",
];
/// What makes a template exact.
const WATCH: &[&str] = &[
    "native/watch.h",
    "native/watch.c",
    "native/watch_calls.h",
    "native/watch_calls.c",
    "native/watch_tmp.h",
    "native/watch_tmp.c",
];
const PYTHON: &[&str] =
    &["native/python.h", "native/freeze.h", "native/freeze.c", "native/immortal.h", "native/immortal.c"];
const PRELOAD: &[&str] = &[
    "native/draws.h",
    "native/output.h",
    "native/preload.h",
    "native/preload.c",
    "native/preload_files.c",
    "native/preload_interfaces.c",
    "native/preload_java.c",
    "native/preload_machine.c",
    "native/preload_records.c",
    "native/preload_signals.c",
];
/// Each library's file name in `OUT_DIR`, and its sources in `runtimes/`.
const LIBRARIES: &[(&str, &[&[&str]])] = &[
    (
        "addon.node",
        &[&["node/napi.h", "native/trace.h", "node/addon.c", "node/v8_flags.h", "node/v8_flags.c"], CHANNEL],
    ),
    ("cloning.node", &[NODE_CLONING, TEMPLATE]),
    ("preload.so", &[PRELOAD]),
    ("python.so", &[&["native/python.c"], PYTHON, TEMPLATE]),
    (
        "python_exact.so",
        &[
            &["native/python_exact.c", "native/python_locks.h", "native/python_locks.c"],
            PYTHON,
            TEMPLATE,
            WATCH,
        ],
    ),
    ("python_runtime.so", &[&["native/python.h", "native/trace.h", "native/python_runtime.c"], CHANNEL]),
];

fn main() {
    let runtimes = Path::new("../../runtimes");
    let out_dir = std::env::var("OUT_DIR").expect("cargo sets OUT_DIR");
    for (name, sources) in LIBRARIES {
        let mut compiler = cc::Build::new().opt_level(2).debug(false).get_compiler().to_command();
        // A symbol that was bound lazily would be bound again in every clone.
        compiler.args(["-Wl,-z,now", "-Wno-unused-parameter"]);
        compiler.args(["-std=gnu11", "-D_GNU_SOURCE", "-shared", "-fvisibility=hidden", "-s", "-o"]);
        compiler.arg(Path::new(&out_dir).join(name));
        for source in sources.concat().iter().map(|source| runtimes.join(source)) {
            println!("cargo::rerun-if-changed={}", source.display());
            if source.extension().is_some_and(|extension| extension == "c") {
                compiler.arg(source);
            }
        }
        assert!(compiler.status().expect("running the C compiler").success(), "{name} did not compile");
    }
}
