//! The AWS services that the endpoint serves beside Lambda. [`crate::operations`] lists their calls.

/// How a front-end tells control which service a call was signed for.
pub const SERVICE_HEADER: &str = "x-lanternfish-service";

/// A request that is signed for the wrong service is told the first of these that could have it.
#[rustfmt::skip]
pub const SERVICES: &[Service] = &[
    Service::rpc("sts").global(),
    Service::rpc("application-autoscaling").with_target("AnyScaleFrontendService."),
    Service::rpc("events").with_target("AWSEvents."),
    Service::rest("scheduler", &["schedules", "schedule-groups", "tags"]),
    Service::rpc("logs").with_target("Logs_"),
    Service::rpc("iam").global(),
    Service::rpc("secretsmanager").with_target("secretsmanager."),
    Service::rpc("monitoring").with_target("GraniteServiceVersion20100801."),
];

#[derive(Clone, Copy, Debug)]
pub struct Service {
    /// As signatures name it.
    pub name: &'static str,
    /// The first segments of its paths.
    roots: &'static [&'static str],
    /// How its `X-Amz-Target` begins, if it always has one.
    target: Option<&'static str>,
    /// Its clients may sign for a region of their own.
    pub is_global: bool,
}

impl Service {
    /// A service that names its operations in `X-Amz-Target`, in a form's `Action`, or in a path of Smithy's RPC v2.
    pub const fn rpc(name: &'static str) -> Self {
        Self::rest(name, &["", "service"])
    }

    /// A service with paths of its own, such as `rest("scheduler", &["schedules", "tags"])`.
    pub const fn rest(name: &'static str, roots: &'static [&'static str]) -> Self {
        Self { name, roots, target: None, is_global: false }
    }

    const fn with_target(self, start: &'static str) -> Self {
        Self { target: Some(start), ..self }
    }

    const fn global(self) -> Self {
        Self { is_global: true, ..self }
    }

    pub fn named(name: &str) -> Option<Self> {
        SERVICES.iter().find(|service| service.name == name).copied()
    }

    /// Whether a request with this path and `X-Amz-Target` may be its own. One that no service has is Lambda's.
    pub fn has(&self, path: &str, target: &str) -> bool {
        let has_target = |service: &Self| service.target.is_some_and(|start| target.starts_with(start));
        self.roots.contains(&path.split('/').nth(1).unwrap_or_default())
            && (has_target(self) || !SERVICES.iter().any(has_target))
    }
}
