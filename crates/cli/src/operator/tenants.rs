//! `lanternfish tenant`

use anyhow::Result;
use clap::Subcommand;
use http::Method;
use model::KeyPair;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::Folder;
use crate::api::{self, Api};
use crate::machine::Manifest;

#[derive(Subcommand)]
pub enum TenantCommand {
    /// Add a tenant, and print its access key
    #[command(after_help = "Example:\n  eval \"$(lanternfish tenant create tollgate --concurrency 20000)\"")]
    Create {
        name: String,
        /// The most runs at once, over all its functions
        #[arg(long, value_name = "N", default_value_t = 1000)]
        concurrency: u32,
        /// By default, tenants are dealt to the partitions in turn
        #[arg(long, value_name = "N")]
        partition: Option<u16>,
        #[command(flatten)]
        folder: Folder,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

impl TenantCommand {
    pub async fn run(self) -> Result<()> {
        let Self::Create { name, concurrency, partition, folder, json } = self;
        let created = create_tenant(&Api::operator(&folder.dir)?, &name, concurrency, partition).await?;
        if json {
            println!("{}", serde_json::to_string(&created)?);
        } else {
            eprintln!(
                "Created {name}. Its secret is shown only this once; these lines make a shell act as it."
            );
            println!("{}", api::exports(&Manifest::read(&folder.dir)?, &created.key));
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Created {
    #[serde(flatten)]
    pub key: KeyPair,
    #[serde(flatten)]
    tenant: Value,
}

pub async fn create_tenant(
    operator: &Api,
    name: &str,
    concurrency: u32,
    partition: Option<u16>,
) -> Result<Created> {
    let tenant = json!({ "name": name, "concurrency": concurrency, "partition": partition });
    operator.call(Method::POST, "/lanternfish/v1/tenants", &tenant).await
}
