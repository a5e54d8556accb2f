//! Passes management calls to a control node that is alive, a fair few for each tenant at a time.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use http::header::{self, HeaderName};
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use model::operations::{Effect, Lane};
use model::{
    ApiError, KEY_HEADER, NodeConfig, ORIGIN_HEADER, PRINCIPAL_HEADER, Principal, RequestId, Role,
    STILL_WAITING_HEADER, WAITED_HEADER, limits,
};
use rustc_hash::FxHashMap;
use rustix::net::sockopt;
use sigv4::NormalizedRequest;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::gateway::{REQUEST_ID, header_of};
use crate::route;

/// Calls in flight from one thread, in each lane, if its open files allow. A tenant's further calls wait their turn behind its own.
pub(crate) const MAX_CALLS: usize = 64;
/// So that neither one tenant nor the operator can fill a lane.
pub(crate) const MIN_CALLS: usize = 2 * MAX_CALLS_PER_TENANT;
const MAX_CALLS_PER_TENANT: usize = 4;
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A node that has shown no sign of life by then is raced against the next.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
const FIND_WITHIN: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(45);
/// While a call waits for a node, the node is probed, and then the call is given up, after so many intervals with no answer of any kind.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const SILENT_INTERVALS_BEFORE_PROBE: u32 = 4;
const MAX_SILENT_INTERVALS: u32 = 13;
/// Finds a connection that was lost at the far end only, while its node answers on others. Four of these outlast that silence.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const LARGEST_ANSWER_BYTES: usize = limits::ZIP_BYTES as usize;

/// The headers of an answer that apply only to our connection with the control node.
const NOT_FORWARDED: [HeaderName; 7] = [
    header::CONNECTION,
    header::CONTENT_LENGTH,
    header::EXPECT,
    header::TE,
    header::TRAILER,
    header::TRANSFER_ENCODING,
    header::UPGRADE,
];

type IsDeletion = bool;
type Queue = (Principal, Lane, IsDeletion);
type Channel = SendRequest<Full<Bytes>>;

pub(crate) struct Proxy {
    controls: Vec<Rc<Control>>,
    next: Cell<usize>,
    calls: [Semaphore; Lane::COUNT],
    max_calls: usize,
    outage: wire::Outage,
    /// Deletions have a queue of their own, so that a tenant can revoke a key that is flooding it with other calls.
    turns: RefCell<FxHashMap<Queue, Weak<Semaphore>>>,
}

struct Control {
    identity: wire::Identity,
    address: SocketAddr,
    idle: RefCell<Vec<Channel>>,
    max_idle: usize,
    /// While it owes a sign of life, it is asked last.
    is_late: Cell<bool>,
    /// All the calls that wait for it share one probe.
    is_being_probed: Cell<bool>,
    answers: Cell<u64>,
}

impl Proxy {
    pub fn new(config: &NodeConfig, identity: &wire::Identity, max_calls: usize) -> Self {
        let control = |address| {
            Rc::new(Control {
                identity: identity.clone(),
                address,
                idle: RefCell::default(),
                max_idle: max_calls,
                is_late: false.into(),
                is_being_probed: false.into(),
                answers: 0.into(),
            })
        };
        Self {
            controls: config.topology.addresses(Role::Control).into_iter().map(control).collect(),
            next: Cell::new(0),
            calls: std::array::from_fn(|_| Semaphore::new(max_calls)),
            max_calls,
            outage: wire::Outage::default(),
            turns: RefCell::default(),
        }
    }

    pub async fn forward(
        &self,
        principal: Principal,
        key: &str,
        request: &NormalizedRequest,
        request_id: RequestId,
        uses_tls: bool,
        body: Bytes,
    ) -> Result<Response<Bytes>, ApiError> {
        let arrived = Instant::now();
        let mut outgoing = forwarded(request)?.map(|()| Full::new(body.clone()));
        let headers = outgoing.headers_mut();
        headers.insert(PRINCIPAL_HEADER, principal.to_string().try_into().expect("a principal is ASCII"));
        // The front-end's own calls have no key.
        if !key.is_empty() {
            headers.insert(KEY_HEADER, key.try_into().expect("it came in a header"));
        }
        if let Some(service) = route::service(request) {
            headers.insert(model::SERVICE_HEADER, http::HeaderValue::from_static(service.name));
        }
        // A load balancer may have ended the client's TLS. A client that lies about this spoils only its own links.
        let uses_tls =
            uses_tls || request.headers().get("x-forwarded-proto").is_some_and(|scheme| scheme == "https");
        let origin = format!("{}://{}", if uses_tls { "https" } else { "http" }, request.host());
        headers.extend(origin.try_into().ok().map(|origin| (HeaderName::from_static(ORIGIN_HEADER), origin)));
        headers.insert(REQUEST_ID, header_of(request_id));

        // Control refuses a call that has no row.
        let operation = route::operation(request, &body);
        let lane = operation.map_or(Lane::Catalog, |it| it.lane);
        let is_deletion = operation.is_some_and(|it| it.effect == Effect::Removes);
        let turns = self.turns_of((principal, lane, is_deletion));
        // A tenant's rate slows its deletions down, and must not refuse those that wait behind them.
        let own_turn = if is_deletion { Some(turns.acquire().await) } else { None };
        let turn = async {
            let own_turn = match own_turn {
                Some(turn) => turn,
                None => turns.acquire().await,
            };
            (own_turn, self.calls[lane as usize].acquire().await)
        };
        let _turn = timeout(MAX_WAIT, turn)
            .await
            .map_err(|_| ApiError::throttled("Rate Exceeded: too many management calls at once."))?;

        // A change is sent once, since a node that failed to answer may have made it.
        let mut retries =
            if request.method() == Method::GET { self.controls.len().saturating_sub(1) } else { 0 };
        let mut first = self.next.replace(self.next.get().wrapping_add(1));
        loop {
            let (index, mut channel) =
                self.outage.wait(arrived, self.find_alive(first)).await.map_err(|error| {
                    tracing::warn!(%request_id, "no control node answers: {error:#}");
                    ApiError::unavailable(
                        "The control plane is out of reach, and nothing was changed; retry later.",
                    )
                })?;
            outgoing.headers_mut().insert(WAITED_HEADER, (arrived.elapsed().as_millis() as u64).into());
            let answer = tokio::select! {
                biased;
                answer = exchange(&mut channel, outgoing.clone(), &self.controls[index].answers) => answer,
                () = self.controls[index].until_silent() => Err(anyhow!("it has gone silent")),
            };
            if answer.is_ok() {
                self.controls[index].keep(channel);
            }
            if retries == 0 || answer.as_ref().is_ok_and(|response| !response.status().is_server_error()) {
                return answer.map_err(|error| {
                    tracing::warn!(%request_id, "a control node failed during a call: {error:#}");
                    let message = "A control node failed during this call, which may have taken effect.";
                    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "ServiceException", message)
                });
            }
            (retries, first) = (retries - 1, index + 1);
        }
    }

    fn turns_of(&self, queue @ (principal, ..): Queue) -> Rc<Semaphore> {
        let mut all = self.turns.borrow_mut();
        if let Some(turns) = all.get(&queue).and_then(Weak::upgrade) {
            return turns;
        }
        if all.len() == all.capacity() {
            all.retain(|_, turns| turns.strong_count() > 0);
        }
        let most = if principal == Principal::Operator { self.max_calls / 2 } else { MAX_CALLS_PER_TENANT };
        let turns = Rc::new(Semaphore::new(most));
        all.insert(queue, Rc::downgrade(&turns));
        turns
    }

    /// The first node to prove that it is alive, and a channel to it.
    async fn find_alive(&self, first: usize) -> anyhow::Result<(usize, Channel)> {
        let count = self.controls.len();
        let mut order: Vec<_> = (0..count).map(|offset| first.wrapping_add(offset) % count).collect();
        order.sort_by_key(|index| self.controls[*index].is_late.get());
        let mut untried = order.into_iter();
        let mut racing = FuturesUnordered::new();
        let race = async {
            let mut failure = anyhow!("the topology has no control node");
            loop {
                racing.extend(
                    untried
                        .next()
                        .map(async |index| (index, self.controls[index].clone().enter_race().await)),
                );
                tokio::select! {
                    finished = racing.next() => match finished {
                        Some((index, Ok(channel))) => return Ok((index, channel)),
                        Some((_, Err(error))) => failure = error,
                        None => return Err(failure),
                    },
                    () = sleep(HEDGE_AFTER) => {}
                }
            }
        };
        timeout(FIND_WITHIN, race).await?
    }
}

impl Control {
    /// Goes on when it has lost. Otherwise a node that is merely slow would lose a channel with each race,
    /// and the handshakes for new ones would keep it slow.
    async fn enter_race(self: Rc<Self>) -> anyhow::Result<Channel> {
        let (finish, finished) = oneshot::channel();
        tokio::task::spawn_local(async move {
            let mut open = pin!(self.open());
            let opened = match timeout(HEDGE_AFTER, &mut open).await {
                Ok(opened) => opened,
                Err(_) => {
                    self.is_late.set(true);
                    let opened = timeout(FIND_WITHIN, open).await;
                    self.is_late.set(false);
                    opened.unwrap_or_else(|elapsed| Err(elapsed.into()))
                }
            };
            if let Err(Ok(channel)) = finish.send(opened) {
                self.keep(channel);
            }
        });
        finished.await?
    }

    /// A machine that loses power closes no connection. Intervals are counted, and not time, so that a pause of this node
    /// does not pass for the other's silence.
    async fn until_silent(self: &Rc<Self>) {
        let mut silent_intervals = 0;
        while silent_intervals < MAX_SILENT_INTERVALS {
            let answered = self.answers.get();
            sleep(PROBE_INTERVAL).await;
            silent_intervals = if self.answers.get() == answered { silent_intervals + 1 } else { 0 };
            if silent_intervals >= SILENT_INTERVALS_BEFORE_PROBE && !self.is_being_probed.replace(true) {
                tokio::task::spawn_local(self.clone().probe());
            }
        }
    }

    async fn probe(self: Rc<Self>) {
        let is_alive = match timeout(FIND_WITHIN, self.open()).await {
            Ok(Ok(channel)) => {
                self.keep(channel);
                true
            }
            // A node that is stopping takes no connections, and still finishes its calls.
            Ok(Err(error)) => error
                .downcast_ref::<io::Error>()
                .is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused),
            Err(_) => false,
        };
        self.answers.update(|count| count + u64::from(is_alive));
        self.is_being_probed.set(false);
    }

    fn keep(&self, channel: Channel) {
        let mut idle = self.idle.borrow_mut();
        if idle.len() < self.max_idle {
            idle.push(channel);
        }
    }

    /// A paused node's kernel would take a call and sit on it, so an idle channel is probed before use.
    async fn open(&self) -> anyhow::Result<Channel> {
        let Self { address, idle, .. } = self;
        let pooled = idle.borrow_mut().pop();
        if let Some(mut channel) = pooled {
            let probe = Request::options("/").header(header::HOST, "control").body(Full::default())?;
            if exchange(&mut channel, probe, &self.answers)
                .await
                .is_ok_and(|it| !it.status().is_server_error())
                && channel.ready().await.is_ok()
            {
                return Ok(channel);
            }
            idle.borrow_mut().clear();
        }
        let stream = wire::connect(&self.identity, *address).await.with_context(|| *address)?;
        sockopt::set_tcp_keepidle(stream.socket(), KEEPALIVE_INTERVAL)?;
        sockopt::set_tcp_keepintvl(stream.socket(), KEEPALIVE_INTERVAL)?;
        let (channel, connection) = handshake(TokioIo::new(stream)).await?;
        tokio::task::spawn_local(connection);
        Ok(channel)
    }
}

/// The request as a control node gets it: only what the signature covers, and in the form that it covers.
pub fn forwarded(request: &NormalizedRequest) -> Result<Request<()>, ApiError> {
    let uri = match request.query() {
        "" => request.path().to_owned(),
        query => format!("{}?{query}", request.path()),
    };
    let head = Request::builder().method(request.method()).uri(uri).header(header::HOST, "control");
    let signed = request.headers().iter().filter(|(name, value)| sigv4::must_be_signed(name, value));
    let head = signed.fold(head, |head, (name, value)| head.header(name, value));
    head.body(()).map_err(|error| ApiError::invalid(format!("The request's URI can't be used: {error}")))
}

async fn exchange(
    channel: &mut Channel,
    request: Request<Full<Bytes>>,
    answers: &Cell<u64>,
) -> anyhow::Result<Response<Bytes>> {
    let answer = async {
        channel.ready().await?;
        let mut response = channel.send_request(request).await?;
        // This future is dropped when its client hangs up or its time is over. Control then gets no answer, and saves nothing.
        while response.headers().contains_key(STILL_WAITING_HEADER) {
            answers.update(|count| count + 1);
            response.into_body().collect().await?;
            let yes = Request::post("/").header(header::HOST, "control").header(STILL_WAITING_HEADER, "yes");
            channel.ready().await?;
            response = channel.send_request(yes.body(Full::default())?).await?;
        }
        answers.update(|count| count + 1);
        let (mut head, body) = response.into_parts();
        let body =
            Limited::new(body, LARGEST_ANSWER_BYTES).collect().await.map_err(|error| anyhow!(error))?;
        NOT_FORWARDED.iter().for_each(|name| _ = head.headers.remove(name));
        Ok(Response::from_parts(head, body.to_bytes()))
    };
    timeout(ANSWER_WITHIN, answer).await?
}
