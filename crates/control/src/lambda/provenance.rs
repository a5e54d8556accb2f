//! Notes which key made each change to `$LATEST`, as far as that limits what its code may do.

use model::{Account, FunctionPatterns, Version};

use crate::access;

fn key_functions() -> Option<FunctionPatterns> {
    access::scope().map(|scope| scope.functions)
}

pub fn note_creation(account: &Account, version: &mut Version) {
    version.update_provenance(|it| {
        (it.code, it.last_deploy) = (key_functions(), key_functions());
        it.limited_key_chose_role = it.code.is_some();
        it.needs_role = iam::is_in_use(account);
    });
}

/// The old code runs on while an image is being pulled.
pub fn note_code(version: &mut Version) {
    let is_replaced = version.container.as_ref().is_none_or(|it| it.pull.is_none());
    version.update_provenance(|it| {
        it.last_deploy = key_functions();
        if is_replaced {
            it.code = key_functions();
        }
    });
}

/// Clients repeat a role with every change, so naming the same one counts as giving it only if it exists.
pub fn note_settings(old: &Version, new: &mut Version, names_role: bool) {
    let gives_role = names_role && (new.role != old.role || new.integrations.has_created_role);
    let changes_code = !run_the_same_code(old, new);
    if old.integrations.has_created_role {
        // Or giving up a role would give more rights than the role had.
        new.update_provenance(|it| it.needs_role = true);
    }
    new.update_provenance(|it| match key_functions() {
        None => it.limited_key_chose_role &= !gives_role,
        Some(key) if changes_code => {
            for limits in [&mut it.code, &mut it.last_deploy] {
                *limits = Some(limits.take().unwrap_or_default().intersection(&key));
            }
        }
        Some(_) => {}
    });
}

/// Each of these settings can bring code of its own, as the variable `NODE_OPTIONS` does.
fn run_the_same_code(old: &Version, new: &Version) -> bool {
    let [old, new] = [old, new].map(|it| {
        let command = it.container.as_ref().map(|container| &container.overrides);
        (&it.environment, &it.handler, &it.layers, it.runtime, command)
    });
    old == new
}
