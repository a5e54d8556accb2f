//! A mapping's credentials. They are secrets of its tenant's, in the forms that Lambda documents.

use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, anyhow, bail, ensure};
use model::{Account, BrokerAccess, Mapping, MappingSource, Qualifier, Secret};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, InconsistentKeys};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use trust::Trust;

use crate::dial::Address;

static MACHINE: LazyLock<Trust> = LazyLock::new(Trust::machine);

#[derive(Default, PartialEq)]
pub struct Credentials {
    pub login: Option<(BrokerAccess, Login)>,
    root: Option<Certificate>,
    client: Option<Certificate>,
}

#[derive(PartialEq, Deserialize)]
pub struct Login {
    pub username: String,
    pub password: Secret,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Certificate {
    certificate: String,
    #[serde(default)]
    private_key: Secret,
}

/// Fails, with the cause, if a poller could not start with the mapping's addresses and secrets.
pub fn check_access(account: &Account, mapping: &Mapping) -> Result<()> {
    let (credentials, has) = (Credentials::of(account, mapping)?, |kind| mapping.access.contains_key(&kind));
    match &mapping.source {
        MappingSource::Sqs(queue) => {
            crate::sqs::endpoint(queue, mapping)?;
            ensure!(
                has(BrokerAccess::VirtualHost) || has(BrokerAccess::BasicAuth),
                "SourceAccessConfigurations must have BASIC_AUTH, a secret with an AWS access key as its username and \
                 password, or VIRTUAL_HOST, the URL of your own SQS server"
            );
            let is_scram = has(BrokerAccess::SaslScram256Auth) || has(BrokerAccess::SaslScram512Auth);
            ensure!(!is_scram, "SASL is only for Kafka");
        }
        MappingSource::Kafka(topic) => {
            ensure!(!has(BrokerAccess::VirtualHost), "VIRTUAL_HOST is only for SQS");
            topic.brokers.iter().try_for_each(|broker| Address::parse(broker).map(drop))?;
        }
    }
    if credentials.root.is_some() || credentials.client.is_some() {
        credentials.tls()?;
    }
    Ok(())
}

impl Credentials {
    /// As on Lambda, they are read with the function's role.
    pub fn of(account: &Account, mapping: &Mapping) -> Result<Self> {
        let qualifier = mapping.function.qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
        let function = account.functions.get(&mapping.function.function);
        let version = function.and_then(|function| function.resolve(qualifier, u32::MAX));
        let version = version.context(model::InvokeError::NotFound)?;
        let mut credentials = Self::default();
        for (&kind, arn) in &mapping.access {
            match kind {
                BrokerAccess::VirtualHost => {}
                BrokerAccess::ServerRootCaCertificate => {
                    credentials.root = Some(read(account, version, arn, "certificate")?);
                }
                BrokerAccess::ClientCertificateTlsAuth => {
                    credentials.client = Some(read(account, version, arn, "certificate and privateKey")?);
                }
                _ if credentials.login.is_some() => bail!("there may be only one kind of login"),
                _ => credentials.login = Some((kind, read(account, version, arn, "username and password")?)),
            }
        }
        Ok(credentials)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn tls(&self) -> Result<Arc<ClientConfig>> {
        let trust = match &self.root {
            None => MACHINE.clone(),
            Some(root) => {
                Trust::nothing().and_pem(root.certificate.as_bytes()).context("the root certificate")?
            }
        };
        let config = trust.builder();
        Ok(Arc::new(match &self.client {
            None => config.with_no_client_auth(),
            Some(client) => {
                let key = PrivateKeyDer::from_pem_slice(client.private_key.0.as_bytes());
                let key =
                    key.map_err(|_| anyhow!("a secret's privateKey is not an unencrypted key in PEM"))?;
                let key = wire::crypto_provider()
                    .key_provider
                    .load_private_key(key)
                    .context("the client's privateKey")?;
                // Only the broker need understand the certificate. `webpki` can't read X.509's first version.
                let chain = trust::certificates_in(client.certificate.as_bytes());
                let identity = CertifiedKey::new(chain.context("the client's certificate")?, key);
                let is_mismatch = identity.keys_match() == Err(InconsistentKeys::KeyMismatch.into());
                ensure!(!is_mismatch, "the client's certificate is not for its privateKey");
                config.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity)))
            }
        }))
    }
}

/// serde's message could quote the secret, so it is not passed on.
fn read<T: DeserializeOwned>(
    account: &Account,
    version: &model::Version,
    arn: &str,
    fields: &str,
) -> Result<T> {
    let text =
        secrets::current_text(account, arn).with_context(|| format!("the secret {arn} does not exist"))?;
    let role = &version.role;
    // Policies name the whole ARN, and a mapping may leave out its end.
    let may_read = secrets::find(account, arn).is_some_and(|it| {
        let region = it.arn.split(':').nth(3).unwrap_or_default();
        let source_arn = &model::unqualified_arn(region, version.tenant, &version.function_name);
        iam::role_allows(account, iam::Assumed { role_arn: role, source_arn }, iam::GET_SECRET, &it.arn)
    });
    ensure!(may_read, "the function's role {role} does not allow secretsmanager:GetSecretValue on {arn}");
    serde_json::from_str(text).map_err(|_| anyhow!("the secret {arn} must be JSON with {fields}"))
}
