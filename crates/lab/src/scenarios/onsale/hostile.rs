//! A tenant that does all the harm that the API allows. One function burns CPU, memory, logs and forks without a pause.
//! With its other functions, the tenant takes actions that are drawn at random from the seed.

use std::cell::Cell;
use std::ops::Range;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::in_partition;
use crate::clock;
use crate::functions::{Function, Limit, Spec};
use crate::handlers::{Handler, Runtime};
use crate::load::{Call, Pace, Stream};
use crate::scenarios::scaled;
use crate::session::{Lab, Start};

// At scale 1.
const BURNING_CLIENTS: usize = 640;
const FUNCTIONS: usize = 300;
const FLOOD_INVOKES: usize = 2000;
/// The invokes, or the provisioned sandboxes, of any other action.
const BURST: usize = 80;

/// The largest size that a function may have.
const MEMORY_MB: u32 = 10_240;
/// What is left of the tenant's concurrency limit for the random actions.
const UNRESERVED_CONCURRENCY: u32 = 1000;
const ACTIONS_PER_S: f64 = 4.0;

pub(super) struct Hostile {
    /// Only its invokes are in the record.
    pub burner: Function,
    /// How many of the actions' invokes and management calls were accepted.
    pub accepted_calls: Cell<u32>,
    /// They have `SnapStart` and an alias.
    functions: Vec<Function>,
    scale: f64,
}

#[derive(Clone, Copy)]
enum Action {
    /// Publishes a version whose init has this abuse, and invokes it.
    Publish(&'static str),
    /// Gives `$LATEST`, which has no template, an init with this abuse, and invokes it.
    StallInit(&'static str),
    Provision,
    /// Publishes a version, and moves the alias to it while the alias has traffic.
    MoveAlias,
    /// Invokes the alias with this abuse.
    Invoke(&'static str),
    Flood,
    /// Invokes every function once.
    Cycle,
}

/// `handlers/hostile.py` defines the abuses.
const ACTIONS: [Action; 12] = [
    Action::Publish("none"),
    Action::Publish("hang"),
    Action::Publish("trickle"),
    Action::Publish("burn"),
    Action::StallInit("hang"),
    Action::StallInit("trickle"),
    Action::Provision,
    Action::MoveAlias,
    Action::Invoke("grow"),
    Action::Invoke("burn"),
    Action::Flood,
    Action::Cycle,
];

impl Hostile {
    pub async fn deploy(lab: &Lab, scale: f64) -> Result<Self> {
        // The reservation keeps the invokes that are not in the record from throttling those that are.
        let reserved = 2 * scaled(BURNING_CLIENTS, scale, 4) as u32;
        let spec = Spec {
            handler: Handler::Hostile,
            memory_mb: MEMORY_MB,
            limit: Limit::Tenant(reserved + UNRESERVED_CONCURRENCY),
            ..in_partition(Runtime::Python)
        };
        let burner = lab.deploy(spec).await?;
        lab.reserve(&burner, reserved).await?;
        let mut model = burner.clone();
        model.spec = Spec { snap_start: true, aliased: true, ..spec };
        let functions = (0..scaled(FUNCTIONS, scale, 3)).map(|_| lab.deploy_beside(&model));
        Ok(Self { burner, accepted_calls: Cell::new(0), functions: try_join_all(functions).await?, scale })
    }

    pub fn burning(&self, during: Range<f64>) -> Stream {
        let clients = scaled(BURNING_CLIENTS, self.scale, 4);
        let pace = Pace::Closed { clients, seconds: during.end - during.start };
        Stream::new(pace, [Call::to(&self.burner)]).after(during.start)
    }

    /// Each action begins on time, whatever has become of the earlier ones.
    pub async fn act(&self, lab: &Lab, start: Start, during: Range<f64>) {
        let actions = (0..((during.end - during.start) * ACTIONS_PER_S) as u32).map(|number| {
            let rng = &mut *lab.rng();
            let action = *ACTIONS.choose(rng).expect("there are actions");
            let function = &self.functions[rng.random_range(0..self.functions.len())];
            async move {
                start.at(during.start + f64::from(number) / ACTIONS_PER_S).await;
                self.take(lab, action, function).await;
            }
        });
        tokio::select! {
            _ = join_all(actions) => {}
            () = start.at(during.end) => {}
        }
    }

    /// Gives up at the first call that is refused.
    async fn take(&self, lab: &Lab, action: Action, function: &Function) -> Option<()> {
        let burst = scaled(BURST, self.scale, 2);
        match action {
            Action::Publish(abuse) => {
                let version = self.publish(lab, function, abuse).await?;
                self.invoke(lab, function, &version, "none", burst).await;
            }
            Action::StallInit(abuse) => {
                self.configure(lab, function, abuse).await?;
                self.invoke(lab, function, "%24LATEST", "none", 4 * burst).await;
            }
            Action::Provision => {
                let path = format!("/2019-09-30/functions/{}/provisioned-concurrency", function.name);
                let request = json!({ "ProvisionedConcurrentExecutions": 4 * burst });
                let path = format!("{path}?Qualifier=live");
                self.count(lab.cluster.api.call(&function.keys, "PUT", &path, request).await)?;
            }
            Action::MoveAlias => {
                let request = json!({ "FunctionVersion": self.publish(lab, function, "none").await? });
                let (moved, ()) = tokio::join!(
                    lab.manage(function, "PUT", "/aliases/live", request),
                    self.invoke(lab, function, "live", "hang", burst)
                );
                self.count(moved)?;
            }
            Action::Invoke(abuse) => self.invoke(lab, function, "live", abuse, burst).await,
            Action::Flood => {
                self.invoke(lab, function, "live", "hang", scaled(FLOOD_INVOKES, self.scale, 10)).await;
            }
            Action::Cycle => {
                join_all(self.functions.iter().map(|each| self.invoke(lab, each, "live", "none", 1))).await;
            }
        }
        Some(())
    }

    async fn configure(&self, lab: &Lab, function: &Function, init_abuse: &str) -> Option<Value> {
        let mut environment = function.spec.environment(function.first_version().stamp);
        environment["Variables"]["INIT_ABUSE"] = init_abuse.into();
        // Lambda publishes no new version unless something has changed.
        environment["Variables"]["CHANGED_AT"] = clock::now_us().to_string().into();
        self.count(lab.manage(function, "PUT", "/configuration", json!({ "Environment": environment })).await)
    }

    /// Returns the version's number once it is no longer pending.
    async fn publish(&self, lab: &Lab, function: &Function, init_abuse: &str) -> Option<String> {
        self.configure(lab, function, init_abuse).await?;
        let mut version = self.count(lab.manage(function, "POST", "/versions", json!({})).await)?;
        let number = version["Version"].as_str()?.to_owned();
        while version["State"] == "Pending" {
            clock::sleep(0.2).await;
            let query = format!("/configuration?Qualifier={number}");
            version = lab.manage(function, "GET", &query, Value::Null).await.ok()?;
        }
        Some(number)
    }

    /// Sends `count` invokes at once. Those that are throttled are sent again.
    async fn invoke(&self, lab: &Lab, function: &Function, qualifier: &str, abuse: &str, count: usize) {
        let path = format!("/invocations?Qualifier={qualifier}");
        let event = json!({ "abuse": abuse, "token": 0, "sleep_us": 0, "pad": "", "echo": false });
        let invoke = async || self.count(lab.manage(function, "POST", &path, event.clone()).await);
        join_all((0..count).map(|_| invoke())).await;
    }

    fn count(&self, answer: Result<Value>) -> Option<Value> {
        answer.ok().inspect(|_| self.accepted_calls.update(|calls| calls + 1))
    }
}
