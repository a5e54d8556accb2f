//! The AWS services that share one path, and name the operation in the request. `model::SERVICES` lists them for the
//! front-ends. A service with paths of its own has routes, as Lambda does.

pub mod iam;
pub mod query;
mod scans;
pub mod secrets;

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::Method;
use axum::http::request::Parts;
use axum::response::Response;
use axum::routing::post;
use bytes::Bytes;

use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::{Control, Routes, access, history, logs, request, sts};

pub fn routes() -> Routes {
    Routes::new().route("/", post(serve)).route("/service/{service}/operation/{operation}", post(serve))
}

/// One call. Errors are returned in Lambda's form, and front-ends put them into the caller's protocol.
pub struct Call {
    pub caller: Caller,
    /// Such as `DescribeLogGroups`.
    pub operation: String,
    pub request_id: String,
    pub body: Bytes,
}

async fn serve(State(control): State<Arc<Control>>, request: Request) -> Result<Response> {
    let (head, body) = request.into_parts();
    let body = request::read(body, request::BODY_BYTES).await?;
    let (operation, request_id) = (operation(&head, &body), header(&head, "x-amzn-requestid").to_owned());
    let service = header(&head, model::SERVICE_HEADER);
    access::check_operation(service, &operation)?;
    // All of these calls are posted, so they are admitted by what they do.
    let mut admitted_as = head.clone();
    if model::is_deletion(&operation) {
        admitted_as.method = Method::DELETE;
    }
    let caller = Caller::from_request_parts(&mut admitted_as, &control).await?;
    let call = Call { caller, operation, request_id, body };
    match service {
        "iam" => iam::serve(call).await,
        "secretsmanager" => secrets::serve(call).await,
        "application-autoscaling" => crate::triggers::autoscaling::serve(call).await,
        "events" => crate::triggers::rules::serve(call).await,
        "logs" => logs::cloudwatch::serve(call).await,
        "monitoring" => history::cloudwatch::serve(call, &head).await,
        "sts" => sts::serve(call),
        other => Err(Error::unsupported(format!("the AWS service '{other}'"))),
    }
}

/// From the path of Smithy's RPC v2, the header of the JSON protocols, or the form of the query protocol.
fn operation(head: &Parts, body: &[u8]) -> String {
    let in_path = head.uri.path().rsplit_once("/operation/");
    if let Some((_, operation)) = in_path.or(header(head, "x-amz-target").rsplit_once('.')) {
        return operation.to_owned();
    }
    let form: Vec<(String, String)> = serde_urlencoded::from_bytes(body).unwrap_or_default();
    form.into_iter().find(|(name, _)| name == "Action").map(|(_, action)| action).unwrap_or_default()
}

fn header<'a>(head: &'a Parts, name: &str) -> &'a str {
    head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}
