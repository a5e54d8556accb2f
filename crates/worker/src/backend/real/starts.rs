//! Ordinary starts, clones and templates.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use model::{Language, LogContent, RequestId, Version};
use protocol::Refusal;
use sandbox::{Machine, TemplateError};
use scheduler::StartError;

use super::Real;
use super::code::Code;
use super::process::{Process, TemplateProcess};
use crate::backend::{CodeSource, Starts};

const SPARES: usize = 8;
const SPARE_EVERY: Duration = Duration::from_millis(100);

impl Starts for Real {
    type Template = TemplateProcess;
    type Sandbox = Process;
    type Monitor = sandbox::Monitor;

    async fn start(
        &self,
        version: &Arc<Version>,
        code: Code,
        template: Option<&TemplateProcess>,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<Process, StartError> {
        let _run = template.map_or(&code, |template| &template.code).note_run();
        // A clone has its template's mounts, whatever has been fetched since.
        if let Some(TemplateProcess { template, code, .. }) = template {
            if code.is_recalled() {
                return Err(StartError::TemplateLost);
            }
            let log = self.log_for(version, cause);
            let started = match cause {
                Some(_) => template.start_clone(log, on_init).await,
                None => template.prewarm_clone(log, on_init).await,
            };
            return match started {
                Ok(sandbox) => {
                    Ok(self.when_registered(version, Process { sandbox, code: code.clone() }).await)
                }
                Err(sandbox::StartError::Platform(error)) if !template.is_usable() => {
                    tracing::info!("a template can make no more clones: {error:#}");
                    let reason = template.not_cloneable_reason();
                    Err(reason.map_or(StartError::TemplateLost, |reason| self.not_cloneable(version, reason)))
                }
                Err(error) => Err(self.start_error(version, error).await),
            };
        }
        let start = async {
            let blank = self.machine.prepare(version.tenant).await?;
            on_init(blank.monitor());
            blank.start(version, code.folders(), self.log_for(version, cause)).await
        };
        match start.await {
            Ok(sandbox) => Ok(self.when_registered(version, Process { sandbox, code }).await),
            Err(error) => Err(self.start_error(version, error).await),
        }
    }

    async fn build_template(
        &self,
        version: &Arc<Version>,
        code: Code,
        cause: Option<RequestId>,
        on_init: impl Fn(Self::Monitor),
    ) -> Result<TemplateProcess, StartError> {
        // A template keeps its code for long, so unlike a start it waits for the bytecode.
        let bytecode =
            version.compiled.iter().filter_map(|it| it.zip).map(|zip| self.code.get(version.tenant, zip));
        let _loaded = join_all(bytecode).await;
        let code = self.fetch(version).await.unwrap_or(code);
        let _run = code.note_run();
        let permit =
            self.templates.take(version.tenant, version.snap_start).ok_or(StartError::TooManyTemplates)?;
        // Only a SnapStart template's init is logged.
        let _held = version.snap_start.then(|| self.logs.register(version.log, &version.function_name));
        let build = async |as_if: &Version| {
            let log = self.log_for_template(version, cause);
            self.machine.build_template(as_if, code.folders(), log, &on_init).await
        };
        let (mut built, mut obstacles) = (build(version).await, None);
        if let Err(TemplateError::NotCloneable(reason)) = &built
            && version.snap_start
            && version.runtime.language().has_exact_templates()
            && let Ok(exact) = build(&Version { snap_start: false, ..Version::clone(version) }).await
        {
            self.not_cloneable(version, reason.clone());
            obstacles = Some(reason.clone());
            built = Ok(exact);
        }
        match built {
            Ok(template) => Ok(TemplateProcess { template, code, obstacles, _permit: permit }),
            Err(TemplateError::NotCloneable(reason)) => Err(self.not_cloneable(version, reason)),
            Err(TemplateError::Start(error)) => Err(self.start_error(version, error).await),
        }
    }

    fn cloned_languages(&self) -> Vec<Language> {
        vec![Language::Python, Language::Node]
    }
}

impl Real {
    /// Tells the tenant why its starts are slow, if it has asked for `SnapStart`.
    fn not_cloneable(&self, version: &Arc<Version>, reason: String) -> StartError {
        if version.snap_start {
            let text = format!(
                "This function can't be cloned safely: {reason}. Version {} starts without SnapStart.",
                version.number
            );
            self.log_for(version, None).write(LogContent::notice(&text));
        }
        StartError::NotCloneable(reason)
    }

    async fn start_error(&self, version: &Version, mut error: sandbox::StartError) -> StartError {
        if let sandbox::StartError::Platform(cause) = error {
            error = self.machine.attribute(version.tenant, cause).await;
        }
        match error {
            sandbox::StartError::Init(outcome) => StartError::Init(outcome),
            sandbox::StartError::Platform(error) => {
                tracing::warn!("can't start a sandbox: {error:#}");
                StartError::Platform(Refusal::StartFailed)
            }
        }
    }

    /// No run begins before a control node knows whom to tell if this worker is lost.
    async fn when_registered(&self, version: &Version, process: Process) -> Process {
        self.logs.register(version.log, &version.function_name).until_acknowledged().await;
        process
    }
}

/// Replaces them on a timer, not as they are taken: building then would slow the very start that took one.
pub(super) async fn keep_spares(machine: Machine) {
    loop {
        if let Err(error) = machine.add_spare(SPARES).await {
            tracing::warn!("can't build a spare sandbox: {error:#}");
        }
        tokio::time::sleep(SPARE_EVERY).await;
    }
}
