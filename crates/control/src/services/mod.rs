//! The AWS services that share one path, and name the operation in the request. `model::SERVICES` lists them for the
//! front-ends. A service with paths of its own has routes, as Lambda does.

pub mod iam;
pub mod query;
mod scans;
pub mod secrets;

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use axum::routing::post;
use bytes::Bytes;
use model::operations::{Operation, operation_name};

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
    let (mut head, body) = request.into_parts();
    let body = request::read(body, request::BODY_BYTES).await?;
    let operation = operation_name(head.uri.path(), header(&head, "x-amz-target"), &body).to_owned();
    let [service, request_id] =
        [model::SERVICE_HEADER, "x-amzn-requestid"].map(|name| header(&head, name).to_owned());
    access::admit(
        &mut head,
        Operation::named(&service, &operation).ok_or_else(|| unsupported(&service, &operation)),
    )?;
    let caller = Caller::from_request_parts(&mut head, &control).await?;
    let call = Call { caller, operation, request_id, body };
    match service.as_str() {
        "iam" => iam::serve(call).await,
        "secretsmanager" => secrets::serve(call).await,
        "application-autoscaling" => crate::triggers::autoscaling::serve(call).await,
        "events" => crate::triggers::rules::serve(call).await,
        "logs" => logs::cloudwatch::serve(call).await,
        "monitoring" => history::cloudwatch::serve(call, &head).await,
        "sts" => sts::serve(call),
        other => Err(unsupported(other, &call.operation)),
    }
}

fn unsupported(service: &str, operation: &str) -> Error {
    match service {
        "sts" => {
            let message = "Of STS, Lanternfish Functions supports only GetCallerIdentity.";
            Error::new(StatusCode::BAD_REQUEST, "InvalidAction", message)
        }
        _ => Error::unsupported(format!("the call '{operation:.100}' of the AWS service '{service}'")),
    }
}

fn header<'a>(head: &'a Parts, name: &str) -> &'a str {
    head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}
