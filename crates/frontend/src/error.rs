//! Refusals that the front-end counts.

use bytes::Bytes;
use http::Response;
use model::ApiError;

pub fn refuse(error: ApiError) -> Response<Bytes> {
    metrics::counter!("lanternfish_frontend_errors_total", "type" => error.kind).increment(1);
    error.response()
}
