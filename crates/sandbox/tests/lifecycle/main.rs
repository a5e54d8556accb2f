//! Real sandboxes from start to end, without a cluster. The attacks on them are in `tests/hostile`.

mod bench;
mod config;
mod cpu_shares;
mod exact_copies;
mod hostile_templates;
mod machine;
mod node;
mod priming;
mod runtimes;
mod template_sockets;
mod templates;

use libtest_mimic::Arguments;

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
        machine::trials(),
        cpu_shares::trials(),
        node::trials(),
        priming::trials(),
        templates::trials(),
        template_sockets::trials(),
        exact_copies::trials(),
        hostile_templates::trials(),
    ];
    let trials = trials.into_iter().flatten().collect();
    let mut arguments = Arguments::from_args();
    // Each test is a whole worker, and all share one address space, so each one's forks stall the others' page faults.
    arguments.test_threads.get_or_insert(8);
    libtest_mimic::run(&arguments, trials).exit();
}
