//! Calls to one repository of a registry, which follow its challenges. Each answer is judged by its status, whichever server
//! gave it.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use http::header::{ACCEPT, AUTHORIZATION, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use reqwest::{RequestBuilder, Response, Url};
use serde::Deserialize;
use trust::Trust;

use crate::{Credentials, Denied, Unavailable};

const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// After a status that asks for another try. They fit within a deploy's call, and a pull that outlasts them begins again.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(200), Duration::from_secs(1), Duration::from_secs(2)];
const MAX_QUOTED_BYTES: usize = 300;
const MANIFEST_TYPES: &str = "application/vnd.docker.distribution.manifest.v2+json, \
    application/vnd.docker.distribution.manifest.list.v2+json, application/vnd.oci.image.manifest.v1+json, \
    application/vnd.oci.image.index.v1+json";

pub struct Client {
    http: reqwest::Client,
    /// It ends with `/v2/`.
    base: Url,
    repository: String,
    password: Option<HeaderValue>,
    /// Once the registry has asked for one.
    token: RefCell<Option<HeaderValue>>,
}

/// Where to get a token.
struct Challenge {
    realm: String,
    service: Option<String>,
    scope: Option<String>,
}

/// A server may send either, or both.
#[derive(Deserialize)]
struct Token {
    token: Option<String>,
    access_token: Option<String>,
}

impl Client {
    /// Without a `proxy`, it uses any that the environment names.
    pub fn new(
        origin: &str,
        repository: &str,
        credentials: &Credentials,
        proxy: Option<String>,
    ) -> Result<Self> {
        let trust = match &credentials.certificate {
            Some(pem) => {
                Trust::machine().and_pem(pem.as_bytes()).context("reading the secret's certificate")?
            }
            None => Trust::machine(),
        };
        let mut http = reqwest::Client::builder()
            .tls_backend_preconfigured(trust.client())
            .user_agent(concat!("lanternfish/", env!("CARGO_PKG_VERSION")))
            .read_timeout(STALL_TIMEOUT)
            .connect_timeout(STALL_TIMEOUT);
        if let Some(proxy) = proxy {
            http = http.proxy(reqwest::Proxy::all(proxy)?);
        }
        let Credentials { username, password, .. } = credentials;
        let login = BASE64_STANDARD.encode(format!("{username}:{}", password.0));
        Ok(Self {
            http: http.build()?,
            base: format!("{origin}/v2/").parse()?,
            repository: repository.into(),
            password: (!username.is_empty()).then(|| secret_header(format!("Basic {login}"))).transpose()?,
            token: RefCell::default(),
        })
    }

    /// Most registries challenge here, and some then hide an image from a caller that has no token. Any other answer will do.
    pub async fn greet(&self) -> Result<()> {
        match self.challenge_in(&send(|| self.http.get(self.base.clone())).await?) {
            // A scope here is only an example.
            Some(challenge) => self.log_in(Challenge { scope: None, ..challenge }).await,
            None => Ok(()),
        }
    }

    /// `path` is within the repository. A challenge is followed once, which also renews a token that has expired.
    pub async fn get(&self, path: &str) -> Result<Response> {
        let url = format!("{}{}/{path}", self.base, self.repository);
        let request = || {
            let authorization = self.token.borrow().clone().or_else(|| self.password.clone());
            authorized(self.http.get(&url).header(ACCEPT, MANIFEST_TYPES), authorization)
        };
        let mut answer = send(request).await?;
        if let Some(challenge) = self.challenge_in(&answer) {
            self.log_in(challenge).await?;
            answer = send(request).await?;
        }
        successful(answer).await
    }

    /// Only the registry may say where the password goes, and no server that it redirects to.
    fn challenge_in(&self, answer: &Response) -> Option<Challenge> {
        if answer.status() != StatusCode::UNAUTHORIZED
            || (self.password.is_some() && answer.url().origin() != self.base.origin())
        {
            return None;
        }
        let headers = answer.headers().get_all(WWW_AUTHENTICATE).into_iter();
        let mut challenges =
            headers.filter_map(|it| http_auth::parse_challenges(it.to_str().ok()?).ok()).flatten();
        let bearer = challenges.find(|it| it.scheme.eq_ignore_ascii_case("Bearer"))?;
        let parameter = |name: &str| {
            let found = bearer.params.iter().find(|(key, _)| key.eq_ignore_ascii_case(name));
            found.map(|(_, value)| value.to_unescaped())
        };
        Some(Challenge {
            realm: parameter("realm")?,
            service: parameter("service"),
            scope: parameter("scope"),
        })
    }

    async fn log_in(&self, Challenge { realm, service, scope }: Challenge) -> Result<()> {
        let scope = scope.unwrap_or_else(|| format!("repository:{}:pull", self.repository));
        let scopes = scope.split(' ').map(|scope| ("scope", scope));
        let query: Vec<_> = scopes.chain(service.as_deref().map(|service| ("service", service))).collect();
        let request = || authorized(self.http.get(&realm).query(&query), self.password.clone());
        let ask = async { anyhow::Ok(successful(send(request).await?).await?.bytes().await?) };
        let token: Option<Token> = serde_json::from_slice(&ask.await.context("asking for a token")?).ok();
        let token =
            token.and_then(|it| [it.token, it.access_token].into_iter().flatten().find(|it| !it.is_empty()));
        let header = token.and_then(|token| secret_header(format!("Bearer {token}")).ok());
        self.token.replace(Some(header.context("the registry has sent a malformed token")?));
        Ok(())
    }
}

fn secret_header(text: String) -> Result<HeaderValue> {
    let mut header = HeaderValue::try_from(text)?;
    header.set_sensitive(true);
    Ok(header)
}

/// A redirect to another host goes without it.
fn authorized(request: RequestBuilder, authorization: Option<HeaderValue>) -> RequestBuilder {
    authorization.into_iter().fold(request, |request, it| request.header(AUTHORIZATION, it))
}

/// Tries again if the server asks for that, or hangs up. The last answer is given whatever its status.
async fn send(request: impl Fn() -> RequestBuilder) -> Result<Response> {
    let mut delays = RETRY_DELAYS.into_iter();
    loop {
        let answer = request().send().await;
        let may_pass = match &answer {
            Ok(answer) => asks_for_retry(answer.status()),
            // Only once, since the proxy's refusal of an address looks the same.
            Err(error) => {
                error.is_request()
                    && !error.is_connect()
                    && !error.is_timeout()
                    && delays.len() == RETRY_DELAYS.len()
            }
        };
        match delays.next().filter(|_| may_pass) {
            Some(delay) => tokio::time::sleep(delay).await,
            // A redirect's URL may be a credential.
            None => return Ok(answer.map_err(reqwest::Error::without_url)?),
        }
    }
}

fn asks_for_retry(status: StatusCode) -> bool {
    matches!(status.as_u16(), 408 | 429 | 500 | 502..)
}

async fn successful(answer: Response) -> Result<Response> {
    match answer.status() {
        StatusCode::OK => Ok(answer),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
            let cause = format!("the registry wants a login, or has refused it: {}", describe(answer).await);
            Err(Denied(cause).into())
        }
        status if asks_for_retry(status) => Err(anyhow!(describe(answer).await).context(Unavailable)),
        _ => Err(anyhow!(describe(answer).await)),
    }
}

async fn describe(mut answer: Response) -> String {
    let body = answer.chunk().await.ok().flatten().unwrap_or_default();
    let start = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
    let server = answer.url().host_str().unwrap_or_default();
    format!("{server} answered {} {}", answer.status(), start.trim()).trim_end().into()
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::Arc;

    use model::Secret;

    use crate::{Credentials, Layer, Registry};

    #[test]
    fn a_new_client_sends_the_password_for_a_layer() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("http://{}/app", listener.local_addr().unwrap()).parse().unwrap();
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                let status = if head.contains("Basic YTpi") { 200 } else { 401 };
                write!(socket, "HTTP/1.0 {status} X\r\nWWW-Authenticate: Basic\r\n\r\n").unwrap();
            }
        });
        let login = Credentials { username: "a".into(), password: Secret("b".into()), certificate: None };

        let registry =
            Registry::connect(&uri, Some(&login), Some(Arc::new(|_| Ok(()))), Default::default()).unwrap();

        assert!(registry.layer(&Layer { digest: "sha256:00".into(), bytes: 0 }).is_ok());
    }
}
