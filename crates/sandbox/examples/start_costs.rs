//! Measures a sandbox's CPU time from its start through its first invoke, without a cluster.
//!
//! `start_costs FOLDER RUNTIME EVENT MODES HANDLER...` prints the medians for each handler. MODES are some of
//! `ordinary,default,snap-start`. The variables in FOLDER/environment.json, if there is one, are the function's.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use model::{Ending, Invocation, Version, VersionId};
use sandbox::{Folders, LogWriter, Machine};

#[path = "../tests/lifecycle/config.rs"]
mod config;

/// These make the version's compile cache or class archive.
const UNTIMED_STARTS: usize = 2;
const STARTS: usize = 5;
const ARCHIVING_TIME: Duration = Duration::from_secs(12);

fn main() -> Result<()> {
    sandbox::enter_if_helper();
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [code, runtime, event, modes, handlers @ ..] = &arguments[..] else {
        bail!("see the top of {}", file!())
    };
    let (dir, code) = (tempfile::tempdir()?, Path::new(code));
    let machine = Machine::open(&config::config(dir.path()))?;
    let variables = std::fs::read_to_string(code.join("environment.json")).unwrap_or("{}".into());
    let function = Version {
        runtime: runtime.parse().map_err(anyhow::Error::msg)?,
        environment: serde_json::from_str(&variables)?,
        memory_mb: 512,
        tmp_mb: 64,
        timeout_s: 60,
        ..Version::default()
    };
    let invocation = Invocation { payload: event.clone().into(), ..Invocation::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        for (handler, mode) in handlers.iter().flat_map(|it| modes.split(',').map(move |mode| (it, mode))) {
            let (id, snap_start) = (VersionId(rand::random()), mode == "snap-start");
            let version = Version { id, handler: handler.as_str().into(), snap_start, ..function.clone() };
            let measured = measure(&machine, &version, code, mode != "ordinary", &invocation).await;
            println!("{handler} {mode}: {}", measured.unwrap_or_else(|error| format!("{error:#}")));
        }
    });
    sandbox::clean_up(dir.path())
}

async fn measure(
    machine: &Machine,
    version: &Version,
    code: &Path,
    is_shared: bool,
    invocation: &Invocation,
) -> Result<String> {
    let (folders, log) = (Folders { code, layers: None }, || LogWriter::new(version, None, drop));
    let is_java = version.runtime.language() == model::Language::Java;
    let template = if is_shared && !is_java {
        Some(machine.build_template(version, folders, log(), drop).await?)
    } else {
        None
    };
    let (mut ready, mut answered, mut kept) = (vec![], vec![], vec![]);
    for number in 0..UNTIMED_STARTS + STARTS {
        if is_java && is_shared && number == UNTIMED_STARTS {
            tokio::time::sleep(ARCHIVING_TIME).await;
        }
        let id = if is_java && !is_shared { VersionId(rand::random()) } else { version.id };
        let started = match &template {
            Some(template) => template.start_clone(log(), drop).await,
            None => machine.start(&Version { id, ..version.clone() }, folders, log()).await,
        };
        let mut sandbox = started.map_err(|error| anyhow::anyhow!("{error:?}"))?;
        ready.push(sandbox.monitor().cpu_time());
        let outcome =
            sandbox.invoke(invocation, linux::now() + Duration::from_secs(60)).await.outcome().unwrap();
        ensure!(outcome.ending == Ending::Success, "{outcome:?}");
        answered.push(sandbox.monitor().cpu_time());
        kept.push(sandbox);
    }
    let [ready, answered] =
        [ready, answered].map(|mut times| *times[UNTIMED_STARTS..].select_nth_unstable(STARTS / 2).1);
    let shared =
        template.map(|it| format!("; {} MB, {:?}", it.monitor().memory_bytes() >> 20, it.shared_import()));
    Ok(format!("ready {ready:.1?}, answered {answered:.1?}{}", shared.unwrap_or_default()))
}
