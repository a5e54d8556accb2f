//! Who deployed a version's code, and who chose its role. Its boundary follows from those.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{FunctionPatterns, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    /// The functions of the limited key that deployed the code which runs.
    pub code: Option<FunctionPatterns>,
    /// The same for the last deploy. It differs while an image is being pulled.
    pub last_deploy: Option<FunctionPatterns>,
    pub limited_key_chose_role: bool,
    /// It was created without a role, or lost its own, while its account had roles.
    #[serde(default)]
    pub needs_role: bool,
}

impl Provenance {
    /// What a boundary stands for, where no provenance is stored beside it.
    fn implied_by(boundary: &Option<FunctionPatterns>) -> Self {
        Self {
            code: boundary.clone(),
            last_deploy: boundary.clone(),
            limited_key_chose_role: boundary.is_some(),
            needs_role: false,
        }
    }
}

impl Version {
    /// The only way in which a boundary changes. A limited key's code does no more than the key, unless it has a role that
    /// exists and that another key gave it. A role that a limited key chose opens no secret to anybody's code.
    pub fn update_provenance(&mut self, update: impl FnOnce(&mut Provenance)) {
        let it = Arc::make_mut(&mut self.integrations);
        let mut provenance =
            it.provenance.take().map_or_else(|| Provenance::implied_by(&it.boundary), |stored| *stored);
        update(&mut provenance);
        provenance.needs_role &= !it.has_created_role;
        it.boundary = match provenance.limited_key_chose_role {
            _ if provenance.needs_role => Some(FunctionPatterns(Vec::new())),
            true => Some(provenance.code.clone().unwrap_or_default()),
            false => provenance.code.clone().filter(|_| !it.has_created_role),
        };
        it.provenance = (provenance != Provenance::implied_by(&it.boundary)).then(|| provenance.into());
    }
}
