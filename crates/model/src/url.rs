//! Function URLs. Each has a host name of its own, so that browsers keep tenants apart.

use highway::{HighwayHash, PortableHash};
use serde::{Deserialize, Serialize};

use crate::{Function, TenantId};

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
    /// `NONE` alone does not open it, even while it has no policy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_permission: bool,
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

/// All that decides how a front-end serves a URL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UrlSettings {
    /// By its `AuthType` and its policy.
    pub is_public: bool,
    pub is_streamed: bool,
    pub cors: Option<Cors>,
}

impl UrlSettings {
    pub fn of(function: &Function, url: &FunctionUrl) -> Self {
        Self {
            is_public: function.is_open_to_everyone(url),
            is_streamed: url.is_streamed,
            cors: url.cors.clone(),
        }
    }

    /// Stands for them in an [`AuthContext`](crate::AuthContext), since they can take 4 KiB. Nodes of different
    /// releases compare it, so it must not change: a new setting may be hashed only when it is not at its default.
    pub fn digest(&self) -> u64 {
        let Self { is_public, is_streamed, cors } = self;
        let flags = u8::from(*is_public) | u8::from(*is_streamed) << 1;
        let Some(cors) = cors else { return flags.into() };
        let Cors { allow_origins, allow_methods, allow_headers, expose_headers, allow_credentials, max_age } =
            cors;
        let mut hash = PortableHash::default();
        hash.append(&[flags, u8::from(*allow_credentials)]);
        hash.append(&max_age.to_le_bytes());
        // No text contains the bytes that end an item and a list.
        for list in [allow_origins, allow_methods, allow_headers, expose_headers] {
            list.iter().flat_map(|item| [item.as_bytes(), &[0xfe]]).for_each(|bytes| hash.append(bytes));
            hash.append(&[0xff]);
        }
        hash.finalize64()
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

#[test]
fn digests_are_those_of_every_other_release() {
    let digest = |cors| UrlSettings { is_public: true, is_streamed: false, cors }.digest();
    let origins = Cors { allow_origins: vec!["*".into()], ..Cors::default() };
    let methods = Cors { allow_methods: vec!["*".into()], ..Cors::default() };

    assert_eq!(
        [None, Some(origins), Some(methods)].map(digest),
        [1, 4519387123218142977, 2694080957520016707]
    );
}
