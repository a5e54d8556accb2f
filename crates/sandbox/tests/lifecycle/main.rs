//! Real sandboxes from start to end, without a cluster. The attacks on them are in `tests/hostile`.

mod bench;
mod config;
mod cpu_shares;
mod exact_copies;
mod exact_starts;
mod generated;
mod hostile_templates;
mod late_output;
mod machine;
mod mailbox;
mod node;
mod node_imports;
mod priming;
mod runtimes;
mod template_sockets;
mod templates;

use std::process::Command;

use libtest_mimic::{Arguments, Trial};

macro_rules! trials {
    // Each test runs again in both kinds of clone, for the runtimes that have them.
    (in_every_kind_of_sandbox: $($test:path),* $(,)?) => {
        [(None, ""), (Some(false), " in a clone"), (Some(true), " with SnapStart")]
            .into_iter()
            .flat_map(|(clones, suffix)| $crate::trials![@versions clones, suffix, $($test),*])
            .collect()
    };
    (in_every_version: $($test:path),* $(,)?) => {
        $crate::trials![@versions None, "", $($test),*].collect()
    };
    (@versions $clones:expr, $suffix:expr, $($test:path),*) => {
        $crate::bench::VERSIONS.into_iter().flat_map(move |(python, node)| [$(
            libtest_mimic::Trial::test(format!("{}{} ({python}, {node})", stringify!($test), $suffix), move || {
                $crate::bench::Bench::run(async |bench| {
                    bench.clones_with_snap_start.set($clones);
                    bench.versions.set((python, node));
                    $test(bench).await
                });
                Ok(())
            })
        ),*])
    };
    ($($test:path),* $(,)?) => {
        vec![$(libtest_mimic::Trial::test(stringify!($test), || {
            $crate::bench::Bench::run($test);
            Ok(())
        })),*]
    };
}
pub(crate) use trials;

fn main() {
    sandbox::enter_if_helper();
    machine::enter_if_worker();
    let trials = [
        runtimes::trials(),
        late_output::trials(),
        machine::trials(),
        mailbox::trials(),
        cpu_shares::trials(),
        node::trials(),
        node_imports::trials(),
        priming::trials(),
        templates::trials(),
        template_sockets::trials(),
        exact_copies::trials(),
        exact_starts::trials(),
        generated::trials(),
        hostile_templates::trials(),
    ];
    let mut arguments = Arguments::from_args();
    // Each test keeps several processes busy, so one for each core would starve them all.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    arguments.test_threads.get_or_insert(cores.div_ceil(3));
    let trials = trials.into_iter().flatten();
    let trials = trials.map(|trial| if arguments.exact { trial } else { in_own_process(&trial) }).collect();
    libtest_mimic::run(&arguments, trials).exit();
}

/// Each test is a whole worker. Dozens of them in one address space stall one another, for up to a second.
fn in_own_process(trial: &Trial) -> Trial {
    let name = trial.name().to_owned();
    Trial::test(trial.name(), move || {
        let ran =
            Command::new(std::env::current_exe()?).args(["--include-ignored", "--exact", &name]).output()?;
        let said = String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()).into_owned();
        if ran.status.success() && said.contains(" 1 passed;") { Ok(()) } else { Err(said.into()) }
    })
    .with_ignored_flag(trial.has_ignored_flag())
}
