//! Refusals that the front-end counts.

use bytes::Bytes;
use http::Response;
use model::ApiError;

pub fn over_budget() -> ApiError {
    metrics::counter!("lanternfish_frontend_shed_total", "what" => "request").increment(1);
    ApiError::throttled("Rate Exceeded: too many of your bytes are in flight at this endpoint; retry later.")
}

pub fn too_many_connections() -> ApiError {
    metrics::counter!("lanternfish_frontend_shed_total", "what" => "busy_connection").increment(1);
    ApiError::throttled(
        "Rate Exceeded: too many of your connections to this endpoint await answers; retry later or use HTTP/2.",
    )
}

pub fn overloaded() -> ApiError {
    metrics::counter!("lanternfish_frontend_shed_total", "what" => "overload").increment(1);
    ApiError::unavailable("This endpoint has more requests than it can serve; retry later.")
}

pub fn refuse(error: ApiError) -> Response<Bytes> {
    metrics::counter!("lanternfish_frontend_errors_total", "type" => error.kind).increment(1);
    error.response()
}
