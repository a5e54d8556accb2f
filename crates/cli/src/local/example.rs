//! A tenant and a function to try, for `lanternfish up --example`.

use std::io::{Cursor, Write};
use std::path::Path;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use http::Method;
use model::KeyPair;
use serde_json::{Value, json};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::api::{self, Api, Refusal};
use crate::machine::Manifest;
use crate::output::say;
use crate::tenant::{FUNCTIONS, ROLE};
use crate::{files, operator};

const HANDLER: &str = include_str!("../../templates/handler.py");

/// Makes whichever of the two is missing, and prints how to invoke the function.
pub async fn offer(dir: &Path, cluster: &Manifest) -> Result<()> {
    let key_file = dir.join("example.json");
    if !key_file.exists() {
        let created = operator::create_tenant(&Api::operator(dir)?, "example", 1000, None).await?;
        files::write_json(&key_file, &created.key)?;
    }
    let key: KeyPair = files::read_json(&key_file)?;
    match create_function(&Api::new(cluster.endpoints.clone(), &cluster.region, &key)?).await {
        Err(error) if Refusal::is(&error, "ResourceConflictException") => {}
        created => drop(created?),
    }
    let exports = api::exports(cluster, &key).replace('\n', "\n  ");
    say!(
        r#"
Paste this into another terminal to invoke the example function:

  {exports}
  curl --aws-sigv4 "aws:amz:$AWS_REGION:lambda" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    "$AWS_ENDPOINT_URL/2015-03-31/functions/hello/invocations" --data '{{"name": "Ada"}}'

The same variables serve the AWS CLI, the SDKs and `lanternfish logs hello`.
"#
    );
    Ok(())
}

async fn create_function(tenant: &Api) -> Result<Value> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    zip.start_file("handler.py", SimpleFileOptions::default())?;
    zip.write_all(HANDLER.as_bytes())?;
    let function = json!({
        "FunctionName": "hello",
        "Runtime": model::Runtime::PYTHON,
        "Handler": "handler.handler",
        "Role": ROLE,
        "Code": { "ZipFile": BASE64_STANDARD.encode(zip.finish()?.into_inner()) },
    });
    tenant.call(Method::POST, FUNCTIONS, &function).await
}
