//! Container images: pinning the one that a call names, and getting its files into the bucket.
//!
//! A call waits a short while for its pull. If that takes longer, the version is saved with the pull in progress, as on
//! Lambda, and [`background`] sees it through. `journal/container-images.md` has the reasons.

pub mod background;
mod lanes;
mod pull;
mod registry;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
pub use lanes::Lanes;
use model::{Account, Code, ContainerImage, ImagePull, PinnedImage, PullState, Version, VersionState};
use tokio::time::{Instant, timeout_at};

use self::background::Lease;
use self::pull::{Pull, Pulled};
use self::registry::Access;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::liveness::arrival;
use crate::quotas::Quotas;

/// From the call's arrival. A front-end waits for 45 s.
const RESOLVE_WITHIN: Duration = Duration::from_secs(25);
const WAIT_FOR_PULL: Duration = Duration::from_secs(5);
/// Each counts as two of the account's calls in progress.
const MAX_PULLS_PER_ACCOUNT: usize = 16;
const MAX_REASON_BYTES: usize = 1024;

/// The image that a call has named.
pub struct NewImage {
    source: PinnedImage,
    progress: Progress,
    /// For a pull that outlasts the call.
    lease: Lease,
}

enum Progress {
    NotBegun,
    UnderWay(Pull),
    Done(Box<Pulled>),
}

impl NewImage {
    /// Asks the registry for the image's digest.
    pub async fn resolve(caller: &Caller, uri: &str) -> Result<Self> {
        let account = caller.account().await?;
        caller.check_may_change(&account)?;
        Quotas::check_rates(&account.tenant.usage, false)?;
        let access = Access::new(&caller.control, &account, uri).map_err(|error| refusal(&error))?;
        access.check_key(&account)?;
        let resolve = async {
            let _turn = caller.locks.resolving_image.lock().await;
            access.on_own_thread(|registry| registry::manifest(&registry)).await
        };
        let manifest = timeout_at(arrival() + RESOLVE_WITHIN, resolve).await;
        let manifest = manifest.context("the registry did not answer in time").flatten();
        let source =
            PinnedImage { uri: uri.into(), digest: manifest.map_err(|error| refusal(&error))?.digest };
        Ok(Self { source, progress: Progress::NotBegun, lease: Lease::from_now(&caller.control) })
    }

    /// Pulls the image and makes the edit, which calls [`Self::put_in`]. The edit is rehearsed first, so that a call that must
    /// fail stores nothing.
    pub async fn pull_and_edit<T>(
        mut self,
        caller: &Caller,
        edit: impl Fn(&mut Account, &Self) -> Result<T>,
    ) -> Result<T> {
        let rehearse = |account: &mut Account| edit(account, &self);
        if background::in_progress(&caller.rehearse(&[], rehearse).await?).len() > MAX_PULLS_PER_ACCOUNT {
            return Err(Error::throttled(
                "Rate Exceeded: too many of the account's images are being pulled.",
            ));
        }
        let mut pull = Pull::start(&caller.control, caller.id, self.source.clone());
        self.progress = match timeout_at(Instant::now() + WAIT_FOR_PULL, pull.result()).await {
            Ok(pulled) => Progress::Done(pulled.map_err(|error| refusal(&error))?.into()),
            Err(_) => Progress::UnderWay(pull),
        };
        self.lease = Lease::from_now(&caller.control);
        let saved = caller.save_or_settle(&[], |account| edit(account, &self)).await?;
        if let Progress::UnderWay(pull) = self.progress {
            tokio::spawn(background::see_through(
                caller.control.clone(),
                caller.id,
                self.source,
                pull,
                self.lease,
            ));
        }
        caller.confirm(saved).await
    }

    /// Until the image has been pulled, the version goes on running the one that it has, if any.
    pub fn put_in(&self, version: &mut Version) {
        match &self.progress {
            Progress::Done(pulled) => install(version, pulled.code, &pulled.image),
            Progress::NotBegun | Progress::UnderWay(_) => {
                let container = Arc::make_mut(version.container.get_or_insert_default());
                container.pull = Some(ImagePull { source: self.source.clone(), state: self.lease.state() });
                if container.image.is_none() {
                    version.state = VersionState::AwaitingRuntime;
                }
            }
        }
    }
}

fn install(version: &mut Version, code: Code, image: &ContainerImage) {
    let container = Arc::make_mut(version.container.get_or_insert_default());
    (container.image, container.pull) = (Some(image.clone()), None);
    (version.code, version.state) = (code, VersionState::Active);
    version.update_provenance(|it| it.code = it.last_deploy.clone());
}

/// A quota's refusal or our own failure, and not the image's fault.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message)]
struct NotStored(Error);

fn refusal(error: &anyhow::Error) -> Error {
    match error.downcast_ref() {
        Some(NotStored(error)) => Error::new(error.status, error.kind, &error.message),
        None => Error::invalid(reason(error)),
    }
}

fn failure(error: &anyhow::Error) -> PullState {
    let code = match error {
        _ if error.is::<oci::Denied>() => "ImageAccessDenied",
        _ if error.is::<NotStored>() => "InternalError",
        _ => "InvalidImage",
    };
    PullState::Failed { code: code.into(), reason: reason(error) }
}

/// It may quote the registry, at any length.
fn reason(error: &anyhow::Error) -> String {
    let reason = format!("The image can't be pulled: {error:#}");
    reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into()
}

#[test]
fn a_pulled_image_has_the_limits_of_the_key_that_named_it() {
    let limited = Some(model::FunctionPatterns(vec!["blog".into()]));
    for (old, new) in [(limited.clone(), None), (None, limited)] {
        let mut version = Version::default();
        version.update_provenance(|it| (it.code, it.last_deploy) = (old.clone(), new.clone()));
        assert_eq!(version.integrations.boundary, old);

        install(&mut version, Code::default(), &ContainerImage::default());

        assert_eq!(version.integrations.boundary, new);
    }
}
