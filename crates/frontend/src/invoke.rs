//! Lambda's Invoke.

use std::cell::Cell;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use event_log::{AcceptError, EventQueue};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderName, HeaderValue, Response, StatusCode};
use invoker::lineage::{Hop, is_in_loop, without_lineage};
use invoker::{RelayLease, StreamSender};
use metrics::Counter;
use model::{
    Account, Answer, ApiError, AuthContext, Ending, Event, FunctionId, Invocation, InvokeError, NodeConfig,
    Outcome, PartitionId, Qualifier, RequestId, Target, Version, VersionNumber, limits,
};
use serde::de::IgnoredAny;
use sigv4::NormalizedRequest;
use tokio::task::JoinError;
use tokio::time::sleep;

use crate::admission::arrival::Arrival;
use crate::admission::connections::Connection;
use crate::admission::{Holder, count_shed};
use crate::directory::Directory;
use crate::gateway::Received;
use crate::links::Links;
use crate::route;
use crate::timing::{self, Moments, SERVER_TIMING};

pub const JSON: HeaderValue = HeaderValue::from_static("application/json");
const INVOCATION_TYPE: HeaderName = HeaderName::from_static("x-amz-invocation-type");
const LOG_TYPE: HeaderName = HeaderName::from_static("x-amz-log-type");
const CLIENT_CONTEXT: HeaderName = HeaderName::from_static("x-amz-client-context");
const TRACE_ID: HeaderName = HeaderName::from_static("x-amzn-trace-id");
const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
pub const EXECUTED_VERSION: HeaderName = HeaderName::from_static("x-amz-executed-version");
const FUNCTION_ERROR: HeaderName = HeaderName::from_static("x-amz-function-error");
const LOG_RESULT: HeaderName = HeaderName::from_static("x-amz-log-result");

const CLIENT_CONTEXT_BYTES: usize = 3583;
const TRACE_BYTES: usize = 512;
/// A larger payload is worked on by another thread, so that it does not hold up this one's invokes.
const IN_PLACE_BYTES: usize = 128 << 10;
/// Assumed until the owner answers, for a function that is too new for this node to know.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
/// An owner that has not authorized an invoke by then may be gone, so etcd is asked as well.
const OWNERS_HEAD_START: Duration = Duration::from_millis(50);
pub const AUTHORIZE_WITHIN: Duration = Duration::from_secs(3);
const MAX_FAILURES_LOGGED_A_SECOND: u32 = 200;

pub struct Invokes {
    region: String,
    pub invoker: Links,
    events: EventQueue,
    successes: Counter,
    function_errors: Counter,
    platform_errors: Counter,
}

/// Whose invoke it is, and on what grounds we think so.
pub struct Sender {
    pub account: Arc<Account>,
    pub pass: AuthContext,
    /// The name of the function that is calling, if one is.
    pub function: Option<String>,
    pub relayed: Option<Arc<RelayLease>>,
}

impl Sender {
    /// The callee's trace header. Notes in the pass if that shows a loop.
    fn trace(&mut self, headers: &HeaderMap, target: &Target, request_id: RequestId) -> Option<String> {
        let Some(caller) = &self.function else { return trace(headers) };
        let sent = headers.get(TRACE_ID).and_then(|header| header.to_str().ok()).unwrap_or_default();
        let trace = Hop { caller, callee: &target.function, request_id }.trace(sent);
        self.pass.is_in_loop = is_in_loop(&trace);
        Some(trace)
    }
}

/// A synchronous invoke that has passed every check.
pub struct Order {
    partition: PartitionId,
    /// The partition's owner says whether the function exists. Our catalog only hints at its timeout.
    pub timeout: Duration,
    pass: AuthContext,
    relayed: Option<Arc<RelayLease>>,
    pub target: Target,
    pub invocation: Invocation,
    pub arrived: Instant,
    wants_timing: bool,
    /// By our catalog, which may be behind.
    awaits_runtime: bool,
    /// Where the response goes, if it may be streamed.
    pub stream: Option<Box<StreamSender>>,
}

impl Order {
    /// Lets go of the account, whose count all threads share, while it is still in this one's cache.
    pub fn new(
        Sender { account, pass, relayed, .. }: Sender,
        target: Target,
        invocation: Invocation,
        Arrival { at: arrived, doubt }: Arrival,
        wants_timing: bool,
    ) -> Result<Self, ApiError> {
        let version = version(&account, &target, invocation.request_id);
        let timeout = version.map_or(DEFAULT_TIMEOUT, Version::timeout);
        // With less time left, the run could be cut off half way for a delay of ours.
        if arrived.elapsed() + doubt > timeout / 2 {
            count_shed("overdue");
            let message =
                "The invoke waited at this endpoint for too much of its timeout, and did not run; retry.";
            return Err(counted(&target, ApiError::unavailable(message)));
        }
        let awaits_runtime = version.is_some_and(awaits_runtime);
        Ok(Self {
            partition: account.home(),
            timeout,
            pass,
            relayed,
            target,
            invocation,
            arrived,
            wants_timing,
            awaits_runtime,
            stream: None,
        })
    }

    /// Returns when the thread has time for it.
    pub async fn admit(&self, connection: &Connection, holder: Holder) -> Result<(), ApiError> {
        connection
            .admit_invoke(holder, self.timeout, self.arrived.into())
            .await
            .map_err(|refusal| counted(&self.target, refusal))
    }

    pub fn holder(&self) -> Holder {
        Holder::Known(model::Principal::Tenant(self.target.tenant))
    }
}

impl Invokes {
    pub fn new(config: &NodeConfig, invoker: Links, events: EventQueue) -> Self {
        let ended = |ending| metrics::counter!("lanternfish_frontend_invokes_total", "ending" => ending);
        Self {
            region: config.topology.region.clone(),
            invoker,
            events,
            successes: ended("success"),
            function_errors: ended("function_error"),
            platform_errors: ended("platform_error"),
        }
    }

    pub async fn receive(
        &self,
        directory: &Directory,
        mut sender: Sender,
        function: &str,
        request: &NormalizedRequest,
        request_id: RequestId,
        (body, arrived): (Bytes, Arrival),
    ) -> Result<Received, ApiError> {
        let target = route::target(function, request.query(), sender.account.tenant.id, &self.region)?;
        let invocation = Invocation {
            request_id,
            qualifier: target.qualifier.clone(),
            client_context: request.headers().get(CLIENT_CONTEXT).map(client_context).transpose()?,
            trace: sender.trace(request.headers(), &target, request_id),
            wants_log_tail: wants_log_tail(request.headers())?,
            accepts_stream: false,
            payload: json_payload(body).await?,
        };
        match request.headers().get(INVOCATION_TYPE).map(HeaderValue::as_bytes) {
            None | Some(b"RequestResponse") => {
                let order =
                    Order::new(sender, target, invocation, arrived, timing::is_wanted(request.headers()))?;
                if order.awaits_runtime {
                    Box::pin(refuse_if_pending(directory, &order.target, request_id)).await?;
                }
                Ok(Received::Invoke(order))
            }
            // Boxed, so as not to enlarge the future of every synchronous invoke.
            Some(b"Event") => {
                let accepted = Box::pin(self.enqueue(directory, &sender, &target, invocation)).await;
                accepted.map(Received::Answered).map_err(|refusal| counted(&target, refusal))
            }
            Some(b"DryRun") => {
                Box::pin(self.authorize(directory, &sender, &target, request_id)).await?;
                Ok(Received::Answered(empty(StatusCode::NO_CONTENT)))
            }
            Some(_) => Err(ApiError::malformed("invocationType", "be Event, RequestResponse or DryRun")),
        }
    }

    pub async fn carry_out(&self, order: &Order) -> Result<Response<Bytes>, ApiError> {
        self.run(order).await.map(respond).map_err(|error| self.not_run(order, error))
    }

    pub fn not_run(&self, order: &Order, error: InvokeError) -> ApiError {
        ApiError::not_run(error, || self.arn(&order.target))
    }

    /// Returns the answer, and its `Server-Timing` header if the caller asked for one.
    pub async fn run(&self, order: &Order) -> Result<(Answer, Option<HeaderValue>), InvokeError> {
        let Order { partition, timeout, pass, target, invocation, arrived, wants_timing, stream, .. } = order;
        let asked_for_lease = wants_timing.then(Instant::now);
        let (answer, sent_after) = self
            .invoker
            .invoke(
                *partition,
                target,
                pass,
                invocation,
                stream.as_deref(),
                order.relayed.as_ref(),
                *arrived,
                *timeout,
            )
            .await;
        let request_id = invocation.request_id;
        let answer = answer.inspect_err(|error| {
            if error.is_our_fault() {
                log_failure(request_id, target, error);
            }
        })?;
        match answer.outcome.ending {
            // It is counted when its stream ends.
            _ if answer.outcome.is_streaming => return Ok((answer, None)),
            Ending::Success => self.successes.increment(1),
            Ending::FunctionError => self.function_errors.increment(1),
            Ending::PlatformError => {
                self.platform_errors.increment(1);
                log_failure(request_id, target, &String::from_utf8_lossy(&answer.outcome.payload));
            }
        }
        let timing = asked_for_lease.map(|asked_for_lease| {
            let (arrived, answered) = (*arrived, Instant::now());
            let moments =
                Moments { arrived, asked_for_lease, sent_to_worker: arrived + sent_after, answered };
            timing::header(moments, answer.outcome.timing)
        });
        Ok((answer, timing))
    }

    async fn enqueue(
        &self,
        directory: &Directory,
        sender: &Sender,
        target: &Target,
        Invocation { request_id: id, trace, payload, .. }: Invocation,
    ) -> Result<Response<Bytes>, ApiError> {
        if payload.len() > limits::ASYNC_REQUEST_BYTES {
            return Err(ApiError::too_large(limits::ASYNC_REQUEST_BYTES));
        }
        let function_id = Some(self.authorize(directory, sender, target, id).await?);
        let accepted_unix_ms = self.events.clock.now_at_most();
        let event =
            Event { id, target: target.clone(), function_id, accepted_unix_ms, trace, hops: 0, payload };
        self.events.accept(event).await.map_err(|error| match error {
            AcceptError::BacklogFull | AcceptError::ShareFull | AcceptError::RateExceeded => {
                ApiError::throttled(error)
            }
            AcceptError::TooLarge => ApiError::too_large(limits::ASYNC_REQUEST_BYTES),
            AcceptError::NotStored => {
                crate::steering::note_unstored_event();
                ApiError::unavailable(error)
            }
        })?;
        Ok(empty(StatusCode::ACCEPTED))
    }

    /// Makes the checks that come with a lease, for an invoke that takes none here. Our own catalog won't do:
    /// only the owner and etcd are sure to know of every change that was acknowledged.
    async fn authorize(
        &self,
        directory: &Directory,
        Sender { account, pass, .. }: &Sender,
        target: &Target,
        id: RequestId,
    ) -> Result<FunctionId, ApiError> {
        if version(account, target, id).is_some_and(awaits_runtime) {
            refuse_if_pending(directory, target, id).await?;
        }
        let by_etcd = async {
            sleep(OWNERS_HEAD_START).await;
            let catalog = directory.caught_up().await?;
            let account = catalog.accounts.get(&target.tenant);
            if account.is_some_and(|account| account.tenant.is_suspended) {
                return Some(Err(InvokeError::TenantSuspended));
            }
            let account = account.filter(|it| version(it, target, id).is_some());
            let function_id = account.map(|account| account.functions[&target.function].id);
            Some(pass.check(target, &catalog).and(function_id.ok_or(InvokeError::NotFound)))
        };
        let verdict = tokio::select! {
            biased;
            verdict = self.invoker.authorize(account.home(), target, pass) => verdict.map(|authorized| authorized.function),
            Some(verdict) = by_etcd => verdict,
            () = sleep(AUTHORIZE_WITHIN) => Err(InvokeError::Unavailable),
        };
        verdict.map_err(|error| ApiError::not_run(error, || self.arn(target)))
    }

    fn arn(&self, Target { tenant, function, qualifier }: &Target) -> String {
        model::function_arn(&self.region, *tenant, function, qualifier.as_ref())
    }
}

fn version<'a>(account: &'a Account, target: &Target, request_id: RequestId) -> Option<&'a Version> {
    let qualifier = target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
    Some(account.functions.get(&target.function)?.resolve(qualifier, request_id.seed())?)
}

/// Enters in the tenant's history a refusal that the invoker does not see.
pub fn counted(target: &Target, refusal: ApiError) -> ApiError {
    usage::count_refusal(target, refusal.status);
    refusal
}

fn awaits_runtime(version: &Version) -> bool {
    version.state == model::VersionState::AwaitingRuntime
}

/// Asks etcd, so that a function which the API has called `Active` is never refused.
async fn refuse_if_pending(directory: &Directory, target: &Target, id: RequestId) -> Result<(), ApiError> {
    let catalog = directory.caught_up().await;
    let account = catalog.as_ref().and_then(|catalog| catalog.accounts.get(&target.tenant));
    if account.and_then(|account| version(account, target, id)).is_some_and(awaits_runtime) {
        return Err(ApiError::conflict(
            "The operation cannot be performed at this time. The function is currently in the following state: Pending",
        ));
    }
    Ok(())
}

fn empty(status: StatusCode) -> Response<Bytes> {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

fn respond((Answer { version, outcome }, timing): (Answer, Option<HeaderValue>)) -> Response<Bytes> {
    let mut response = Response::new(outcome.payload);
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, JSON);
    headers.insert(EXECUTED_VERSION, version_header(version));
    if outcome.ending != Ending::Success {
        headers.insert(FUNCTION_ERROR, HeaderValue::from_static("Unhandled"));
    }
    if let Some(timing) = timing {
        headers.insert(SERVER_TIMING, timing);
    }
    if let Some(tail) = outcome.log_tail {
        headers.insert(LOG_RESULT, BASE64_STANDARD.encode(tail).try_into().expect("base64 is ASCII"));
    }
    response
}

pub fn version_header(version: VersionNumber) -> HeaderValue {
    match version {
        VersionNumber::Latest => HeaderValue::from_static("$LATEST"),
        VersionNumber::Published(number) => number.into(),
    }
}

pub fn is_event(headers: &HeaderMap) -> bool {
    headers.get(INVOCATION_TYPE).is_some_and(|kind| kind == "Event")
}

pub fn dropped_outcome() -> Outcome {
    let message =
        "The function ran, but its result was dropped: too many of your results are waiting to be read.";
    Outcome::function_error("Lanternfish.ResultDropped", message)
}

/// In place of a result that there is no memory for. The function has run, so this must not invite a retry.
pub fn result_dropped(mut response: Response<Bytes>) -> Response<Bytes> {
    *response.body_mut() = dropped_outcome().payload;
    response.headers_mut().insert(FUNCTION_ERROR, HeaderValue::from_static("Unhandled"));
    response
}

async fn json_payload(body: Bytes) -> Result<Bytes, ApiError> {
    let check = |body: Bytes| match check_json(&body) {
        Ok(()) => Ok(body),
        Err(error) => Err(ApiError::bad_content(format!("Could not parse request body into json: {error}"))),
    };
    match body.len() {
        0 => Ok(Bytes::from_static(b"{}")),
        _ => off_thread_if_large(body, check).await.map_err(ApiError::unavailable)?,
    }
}

pub async fn off_thread_if_large<T: Send + 'static>(
    bytes: Bytes,
    work: impl FnOnce(Bytes) -> T + Send + 'static,
) -> Result<T, JoinError> {
    match bytes.len() {
        0..=IN_PLACE_BYTES => Ok(work(bytes)),
        _ => tokio::task::spawn_blocking(move || work(bytes)).await,
    }
}

fn check_json(bytes: &[u8]) -> anyhow::Result<()> {
    serde_json::from_str::<IgnoredAny>(str::from_utf8(bytes)?)?;
    Ok(())
}

fn client_context(header: &HeaderValue) -> Result<String, ApiError> {
    let json = Some(header).filter(|header| header.len() <= CLIENT_CONTEXT_BYTES);
    let json = json.and_then(|header| String::from_utf8(BASE64_STANDARD.decode(header).ok()?).ok());
    let object =
        json.filter(|json| json.trim_ascii_start().starts_with('{') && check_json(json.as_bytes()).is_ok());
    // The Runtime API hands it on in a header. In valid JSON these can only be whitespace.
    object.map(|object| object.replace(['\r', '\n', '\t'], " ")).ok_or_else(|| {
        ApiError::bad_content("Client context must be a JSON object, in at most 3583 bytes of base64.")
    })
}

/// For a caller that is not a function.
pub fn trace(headers: &HeaderMap) -> Option<String> {
    let sent = [TRACEPARENT, TRACE_ID].into_iter().filter_map(|name| headers.get(name)?.to_str().ok());
    let both = sent.filter(|trace| trace.len() <= TRACE_BYTES).map(without_lineage);
    both.reduce(|traceparent, x_ray| format!("{traceparent};{x_ray}"))
}

fn wants_log_tail(headers: &HeaderMap) -> Result<bool, ApiError> {
    match headers.get(LOG_TYPE).map(HeaderValue::as_bytes) {
        None | Some(b"None") => Ok(false),
        Some(b"Tail") => Ok(true),
        Some(_) => Err(ApiError::malformed("logType", "be None or Tail")),
    }
}

/// Lets an operator look up a request ID that a tenant complains of, but doesn't add a flood to an outage.
pub(crate) fn log_failure(request_id: RequestId, target: &Target, why: &dyn Display) {
    thread_local!(static LOGGED: Cell<(Instant, u32)> = Cell::new((Instant::now(), 0)));
    let (since, logged) = LOGGED.get();
    let (since, logged) = if since.elapsed().as_secs() > 0 { (Instant::now(), 0) } else { (since, logged) };
    LOGGED.set((since, logged + 1));
    if logged < MAX_FAILURES_LOGGED_A_SECOND {
        tracing::warn!(%request_id, tenant = %target.tenant, function = target.function, "an invoke failed: {why}");
    }
}
