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
    /// Otherwise a request must be signed with one of the tenant's keys.
    pub is_public: bool,
    pub cors: Option<Cors>,
    pub created_unix_ms: u64,
    pub modified_unix_ms: u64,
}

impl FunctionUrl {
    /// `base` is such as `https://functions.example.com`.
    pub fn address(&self, base: &str) -> String {
        let (scheme, domain) = base.split_once("://").unwrap_or(("https", base));
        format!("{scheme}://{}{MARK}{}/", self.id, domain.trim_end_matches('/'))
    }

    /// The tenant and the ID in a request's host, if it is a function URL's.
    pub fn in_host(host: &str) -> Option<(TenantId, &str)> {
        let (id, _) = host.split_at_checked(32).filter(|(_, rest)| rest.starts_with(MARK))?;
        Some((id.get(..12)?.parse().ok()?, id))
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
