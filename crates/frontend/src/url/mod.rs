//! Function URLs: plain HTTP outside, an ordinary invoke inside.

pub mod cors;
pub mod event;
pub mod failure;
pub mod forwarding;
pub mod response;
mod rest_event;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{Response, StatusCode};
use model::{
    Account, ApiError, AuthContext, Catalog, FunctionUrl, Invocation, InvokeError, NodeConfig, Qualifier,
    RequestId, Seen, Target, UrlSettings, limits,
};
use sigv4::NormalizedRequest;
use tokio::time::{sleep, timeout};

use self::failure::Failure;
use self::forwarding::Peer;
use self::response::DeclaredLength;
use crate::admission::Holder;
use crate::admission::connections::Connection;
use crate::auth::{Caller, Keys};
use crate::body::Upload;
use crate::directory::Directory;
use crate::error;
use crate::gateway::Received;
use crate::invoke::{self, AUTHORIZE_WITHIN, Invokes, Order, Sender, off_thread_if_large};
use crate::route::Route;
use crate::streaming::{self, Framing, StreamBody};
use crate::timing::{self, SERVER_TIMING};

/// It is the same for both kinds of closed URL, so it tells a stranger nothing of the settings.
const NOT_PUBLIC: &str = "This URL is not public, and the request is not signed. \
    A public URL needs the AuthType NONE, and a permission that lets * call lambda:InvokeFunctionUrl.";
/// The owner is asked for a URL's settings only if etcd is slower than this, since its time is the tenant's and anyone
/// can make us ask.
const ETCDS_HEAD_START: Duration = Duration::from_millis(50);

/// The URL that a request's host names, which may not exist.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Address<'a> {
    host: &'a str,
    /// Empty if the host is in a tenant's own domain.
    id: &'a str,
}

impl<'a> Address<'a> {
    pub fn of(request: &'a NormalizedRequest) -> Option<Self> {
        let host = request.host();
        FunctionUrl::id_in_host(host).map(|id| Self { host, id })
    }

    pub(crate) fn own_domain(request: &'a NormalizedRequest) -> Self {
        Self { host: request.host(), id: "" }
    }

    fn find(self, catalog: &Catalog) -> Option<Found> {
        let domain = self.id.is_empty().then(|| model::domain_of_host(self.host));
        let tenant =
            domain.as_ref().map_or_else(|| FunctionUrl::tenant_in_id(self.id), |it| catalog.domain_owner(it));
        let account = catalog.accounts.get(&tenant?)?;
        let is_named = |url: &&FunctionUrl| url.id.eq_ignore_ascii_case(self.id);
        let (function, url) = account.functions.values().find_map(|function| {
            let url = domain
                .as_ref()
                .map_or_else(|| function.urls.iter().find(is_named), |it| function.url_for_domain(it));
            Some((function, url?))
        })?;
        let qualifier = url.alias.clone().map(Qualifier::Alias);
        Some(Found {
            account: account.clone(),
            target: Target { tenant: account.tenant.id, function: function.name.clone(), qualifier },
            seen: Seen { id: url.id.as_str().into(), at: catalog.revision },
            settings: UrlSettings::of(function, url),
            wants_rest_event: function.wants_rest_event(),
            domain,
        })
    }
}

struct Found {
    account: Arc<Account>,
    target: Target,
    seen: Seen,
    settings: UrlSettings,
    wants_rest_event: bool,
    /// The tenant's own, if it was found by that.
    domain: Option<String>,
}

impl Found {
    /// All that was relied on to find it, for the owner to check.
    fn pass(&self) -> AuthContext {
        let domain = self.domain.as_deref().map(Into::into);
        AuthContext { url: Some(self.seen.clone()), domain, ..AuthContext::default() }
    }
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
        let mut url = match address.find(&self.directory.catalog()) {
            Some(url) => url,
            None => {
                let unsure =
                    || ApiError::unavailable("This URL is new or wrong, and can't be looked up just now.");
                let catalog = self.directory.caught_up().await.ok_or_else(unsure)?;
                address.find(&catalog).ok_or_else(no_such_url)?
            }
        };
        if let Some(method) = cors::preflight_method(request) {
            self.refresh(&mut url, address).await?;
            if let Some(cors) = &url.settings.cors {
                return Ok(Received::Answered(cors::preflight(cors, request, method)));
            }
        }
        // Refusals get the CORS headers too, or a page could not tell a 429 from a broken network.
        let (mut response, stream) = match self.call(&mut url, address, request, request_id, upload).await {
            Ok(answer) => answer,
            Err(error) => (error::refuse(error), None),
        };
        if request.method() == http::Method::HEAD
            && response.body().is_empty()
            && let Some(&DeclaredLength(length)) = response.extensions().get()
        {
            response.headers_mut().insert(CONTENT_LENGTH, length.into());
        }
        if let Some(cors) = &url.settings.cors {
            cors::mark(cors, request, response.headers_mut());
        }
        Ok(match stream {
            Some(stream) => Received::Streamed(response, stream),
            None => Received::Answered(response),
        })
    }

    /// Brings the settings up to date with every change that was acknowledged. Our own catalog won't do for an answer
    /// that the owner has no part in, or once the owner has called it outdated.
    async fn refresh(&self, url: &mut Found, address: Address<'_>) -> Result<(), ApiError> {
        let by_owner = async {
            sleep(ETCDS_HEAD_START).await;
            self.invokes.invoker.authorize(url.account.home(), &url.target, &url.pass()).await
        };
        tokio::select! {
            biased;
            Some(catalog) = self.directory.caught_up() => *url = address.find(&catalog).ok_or_else(no_such_url)?,
            authorized = Box::pin(by_owner) => {
                let authorized = authorized.map_err(|error| ApiError::not_run(error, || address.host.to_owned()))?;
                if let Some(newer) = authorized.url_settings {
                    url.settings = *newer;
                }
            }
            () = sleep(AUTHORIZE_WITHIN) => return Err(ApiError::unavailable("This URL can't be looked up just now.")),
        }
        Ok(())
    }

    /// Reads the body. Also returns the key that signed the request, unless the URL is public.
    async fn authenticate(
        &self,
        url: &mut Found,
        address: Address<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<(Option<Seen>, Bytes), ApiError> {
        if !url.settings.is_public {
            let refusal = match self
                .keys
                .authenticate(self.directory, request, Route::Url(address), upload)
                .await
            {
                Ok((Caller::Tenant(account), key, body)) if account.tenant.id == url.target.tenant => {
                    self.keys.check_may_invoke(&key, &url.target.function)?;
                    return Ok((Some(key), body));
                }
                Ok(_) => ApiError::forbidden("This URL needs a key of the account that it belongs to."),
                Err(mut refusal) if refusal.status == StatusCode::FORBIDDEN && !request.looks_signed() => {
                    refusal.message = NOT_PUBLIC.into();
                    refusal
                }
                Err(refusal) if matches!(refusal.status, StatusCode::FORBIDDEN | StatusCode::BAD_REQUEST) => {
                    refusal
                }
                Err(error) => return Err(error),
            };
            self.refresh(url, address).await?;
            if !url.settings.is_public {
                return Err(refusal);
            }
            // The body may have been used up to check the signature.
            if request.looks_signed() {
                return Err(just_changed(url, request_id));
            }
        }
        Ok((None, upload.read(limits::SYNC_REQUEST_BYTES).await?.0))
    }

    async fn call(
        &self,
        url: &mut Found,
        address: Address<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        upload: &mut Upload<'_>,
    ) -> Result<(Response<Bytes>, Option<Box<StreamBody>>), ApiError> {
        let (key, body) = self.authenticate(url, address, request, request_id, upload).await?;
        let first = url.seen.id.clone();
        let has_body = !body.is_empty();
        let answer = self.run(url, address, request, request_id, (key, body), upload).await;
        // The host name turned out to lead to another URL, and nothing has run. A body has been used up.
        if url.seen.id != first && url.settings.is_public && !has_body {
            return self.run(url, address, request, request_id, (None, Bytes::new()), upload).await;
        }
        answer
    }

    async fn run(
        &self,
        url: &mut Found,
        address: Address<'_>,
        request: &NormalizedRequest,
        request_id: RequestId,
        (key, body): (Option<Seen>, Bytes),
        upload: &mut Upload<'_>,
    ) -> Result<(Response<Bytes>, Option<Box<StreamBody>>), ApiError> {
        let (limit, tenant) = (limits::SYNC_REQUEST_BYTES, url.target.tenant);
        let holder = Holder::Known(model::Principal::Tenant(tenant));
        let _running = match key {
            Some(_) => upload.admit(holder)?,
            None => upload.connection.admit_public(holder, upload.memory)?,
        };

        let arrived = upload.arrived();
        let signer = key.as_ref().map(|key| event::Signer { tenant, access_key_id: &key.id });
        let is_rest = url.wants_rest_event;
        // A REST API gives every body as text if it can, forms too.
        let as_text = is_rest.then(|| http::HeaderValue::from_static("text/plain"));
        let content_type = as_text.or_else(|| request.headers().get(http::header::CONTENT_TYPE).cloned());
        let encoded_bytes = event::encoded_length(content_type.as_ref(), &body);
        if encoded_bytes > limit {
            return Err(ApiError::too_large(limit));
        }
        upload.hold(encoded_bytes)?;
        // A handler builds links from its host, so that is never the caller's choice.
        let port =
            self.domain.rfind(':').map(|at| &self.domain[at..]).filter(|port| address.host.ends_with(port));
        let host = match &url.domain {
            Some(domain) => [domain, port.unwrap_or_default()].concat(),
            None => FunctionUrl::host(&url.seen.id, self.domain),
        };
        let own_address = Address { host: &host, id: &url.seen.id };
        let event = event::describe(request, own_address, peer(upload.connection), request_id, signer);
        // A trace that the event begins is also the invoke's.
        let begun = event["headers"][event::TRACE_ID]
            .as_str()
            .filter(|_| !request.headers().contains_key(event::TRACE_ID));
        let trace = invoke::trace(request.headers()).into_iter().chain(begun.map(Into::into));
        let trace = trace.reduce(|traceparent, begun| format!("{traceparent};{begun}"));
        let event = if is_rest { rest_event::convert(&event, request) } else { event };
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
            trace,
            payload,
            ..Invocation::default()
        };
        // Exact times would help a stranger to attack the function through its timing.
        let wants_timing = key.is_some() && timing::is_wanted(request.headers());
        let mut is_refreshed = false;
        let (order, stream, ran) = loop {
            let pass = AuthContext {
                key: key.clone(),
                url_settings: Some(url.settings.digest()),
                is_rest_event: Some(is_rest),
                ..url.pass()
            };
            let sender = Sender { account: url.account.clone(), pass, function: None, relayed: None };
            let mut order =
                Order::new(sender, url.target.clone(), invocation.clone(), arrived, wants_timing)?;
            order.admit(upload.connection, holder).await?;
            let stream = url.settings.is_streamed.then(|| streaming::open(&mut order, upload)).transpose()?;
            let ran = self.invokes.run(&order).await;
            if !matches!(ran, Err(InvokeError::UrlChanged)) || is_refreshed {
                break (order, stream, ran);
            }
            let time_left = order.timeout.saturating_sub(arrived.at.elapsed());
            let id = url.seen.id.clone();
            let refreshed = timeout(time_left, self.refresh(url, address)).await;
            refreshed.map_err(|_| just_changed(url, request_id))??;
            is_refreshed = true;
            // The key was checked, and the event was made, for that URL alone.
            if url.seen.id != id || url.wants_rest_event != is_rest {
                break (order, stream, ran);
            }
            // Our catalog may now be as new as the owner's, which then checks nothing.
            if key.is_none() && !url.settings.is_public {
                break (order, stream, Err(InvokeError::UrlClosed));
            }
        };
        let (outcome, timing) = match ran {
            Ok((answer, timing)) => (answer.outcome, timing),
            // We did not check the signature, which may be good.
            Err(InvokeError::UrlClosed) if key.is_none() && request.looks_signed() => {
                return Err(just_changed(url, request_id));
            }
            Err(InvokeError::UrlChanged) => return Err(just_changed(url, request_id)),
            Err(error) => return Err(ApiError::not_run(error, || address.host.to_owned())),
        };
        if let Some(stream) = stream.filter(|_| outcome.is_streaming) {
            let body = StreamBody::new(stream, Framing::Raw, &order);
            let mut started = stream::respond(request.method(), outcome.payload, body).await;
            // An HTTP/1.0 response ends by closing the connection, so one that broke off would look complete.
            if request.version() <= http::Version::HTTP_10
                && let Ok((head, Some(body))) = started
            {
                started = stream::collect(head, body, upload).await.map(|whole| (whole, None));
            }
            let (mut response, body) = started.unwrap_or_else(|failure| (failure.response(), None));
            response.extensions_mut().insert(FromHandler);
            return Ok((response, body));
        }
        let respond = move |payload| match outcome.stream_type {
            Some(content_type) => stream::collected(content_type.as_bytes(), payload),
            None => response::of_format(payload, is_rest),
        };
        let response = match Failure::of(outcome.ending) {
            None => off_thread_if_large(outcome.payload, respond).await.unwrap_or(Err(Failure::Platform)),
            Some(failure) => Err(failure),
        };
        let mut response = response.unwrap_or_else(Failure::response);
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

/// The invoker neither logs nor counts this error, since most such invokes are tried again at once.
fn just_changed(url: &Found, request_id: RequestId) -> ApiError {
    let refusal = ApiError::unavailable(InvokeError::UrlChanged);
    invoke::log_failure(request_id, &url.target, &InvokeError::UrlChanged);
    usage::count_refusal(&url.target, refusal.status);
    refusal
}

fn no_such_url() -> ApiError {
    ApiError::forbidden("No function has this URL.")
}
