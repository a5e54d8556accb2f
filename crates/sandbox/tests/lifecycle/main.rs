//! Real sandboxes from start to end, without a cluster. The attacks on them are in `tests/hostile`.

mod bench;
mod machine;
mod runtimes;

use libtest_mimic::Arguments;

macro_rules! trials {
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
    let trials = runtimes::trials().into_iter().chain(machine::trials()).collect();
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
