//! The life of one request.

use std::io;
use std::net::IpAddr;
use std::rc::Rc;

use bytes::Bytes;
use catalog::Mirror;
use event_log::EventQueue;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Version};
use invoker::LinkThread;
use ipnet::IpNet;
use model::{ApiError, AuthContext, CallingFunction, NodeConfig, RequestId};
use sigv4::NormalizedRequest;
use tokio_rustls::TlsAcceptor;

use crate::admission::arrival::{HeadTimes, Stalls, watch_stalls};
use crate::admission::connections::Connection;
use crate::admission::memory::{Memory, Reservation, header_bytes};
use crate::admission::requests::over_budget;
use crate::admission::tuning::{OVERHEAD_BYTES, USUAL_HEADER_BYTES};
use crate::admission::{Holder, count_shed};
use crate::auth::{self, Caller, Keys};
use crate::body::{Download, Incoming, Upload};
use crate::directory::Directory;
use crate::function_rights::{RightsLookup, Turns};
use crate::invoke::{self, Invokes, Order, Sender};
use crate::links::Links;
use crate::protocols::MAX_HTTP1_HEADER_BYTES;
use crate::proxy::Proxy;
use crate::route::{self, Route};
use crate::steering::{self, Steering};
use crate::streaming::{STREAM_BYTES, StreamBody, event_stream};
use crate::url::{self, Urls};
use crate::{calling_function, error, foreign_errors, function_secrets};

pub const REQUEST_ID: HeaderName = HeaderName::from_static("x-amzn-requestid");

/// All that one serving thread owns.
pub struct Gateway {
    pub tls: TlsAcceptor,
    pub identity: wire::Identity,
    requires_tls: bool,
    url_domain: String,
    trusted_proxies: Vec<IpNet>,
    pub memory: Rc<Memory>,
    pub stalls: Rc<Stalls>,
    pub(crate) directory: Directory,
    pub(crate) steering: Steering,
    pub(crate) keys: Keys,
    invokes: Invokes,
    rights_turns: Turns,
    pub(crate) proxy: Proxy,
}

/// A request of which only the head has been parsed. It is boxed, so that its task keeps no room for it while its invoke runs.
pub struct Unread {
    request: Request<Incoming>,
    head: HeadTimes,
}

impl Gateway {
    pub fn new(
        config: &NodeConfig,
        mirror: Mirror,
        events: EventQueue,
        link_thread: Option<LinkThread>,
        max_calls: usize,
    ) -> anyhow::Result<Self> {
        let identity = wire::Identity::load(config)?;
        Ok(Self {
            tls: crate::tls::acceptor(config, mirror.clone())?,
            requires_tls: config.settings.frontend_requires_tls == Some(true),
            url_domain: url::domain(config),
            trusted_proxies: config.settings.frontend_trusted_proxies.clone(),
            memory: Memory::new(config.settings.frontend_thread_memory_mb << 20),
            stalls: watch_stalls(),
            steering: Steering::new(mirror.clone()),
            directory: Directory::new(mirror),
            keys: Keys::new(&config.topology.region),
            invokes: Invokes::new(config, Links::new(config, &identity, link_thread), events),
            rights_turns: Turns::default(),
            proxy: Proxy::new(config, &identity, max_calls),
            identity,
        })
    }

    /// Must be called as soon as the head has been parsed, since the connection's next read changes what it knows of its times.
    pub fn date(&self, connection: &Connection, request: Request<Incoming>) -> Box<Unread> {
        let head = connection.head_times(&self.stalls, request.version() == Version::HTTP_2);
        Box::new(Unread { request, head })
    }

    pub fn trusts(&self, proxy: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&proxy.to_canonical()))
    }

    /// The nearest address that is not a trusted proxy's, as far as those say.
    fn client(&self, connection: &Connection, headers: &HeaderMap) -> Holder {
        let mut address = connection.peer;
        if connection.is_trusted_proxy.get() {
            let lines = headers.get_all("x-forwarded-for").iter().rev();
            let mut hops = lines.flat_map(|line| line.to_str().unwrap_or_default().rsplit(','));
            while self.trusts(address)
                && let Some(Ok(hop)) = hops.next().map(|hop| hop.trim().parse())
            {
                address = hop;
            }
        }
        Holder::stranger(address)
    }

    /// Fails, which resets the stream, only for a client that is flooding us and not reading its refusals.
    pub async fn serve(
        self: Rc<Self>,
        connection: Rc<Connection>,
        unread: Box<Unread>,
    ) -> io::Result<Response<Download>> {
        let (request, request_id) = (&unread.request, RequestId::random());
        // The server leaves out the body of an answer to HEAD only with HTTP/1.1.
        let drops_body = request.method() == Method::HEAD && request.version() == Version::HTTP_2;
        let mut memory = self.memory.open(&connection.allowance, self.client(&connection, request.headers()));
        // Boxed, since it is far larger than the rest, and is over at once.
        let (received, stand_in) = Box::pin(self.receive(unread, request_id, &connection, &mut memory)).await;
        let mut response = match received {
            Received::Invoke(ref order) => {
                let _running = connection.keep_open_for(order.holder());
                let answer = match order.admit(&connection, order.holder()).await {
                    Ok(()) => self.invokes.carry_out(order).await,
                    Err(error) => Err(error),
                };
                answer.unwrap_or_else(|error| refuse(error, request_id, &connection))
            }
            Received::Answered(response) => response,
            Received::Streamed(mut response, stream) => {
                // This is no more than was reserved before the run.
                _ = memory.hold_request(OVERHEAD_BYTES + STREAM_BYTES);
                response.headers_mut().insert(REQUEST_ID, header_of(request_id));
                return Ok(response.map(|start| Download::streamed(start, stream, connection, memory)));
            }
        };
        if response.status() == StatusCode::SERVICE_UNAVAILABLE && connection.function.get().is_some() {
            steering::note_failed_call();
            // The function's SDK would retry on this connection.
            connection.is_leaving.update(|it| it || self.steering.is_cut_off());
        }
        if drops_body && !response.body().is_empty() {
            let length = std::mem::take(response.body_mut()).len();
            response.headers_mut().insert(http::header::CONTENT_LENGTH, length.into());
        }
        if !memory.hold_answer(size_of(&response)) {
            count_shed("answer");
            response = stand_in(response);
            if !memory.hold_answer(0) {
                connection.shed();
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
        }
        response.headers_mut().insert(REQUEST_ID, header_of(request_id));
        Ok(response.map(|body| Download::new(body, connection, memory)))
    }

    /// Does all but wait for a synchronous invoke, and lets go of the request. Hundreds of thousands of
    /// invokes may be waiting, and whatever they hold has left the processor's cache by the time they end.
    async fn receive(
        &self,
        unread: Box<Unread>,
        request_id: RequestId,
        connection: &Connection,
        memory: &mut Reservation,
    ) -> (Received, StandIn) {
        let Unread { request, head } = *unread;
        let (request, incoming) = request.into_parts();
        let target_bytes = request.uri.path_and_query().map_or(0, |target| target.as_str().len());
        let head_bytes = OVERHEAD_BYTES
            + (target_bytes + header_bytes(&request.headers)).saturating_sub(USUAL_HEADER_BYTES);
        // hyper checks only a head that is still incomplete, and a used buffer can take a larger one in a single read.
        let lines = request.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let is_head_too_large =
            head_bytes > OVERHEAD_BYTES && target_bytes + lines.sum::<usize>() > MAX_HTTP1_HEADER_BYTES;
        let request = NormalizedRequest::new(request);
        let mut routed =
            request.as_ref().map(|request| (Route::among_domains(request, &self.directory), request));
        let mut upload = Upload {
            incoming,
            connection,
            memory,
            head_bytes,
            stalls: &self.stalls,
            head,
            resumed: head.read,
        };
        if let Err(error) = upload.hold(0) {
            return (Received::Answered(error::refuse(error)), stand_in_for(routed.ok()));
        }
        let mut begun = connection.begin_request().await;
        if is_head_too_large {
            let message = format!("A request's headers may have {MAX_HTTP1_HEADER_BYTES} bytes.");
            begun = Err(ApiError::new(
                StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
                "RequestTooLargeException",
                message,
            ));
        }
        if let (Ok(()), Ok((route, request))) = (&begun, &mut routed)
            && route.may_be_for_new_domain(request)
        {
            begun = Box::pin(route.confirm(request, &self.directory)).await.map(|sure| *route = sure);
        }
        let stand_in = stand_in_for(routed.ok());
        let received = match (begun, routed) {
            (Err(refusal), _) => Err(refusal),
            (Ok(()), Ok((route, request))) => self.follow(route, request, request_id, &mut upload).await,
            (Ok(()), Err(rejection)) => Err(ApiError::bad_signature(rejection)),
        };
        let mut response = match received {
            Ok(Received::Answered(response)) => response,
            Ok(received) => return (received, stand_in),
            Err(error) => refuse(error, request_id, connection),
        };
        if let Ok((Route::Manage { .. }, request)) = routed {
            response = foreign_errors::translate(request, response);
        }
        drop(request);
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            connection.pace_refusal().await;
        }
        // The rest of a refused body may never come, so only the refusal is kept meanwhile.
        if !response.status().is_success() && upload.memory.hold_answer(size_of(&response)) {
            upload.discard().await;
        }
        (Received::Answered(response), stand_in)
    }

    async fn follow(
        &self,
        route: Route<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<Received, ApiError> {
        if self.requires_tls && !upload.connection.is_private() {
            return Err(ApiError::forbidden(
                "This endpoint serves only HTTPS, unless its operator turns off frontend_requires_tls.",
            ));
        }
        // The server would buffer what the client sends into the tunnel, where it can't be counted.
        if request.method() == Method::CONNECT && request.version() == Version::HTTP_2 {
            return Err(ApiError::unsupported("CONNECT over HTTP/2"));
        }
        if let Some(function) = upload.connection.function.get() {
            return Box::pin(self.follow_for(function, route, request, request_id, upload)).await;
        }
        if let Route::Url(address) = route {
            let Self { directory, keys, invokes, .. } = self;
            let urls = Urls { directory, keys, invokes, domain: &self.url_domain };
            return Box::pin(urls.serve(address, request, request_id, upload)).await;
        }
        if let Route::Console { file } = route {
            return crate::console::serve(file, &self.keys.region).map(Received::Answered);
        }
        let uses_tls = upload.connection.uses_tls.get();
        if let Route::Download(link) = route {
            // A body would be buffered, uncounted, while the call waits for its turn.
            upload.read(0).await?;
            let principal = Box::pin(auth::check_link(&self.directory, link)).await?;
            let _running = upload.admit(Holder::Known(principal))?;
            let forward = self.proxy.forward(
                principal,
                link.access_key_id,
                request,
                request_id,
                uses_tls,
                Bytes::new(),
            );
            return Box::pin(forward).await.map(Received::Answered);
        }
        let (caller, key, body) = self.keys.authenticate(&self.directory, request, route, upload).await?;
        let _running = upload.admit(Holder::Known(caller.principal()))?;
        match (route, caller) {
            (Route::Invoke { .. } | Route::StreamedInvoke { .. }, Caller::Tenant(account)) => {
                let sender = Sender {
                    account,
                    pass: AuthContext { key: Some(key), ..AuthContext::default() },
                    function: None,
                    relayed: None,
                };
                self.invoke(sender, route, request, request_id, body, upload).await
            }
            (Route::Invoke { .. } | Route::StreamedInvoke { .. }, Caller::Operator) => {
                Err(ApiError::forbidden("The operator has no functions. Sign with a tenant's key."))
            }
            (_, caller) => {
                let forward =
                    self.proxy.forward(caller.principal(), &key.id, request, request_id, uses_tls, body);
                Box::pin(forward).await.map(Received::Answered)
            }
        }
    }

    /// A function may invoke its tenant's functions and read its secrets, as far as its role allows, and do nothing else.
    async fn follow_for(
        &self,
        function: &CallingFunction,
        route: Route<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<Received, ApiError> {
        let account = calling_function::authenticate(function, &self.directory, request).await?;
        let principal = model::Principal::Tenant(account.tenant.id);
        upload.connection.reads.note_signer(principal);
        let _running = upload.admit(Holder::Known(principal))?;
        let (body, _) = upload.read(route.body_limit().min(model::limits::SYNC_REQUEST_BYTES)).await?;
        let region = &self.keys.region;
        let Self { directory, invokes, rights_turns: turns, .. } = self;
        let lookup = RightsLookup { caller: function, directory, links: &invokes.invoker, turns, region };
        if let Some(operation) = function_secrets::operation(request) {
            let answer = async {
                function_secrets::serve(lookup.for_secrets().await?, region, operation, &body).await
            };
            return answer.await.map(Received::Answered).map_err(secrets::in_own_terms);
        }
        let mut pass = AuthContext::default();
        if let Route::Invoke { function: callee } | Route::StreamedInvoke { function: callee } = route {
            let callee = route::target(callee, request.query(), function.tenant, region)?;
            let arn = model::function_arn(region, callee.tenant, &callee.function, callee.qualifier);
            pass = lookup.pass_to_invoke(&arn).await?;
        }
        let relayed = upload.connection.relay_lease.get().cloned();
        let sender = Sender { account, pass, function: Some(function.name.clone()), relayed };
        self.invoke(sender, route, request, request_id, body, upload).await
    }

    async fn invoke(
        &self,
        sender: Sender,
        route: Route<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        body: Bytes,
        upload: &mut Upload<'_>,
    ) -> Result<Received, ApiError> {
        let (function, is_streamed) = match route {
            Route::Invoke { function } => (function, false),
            Route::StreamedInvoke { .. } if invoke::is_event(request.headers()) => {
                return Err(ApiError::malformed("invocationType", "be RequestResponse or DryRun"));
            }
            Route::StreamedInvoke { function } => (function, true),
            _ => return Err(ApiError::forbidden("A function may only invoke its own account's functions.")),
        };
        let body = (body, upload.arrived());
        match self.invokes.receive(&self.directory, sender, function, request, request_id, body).await? {
            Received::Invoke(order) if is_streamed => {
                order.admit(upload.connection, order.holder()).await?;
                Box::pin(event_stream::serve(&self.invokes, order, upload)).await
            }
            received => Ok(received),
        }
    }
}

#[allow(clippy::large_enum_variant, reason = "boxing would add an allocation to every invoke")]
pub enum Received {
    Invoke(Order),
    Answered(Response<Bytes>),
    /// The response has the start of the body.
    Streamed(Response<Bytes>, Box<StreamBody>),
}

/// What to send in place of an answer that there is no memory for.
type StandIn = fn(Response<Bytes>) -> Response<Bytes>;

fn stand_in_for(routed: Option<(Route, &NormalizedRequest)>) -> StandIn {
    match routed {
        Some((Route::Url(_), _)) => |_| url::failure::Failure::NoMemory.response(),
        Some((Route::Invoke { .. }, _)) => invoke::result_dropped,
        Some((Route::StreamedInvoke { .. }, _)) => event_stream::result_dropped,
        Some((Route::Manage { .. }, it)) if !route::only_reads(it) => answer_to_change_dropped,
        _ => |_| over_budget().response(),
    }
}

fn refuse(error: ApiError, request_id: RequestId, connection: &Connection) -> Response<Bytes> {
    tracing::debug!(%request_id, peer = %connection.peer, ?error, "refused a request");
    error::refuse(error)
}

/// A refusal would say that nothing was changed.
fn answer_to_change_dropped(response: Response<Bytes>) -> Response<Bytes> {
    let message = match response.status().is_success() {
        true => "The change was saved, but too many of your answers are waiting to be read. Read it back.",
        false => "The call may have taken effect, but too many of your answers are waiting to be read.",
    };
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "ServiceException", message).response()
}

fn size_of(response: &Response<Bytes>) -> usize {
    header_bytes(response.headers()).saturating_sub(USUAL_HEADER_BYTES) + response.body().len()
}

pub fn header_of(request_id: RequestId) -> HeaderValue {
    let mut text = [0; uuid::fmt::Hyphenated::LENGTH];
    let text = request_id.0.hyphenated().encode_lower(&mut text);
    let mut header = HeaderValue::from_str(text).expect("a UUID is ASCII");
    // It never repeats, so this keeps it from pushing headers that do out of HTTP/2's table.
    header.set_sensitive(true);
    header
}
