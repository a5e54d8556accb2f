//! What one start of a real checkout costs, measured from outside on a cluster of one worker.

use std::io::Cursor;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use model::Role;
use tokio::process::Command;

use super::scaled;
use crate::cluster::Shape;
use crate::faults::Fault;
use crate::functions::{Function, Limit, Spec};
use crate::handlers::Runtime;
use crate::load::{Call, Pace, Spread, Stream};
use crate::probe::STAMP_VARIABLE;
use crate::session::{Invokes, Lab, Options};
use crate::{clock, cpu, order, stats};

// At scale 1.
const CLONES: usize = 40;
const ORDINARY_STARTS: usize = 8;
const RESTARTS: usize = 7;

/// A run of this length holds its sandbox until all the others have started, so that each invoke gets its own.
const HOLD_S: f64 = 3.0;
/// Only a `SnapStart` deploy waits for its template.
const TEMPLATE_BUILD_S: f64 = 2.0;
const INVOKES_PER_CLONE: usize = 100;
const REMOVAL_TIMEOUT_S: u32 = 120;

pub async fn run(options: &Options) -> Result<Lab> {
    ensure!(options.cluster.is_none(), "this scenario needs a cluster of its own");
    let scale = options.scale.unwrap_or(1.0);
    let lab = Lab::open(options, Shape { workers: 1, ..Shape::default() }, 1).await?;
    for runtime in [Runtime::Python, Runtime::Node] {
        let plain = Spec::checkout(runtime);
        let cloned = Spec { snap_start: true, primed: options.prime, ..plain };
        let case = |name: &str| Some(format!("{}_{name}", runtime.name())).filter(|case| lab.wants(case));
        if let Some(case) = case("clone") {
            clones(&lab, &case, cloned, scaled(CLONES, scale, 2)).await?;
        }
        if let Some(case) = case("exact") {
            clones(&lab, &case, Spec { aliased: false, ..plain }, scaled(CLONES, scale, 2)).await?;
        }
        if let Some(case) = case("ordinary") {
            ordinary_starts(&lab, &case, Spec { fresh: true, ..plain }, scaled(ORDINARY_STARTS, scale, 2))
                .await?;
        }
        if let Some(case) = case("restarted") {
            after_restarts(&lab, &case, cloned, plain, scaled(RESTARTS, scale, 1)).await?;
        }
    }
    Ok(lab)
}

async fn clones(lab: &Lab, case: &str, spec: Spec, count: usize) -> Result<()> {
    let empty = Usage::read(lab).await?;
    let checkout = lab.deploy(Spec { limit: Limit::Reserved(count as u32), ..spec }).await?;
    clock::sleep(TEMPLATE_BUILD_S).await;
    let report = |name: &str, value: f64| lab.report(&format!("{case}_{name}"), value);

    let before = Usage::read(lab).await?;
    if !spec.snap_start {
        report("template_memory_mb", before.memory_mb - empty.memory_mb);
    }
    at_once(lab, "starting clones", health_check(&checkout, HOLD_S), count, 1).await?;
    let ready = Usage::read(lab).await?;
    let clones = ready.sandboxes - before.sandboxes;
    report("ready_cpu_ms", (ready.cpu_ms - before.cpu_ms) / clones);
    report("ready_memory_mb", (ready.memory_mb - before.memory_mb) / clones);

    let order = |seconds| Call::to(&checkout).lasting(Spread::fixed(seconds));
    at_once(lab, "first orders", order(1.0), count, 1).await?;
    let used = Usage::read(lab).await?;
    report("first_invoke_cpu_ms", (used.cpu_ms - ready.cpu_ms) / count as f64);
    report("first_invoke_memory_mb", (used.memory_mb - before.memory_mb) / clones);

    at_once(lab, "a hundred orders each", order(0.03), count, INVOKES_PER_CLONE - 1).await?;
    let worn = Usage::read(lab).await?;
    report("later_invoke_cpu_ms", (worn.cpu_ms - used.cpu_ms) / (count * (INVOKES_PER_CLONE - 1)) as f64);
    report(
        "hundred_invokes_memory_mb",
        (worn.memory_mb - before.memory_mb) / (worn.sandboxes - before.sandboxes),
    );
    remove(lab, &checkout).await
}

async fn ordinary_starts(lab: &Lab, case: &str, spec: Spec, count: usize) -> Result<()> {
    let checkout = lab.deploy(Spec { limit: Limit::Reserved(count as u32 + 1), ..spec }).await?;
    // The first start also fetches the code and fills the caches.
    at_once(lab, "the first start", health_check(&checkout, 0.0), 1, 1).await?;
    let before = Usage::read(lab).await?;
    at_once(lab, "ordinary starts", health_check(&checkout, HOLD_S), count + 1, 1).await?;
    let after = Usage::read(lab).await?;
    let starts = after.sandboxes - before.sandboxes;
    let (cpu_ms, bare_ms) =
        ((after.cpu_ms - before.cpu_ms) / starts, bare_import_cpu_ms(lab, spec, count).await?);

    lab.report(&format!("{case}_cpu_ms"), cpu_ms);
    lab.report(&format!("{case}_memory_mb"), (after.memory_mb - before.memory_mb) / starts);
    lab.report(&format!("{case}_bare_cpu_ms"), bare_ms);
    lab.report(&format!("{case}_cpu_ratio"), cpu_ms / bare_ms);
    remove(lab, &checkout).await
}

/// The mean CPU of `count` interpreters that import the checkout side by side, outside any sandbox.
async fn bare_import_cpu_ms(lab: &Lab, spec: Spec, count: usize) -> Result<f64> {
    let (folder, (stamp, zip)) = (tempfile::tempdir()?, lab.package(&spec).await?);
    zip::ZipArchive::new(Cursor::new(zip))?.extract(&folder)?;
    let runtime = spec.runtime.in_lambda();
    let image = image::prepare(runtime)?;
    let (program, flags, script) = match spec.runtime {
        Runtime::Python => (runtime.name(), "-Sc", "import checkout, time; print(time.process_time() * 1e3)"),
        _ => (
            "node",
            "-p",
            "require('./checkout'); const { user, system } = process.cpuUsage(); (user + system) / 1e3",
        ),
    };
    let import = async || {
        let mut command = Command::from(image.command(program)?);
        command
            .args([flags, script])
            .current_dir(&folder)
            .env_clear()
            .envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.envs([order::ACCESS_KEY_ID, order::SECRET_ACCESS_KEY, (STAMP_VARIABLE, &stamp.to_string())]);
        // Node has this cache from version 22 on.
        let output = command.env("NODE_COMPILE_CACHE", "compile-cache").output().await?;
        let cpu_ms = String::from_utf8_lossy(&output.stdout).trim().parse::<f64>();
        cpu_ms.with_context(|| format!("{program}: {}", String::from_utf8_lossy(&output.stderr)))
    };
    // The first import caches the bytecode.
    import().await?;
    Ok(try_join_all((0..count).map(|_| import())).await?.iter().sum::<f64>() / count as f64)
}

/// The first order after the worker was killed and lost its templates, beside one to a checkout without SnapStart.
async fn after_restarts(lab: &Lab, case: &str, cloned: Spec, plain: Spec, restarts: usize) -> Result<()> {
    let checkouts = lab.deploy_all([cloned, plain]).await?;
    let one_each = || Stream::new(Pace::Sweep { clients: 2, pause_s: 0.0 }, checkouts.iter().map(Call::to));
    lab.drive("before the restarts", one_each()).await?;
    let mut rounds = Vec::new();
    for _ in 0..restarts {
        let worker = lab.cluster.names(&[Role::Worker])?.swap_remove(0);
        lab.heal(lab.inject(Fault::Kill(worker)).await?).await?;
        lab.cluster.until_serving().await?;
        rounds.push(lab.drive("after a restart", one_each()).await?);
    }
    for (name, checkout) in ["snapstart", "ordinary"].iter().zip(&checkouts) {
        let its = rounds.iter().flat_map(Invokes::all).filter(|entry| entry.function == checkout.index);
        let waits = stats::added_ms(its);
        lab.report(&format!("{case}_{name}_p50_ms"), waits.percentile(50.0));
        lab.report(&format!("{case}_{name}_max_ms"), waits.percentile(100.0));
    }
    lab.delete(&checkouts[0]).await?;
    remove(lab, &checkouts[1]).await
}

/// Waits until its sandboxes have gone, or the next case would see their CPU time and memory disappear.
async fn remove(lab: &Lab, checkout: &Function) -> Result<()> {
    lab.delete(checkout).await?;
    for _ in 0..REMOVAL_TIMEOUT_S {
        clock::sleep(1.0).await;
        if lab.cluster.occupancy().await?.1 == 0 {
            return Ok(());
        }
    }
    bail!("a deleted function still has sandboxes")
}

/// An invoke without an order, which touches none of the checkout's packages.
fn health_check(checkout: &Function, seconds: f64) -> Call {
    Call { order: false, ..Call::to(checkout) }.lasting(Spread::fixed(seconds))
}

/// Each client makes the call `times` times in a row. A cost per invoke means nothing if some of them fail.
async fn at_once(lab: &Lab, title: &str, call: Call, clients: usize, times: usize) -> Result<()> {
    let stream = Stream::new(Pace::Sweep { clients, pause_s: 0.01 }, vec![call; clients * times]);
    let failed = lab.drive(title, stream).await?.all().filter(|entry| !entry.succeeded()).count();
    ensure!(failed == 0, "{failed} invokes failed: {:?}", lab.failures.borrow());
    Ok(())
}

/// What the worker and all its processes have used so far.
struct Usage {
    cpu_ms: f64,
    memory_mb: f64,
    sandboxes: f64,
}

impl Usage {
    async fn read(lab: &Lab) -> Result<Self> {
        // Work that a start leaves for later counts too, and the owner learns of sandboxes from heartbeats.
        clock::sleep(1.5).await;
        let worker = lab.cluster.with_role(Role::Worker)?[0].pid.context("the worker is not running")?;
        Ok(Self {
            cpu_ms: cpu::of_trees_us(&[worker]) / 1e3,
            memory_mb: cpu::memory_of_descendants_mb(worker),
            sandboxes: lab.cluster.occupancy().await?.1.into(),
        })
    }
}
