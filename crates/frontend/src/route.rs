//! What a request asks for, from the same form of it that its signature covers.

use http::Method;
use model::operations::{Effect, Lane, Operation, is_rpc_path, operation_name};
use model::{ApiError, FunctionName, Qualifier, SERVICES, Service, Target, TenantId, limits};
use percent_encoding::percent_decode_str;
use sigv4::{Claim, CodeLink, NormalizedRequest};

use crate::directory::Directory;
use crate::url::Address;

const MANAGEMENT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route<'a> {
    /// A function URL, which has every path under its host.
    Url(Address<'a>),
    /// The function as the path names it, still escaped.
    Invoke { function: &'a str },
    /// InvokeWithResponseStream.
    StreamedInvoke { function: &'a str },
    /// Control's business.
    Manage { carries_code: bool },
    /// A zip's `Location`, which carries its own signature.
    Download(CodeLink<'a>),
    /// One of the web console's files, or else the way there.
    Console { file: Option<&'a str> },
}

impl<'a> Route<'a> {
    /// A tenant's domain never serves the API or the console, as the tenant's pages would share their origin.
    pub(crate) fn among_domains(request: &'a NormalizedRequest, directory: &Directory) -> Self {
        if directory.is_tenants_domain(request.host()) {
            Self::Url(Address::own_domain(request))
        } else {
            Self::of(request)
        }
    }

    /// Whether it is no call of the API, on a host that could have been granted to a tenant since our catalog.
    pub(crate) fn may_be_for_new_domain(self, request: &NormalizedRequest) -> bool {
        let is_call = || {
            Claim::parse(request, jiff::Timestamp::now()).is_ok()
                && (service(request).is_some() || Operation::at(request.method(), request.path()).is_some())
        };
        matches!(self, Self::Manage { .. } | Self::Console { .. })
            && model::is_domain(&model::domain_of_host(request.host()))
            && !is_call()
    }

    /// Routes such a request again, by a current catalog. A visitor would take a redirect or a 403 as final.
    pub(crate) async fn confirm(
        self,
        request: &'a NormalizedRequest,
        directory: &Directory,
    ) -> Result<Self, ApiError> {
        // The console must load while etcd is down.
        let is_consoles_file = matches!(self, Self::Console { file: Some(_) });
        let waits = !is_consoles_file || directory.reaches_etcd();
        let is_current = waits && directory.caught_up().await.is_some();
        if is_current || is_consoles_file {
            return Ok(Self::among_domains(request, directory));
        }
        Err(ApiError::unavailable(
            "This host may be a tenant's new domain, and can't be looked up just now. The console is at /console/.",
        ))
    }

    pub fn of(request: &'a NormalizedRequest) -> Self {
        if let Some(address) = Address::of(request) {
            return Self::Url(address);
        }
        let path = request.path();
        let path = path.strip_suffix('/').unwrap_or(path);
        let function = path.strip_prefix("/2015-03-31/functions/").and_then(|rest| rest.split_once('/'));
        match (request.method(), function) {
            (&Method::POST, Some((function, "invocations"))) => Self::Invoke { function },
            (&Method::PUT, Some((_, "code"))) => Self::Manage { carries_code: true },
            (&Method::POST, _) if let Some(function) = streamed_function(path) => {
                Self::StreamedInvoke { function }
            }
            (&Method::POST, _) => Self::Manage {
                carries_code: path == "/2015-03-31/functions" || path.starts_with("/2018-10-31/layers/"),
            },
            (&Method::GET, _) if let Some(link) = CodeLink::parse(path) => Self::Download(link),
            // Such as S3's ListBuckets.
            (&Method::GET, _) if path.is_empty() && request.looks_signed() => {
                Self::Manage { carries_code: false }
            }
            (&Method::GET, _) if matches!(path, "" | "/console") || path.starts_with("/console/") => {
                Self::Console { file: request.path().strip_prefix("/console/") }
            }
            _ => Self::Manage { carries_code: false },
        }
    }

    /// Checks that the request may be signed for this service and region.
    pub fn check_scope(
        self,
        request: &NormalizedRequest,
        claim: &Claim,
        region: &str,
    ) -> Result<(), ApiError> {
        let unsupported = || ApiError::unsupported(format!("the AWS service '{}'", claim.service));
        let service = match claim.service {
            "lambda" => None,
            other => Some(Service::named(other).ok_or_else(unsupported)?),
        };
        if claim.region != region && !service.is_some_and(|service| service.is_global) {
            let message = format!("Credential should be scoped to this cluster's region, '{region}'.");
            return Err(ApiError::bad_signature(message));
        }
        let has_it = |service: &Service| {
            matches!(self, Self::Manage { .. }) && service.has(request.path(), amz_target(request))
        };
        let expected = match service {
            Some(service) if has_it(&service) => return Ok(()),
            // The path names a service, which control refuses.
            None if request.path().starts_with("/service/") => return Ok(()),
            _ => SERVICES.iter().find(|service| has_it(service)).map_or("lambda", |service| service.name),
        };
        if claim.service != expected {
            let message = format!("Credential should be scoped to the service '{expected}'.");
            return Err(ApiError::bad_signature(message));
        }
        Ok(())
    }

    pub fn body_limit(self) -> usize {
        match self {
            Self::Url(_) | Self::Invoke { .. } | Self::StreamedInvoke { .. } => limits::SYNC_REQUEST_BYTES,
            Self::Manage { carries_code: true } => limits::UPLOAD_REQUEST_BYTES,
            Self::Manage { carries_code: false } | Self::Download(_) | Self::Console { .. } => {
                MANAGEMENT_BYTES
            }
        }
    }
}

/// The row of a management call in the table of operations. One whose form names it is found only with its `body`.
pub fn operation(request: &NormalizedRequest, body: &[u8]) -> Option<Operation> {
    if !is_rpc_path(request.path()) {
        let operation = Operation::at(request.method(), request.path())?;
        // Layers are merged into one zip.
        let merges_layers = request.path().ends_with("/configuration")
            && str::from_utf8(body).is_ok_and(|it| it.contains("\"Layers\""));
        return Some(if merges_layers { Operation { lane: Lane::Code, ..operation } } else { operation });
    }
    Operation::named(service(request)?.name, operation_name(request.path(), amz_target(request), body))
}

/// That which the request was signed for, unless it is Lambda.
pub fn service(request: &NormalizedRequest) -> Option<Service> {
    Service::named(Claim::parse(request, jiff::Timestamp::now()).ok()?.service)
}

/// False if a management call may change something.
pub fn only_reads(request: &NormalizedRequest) -> bool {
    operation(request, &[]).is_some_and(|it| it.effect == Effect::Reads)
}

pub fn amz_target(request: &NormalizedRequest) -> &str {
    request.headers().get("x-amz-target").and_then(|target| target.to_str().ok()).unwrap_or_default()
}

fn streamed_function(path: &str) -> Option<&str> {
    path.strip_prefix("/2021-11-15/functions/")?.strip_suffix("/response-streaming-invocations")
}

/// What `tenant` means by a name, a partial ARN or an ARN, with a qualifier in it or in the canonical query.
pub fn target(function: &str, query: &str, tenant: TenantId, region: &str) -> Result<Target, ApiError> {
    let function = percent_decode_str(function).decode_utf8_lossy();
    let named = FunctionName::parse(&function)
        .ok_or_else(|| ApiError::malformed("functionName", "be a function's name or ARN"))?;
    if named.tenant.is_some_and(|owner| owner != tenant) {
        return Err(ApiError::forbidden(format!(
            "Account {tenant} may not invoke another account's functions."
        )));
    }
    named.check_region(region)?;
    let malformed = || ApiError::malformed("qualifier", "be a version or an alias");
    let mut values = query.split('&').filter_map(|pair| pair.strip_prefix("Qualifier="));
    let asked = values.next().map(|text| Qualifier::parse(&percent_decode_str(text).decode_utf8_lossy()));
    if values.next().is_some() {
        return Err(ApiError::malformed("qualifier", "be given only once"));
    }
    let qualifier = match (named.qualifier, asked.map(|asked| asked.ok_or_else(malformed)).transpose()?) {
        (Some(named), Some(asked)) if named != asked => {
            return Err(ApiError::invalid("The name's qualifier differs from the Qualifier parameter."));
        }
        (named, asked) => named.or(asked),
    };
    Ok(Target { tenant, function: named.name.to_owned(), qualifier })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(function: &str, query: Option<&str>) -> String {
        match target(function, query.unwrap_or_default(), TenantId(42), "local-1") {
            Ok(Target { function, qualifier: Some(qualifier), .. }) => format!("{function} at {qualifier}"),
            Ok(Target { function, .. }) => function,
            Err(error) => error.kind.to_owned(),
        }
    }

    #[test]
    fn every_form_of_name_reaches_the_function() {
        for name in ["pay", "000000000042:function:pay", "arn:aws:lambda:local-1:000000000042:function:pay"] {
            assert_eq!(check(name, None), "pay");
            assert_eq!(check(&format!("{name}:live").replace(':', "%3A"), None), "pay at live");
            assert_eq!(check(name, Some("x=y&Qualifier=%24LATEST")), "pay at $LATEST");
            assert_eq!(check(&format!("{name}:3"), Some("Qualifier=3")), "pay at 3");
        }
    }

    #[test]
    fn wrong_names_get_lambdas_errors() {
        assert_eq!(check("000000000043:function:pay", None), "AccessDeniedException");
        assert_eq!(
            check("arn:aws:lambda:far-2:000000000042:function:pay", None),
            "ResourceNotFoundException"
        );
        assert_eq!(check("pay:live", Some("Qualifier=3")), "InvalidParameterValueException");
        for name in ["", "pay:", "a%2Fb", "%FF", "a:b:c", "42:function:pay", &"x".repeat(65)] {
            assert_eq!(check(name, None), "ValidationException", "{name}");
        }
    }
}
