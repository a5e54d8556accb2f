//! What the web console asks for that no other client does.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::routing::get;
use event_log::{Depth, Shard};
use futures::StreamExt;
use futures::future::join_all;
use model::{Function, Node, Principal, Role, TenantMetrics};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::caller::{Caller, Operator, principal};
use crate::error::{Result, unavailable};
use crate::request::Query;
use crate::{Control, Routes};

/// The thread that answers for figures also grants leases, so a tenant may ask it only this often.
const FIGURES_EVERY: Duration = Duration::from_millis(100);
/// A few of the dispatchers' heartbeats.
const DEPTHS_WITHIN: Duration = Duration::from_millis(400);

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/account", get(account))
        .route("/lanternfish/v1/figures", get(figures))
        .route("/lanternfish/v1/backlogs", get(backlogs))
        .route("/lanternfish/v1/nodes", get(nodes))
}

/// Whose key signed this. It makes do with the last snapshot, so that one can sign in while etcd is down.
async fn account(State(control): State<Arc<Control>>, mut request: Parts) -> Result<Json<Value>> {
    let Principal::Tenant(id) = principal(&request)? else { return Ok(Json(json!({ "operator": true }))) };
    let caller = Caller::from_request_parts(&mut request, &control).await?;
    caller.check_key().await?;
    let account = caller.recent_account(|subject| caller.is(subject)).await?;
    let describe = |function: &Arc<Function>| {
        json!({
            "name": function.name,
            "runtime": function.latest.container.as_ref().map_or(function.latest.runtime.name(), |_| "image"),
            "memory_mb": function.latest.memory_mb,
            "timeout_s": function.latest.timeout_s,
            "reserved": function.reserved_concurrency,
            "urls": function.urls.iter().map(|url| url.address(&control.url_base)).collect::<Vec<_>>(),
        })
    };
    Ok(Json(json!({
        "name": account.tenant.name,
        "id": id.to_string(),
        "concurrency": account.tenant.concurrency,
        "suspended": account.tenant.is_suspended,
        "unreserved": account.unreserved_concurrency(),
        "functions": account.functions.values().filter(|it| crate::access::covers(&it.name)).map(describe).collect::<Vec<_>>(),
    })))
}

#[derive(Deserialize)]
struct Since {
    #[serde(default)]
    since: u64,
}

async fn figures(caller: Caller, Query(Since { since }): Query<Since>) -> Result<Json<Arc<TenantMetrics>>> {
    let _turn = caller.locks.reading_figures.lock().await;
    tokio::join!(caller.check_key(), sleep(FIGURES_EVERY)).0?;
    let figures = caller.control.owners.figures(caller.id, since).await;
    figures.map(Json).map_err(|cause| unavailable("Live figures can't be had just now", &cause))
}

/// Each shard of the event queue, as its dispatcher tells of it. One that nobody serves has only its number.
async fn backlogs(Operator(control): Operator) -> Json<Value> {
    let (mut heartbeats, mut heard) = (control.dispatchers.heartbeats(), BTreeMap::new());
    let gather = async {
        while heard.len() < Shard::all().count()
            && let Some(heartbeat) = heartbeats.next().await
        {
            let with_name = |(shard, depth)| (shard, (heartbeat.name.clone(), depth));
            heard.extend(heartbeat.depths.into_iter().map(with_name));
        }
    };
    _ = timeout(DEPTHS_WITHIN, gather).await;
    let catalog = control.mirror.catalog();
    let describe = |shard| {
        let Some((dispatcher, Depth { queued, dead, longest, .. })) = heard.get(&shard) else {
            return json!({ "shard": shard });
        };
        let longest = longest.and_then(|(tenant, queued)| {
            Some(json!({ "tenant": catalog.accounts.get(&tenant)?.tenant.name, "queued": queued }))
        });
        json!({ "shard": shard, "dispatcher": dispatcher, "queued": queued, "dead": dead, "longest": longest })
    };
    Json(json!({ "shards": Shard::all().map(describe).collect::<Vec<_>>() }))
}

/// What each node says of itself. Workers are too many to ask, and their owners tell of them.
async fn nodes(Operator(control): Operator) -> Json<Value> {
    static HTTP: LazyLock<reqwest::Client> = LazyLock::new(|| {
        reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()
            .expect("it has no settings that can fail")
    });
    async fn describe(node: &Node) -> Value {
        let state = health::probe(&HTTP, &node.name, node.role, &health::ready_url(node)).await;
        json!({ "name": node.name, "role": node.role, "state": state })
    }
    let others: Vec<_> =
        control.topology.nodes.iter().filter(|node| node.role != Role::Worker).map(describe).collect();
    Json(json!({ "nodes": join_all(others).await }))
}
