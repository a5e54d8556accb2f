//! How a tenant's registry is called: with its credentials, and only at addresses that its functions may reach.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use model::Account;
use oci::{Credentials, EgressCheck, ImageUri, Manifest, Registry};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::error::Error;
use crate::{Control, access};

const SECRET_PREFIX: &str = "lanternfish/registries/";
/// Of an image's variables and command, which each cold lease carries.
const MAX_CONFIG_BYTES: usize = 16 << 10;

pub struct Access {
    uri: ImageUri,
    credentials: Option<Credentials>,
    egress: EgressCheck,
}

impl Access {
    pub fn new(control: &Arc<Control>, account: &Account, uri: &str) -> Result<Self> {
        let uri: ImageUri = uri.parse()?;
        // A secret's name can't hold a colon.
        let secret = format!("{SECRET_PREFIX}{}", uri.registry().replace(':', "/"));
        // serde's message could quote the secret.
        let credentials = secrets::current_text(account, &secret).map(serde_json::from_str).transpose();
        let credentials = credentials.map_err(|_| {
            anyhow!("the secret {secret} must be JSON with username and password, or certificate")
        })?;
        let (control, tenant) = (control.clone(), account.tenant.id);
        let egress = move |address: SocketAddr| {
            let catalog = control.mirror.catalog();
            let account = catalog.accounts.get(&tenant).filter(|it| !it.tenant.is_suspended);
            control.egress.check_for_tenant(
                address,
                &account
                    .context("the account is suspended")
                    .context(oci::Unavailable)?
                    .tenant
                    .private_networks,
            )
        };
        Ok(Self { uri, credentials, egress: Arc::new(egress) })
    }

    /// Whoever deploys an image can read it. So a key for named functions has the account's login only for their repositories.
    pub fn check_key(&self, account: &Account) -> Result<(), Error> {
        let own = account.versions().filter(|version| access::covers(&version.function_name));
        let mut sources = own.filter_map(|version| version.container.as_ref()?.source());
        if self.credentials.as_ref().is_none_or(|it| it.username.is_empty())
            || access::covers("*")
            || sources.any(|source| self.uri.is_repository_of(&source.uri))
        {
            return Ok(());
        }
        Err(Error::forbidden(format!(
            "None of this key's functions has an image from {}. Deploy the first with a key for all functions.",
            self.uri.repository()
        )))
    }

    /// The thread gives way to those that serve calls. Dropping this makes the registry's next call fail.
    pub async fn on_own_thread<T: Send + 'static>(
        self,
        work: impl FnOnce(Registry) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (cancelled, (sender, result)) = (CancellationToken::new(), oneshot::channel());
        let _cancel = cancelled.clone().drop_guard();
        std::thread::Builder::new().name("pull".into()).spawn(move || {
            _ = rustix::process::setpriority_process(None, 10);
            let registry =
                Registry::connect(&self.uri, self.credentials.as_ref(), Some(self.egress), cancelled);
            _ = sender.send(registry.and_then(work));
        })?;
        result.await?
    }
}

/// The manifest, if a sandbox can be started with its variables and command.
pub fn manifest(registry: &Registry) -> Result<Manifest> {
    let manifest = registry.manifest()?;
    let config = serde_json::to_string(&(&manifest.command, &manifest.environment))?;
    ensure!(config.len() <= MAX_CONFIG_BYTES, "its variables and command take over {MAX_CONFIG_BYTES} bytes");
    Ok(manifest)
}
