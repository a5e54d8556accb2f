//! Who may do what on a server. Clients are known by a name in their certificate.
//!
//! Permissions don't cover where a client asks for its reply to be sent, so it can have the server write to any subject of
//! its account. Each role but control therefore has an account of its own, which holds no stream and imports what it needs.
//! Nor do they cover what a stream's configuration says, so the server's supervisor makes the streams.

use model::{Role, Topology};
use serde_json::{Map, Value, json};

use crate::config::{Admits, inbox_prefix};
use crate::session::CLOCK_SUBJECT;
use crate::shard::Shard;

/// Sealed code that has yet to be migrated.
const OLD_CODE: &str = "$JS.API.DIRECT.GET.CODE.code.*.*";
const NEW_EVENTS: &str = "event.*.new";
const DRAINING_EVENTS: &str = "event.*.drain";
const NEWS: &str = "stored.>";
const HEARTBEATS: &str = "dispatcher.heartbeat";
const INQUIRIES: &str = "dispatcher.inquiry.*";
const CREATE_STREAM: &str = "$JS.API.STREAM.CREATE.*";
/// Where the server takes the answers to another account's requests.
const IMPORTERS_INBOXES: &str = "_R_.>";

/// What each may call on the event streams.
const FRONTEND_CALLS: [&str; 1] = ["STREAM.INFO"];
const DISPATCHER_CALLS: [&str; 3] = ["STREAM.INFO", "STREAM.PURGE", BATCHED_CALL];
const BATCHED_CALL: &str = "DIRECT.GET";

pub(crate) fn accounts(topology: &Topology, admits: Admits) -> Value {
    let user = |role| {
        let inboxes = format!("inbox.{role}.>");
        json!({ "user": wire::role_hostname(role), "permissions": permissions(role, &inboxes) })
    };
    // A reload disconnects those who are no longer listed, and so ends their sessions.
    let clients = |users: Vec<Value>| if admits.clients() { users } else { Vec::new() };
    let services = [OLD_CODE, NEW_EVENTS, DRAINING_EVENTS].map(|subject| json!({ "service": subject }));
    let calls = on_event_streams(&DISPATCHER_CALLS).map(|call| {
        let answers = if call.starts_with(BATCHED_CALL) { "stream" } else { "singleton" };
        json!({ "service": format!("$JS.API.{call}"), "response_type": answers })
    });
    let frontends_imports =
        [import("service", "store", NEW_EVENTS), import("stream", "dispatchers", HEARTBEATS)];
    let dispatchers_imports = [
        import("service", "store", NEW_EVENTS),
        import("service", "store", DRAINING_EVENTS),
        import("stream", "store", NEWS),
    ];
    json!({
        "store": {
            "jetstream": admits != Admits::Nothing,
            "users": ([vec![user(Role::Nats)], clients(vec![user(Role::Control)])].concat()),
            "exports": Vec::from_iter(calls.chain(services).chain([json!({ "stream": NEWS })])),
            "imports": [import("stream", "dispatchers", HEARTBEATS), import("service", "dispatchers", INQUIRIES)],
        },
        "frontends": {
            "users": clients(vec![user(Role::Frontend)]),
            "imports": Vec::from_iter(import_calls(&FRONTEND_CALLS).chain(frontends_imports)),
            "mappings": mappings(&FRONTEND_CALLS, admits),
        },
        "dispatchers": {
            "users": clients(vec![user(Role::Dispatcher)]),
            "imports": Vec::from_iter(import_calls(&DISPATCHER_CALLS).chain(dispatchers_imports)),
            "exports": [{ "stream": HEARTBEATS }, { "service": INQUIRIES }],
            "mappings": mappings(&DISPATCHER_CALLS, admits),
        },
        "workers": {
            "users": clients(worker_users(topology)),
            "imports": [import("service", "store", OLD_CODE)],
        },
    })
}

fn import(kind: &str, account: &str, subject: &str) -> Value {
    json!({ kind: { "account": account, "subject": subject } })
}

fn on_event_streams(calls: &[&str]) -> impl Iterator<Item = String> {
    calls.iter().flat_map(|call| Shard::all().map(move |shard| format!("{call}.{}", shard.stream())))
}

/// They get other names, because under their own the server would also answer that this account has no JetStream.
fn import_calls(calls: &[&str]) -> impl Iterator<Item = Value> {
    on_event_streams(calls).map(|call| {
        let mut import = import("service", "store", &format!("$JS.API.{call}"));
        import["to"] = format!("store.{call}").into();
        import
    })
}

/// The server applies these before it checks permissions.
fn mappings(calls: &[&str], admits: Admits) -> Map<String, Value> {
    // Nobody listens under "refused", which the writer is told at once. A reload changes mappings but does
    // not remove them, so this one is always there.
    let prefix = if admits == Admits::All { "" } else { "refused." };
    let unless_full = (NEW_EVENTS.into(), [prefix, "event.{{wildcard(1)}}.new"].concat().into());
    // Clients of 0.3.0 give up a server unless this succeeds, so it leads to a call that changes nothing.
    let no_creation = (CREATE_STREAM.into(), CLOCK_SUBJECT.into());
    let renamed =
        on_event_streams(calls).map(|call| (format!("$JS.API.{call}"), format!("store.{call}").into()));
    renamed.chain([unless_full, no_creation]).collect()
}

/// Each worker hears only the replies to its own requests. One that joined after this server started is known
/// by its role alone, and can overhear only others like it.
fn worker_users(topology: &Topology) -> Vec<Value> {
    let inboxes = |node| format!("{}.>", inbox_prefix(node));
    let workers = || topology.with_role(Role::Worker);
    let known =
        workers().map(|node| (wire::node_hostname(&node.name), permissions(Role::Worker, &inboxes(node))));
    let mut newcomers = permissions(Role::Worker, "inbox.worker.>");
    newcomers["subscribe"]["deny"] = workers().map(inboxes).collect();
    let users = known.chain([(wire::role_hostname(Role::Worker), newcomers)]);
    users.map(|(user, permissions)| json!({ "user": user, "permissions": permissions })).collect()
}

/// The subjects that a role may publish and subscribe to.
fn permissions(role: Role, inboxes: &str) -> Value {
    let publish: &[&str] = match role {
        Role::Worker => &[OLD_CODE, CLOCK_SUBJECT],
        Role::Nats => &["$JS.API.STREAM.INFO.*", "$JS.API.STREAM.UPDATE.*", CREATE_STREAM],
        Role::Control => &["$JS.API.>", INQUIRIES, CLOCK_SUBJECT],
        Role::Dispatcher => {
            &["store.>", NEW_EVENTS, DRAINING_EVENTS, HEARTBEATS, IMPORTERS_INBOXES, CLOCK_SUBJECT]
        }
        _ => &["store.>", NEW_EVENTS, CLOCK_SUBJECT],
    };
    let subscribe: &[&str] = match role {
        Role::Dispatcher => &[NEWS, HEARTBEATS, INQUIRIES],
        Role::Control | Role::Frontend => &[HEARTBEATS],
        _ => &[],
    };
    json!({
        "publish": { "allow": ([publish, &["refused.>"]].concat()) },
        "subscribe": { "allow": ([subscribe, &[inboxes]].concat()) },
    })
}
