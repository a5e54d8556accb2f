//! Function URLs: plain HTTP outside, an ordinary invoke inside.

pub mod cors;
pub mod event;
pub mod forwarding;
mod stream;

use std::sync::Arc;

use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{Response, StatusCode};
use model::{
    Account, ApiError, Catalog, Cors, Ending, FunctionUrl, Invocation, InvokeError, NodeConfig, Pass,
    Qualifier, RequestId, Seen, Target, limits,
};
use sigv4::NormalizedRequest;

use self::forwarding::Peer;
use crate::admission::Holder;
use crate::admission::connections::Connection;
use crate::auth::{Caller, Keys};
use crate::body::Upload;
use crate::directory::Directory;
use crate::error;
use crate::gateway::Received;
use crate::invoke::{self, Invokes, Order, Sender, off_thread_if_large};
use crate::route::Route;
use crate::streaming::{self, Framing, StreamBody};
use crate::timing::{self, SERVER_TIMING};

/// The URL that a request's host names, which may not exist.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Address<'a> {
    host: &'a str,
    id: &'a str,
}

impl<'a> Address<'a> {
    pub fn of(request: &'a NormalizedRequest) -> Option<Self> {
        let host = request.host();
        FunctionUrl::id_in_host(host).map(|id| Self { host, id })
    }

    fn find(self, catalog: &Catalog) -> Option<Found> {
        let account = catalog.accounts.get(&FunctionUrl::tenant_in_id(self.id)?)?;
        let is_named = |url: &&FunctionUrl| url.id.eq_ignore_ascii_case(self.id);
        let (function, url) = account
            .functions
            .values()
            .find_map(|function| Some((function, function.urls.iter().find(is_named)?)))?;
        let qualifier = url.alias.clone().map(Qualifier::Alias);
        Some(Found {
            account: account.clone(),
            target: Target { tenant: account.tenant.id, function: function.name.clone(), qualifier },
            seen: Seen { id: url.id.as_str().into(), at: catalog.revision },
            is_public: function.is_open_to_everyone(url),
            is_streamed: url.is_streamed,
            cors: url.cors.clone(),
        })
    }
}

struct Found {
    account: Arc<Account>,
    target: Target,
    seen: Seen,
    is_public: bool,
    is_streamed: bool,
    cors: Option<Cors>,
}

/// The parts of a gateway that serving a URL needs.
pub(crate) struct Urls<'a> {
    pub directory: &'a Directory,
    pub keys: &'a Keys,
    pub invokes: &'a Invokes,
    /// What follows `.lambda-url.` in a URL's host, with its port if it has one.
    pub domain: &'a str,
}

/// Marks a response whose status was chosen by the function.
#[derive(Clone)]
pub(crate) struct FromHandler;

impl Urls<'_> {
    pub async fn serve(
        &self,
        address: Address<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<Received, ApiError> {
        let url = match address.find(&self.directory.catalog()) {
            Some(url) => url,
            None => {
                let unsure =
                    || ApiError::unavailable("This URL is new or wrong, and can't be looked up just now.");
                let catalog = self.directory.caught_up().await.ok_or_else(unsure)?;
                address.find(&catalog).ok_or_else(no_such_url)?
            }
        };
        if let Some(answer) = url.cors.as_ref().and_then(|cors| cors::preflight(cors, request)) {
            return Ok(Received::Answered(answer));
        }
        // Refusals get the CORS headers too, or a page could not tell a 429 from a broken network.
        let (mut response, stream) = match self.call(&url, address, request, request_id, upload).await {
            Ok(answer) => answer,
            Err(error) => (error::refuse(error), None),
        };
        if let Some(cors) = &url.cors {
            cors::mark(cors, request, response.headers_mut());
        }
        Ok(match stream {
            Some(stream) => Received::Streamed(response, stream),
            None => Received::Answered(response),
        })
    }

    async fn call(
        &self,
        url: &Found,
        address: Address<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<(Response<Bytes>, Option<Box<StreamBody>>), ApiError> {
        let (limit, tenant) = (limits::SYNC_REQUEST_BYTES, url.target.tenant);
        let (key, body) = match url.is_public {
            true => (None, upload.read(limit).await?.0),
            false => {
                match self.keys.authenticate(self.directory, request, Route::Url(address), upload).await? {
                    (Caller::Tenant(account), key, body) if account.tenant.id == tenant => (Some(key), body),
                    _ => {
                        return Err(ApiError::forbidden(
                            "This URL needs a key of the account that it belongs to.",
                        ));
                    }
                }
            }
        };
        let holder = Holder::Known(model::Principal::Tenant(tenant));
        let _running = match key {
            Some(_) => upload.admit(holder)?,
            None => upload.connection.admit_public(holder, upload.memory)?,
        };

        let arrived = upload.arrived();
        let signer = key.as_ref().map(|_| tenant);
        let content_type = request.headers().get(http::header::CONTENT_TYPE).cloned();
        let encoded_bytes = event::encoded_length(content_type.as_ref(), &body);
        if encoded_bytes > limit {
            return Err(ApiError::too_large(limit));
        }
        upload.hold(encoded_bytes)?;
        // A handler builds links from its host, so that is never the caller's choice.
        let own_address = Address { host: &FunctionUrl::host(&url.seen.id, self.domain), id: &url.seen.id };
        let event = event::describe(request, own_address, peer(upload.connection), request_id, signer);
        let payload =
            off_thread_if_large(body, move |body| event::with_body(event, content_type, &body)).await;
        let payload = payload.map_err(ApiError::unavailable)?;
        if payload.len() > limit {
            return Err(ApiError::too_large(limit));
        }
        upload.hold(payload.len())?;
        let invocation = Invocation {
            request_id,
            qualifier: url.target.qualifier.clone(),
            trace: invoke::trace(request.headers()),
            payload,
            ..Invocation::default()
        };
        let sender = Sender {
            account: url.account.clone(),
            pass: Pass { key, url: Some(url.seen.clone()), function: None },
            function: None,
        };
        // Exact times would help a stranger to attack the function through its timing.
        let wants_timing = !url.is_public && timing::is_wanted(request.headers());
        let mut order = Order::new(sender, url.target.clone(), invocation, arrived, wants_timing)?;
        upload.connection.admit_invoke(holder, order.timeout).await?;
        let stream = url.is_streamed.then(|| streaming::open(&mut order, upload)).transpose()?;
        let (outcome, timing) = match self.invokes.run(&order).await {
            Ok((answer, timing)) => (answer.outcome, timing),
            // We did not check the signature, which may be good.
            Err(InvokeError::UrlClosed) if url.is_public && request.headers().contains_key(AUTHORIZATION) => {
                return Err(ApiError::unavailable("This URL's settings have just changed; retry."));
            }
            Err(error) => return Err(ApiError::not_run(error, || address.host.to_owned())),
        };
        if let Some(stream) = stream.filter(|_| outcome.is_streaming) {
            let body = StreamBody::new(stream, Framing::Raw, &order);
            let mut started = stream::respond(request.method(), outcome.payload, body).await;
            // An HTTP/1.0 response ends by closing the connection, so one that broke off would look complete.
            if request.version() <= http::Version::HTTP_10
                && let Some((head, Some(body))) = started
            {
                started = stream::collect(head, body, upload).await.map(|whole| (whole, None));
            }
            let (mut response, body) = started.unwrap_or_else(|| (failed(), None));
            response.extensions_mut().insert(FromHandler);
            return Ok((response, body));
        }
        let respond = move |payload| match outcome.stream_type {
            Some(content_type) => stream::collected(content_type.as_bytes(), payload),
            None => event::response(payload),
        };
        let response = match outcome.ending {
            Ending::Success => off_thread_if_large(outcome.payload, respond).await.ok().flatten(),
            Ending::FunctionError | Ending::PlatformError => None,
        };
        let mut response = response.unwrap_or_else(failed);
        if !stream::has_body(&http::Method::GET, response.status()) {
            *response.body_mut() = Bytes::new();
        }
        if let Some(timing) = timing {
            // This fails only if the handler's own headers have filled the map.
            _ = response.headers_mut().try_append(SERVER_TIMING, timing);
        }
        response.extensions_mut().insert(FromHandler);
        Ok((response, None))
    }
}

/// See [`Urls::domain`].
pub fn domain(config: &NodeConfig) -> String {
    match &config.settings.function_url_base {
        Some(base) => FunctionUrl::split_base(base).1.to_owned(),
        None => format!("localhost:{}", config.node.address.port()),
    }
}

fn peer(connection: &Connection) -> Peer {
    Peer {
        address: connection.peer.to_canonical(),
        uses_tls: connection.uses_tls.get(),
        is_trusted_proxy: connection.is_trusted_proxy.get(),
    }
}

/// The function ran, or may have. How it failed is for its logs and not for strangers.
pub fn failed() -> Response<Bytes> {
    let mut response = Response::new(Bytes::from_static(b"Internal Server Error"));
    *response.status_mut() = StatusCode::BAD_GATEWAY;
    response
}

fn no_such_url() -> ApiError {
    ApiError::forbidden("No function has this URL.")
}
