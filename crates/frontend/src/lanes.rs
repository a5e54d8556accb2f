//! Management calls wait in separate lanes (bulkheads), so that those which a slow bucket holds up delay no others.

use http::Method;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Needs only etcd and NATS.
    Catalog,
    /// Stores or fetches zips.
    Code,
    /// Reads logs, history or usage.
    Reports,
}

impl Lane {
    pub const COUNT: usize = 3;

    /// `target` is the header `X-Amz-Target`.
    pub fn of(method: &Method, path: &str, service: &str, target: &str, body: &[u8]) -> Self {
        let operation = target.rsplit('.').next().unwrap_or_default();
        // The first segment is the API's date, or `lanternfish`.
        let segments = Vec::from_iter(path.trim_end_matches('/').split('/').skip(2));
        match (service, method.as_str(), &segments[..]) {
            ("monitoring", ..) | (_, _, ["v1", "history" | "usage", ..] | ["v1", "functions", _, "logs"]) => {
                Self::Reports
            }
            ("logs", ..)
                if matches!(operation, "FilterLogEvents" | "GetLogEvents" | "DescribeLogStreams") =>
            {
                Self::Reports
            }
            (_, "POST", ["functions"] | ["layers", _, "versions"])
            | (_, "PUT", ["functions", _, "code"])
            | (_, "GET" | "HEAD", ["v1", "code", ..]) => Self::Code,
            // Layers are merged into one zip.
            (_, "PUT", ["functions", _, "configuration"])
                if str::from_utf8(body).is_ok_and(|it| it.contains("\"Layers\"")) =>
            {
                Self::Code
            }
            _ => Self::Catalog,
        }
    }
}
