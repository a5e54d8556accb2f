//! `lanternfish key`, for tenants and operators alike.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use http::Method;
use model::KeyPair;
use serde_json::{Value, json};

use crate::api::{Api, plain_name};
use crate::files;
use crate::output::{Output, note, say, table};
use crate::plan::OPERATOR_KEY_FILE;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// List the keys, without their secrets
    #[command(after_help = "Example:\n  lanternfish key list --dir .lanternfish --tenant tollgate")]
    List(Holder),
    /// Add a key, and print its secret this once
    #[command(after_help = "Example:\n  eval \"$(lanternfish key create)\"")]
    Create(Holder),
    /// Make a key stop working
    #[command(after_help = "Example:\n  lanternfish key revoke LFAK0123456789ABCDEF")]
    Revoke {
        #[arg(value_parser = plain_name)]
        access_key_id: String,
        #[command(flatten)]
        holder: Holder,
    },
    /// Replace the key that this command is signed with. An operator's new key goes into operator.json
    #[command(after_help = "Example:\n  eval \"$(lanternfish key rotate)\"")]
    Rotate {
        /// Act as the operator of the cluster in this folder
        #[arg(long)]
        dir: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

/// By default, the tenant in the environment.
#[derive(Args)]
pub struct Holder {
    /// Act as the operator of the cluster in this folder
    #[arg(long)]
    dir: Option<PathBuf>,
    /// As the operator, act on this tenant's keys and not on the operators'
    #[arg(long, requires = "dir", value_parser = plain_name)]
    tenant: Option<String>,
    #[command(flatten)]
    output: Output,
}

impl KeyCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List(holder) => {
                let listed: Value = holder.api()?.get(&holder.path("")).await?;
                let text = |key: &Value| {
                    ["access_key_id", "created"].map(|field| key[field].as_str().unwrap_or("").into())
                };
                let rows = listed["keys"].as_array().into_iter().flatten().map(text);
                holder.output.print(&listed["keys"], || table(["KEY", "CREATED"], rows))
            }
            Self::Create(holder) => {
                let api = holder.api()?;
                holder.show(&api, &holder.create(&api).await?).await
            }
            Self::Revoke { access_key_id: id, holder } => {
                holder.api()?.delete(&holder.path(&format!("/{id}"))).await?;
                holder.output.print(&json!({ "revoked": id }), || say!("Revoked {id}."))
            }
            Self::Rotate { dir, output } => Holder { dir, tenant: None, output }.rotate().await,
        }
    }
}

impl Holder {
    /// The new key is handed over before the old one is revoked, so a failure never leaves neither.
    async fn rotate(&self) -> Result<()> {
        let api = self.api()?;
        let (old, new) = (&api.access_key_id, self.create(&api).await?);
        match &self.dir {
            Some(dir) => {
                let (file, id) = (dir.join(OPERATOR_KEY_FILE), &new.access_key_id);
                files::write_json(&file, &new)?;
                self.output
                    .print(&json!({ "access_key_id": id }), || say!("{} now holds {id}.", file.display()))?;
            }
            None => self.show(&api, &new).await.with_context(|| format!("{old} was not revoked"))?,
        }
        let revoked = api.delete(&self.path(&format!("/{old}"))).await;
        revoked.with_context(|| format!("the old key may still work; run `lanternfish key revoke {old}`"))?;
        note!("Revoked {old}.");
        Ok(())
    }

    async fn create(&self, api: &Api) -> Result<KeyPair> {
        api.call(Method::POST, &self.path(""), &json!({})).await
    }

    async fn show(&self, api: &Api, key: &KeyPair) -> Result<()> {
        let (id, secret) = (&key.access_key_id, &key.secret_access_key.0);
        let exports = format!("export AWS_ACCESS_KEY_ID={id} AWS_SECRET_ACCESS_KEY={secret}");
        let shown = self.output.print_secret(key, exports);
        if shown.is_err() {
            // Nobody has its secret, and it would take up one of the holder's places.
            let revoked = api.delete(&self.path(&format!("/{id}"))).await;
            revoked.with_context(|| format!("can't print the new key; run `lanternfish key revoke {id}`"))?;
        }
        shown
    }

    fn api(&self) -> Result<Api> {
        self.dir.as_deref().map_or_else(Api::from_environment, Api::operator)
    }

    fn path(&self, rest: &str) -> String {
        let query = self.tenant.as_ref().map(|name| format!("?tenant={name}")).unwrap_or_default();
        format!("/lanternfish/v1/keys{rest}{query}")
    }
}
