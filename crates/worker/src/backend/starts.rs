//! Making sandboxes and templates.

use std::sync::Arc;

use model::{Language, RequestId, Version};
use scheduler::StartError;

use super::{CodeSource, Monitor, Sandbox, Template};

#[expect(async_fn_in_trait, reason = "the worker has one thread, so its futures need not be `Send`")]
pub trait Starts: CodeSource {
    type Template: Template<Monitor = Self::Monitor>;
    type Sandbox: Sandbox<Monitor = Self::Monitor>;
    type Monitor: Monitor;

    /// Makes a sandbox, as a clone if there is a template. `on_init` is called when the function's own code begins
    /// to run. Dropping the future destroys the sandbox. [`StartError::NotCloneable`] condemns the template.
    /// `cause` is the request that waits for it, if one does.
    async fn start(
        &self,
        version: &Arc<Version>,
        code: Self::Code,
        template: Option<&Self::Template>,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<Self::Sandbox, StartError>;

    /// Makes a template, which has run some of the import only if the version [shares that](Version::shares_import).
    async fn build_template(
        &self,
        version: &Arc<Version>,
        code: Self::Code,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<Self::Template, StartError>;

    /// The languages for which a template is worth building even without `snap_start`.
    fn cloned_languages(&self) -> Vec<Language> {
        Vec::new()
    }
}
