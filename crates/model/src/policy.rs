//! Resource policies. Their only effect is on who may call a function URL.

use serde::{Deserialize, Serialize};

use crate::{Function, FunctionUrl};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Policy {
    pub statements: Vec<Statement>,
    pub revision_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statement {
    pub id: String,
    pub action: Action,
    /// Otherwise it is for the function's own account.
    pub is_for_everyone: bool,
}

/// An action, with the one condition that it may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    InvokeUrl { url_is_public: Option<bool> },
    Invoke { only_by_url: bool },
}

impl Function {
    /// Whether one of its URLs may be called without a signature. `AuthType` alone decides that until the URL's
    /// function or alias is given a policy. From then on the policy must allow it too, as on Lambda.
    pub fn is_open_to_everyone(&self, url: &FunctionUrl) -> bool {
        let opens_url = |it: &Statement| it.is_for_everyone && matches!(it.action, Action::InvokeUrl { .. });
        let policy = self.policies.get(url.alias.as_deref().unwrap_or_default());
        url.is_public && policy.is_none_or(|policy| policy.statements.iter().any(opens_url))
    }
}
