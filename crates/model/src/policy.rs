//! Resource policies. Their only effect is on who may call a function URL. Permissions for services are only stored.

use serde::{Deserialize, Serialize};

use crate::{Function, FunctionUrl};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Policy {
    pub statements: Vec<Statement>,
    pub revision_id: String,
    /// It has never had a statement but for a service, and so says nothing of the URL.
    #[serde(default)]
    pub is_only_for_services: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statement {
    pub id: String,
    pub action: Action,
    /// Otherwise it is for the function's own account.
    pub is_for_everyone: bool,
    /// Set if it names one of that account's roles. The role's own policies still decide what it may invoke.
    #[serde(default, with = "crate::OnlyInRecords")]
    pub role: Option<String>,
    /// Set if it is for a service instead.
    #[serde(default)]
    pub service: Option<ServicePermission>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServicePermission {
    /// Such as `events.amazonaws.com`.
    pub principal: String,
    /// It may have wildcards.
    pub source_arn: Option<String>,
    pub source_account: Option<String>,
    /// Unless it is `lambda:InvokeFunction`.
    #[serde(default)]
    pub action: Option<String>,
    /// Its other conditions, by their keys.
    #[serde(default)]
    pub conditions: std::collections::BTreeMap<String, String>,
}

/// An action, with the one condition that it may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    InvokeUrl { url_is_public: Option<bool> },
    Invoke { only_by_url: bool },
}

impl Function {
    /// Whether one of its URLs may be called without a signature. As on Lambda, a policy must allow that too.
    /// But unless the URL [needs a permission](FunctionUrl::needs_permission), `AuthType` alone decides until there is one.
    pub fn is_open_to_everyone(&self, url: &FunctionUrl) -> bool {
        let opens_url = |it: &Statement| it.is_for_everyone && matches!(it.action, Action::InvokeUrl { .. });
        let policy = self.policies.get(url.alias.as_deref().unwrap_or_default());
        let policy = policy.filter(|policy| !policy.is_only_for_services);
        url.is_public
            && policy.map_or(!url.needs_permission, |policy| policy.statements.iter().any(opens_url))
    }
}
