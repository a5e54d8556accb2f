//! The life of one request.

use std::io;
use std::rc::Rc;

use bytes::Bytes;
use http::{HeaderName, HeaderValue, Method, Request, Response, Version};
use hyper::body::Incoming;
use invoker::LinkThread;
use ipnet::IpNet;
use model::{ApiError, CallingFunction, NodeConfig, Pass, RequestId};
use sigv4::NormalizedRequest;
use store::Mirror;
use store::nats::events::EventQueue;
use tokio_rustls::TlsAcceptor;

use crate::admission::connections::Connection;
use crate::admission::memory::{Budget, Charge, Standing};
use crate::admission::requests::over_budget;
use crate::admission::{Holder, count_shed};
use crate::auth::{self, Caller, Keys};
use crate::body::{Download, OVERHEAD_BYTES, Upload};
use crate::directory::Directory;
use crate::invoke::{self, Invokes, Order, Sender};
use crate::links::Links;
use crate::proxy::Proxy;
use crate::route::Route;
use crate::streaming::{STREAM_BYTES, StreamBody, event_stream};
use crate::url::{self, Urls};
use crate::{calling_function, error, foreign_errors};

pub const REQUEST_ID: HeaderName = HeaderName::from_static("x-amzn-requestid");

/// All that one serving thread owns.
pub struct Gateway {
    pub tls: TlsAcceptor,
    pub identity: wire::Identity,
    requires_tls: bool,
    trusted_proxies: Vec<IpNet>,
    budget: Rc<Budget>,
    directory: Directory,
    keys: Keys,
    invokes: Invokes,
    proxy: Proxy,
}

impl Gateway {
    pub fn new(
        config: &NodeConfig,
        mirror: Mirror,
        events: EventQueue,
        link_thread: Option<LinkThread>,
    ) -> anyhow::Result<Self> {
        let identity = wire::Identity::load(config)?;
        Ok(Self {
            tls: crate::tls::acceptor(config)?,
            requires_tls: config.settings.frontend_requires_tls,
            trusted_proxies: config.settings.frontend_trusted_proxies.clone(),
            budget: Budget::new(config.settings.frontend_thread_memory_mb << 20),
            directory: Directory::new(mirror),
            keys: Keys::new(&config.topology.region),
            invokes: Invokes::new(config, Links::new(config, &identity, link_thread), events),
            proxy: Proxy::new(config, &identity),
            identity,
        })
    }

    /// Fails, which resets the stream, only for a client that is flooding us and not reading its refusals.
    pub async fn serve(
        self: Rc<Self>,
        connection: Rc<Connection>,
        request: Request<Incoming>,
    ) -> io::Result<Response<Download>> {
        let request_id = RequestId::random();
        // The server leaves out the body of an answer to HEAD only with HTTP/1.1.
        let drops_body = request.method() == Method::HEAD && request.version() == Version::HTTP_2;
        let mut charge = self.budget.open(connection.holder());
        let (received, stand_in) = self.receive(request, request_id, &connection, &mut charge).await?;
        let answer = match received {
            Ok(Received::Invoke(ref order)) => {
                let _running = connection.run_for(charge.holder());
                match connection.admit_invoke(charge.holder(), order.timeout).await {
                    Ok(()) => self.invokes.carry_out(order).await,
                    Err(error) => Err(error),
                }
            }
            Ok(Received::Answered(response)) => Ok(response),
            Ok(Received::Streamed(mut response, stream)) => {
                charge.set(STREAM_BYTES);
                response.headers_mut().insert(REQUEST_ID, header_of(request_id));
                return Ok(response.map(|start| Download::streamed(start, stream, connection, charge)));
            }
            Err(error) => Err(error),
        };
        let mut response = answer.unwrap_or_else(|error| {
            tracing::debug!(%request_id, peer = %connection.peer, ?error, "refused a request");
            error::refuse(error)
        });
        if drops_body && !response.body().is_empty() {
            let length = std::mem::take(response.body_mut()).len();
            response.headers_mut().insert(http::header::CONTENT_LENGTH, length.into());
        }
        let length = response.body().len();
        if charge.set(OVERHEAD_BYTES + length) == Standing::FarOver && length > OVERHEAD_BYTES {
            count_shed("answer");
            response = stand_in(response);
            charge.set(OVERHEAD_BYTES);
        }
        response.headers_mut().insert(REQUEST_ID, header_of(request_id));
        Ok(response.map(|body| Download::new(body, connection, charge)))
    }

    /// Does all but wait for a synchronous invoke, and lets go of the request. Hundreds of thousands of
    /// invokes may be waiting, and whatever they hold has left the processor's cache by the time they end.
    async fn receive(
        &self,
        request: Request<Incoming>,
        request_id: RequestId,
        connection: &Connection,
        charge: &mut Charge,
    ) -> io::Result<(Result<Received, ApiError>, StandIn)> {
        let (request, incoming) = request.into_parts();
        let is_sole_request = request.version != Version::HTTP_2 || connection.take_first_request();
        let request = NormalizedRequest::new(request);
        let routed = request.as_ref().map(|request| (Route::of(request), request));
        let stand_in: StandIn = match routed {
            Ok((Route::Url(_), _)) => |_| url::failed(),
            Ok((Route::Invoke { .. }, _)) => invoke::result_dropped,
            Ok((Route::StreamedInvoke { .. }, _)) => event_stream::result_dropped,
            _ => |_| over_budget().response(),
        };
        match charge.set(OVERHEAD_BYTES) {
            Standing::FarOver if !is_sole_request => return Err(io::ErrorKind::QuotaExceeded.into()),
            Standing::Over if !is_sole_request => return Ok((Err(over_budget()), stand_in)),
            _ => {}
        }
        let mut upload = Upload { incoming, connection, charge, is_sole_request };
        let received = match (connection.begin_request().await, routed) {
            (Err(overloaded), _) => Err(overloaded),
            (Ok(()), Ok((route, request))) => self.follow(route, request, request_id, &mut upload).await,
            (Ok(()), Err(rejection)) => Err(ApiError::bad_signature(rejection)),
        };
        if received.is_err() {
            upload.discard().await;
        }
        let received = match (routed, received) {
            (Ok((Route::Manage { .. }, request)), Ok(Received::Answered(response))) => {
                Ok(Received::Answered(foreign_errors::translate(request, response)))
            }
            (Ok((Route::Manage { .. }, request)), Err(error)) => {
                Ok(Received::Answered(foreign_errors::translate(request, error::refuse(error))))
            }
            (_, received) => received,
        };
        Ok((received, stand_in))
    }

    async fn follow(
        &self,
        route: Route<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<Received, ApiError> {
        if self.requires_tls && !upload.connection.is_private() {
            return Err(ApiError::forbidden("This endpoint serves only HTTPS."));
        }
        if let Some(function) = upload.connection.function.get() {
            return Box::pin(self.follow_for(function, route, request, request_id, upload)).await;
        }
        if let Route::Url(address) = route {
            let Self { directory, keys, invokes, trusted_proxies, .. } = self;
            let urls = Urls { directory, keys, invokes, trusted_proxies };
            return Box::pin(urls.serve(address, request, request_id, upload)).await;
        }
        if let Route::Console { file } = route {
            return crate::console::serve(file, &self.keys.region).map(Received::Answered);
        }
        let uses_tls = upload.connection.uses_tls.get();
        if let Route::Download(link) = route {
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
                let sender =
                    Sender { account, pass: Pass { key: Some(key), ..Pass::default() }, function: None };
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

    /// A function may invoke its tenant's functions, and do nothing else.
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
        let sender = Sender { account, pass: Pass::default(), function: Some(function.name.clone()) };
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
                upload.connection.admit_invoke(upload.charge.holder(), order.timeout).await?;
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

pub fn header_of(request_id: RequestId) -> HeaderValue {
    let mut text = [0; uuid::fmt::Hyphenated::LENGTH];
    let text = request_id.0.hyphenated().encode_lower(&mut text);
    let mut header = HeaderValue::from_str(text).expect("a UUID is ASCII");
    // It never repeats, so this keeps it from pushing headers that do out of HTTP/2's table.
    header.set_sensitive(true);
    header
}
