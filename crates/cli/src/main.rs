//! The `lanternfish` program.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    sandbox::enter_if_helper();
    cli::main(|config| Box::pin(worker::run(config)))
}
