//! Function URLs. Each has a host name of its own, so that browsers keep tenants apart.

use serde::{Deserialize, Serialize};

use crate::TenantId;

/// The label that follows a URL's ID in its host name.
const MARK: &str = ".lambda-url.";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FunctionUrl {
    /// The tenant's twelve digits, and twenty random letters and digits.
    pub id: String,
    /// `None` leads to `$LATEST`.
    pub alias: Option<String>,
    /// Its `AuthType` is `NONE`. Otherwise a request must be signed with one of the tenant's keys.
    pub is_public: bool,
    /// Its `InvokeMode` is `RESPONSE_STREAM`.
    #[serde(default)]
    pub is_streamed: bool,
    pub cors: Option<Cors>,
    pub created_unix_ms: u64,
    pub modified_unix_ms: u64,
}

impl FunctionUrl {
    /// `base` is such as `https://functions.example.com`.
    pub fn address(&self, base: &str) -> String {
        let (scheme, domain) = Self::split_base(base);
        format!("{scheme}://{}/", Self::host(&self.id, domain))
    }

    /// Its scheme, and its domain with any port.
    pub fn split_base(base: &str) -> (&str, &str) {
        base.trim_end_matches('/').split_once("://").unwrap_or(("https", base.trim_end_matches('/')))
    }

    pub fn host(id: &str, domain: &str) -> String {
        format!("{id}{MARK}{domain}")
    }

    /// The label before `.lambda-url.`, if the host has one. Such a host never serves the API, in whichever
    /// case it is written, and whether or not a URL has that ID.
    pub fn id_in_host(host: &str) -> Option<&str> {
        let (id, rest) = host.split_at(host.find('.')?);
        rest.get(..MARK.len())?.eq_ignore_ascii_case(MARK).then_some(id)
    }

    pub fn tenant_in_id(id: &str) -> Option<TenantId> {
        id.get(..12)?.parse().ok()
    }
}

/// Which other sites' pages may call a URL. It is as Lambda's API gives it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Cors {
    pub allow_origins: Vec<String>,
    pub allow_methods: Vec<String>,
    pub allow_headers: Vec<String>,
    pub expose_headers: Vec<String>,
    pub allow_credentials: bool,
    pub max_age: u32,
}
