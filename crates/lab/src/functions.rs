//! Deploying and changing functions, with every change noted in the record.

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt};
use model::KeyPair;
use rand::Rng;
use serde_json::{Value, json};

use crate::clock::{self, SECOND_US, now_us};
use crate::handlers::{Handler, Runtime};
use crate::load::Target;
use crate::order;
use crate::probe::STAMP_VARIABLE;
use crate::record::{FunctionHistory, Timeline};
use crate::session::Lab;

const DEPLOYS_AT_ONCE: usize = 64;
/// A small S3 store can't take a gigabyte within one upload's time.
const LARGE_DEPLOYS_AT_ONCE: usize = 10;
const LARGE_ZIP_BYTES: usize = 10_000_000;
const ACTIVE_TIMEOUT_US: u64 = 300 * SECOND_US;

#[derive(Clone, Copy, Debug)]
pub struct Spec {
    pub runtime: Runtime,
    pub handler: Handler,
    pub memory_mb: u32,
    pub limit: Limit,
    pub timeout_s: u32,
    /// About how large its zip is, if it is to be larger than the handler alone.
    pub zip_bytes: usize,
    /// Left to the platform if `None`.
    pub partition: Option<u16>,
    /// Whether clients call the alias `live`, and not `$LATEST`.
    pub aliased: bool,
    /// Whether its published versions start as clones of a template.
    pub snap_start: bool,
    /// Whether it is kept from having templates, so that each sandbox is a fresh process.
    pub fresh: bool,
    /// Whether a checkout has a priming event, which is an order that costs nothing.
    pub primed: bool,
    /// Whether an invoke may run again if its host is lost.
    pub retry_on_host_loss: bool,
    /// Whether clients call it through a function URL, each on a new TLS connection.
    pub url: bool,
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
            handler: Handler::Probe,
            memory_mb: 128,
            limit: Limit::Tenant(1000),
            timeout_s: 10,
            zip_bytes: 0,
            partition: None,
            aliased: false,
            snap_start: false,
            fresh: false,
            primed: false,
            retry_on_host_loss: false,
            url: false,
        }
    }

    /// The checkout that loads real packages.
    pub fn checkout(runtime: Runtime) -> Self {
        Self {
            handler: Handler::Checkout,
            memory_mb: 256,
            timeout_s: 30,
            aliased: true,
            ..Self::new(runtime)
        }
    }

    pub fn environment(&self, stamp: u32) -> Value {
        let mut variables = json!({ STAMP_VARIABLE: stamp.to_string() });
        if self.fresh {
            variables["LD_PRELOAD"] = "libm.so.6".into();
        }
        if self.handler.is_checkout() {
            for (name, value) in [order::ACCESS_KEY_ID, order::SECRET_ACCESS_KEY] {
                variables[name] = value.into();
            }
        }
        if self.primed {
            // The probe reads the clock to time each call, and keeps no reading.
            variables["LANTERNFISH_ACCEPTED_DRAWS"] = "clock:*".into();
        }
        json!({ "Variables": variables })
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
    /// The size of the zip that it was created with.
    pub code_bytes: usize,
    /// Of that zip.
    stamp: u32,
    pool: usize,
}

impl Function {
    /// The version that an [aliased](Spec::aliased) function was created with.
    pub fn first_version(&self) -> Version {
        Version { number: "1".into(), stamp: self.stamp }
    }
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
        let is_large = |spec: &Spec| spec.handler.is_checkout() || spec.zip_bytes >= LARGE_ZIP_BYTES;
        let at_once = if specs.iter().any(is_large) { LARGE_DEPLOYS_AT_ONCE } else { DEPLOYS_AT_ONCE };
        let deploys = futures::stream::iter(specs).map(|spec| self.deploy(spec)).buffered(at_once);
        deploys.inspect(|_| bar.inc(1)).try_collect().await
    }

    /// Publishes new code, without sending any invoke to it. The function must be [aliased](Spec::aliased).
    pub async fn publish(&self, function: &Function) -> Result<Version> {
        let (stamp, zip) = self.package(&function.spec).await?;
        let environment = function.spec.environment(stamp);
        self.manage(function, "PUT", "/configuration", json!({ "Environment": environment })).await?;
        let zip = BASE64_STANDARD.encode(zip);
        let published =
            self.manage(function, "PUT", "/code", json!({ "ZipFile": zip, "Publish": true })).await?;
        // An earlier change that ended in an error may have taken effect between these two.
        ensure!(published["Environment"] == environment, "the version has another's environment");
        Ok(Version { number: self.until_active(function, published).await?, stamp })
    }

    /// Publishes the function's first code `count` more times. Each version is returned with its number, as a
    /// function of its own that has never run.
    pub async fn publish_copies(&self, function: &Function, count: usize) -> Result<Vec<(String, Function)>> {
        let mut published = Vec::new();
        for _ in 0..count {
            let mut environment = function.spec.environment(function.stamp);
            // Lambda publishes no new version unless something has changed.
            environment["Variables"]["COPY"] = rand::random::<u64>().to_string().into();
            self.manage(function, "PUT", "/configuration", json!({ "Environment": environment })).await?;
            published.push(self.manage(function, "POST", "/versions", json!({})).await?);
        }
        let mut copies = Vec::new();
        for version in published {
            let number = self.until_active(function, version).await?;
            let index = self.enrol_function(function, &format!("?Qualifier={number}"), None);
            copies.push((number, Function { index, ..function.clone() }));
        }
        Ok(copies)
    }

    /// Waits until the version that an API call returned is ready to be invoked, and returns its number.
    async fn until_active(&self, function: &Function, mut version: Value) -> Result<String> {
        let number = version["Version"].as_str().context("the answer names no version")?.to_owned();
        let query = format!("/configuration?Qualifier={}", number.replace('$', "%24"));
        let deadline_us = now_us() + ACTIVE_TIMEOUT_US;
        while version["State"] == "Pending" && now_us() < deadline_us {
            clock::sleep(0.05).await;
            version = self.manage(function, "GET", &query, Value::Null).await?;
        }
        let (state, reason) = (&version["State"], &version["StateReason"]);
        ensure!(state == "Active", "version {number} of {} is {state}: {reason}", function.name);
        // Otherwise a figure for ordinary starts could pass for one of clones.
        let expects_template = function.spec.snap_start && number != "$LATEST";
        let has_template = version["SnapStart"]["OptimizationStatus"] == "On";
        ensure!(has_template || !expects_template, "SnapStart is off for {}: {reason}", function.name);
        Ok(number)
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

    pub async fn limit_tenant(&self, function: &Function, limit: u32) -> Result<()> {
        let (path, asked_us) = (format!("/lanternfish/v1/tenants/{}", function.tenant), now_us());
        let result = self
            .cluster
            .api
            .call(&self.cluster.operator, "PUT", &path, json!({ "concurrency": limit }))
            .await;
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
        let mut request = json!({
            "FunctionName": name,
            "Runtime": spec.runtime.in_lambda(),
            "Handler": spec.handler.entry_point(),
            "Role": "arn:aws:iam::000000000000:role/lab",
            "Timeout": spec.timeout_s,
            "MemorySize": spec.memory_mb,
            "Environment": spec.environment(stamp),
            "Code": { "ZipFile": BASE64_STANDARD.encode(&zip) },
            "Publish": spec.aliased,
        });
        if spec.snap_start {
            request["SnapStart"] = json!({ "ApplyOn": "PublishedVersions" });
        }
        if spec.retry_on_host_loss {
            request["Tags"] = json!({ "lanternfish:retry-on-host-loss": "true" });
        }
        let created = self.cluster.api.call(&keys, "POST", "/2015-03-31/functions", request).await?;
        let function = Function { index: 0, spec, tenant, keys, name, code_bytes: zip.len(), stamp, pool };
        let number = self.until_active(&function, created).await?;

        if spec.aliased {
            self.manage(&function, "POST", "/aliases", json!({ "Name": "live", "FunctionVersion": number }))
                .await?;
        }
        let query = if spec.aliased { "?Qualifier=live" } else { "" };
        let url_host = if spec.url { Some(self.open_url(&function, query).await?) } else { None };
        Ok(Function { index: self.enrol_function(&function, query, url_host), ..function })
    }

    /// Returns the host of a new function URL that takes signed requests.
    async fn open_url(&self, function: &Function, query: &str) -> Result<String> {
        let path = format!("/2021-10-31/functions/{}/url{query}", function.name);
        let opened =
            self.cluster.api.call(&function.keys, "POST", &path, json!({ "AuthType": "AWS_IAM" })).await?;
        let url: http::Uri = opened["FunctionUrl"].as_str().context("the answer has no URL")?.parse()?;
        Ok(url.authority().context("the URL has no host")?.to_string())
    }

    /// Makes a function known to the generator and the checker, and returns its index in the record.
    fn enrol_function(&self, function: &Function, query: &str, url_host: Option<String>) -> u32 {
        let Function { spec, keys, name, pool, stamp, .. } = function;
        let path_and_query =
            if url_host.is_some() { "/".into() } else { format!("{}/invocations{query}", path(name)) };
        let history = FunctionHistory {
            pool: *pool,
            timeout_us: u64::from(spec.timeout_s) * SECOND_US,
            route: Timeline::new(Some(*stamp)),
            may_run_twice: spec.retry_on_host_loss,
        };
        self.enrol(
            Target { keys: keys.clone(), path_and_query, url_host, timeout_s: spec.timeout_s },
            history,
        )
    }

    /// A new stamp, and a zip that bears it.
    pub async fn package(&self, spec: &Spec) -> Result<(u32, Vec<u8>)> {
        let (stamp, Spec { runtime, handler, primed, zip_bytes, .. }) =
            (self.rng().random_range(1..=u32::MAX), *spec);
        let packages = match handler {
            Handler::Checkout => Some(self.options.packages.zip(runtime).await?),
            Handler::Django | Handler::FastApi => Some(self.options.packages.zip_with_frameworks().await?),
            Handler::Probe
            | Handler::Computing
            | Handler::Printing
            | Handler::Hostile
            | Handler::Streaming => None,
            Handler::Fastify => Some(self.options.packages.zip_with_fastify().await?),
        };
        let zip = tokio::task::spawn_blocking(move || {
            runtime.zip(handler, primed, packages.as_deref(), stamp, zip_bytes)
        });
        Ok((stamp, zip.await??))
    }
}

fn path(name: &str) -> String {
    format!("/2015-03-31/functions/{name}")
}
