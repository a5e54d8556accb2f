//! An extension built on AWS's own library. It is slow to record each invoke's request ID, in /tmp/seen.

use std::time::Duration;

use lambda_extension::{Error, LambdaEvent, NextEvent, service_fn};

async fn record(event: LambdaEvent) -> Result<(), Error> {
    if let NextEvent::Invoke(invoke) = event.next {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let seen = std::fs::read_to_string("/tmp/seen")?;
        std::fs::write("/tmp/seen", seen + &invoke.request_id + "\n")?;
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    std::fs::write("/tmp/seen", "")?;
    lambda_extension::run(service_fn(record)).await
}
