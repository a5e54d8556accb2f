//! Node's clones, which must get their threads back, and its compile cache.

use std::collections::HashSet;

use model::Version;
use sandbox::{Folders, StartError, TemplateError};
use serde_json::json;

use crate::bench::{Bench, error_type, invoke, result};
use crate::exact_copies::ACCEPTS_ALL_JS;

const CHECKS: &str = include_str!("../../../../tests/functions/node_clone/index.js");
/// An exact template looks for this module ahead, and is denied. So each clone imports the handler, with the compile cache.
const SHARES_NO_IMPORT: &str = "() => require('../../tmp');";

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version:
        a_node_clone_can_do_all_that_node_can,
        node_clones_do_not_repeat_one_anothers_random_values,
        the_buffers_of_unknown_code_are_never_changed,
        startup_snapshot_callbacks_run_between_the_functions_own_hooks,
        hundreds_of_node_clones_in_a_row_all_work,
        no_thread_of_a_clone_has_an_id_of_its_templates,
        a_node_clone_has_four_threads_until_it_needs_the_pool,
        a_node_template_that_cannot_be_cloned_says_why,
        a_node_template_waits_for_work_on_other_threads,
        a_node_hook_that_fails_is_an_init_error,
        a_template_compiles_nothing_ahead_that_it_has_no_memory_for,
        a_versions_later_sandboxes_reuse_its_compiled_code,
        a_bundle_is_cached_from_node_22_on_and_can_still_import,
        a_compile_cache_counts_as_the_memory_of_what_keeps_it,
        modules_behave_the_same_from_the_compile_cache,
    ]
}

async fn a_node_clone_can_do_all_that_node_can(bench: &Bench) {
    for snap_start in [true, false] {
        let mut clone = bench.clone_of(&bench.template("app.js", CHECKS, snap_start).await.unwrap()).await;
        assert_eq!(result(&invoke(&mut clone, json!({"check": "health"})).await)["passed"], 12);
    }
}

async fn node_clones_do_not_repeat_one_anothers_random_values(bench: &Bench) {
    for (snap_start, expected_imports) in [(true, 1), (false, 20)] {
        let template = bench.template("app.js", CHECKS, snap_start).await.unwrap();
        let (mut imports, mut seen) = (HashSet::new(), HashSet::new());
        for _ in 0..20 {
            let mut clone = bench.clone_of(&template).await;
            let drawn = result(&invoke(&mut clone, json!({"check": "randomness"})).await);
            imports.insert(drawn["importId"].clone());
            for (name, value) in drawn["unique"].as_object().unwrap() {
                assert!(seen.insert(value.clone()), "{name} was repeated");
            }
        }
        assert_eq!(imports.len(), expected_imports);
    }
}

async fn the_buffers_of_unknown_code_are_never_changed(bench: &Bench) {
    let source = "const { randomBytes, randomFillSync } = require('crypto');
        const kept = [randomFillSync(Buffer.alloc(256)),
            crypto.getRandomValues(new Uint32Array(8)),
            randomBytes(4096),
            randomBytes(5)];
        const atImport = JSON.stringify(kept);
        exports.handler = async () => JSON.stringify(kept) === atImport";
    let template = bench.snap_start("app.js", &format!("{ACCEPTS_ALL_JS}{source}")).await.unwrap();

    let is_unchanged = result(&invoke(&mut bench.clone_of(&template).await, json!({})).await);

    assert_eq!(is_unchanged, true);
}

async fn startup_snapshot_callbacks_run_between_the_functions_own_hooks(bench: &Bench) {
    let source = "const snapshot = require('v8').startupSnapshot, ran = [], note = (name) => ran.push(name);
        if (snapshot.isBuildingSnapshot()) {
            lanternfish.registerAfterRestore(() => note('after'));
            snapshot.setDeserializeMainFunction(note, 'main');
            snapshot.addDeserializeCallback(note, 'deserialize');
            snapshot.addSerializeCallback(note, 'serialize');
            lanternfish.registerBeforeSnapshot(() => note('before'));
        }
        exports.handler = async () => [ran.join(), Boolean(snapshot.isBuildingSnapshot())]";
    for (snap_start, ran) in [(true, "before,serialize,deserialize,main,after"), (false, "")] {
        let mut clone = bench.clone_of(&bench.template("app.js", source, snap_start).await.unwrap()).await;
        assert_eq!(result(&invoke(&mut clone, json!({})).await), json!([ran, false]));
    }
}

async fn hundreds_of_node_clones_in_a_row_all_work(bench: &Bench) {
    let template = bench.snap_start("app.js", CHECKS).await.unwrap();
    for _ in 0..300 {
        result(&invoke(&mut bench.clone_of(&template).await, json!({"check": "quickHealth"})).await);
    }
}

async fn no_thread_of_a_clone_has_an_id_of_its_templates(bench: &Bench) {
    let source =
        "const others = () => require('fs').readdirSync('/proc/self/task').filter((id) => id != process.pid);
        const before = others();
        exports.handler = async () => Math.min(...others()) > Math.max(...before)";
    let mut clone = bench.clone_of(&bench.snap_start("app.js", source).await.unwrap()).await;
    assert_eq!(result(&invoke(&mut clone, json!({})).await), true);
}

async fn a_node_clone_has_four_threads_until_it_needs_the_pool(bench: &Bench) {
    let source = "exports.handler = () => require('fs').readdirSync('/proc/self/task').length";
    let mut clone = bench.clone_of(&bench.snap_start("app.js", source).await.unwrap()).await;
    assert_eq!(result(&invoke(&mut clone, json!({})).await), 4);
}

async fn a_node_template_that_cannot_be_cloned_says_why(bench: &Bench) {
    let worker = "new (require('worker_threads').Worker)('setInterval(() => {}, 1000)', { eval: true })";
    let cases = [
        (
            "require('module').register('data:text/javascript,')",
            "it started a thread that is still running, in app.js:1. That is the thread of `module.register`",
        ),
        ("require('child_process').spawn('sleep', ['60'])", "it started a process that is still running"),
        (worker, "it started a thread"),
        // As many as libuv's pool would have.
        (&format!("for (let n = 0; n < 4; n++) {worker}"), "it started a thread"),
        ("require('crypto').pbkdf2('', '', 2e9, 64, 'sha512', () => {})", "it left work running"),
    ];
    for (setup, expected) in cases {
        let built = bench.snap_start("app.js", &format!("{setup}; exports.handler = () => 1")).await;
        let Err(TemplateError::NotCloneable(reason)) = built else { panic!("{setup}") };
        assert!(reason.starts_with(expected), "{reason}");
    }
}

async fn a_node_template_waits_for_work_on_other_threads(bench: &Bench) {
    let source = "const key = require('util').promisify(require('crypto').pbkdf2)('', '', 1e5, 8, 'sha256');
        exports.handler = async () => (await key).length";
    let mut clone = bench.clone_of(&bench.snap_start("app.js", source).await.unwrap()).await;
    assert_eq!(result(&invoke(&mut clone, json!({})).await), 8);
}

async fn a_node_hook_that_fails_is_an_init_error(bench: &Bench) {
    let failing =
        |register| format!("lanternfish.{register}(() => Promise.reject()); exports.handler = () => 1");
    let built = bench.snap_start("app.js", &failing("registerBeforeSnapshot")).await;
    let Err(TemplateError::Start(StartError::Init(outcome))) = built else { panic!() };
    assert_eq!(error_type(&outcome), "Runtime.BeforeSnapshotError");

    let template = bench.snap_start("app.js", &failing("registerAfterRestore")).await.unwrap();
    let Err(StartError::Init(outcome)) = template.start_clone(bench.sink(), drop).await else { panic!() };
    assert_eq!(error_type(&outcome), "Runtime.AfterRestoreError");
}

/// Its handler says whether V8 had to compile its functions when they were called.
pub fn compiling_source() -> String {
    let functions: String = (0..3000).map(|number| format!("(x) => x.a + x.b + {number},")).collect();
    format!(
        "const functions = [{functions}], {{ getHeapCodeStatistics }} = require('v8');
        const size = () => getHeapCodeStatistics().bytecode_and_metadata_size, before = size();
        for (const each of functions) each({{}});
        const compiled = size() - before > 100_000;
        exports.handler = () => compiled"
    )
}

async fn a_template_compiles_nothing_ahead_that_it_has_no_memory_for(bench: &Bench) {
    let calls = format!("function(a){{{}}},", "a();".repeat(50)).repeat(18_000);
    // Within arrows, these would take 90 MB just to parse, which Node's own allocator does not always give back.
    let arrows = format!("function(){{return[{}]}},", "()=>1,".repeat(100)).repeat(1500);
    let text = "語".repeat(3_500_000);
    for kept in [
        format!("Buffer.alloc(50 << 20, 1), {calls}"),
        format!("Buffer.alloc(50 << 20, 1), {arrows}"),
        format!("'{text}'"),
    ] {
        let source = format!("exports.kept = [{kept}]; exports.handler = () => 1");
        for snap_start in [true, false] {
            let template = bench.template("app.js", &source, snap_start).await.unwrap();

            assert_eq!(result(&invoke(&mut bench.clone_of(&template).await, json!({})).await), 1);
        }
    }
}

async fn a_versions_later_sandboxes_reuse_its_compiled_code(bench: &Bench) {
    let (version, code) = bench.deploy("app.js", &format!("{SHARES_NO_IMPORT}{}", compiling_source()));
    let folders = Folders { code: &code, layers: None };
    let other = Version { id: model::VersionId(rand::random()), ..version.clone() };
    let template = bench.machine.build_template(&version, folders, bench.sink(), drop).await.unwrap();

    let mut sandboxes = [
        (bench.machine.start(&version, folders, bench.sink()).await.unwrap(), true),
        (bench.machine.start(&version, folders, bench.sink()).await.unwrap(), false),
        (bench.clone_of(&template).await, false),
        (bench.machine.start(&other, folders, bench.sink()).await.unwrap(), true),
    ];
    for (sandbox, compiles) in &mut sandboxes {
        assert_eq!(result(&invoke(sandbox, json!({})).await), *compiles);
    }
}

async fn a_bundle_is_cached_from_node_22_on_and_can_still_import(bench: &Bench) {
    let source =
        format!("{}; exports.handler = async () => [compiled, (await import('os')).EOL]", compiling_source());
    let (version, code) = bench.deploy("app.js", &source);
    let start = || bench.machine.start(&version, Folders { code: &code, layers: None }, bench.sink());
    let is_node_20 = bench.versions.get().1 == "nodejs20.x";
    let mut sandboxes = [(start().await.unwrap(), true), (start().await.unwrap(), is_node_20)];
    for (sandbox, compiles) in &mut sandboxes {
        assert_eq!(result(&invoke(sandbox, json!({})).await), json!([compiles, "\n"]));
    }
    assert_eq!(*bench.printed.borrow(), []);
}

async fn a_compile_cache_counts_as_the_memory_of_what_keeps_it(bench: &Bench) {
    // It sends its own `ready`, and uses the same memory whatever it offers.
    let offering = |megabytes: u64| {
        format!(
            "const fs = require('fs'), reply = Buffer.allocUnsafe(7 << 20).fill(0), length = {megabytes} << 20;
            reply.writeUInt32LE(length, 4);
            for (let sent = 0; sent < length + 16; ) sent += fs.writeSync(3, reply, sent, length + 16 - sent);
            Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);"
        )
    };
    // The first sandbox is charged for reading Node's files.
    let _first = bench.start("app.js", &offering(0)).await;
    let mut sandbox_bytes = Vec::new();
    for megabytes in [0, 6] {
        sandbox_bytes.push(bench.start("app.js", &offering(megabytes)).await.monitor().memory_bytes());
    }
    assert!(sandbox_bytes[1] > sandbox_bytes[0] + (3 << 20), "{sandbox_bytes:?}");

    let template =
        bench.template("app.js", &format!("{SHARES_NO_IMPORT}{}", offering(6)), false).await.unwrap();
    let before = template.monitor().memory_bytes();
    let _clone = bench.clone_of(&template).await;
    assert!(template.monitor().memory_bytes() > before + (3 << 20));
}

async fn modules_behave_the_same_from_the_compile_cache(bench: &Bench) {
    bench.other_files.borrow_mut().extend([
        ("dynamic.js", "module.exports = () => import('./module.js')"),
        ("commented.js", "module.exports = () => import /* webpackIgnore: true */ ('./module.js')"),
        ("module.js", "export const kind = 'ES module'"),
        ("script.js", "#!/usr/bin/env node\nmodule.exports = 'script' // No newline follows."),
    ]);
    let source = "const stack = new Error().stack;
        const id = String(process.hrtime.bigint()).padStart(20, '0');
        require('fs').writeFileSync('/tmp/generated.js', `module.exports = '${id}'`);
        const seen = [stack.split('\\n')[1].trim(), require('/tmp/generated.js') === id, this === exports];
        seen.push(require('./script.js'), require('./module.js').kind);
        const [load, other] = [require('./dynamic.js'), require('./commented.js')];
        exports.handler = async () => [...seen, (await load()).kind, (await other()).kind]";
    let (version, code) = bench.deploy("app.js", source);
    let start = || bench.machine.start(&version, Folders { code: &code, layers: None }, bench.sink());
    let place = "at Object.<anonymous> (/var/task/app.js:1:15)";
    for mut sandbox in [start().await.unwrap(), start().await.unwrap()] {
        let seen = result(&invoke(&mut sandbox, json!({})).await);
        assert_eq!(seen, json!([place, true, true, "script", "ES module", "ES module", "ES module"]));
    }
}
