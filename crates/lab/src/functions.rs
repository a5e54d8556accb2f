//! Deploying and changing functions, with every change noted in the record.

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt};
use model::KeyPair;
use model::probe::STAMP_VARIABLE;
use rand::Rng;
use serde_json::{Value, json};

use crate::clock::{SECOND_US, now_us};
use crate::handlers::Runtime;
use crate::load::Target;
use crate::record::{FunctionHistory, Timeline};
use crate::session::Lab;

const DEPLOYS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Spec {
    pub runtime: Runtime,
    pub limit: Limit,
    pub timeout_s: u32,
    /// About how large its zip is, if it is to be larger than the handler alone.
    pub zip_bytes: usize,
    /// Left to the platform if `None`.
    pub partition: Option<u16>,
    /// Whether clients call the alias `live`, and not `$LATEST`.
    pub aliased: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Limit {
    Tenant(u32),
    Reserved(u32),
}

impl Limit {
    pub fn runs(self) -> u32 {
        let (Self::Tenant(runs) | Self::Reserved(runs)) = self;
        runs
    }
}

impl Spec {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            limit: Limit::Tenant(1000),
            timeout_s: 10,
            zip_bytes: 0,
            partition: None,
            aliased: false,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Function {
    /// Its place in the record.
    pub index: u32,
    pub spec: Spec,
    pub tenant: String,
    pub keys: KeyPair,
    pub name: String,
    pool: usize,
}

/// A published version.
#[derive(Clone, Debug)]
pub struct Version {
    pub number: String,
    pub stamp: u32,
}

impl Lab {
    /// Deploys a function for a new tenant.
    pub async fn deploy(&self, spec: Spec) -> Result<Function> {
        let (limit, concurrency) = match spec.limit {
            Limit::Tenant(limit) => (limit, limit),
            Limit::Reserved(limit) => (limit, limit.max(1000)),
        };
        // Not from the seed, which a cluster may have seen before.
        let tenant = format!("lab-{:016x}", rand::random::<u64>());
        let request = json!({ "name": tenant, "concurrency": concurrency, "partition": spec.partition });
        let created =
            self.cluster.api.call(&self.cluster.operator, "POST", "/lanternfish/v1/tenants", request).await?;
        let pool = {
            let pools = &mut self.record().pools;
            pools.push(Timeline::new(limit));
            pools.len() - 1
        };
        let function = self.create(spec, tenant, serde_json::from_value(created)?, pool).await?;
        if let Limit::Reserved(limit) = function.spec.limit {
            self.reserve(&function, limit).await?;
        }
        Ok(function)
    }

    /// Deploys a function that shares a tenant, and the [tenant's limit](Limit::Tenant), with another.
    pub async fn deploy_beside(&self, sibling: &Function) -> Result<Function> {
        assert!(matches!(sibling.spec.limit, Limit::Tenant(_)), "a reservation is not shared");
        self.create(sibling.spec, sibling.tenant.clone(), sibling.keys.clone(), sibling.pool).await
    }

    pub async fn deploy_all(&self, specs: impl IntoIterator<Item = Spec>) -> Result<Vec<Function>> {
        let specs: Vec<Spec> = specs.into_iter().collect();
        let bar = self.progress.counting("deploying", specs.len());
        let deploys = futures::stream::iter(specs).map(|spec| self.deploy(spec)).buffered(DEPLOYS_AT_ONCE);
        deploys.inspect(|_| bar.inc(1)).try_collect().await
    }

    /// Publishes new code, without sending any invoke to it. The function must be [aliased](Spec::aliased).
    pub async fn publish(&self, function: &Function) -> Result<Version> {
        let (stamp, zip) = self.package(&function.spec).await?;
        self.manage(function, "PUT", "/configuration", json!({ "Environment": environment(stamp) })).await?;
        let published =
            self.manage(function, "PUT", "/code", json!({ "ZipFile": zip, "Publish": true })).await?;
        // An earlier change that ended in an error may have taken effect between these two.
        ensure!(published["Environment"] == environment(stamp), "the version has another's environment");
        Ok(Version {
            number: published["Version"].as_str().context("no version was published")?.into(),
            stamp,
        })
    }

    pub async fn move_alias(&self, function: &Function, version: &Version) -> Result<()> {
        let change =
            self.manage(function, "PUT", "/aliases/live", json!({ "FunctionVersion": version.number }));
        self.reroute(function, Some(version.stamp), change).await
    }

    pub async fn delete(&self, function: &Function) -> Result<()> {
        self.reroute(function, None, self.manage(function, "DELETE", "", Value::Null)).await
    }

    /// Sets the limit of a function that has a [reserved](Limit::Reserved) one.
    pub async fn reserve(&self, function: &Function, limit: u32) -> Result<()> {
        let path = format!("/2017-10-31/functions/{}/concurrency", function.name);
        let request = json!({ "ReservedConcurrentExecutions": limit });
        let asked_us = now_us();
        let result = self.cluster.api.call(&function.keys, "PUT", &path, request).await;
        self.record().pools[function.pool].push(limit, asked_us, result.is_ok().then(now_us));
        result.map(drop)
    }

    /// One of Lambda's calls under the function's own path.
    pub async fn manage(&self, function: &Function, method: &str, rest: &str, body: Value) -> Result<Value> {
        self.cluster.api.call(&function.keys, method, &format!("{}{rest}", path(&function.name)), body).await
    }

    async fn reroute(
        &self,
        function: &Function,
        stamp: Option<u32>,
        change: impl Future<Output = Result<Value>>,
    ) -> Result<()> {
        let asked_us = now_us();
        let result = change.await;
        let acknowledged_us = result.is_ok().then(now_us);
        self.record().functions[function.index as usize].route.push(stamp, asked_us, acknowledged_us);
        result.map(drop)
    }

    async fn create(&self, spec: Spec, tenant: String, keys: KeyPair, pool: usize) -> Result<Function> {
        let (stamp, zip) = self.package(&spec).await?;
        let name = format!("probe-{stamp}");
        let request = json!({
            "FunctionName": name,
            "Runtime": spec.runtime.in_lambda(),
            "Handler": "probe.handler",
            "Role": "arn:aws:iam::000000000000:role/lab",
            "Timeout": spec.timeout_s,
            "Environment": environment(stamp),
            "Code": { "ZipFile": zip },
            "Publish": spec.aliased,
        });
        self.cluster.api.call(&keys, "POST", "/2015-03-31/functions", request).await?;

        let qualifier = if spec.aliased { "?Qualifier=live" } else { "" };
        let path_and_query = format!("{}/invocations{qualifier}", path(&name));
        let target = Target { keys: keys.clone(), path_and_query, timeout_s: spec.timeout_s };
        let timeout_us = u64::from(spec.timeout_s) * SECOND_US;
        let index =
            self.enrol(target, FunctionHistory { pool, timeout_us, route: Timeline::new(Some(stamp)) });
        let function = Function { index, spec, tenant, keys, name, pool };
        if function.spec.aliased {
            self.manage(&function, "POST", "/aliases", json!({ "Name": "live", "FunctionVersion": "1" }))
                .await?;
        }
        Ok(function)
    }

    /// A new stamp, and the base64 of a zip that bears it.
    async fn package(&self, spec: &Spec) -> Result<(u32, String)> {
        let (stamp, runtime, bytes) = (self.rng().random_range(1..=u32::MAX), spec.runtime, spec.zip_bytes);
        tokio::task::spawn_blocking(move || Ok((stamp, BASE64_STANDARD.encode(runtime.zip(stamp, bytes)?))))
            .await?
    }
}

fn path(name: &str) -> String {
    format!("/2015-03-31/functions/{name}")
}

fn environment(stamp: u32) -> Value {
    json!({ "Variables": { STAMP_VARIABLE: stamp.to_string() } })
}
