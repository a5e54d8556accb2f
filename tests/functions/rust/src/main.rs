//! A little of ../python/index.py, on AWS's own library for Rust.

use lambda_runtime::{Error, LambdaEvent, service_fn};
use serde_json::{Value, json};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    lambda_runtime::run(service_fn(handler)).await
}

async fn handler(LambdaEvent { payload, context }: LambdaEvent<Value>) -> Result<Value, Error> {
    if let Some(message) = payload["throw"].as_str() {
        return Err(message.into());
    }
    Ok(json!({ "echo": payload["echo"], "request_id": context.request_id, "arn": context.invoked_function_arn }))
}
