//! `lanternfish key`, for tenants and operators alike.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use http::Method;
use model::{FunctionPatterns, KeyAction, KeyPair, KeyScope, KeyTerms};
use serde_json::{Value, json};

use crate::api::{Api, plain_name};
use crate::files;
use crate::output::{Output, note, say, table};
use crate::plan::OPERATOR_KEY_FILE;

/// The operator's keys that a rotation has still to revoke, in case it is cut short.
const REPLACED_KEYS_FILE: &str = "secrets/replaced-keys.json";

#[derive(Subcommand)]
pub enum KeyCommand {
    /// List the keys, without their secrets
    #[command(after_help = "Example:\n  lanternfish key list --dir .lanternfish --tenant tollgate")]
    List(Holder),
    /// Add a key, and print its secret this once
    #[command(
        after_help = "Example:\n  lanternfish key create --name ci --may deploy --function 'shop-*' --expires 90d"
    )]
    Create {
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        holder: Holder,
    },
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

#[derive(Args)]
pub struct Terms {
    /// What the key is for
    #[arg(long, default_value = "", hide_default_value = true)]
    name: String,
    /// After how long it stops working, such as 90d or 12h, or at what time, such as 2030-01-31T00:00Z
    #[arg(long, value_name = "WHEN", value_parser = expiry)]
    expires: Option<jiff::Timestamp>,
    /// Limit it to these: invoke, deploy, read
    #[arg(long, value_name = "ACTION", value_delimiter = ',', value_parser = action)]
    may: Vec<KeyAction>,
    /// Limit it to these functions. A name may end in *
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "may")]
    function: Vec<String>,
}

impl From<Terms> for KeyTerms {
    fn from(Terms { name, expires, may, function }: Terms) -> Self {
        let functions =
            if function.is_empty() { FunctionPatterns::default() } else { FunctionPatterns(function) };
        let scope = (!may.is_empty()).then(|| KeyScope { actions: may.into_iter().collect(), functions });
        Self { name, expires, scope }
    }
}

fn expiry(text: &str) -> Result<jiff::Timestamp, &'static str> {
    let after =
        |span: jiff::Span| jiff::Zoned::now().checked_add(span)?.timestamp().round(jiff::Unit::Second);
    text.parse()
        .or_else(|_| text.parse().and_then(after))
        .map_err(|_| "expected such as 90d, 12h or 2030-01-31T00:00Z")
}

fn action(text: &str) -> Result<KeyAction, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected invoke, deploy or read")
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
                    let scope: Option<KeyScope> = serde_json::from_value(key["scope"].clone()).ok();
                    let or = |field: &str, none: &str| key[field].as_str().unwrap_or(none).to_owned();
                    let may = scope.map_or("everything".into(), |scope| scope.to_string());
                    [
                        or("access_key_id", ""),
                        or("created", ""),
                        or("name", ""),
                        may,
                        or("expires", "never"),
                        or("last_used", "never"),
                    ]
                };
                let rows = listed["keys"].as_array().into_iter().flatten().map(text);
                holder.output.print(&listed["keys"], || {
                    table(["KEY", "CREATED", "NAME", "MAY", "EXPIRES", "LAST USED"], rows)
                })
            }
            Self::Create { terms, holder } => {
                let api = holder.api()?;
                holder.show(&api, &holder.create(&api, terms.into()).await?).await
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
        let (old, listed): (_, Value) = (&api.access_key_id, api.get(&self.path("")).await?);
        let find =
            |id: &str| listed["keys"].as_array().into_iter().flatten().find(|key| key["access_key_id"] == id);
        // The new key gets the old one's expiry by default.
        let name = find(old).and_then(|key| key["name"].as_str()).unwrap_or_default().to_owned();
        let record = self.dir.as_ref().map(|dir| dir.join(REPLACED_KEYS_FILE));
        let unfinished = record.as_ref().filter(|record| record.exists());
        let mut replaced: Vec<String> =
            unfinished.map(|it| files::read_json(it)).transpose()?.unwrap_or_default();
        replaced.retain(|id| id != old && find(id).is_some());
        replaced.push(old.clone());
        record.iter().try_for_each(|record| files::write_json(record, &replaced))?;

        let new = self.create(&api, KeyTerms { name, ..KeyTerms::default() }).await?;
        match &self.dir {
            Some(dir) => {
                let (file, id) = (dir.join(OPERATOR_KEY_FILE), &new.access_key_id);
                files::write_json(&file, &new)?;
                self.output
                    .print(&json!({ "access_key_id": id }), || say!("{} now holds {id}.", file.display()))?;
            }
            None => self.show(&api, &new).await.with_context(|| format!("{old} was not revoked"))?,
        }
        // The last of them signs these calls.
        for old in replaced {
            let revoked = api.delete(&self.path(&format!("/{old}"))).await;
            revoked
                .with_context(|| format!("the old key may still work; run `lanternfish key revoke {old}`"))?;
            note!("Revoked {old}.");
        }
        Ok(record.iter().try_for_each(std::fs::remove_file)?)
    }

    async fn create(&self, api: &Api, terms: KeyTerms) -> Result<KeyPair> {
        api.call(Method::POST, &self.path(""), &json!(terms)).await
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
