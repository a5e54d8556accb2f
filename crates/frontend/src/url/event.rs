//! Lambda's payload format 2.0: an HTTP request as an event, and a result as an HTTP response.

use std::collections::BTreeMap;
use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE, COOKIE, SET_COOKIE};
use http::{HeaderName, HeaderValue, Response, StatusCode};
use model::{RequestId, TenantId};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use sigv4::NormalizedRequest;

use super::Address;
use crate::invoke::JSON;

/// They frame the answer or steer the connection, which are ours.
const WITHHELD: [&str; 8] = [
    "connection",
    "content-length",
    "keep-alive",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];
const HEADER_BYTES: usize = 16 << 10;

/// All of the event but the body. `signer` is `None` for a public URL.
pub fn describe(
    request: &NormalizedRequest,
    address: Address,
    peer: IpAddr,
    id: RequestId,
    signer: Option<TenantId>,
) -> Value {
    let text = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).into_owned();
    // A signature could be replayed by whoever reads the function's logs.
    let shown = request
        .headers()
        .iter()
        .filter(|(name, _)| *name != COOKIE && (signer.is_none() || *name != AUTHORIZATION));
    let mut headers = joined(shown.map(|(name, value)| (name.to_string(), text(value))));
    headers.entry("host".into()).or_insert_with(|| address.host.into());
    let (path, query) = (request.path(), request.raw_query());
    let now = jiff::Timestamp::now();
    let mut event = json!({
        "version": "2.0",
        "routeKey": "$default",
        "rawPath": path,
        "rawQueryString": query,
        "requestContext": {
            "accountId": signer.map_or("anonymous".into(), |tenant| tenant.to_string()),
            "apiId": address.id,
            "domainName": address.host.split(':').next(),
            "domainPrefix": address.id,
            "http": {
                "method": request.method().as_str(),
                "path": percent_decode_str(path).decode_utf8_lossy(),
                "protocol": format!("{:?}", request.version()),
                "sourceIp": peer,
                "userAgent": headers.get("user-agent").map_or("", String::as_str),
            },
            "requestId": id,
            "routeKey": "$default",
            "stage": "$default",
            "time": now.strftime("%d/%b/%Y:%H:%M:%S +0000").to_string(),
            "timeEpoch": now.as_millisecond(),
        },
        "headers": headers,
        "isBase64Encoded": false,
    });
    if !query.is_empty() {
        let parameters: Vec<(String, String)> = serde_urlencoded::from_str(query).unwrap_or_default();
        event["queryStringParameters"] = json!(joined(parameters));
    }
    if request.headers().contains_key(COOKIE) {
        let lines: Vec<_> = request.headers().get_all(COOKIE).iter().map(text).collect();
        event["cookies"] = lines.iter().flat_map(|line| line.split(';')).map(str::trim).collect();
    }
    if let Some(tenant) = signer {
        let account = tenant.to_string();
        let arn = format!("arn:aws:iam::{account}:root");
        let iam = json!({ "accountId": account, "callerId": account, "userId": account, "userArn": arn });
        event["requestContext"]["authorizer"] = json!({ "iam": iam });
    }
    event
}

/// As on Lambda, the content type decides whether the body is given as text or in base64.
pub fn with_body(mut event: Value, content_type: Option<HeaderValue>, body: &[u8]) -> Bytes {
    let kind = content_type.as_ref().and_then(|kind| kind.to_str().ok()).unwrap_or_default();
    let kind = kind.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    let is_text =
        kind.starts_with("text/") || ["json", "xml", "javascript"].iter().any(|end| kind.ends_with(end));
    match str::from_utf8(body) {
        Ok("") => {}
        Ok(text) if is_text => event["body"] = text.into(),
        _ => (event["body"], event["isBase64Encoded"]) = (BASE64_STANDARD.encode(body).into(), true.into()),
    }
    serde_json::to_vec(&event).expect("a JSON value can be written").into()
}

/// Left unparsed until their sizes are checked, since a tree of JSON is many times larger than its text.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Described<'a> {
    #[serde(borrow)]
    status_code: &'a RawValue,
    #[serde(borrow)]
    headers: Option<&'a RawValue>,
    #[serde(borrow)]
    cookies: Option<&'a RawValue>,
    #[serde(borrow)]
    body: Option<&'a RawValue>,
    #[serde(borrow)]
    is_base64_encoded: Option<&'a RawValue>,
}

/// A result with a `statusCode` describes the response, and any other is its body.
/// `None` if it describes one that can't be sent.
pub fn response(result: Bytes) -> Option<Response<Bytes>> {
    let is_object = result.trim_ascii_start().starts_with(b"{");
    let Some(described) = serde_json::from_slice::<Described>(&result).ok().filter(|_| is_object) else {
        return Response::builder().header(CONTENT_TYPE, JSON).body(result).ok();
    };
    let body = described.body.map(plain).unwrap_or_default();
    let mut response = Response::new(match described.is_base64_encoded.map(RawValue::get) {
        Some("true") => BASE64_STANDARD.decode(body).ok()?.into(),
        _ => Bytes::from(body),
    });
    let status: StatusCode = plain(described.status_code).parse().ok()?;
    *response.status_mut() = Some(status).filter(|status| (200..600).contains(&status.as_u16()))?;

    let headers: BTreeMap<String, &RawValue> = small(described.headers)?;
    let cookies: Vec<&RawValue> = small(described.cookies)?;
    let cookies = cookies.into_iter().map(|cookie| (SET_COOKIE.to_string(), cookie));
    for (name, value) in headers.into_iter().chain(cookies) {
        let name = HeaderName::try_from(name).ok()?;
        if !WITHHELD.contains(&name.as_str()) {
            let value = if name == SET_COOKIE { without_domain(&plain(value)) } else { plain(value) };
            response.headers_mut().try_append(name, value.try_into().ok()?).ok()?;
        }
    }
    response.headers_mut().try_entry(CONTENT_TYPE).ok()?.or_try_insert(JSON).ok()?;
    Some(response)
}

/// Every tenant's URLs share a parent domain. A cookie that names no domain goes back only to its own host.
fn without_domain(cookie: &str) -> String {
    let is_domain =
        |part: &str| part.split('=').next().is_some_and(|name| name.trim().eq_ignore_ascii_case("domain"));
    let mut parts = cookie.split(';');
    let name_and_value = parts.next();
    name_and_value.into_iter().chain(parts.filter(|part| !is_domain(part))).collect::<Vec<_>>().join(";")
}

fn small<'a, T: Deserialize<'a> + Default>(field: Option<&'a RawValue>) -> Option<T> {
    match field.map(RawValue::get) {
        None => Some(T::default()),
        Some(text) if text.len() > HEADER_BYTES => None,
        Some(text) => serde_json::from_str(text).ok(),
    }
}

/// A string as it is, and anything else as JSON.
fn plain(value: &RawValue) -> String {
    serde_json::from_str(value.get()).unwrap_or_else(|_| value.get().to_owned())
}

/// Values that share a name are joined by commas.
fn joined(pairs: impl IntoIterator<Item = (String, String)>) -> BTreeMap<String, String> {
    let mut map = BTreeMap::<String, String>::new();
    for (name, value) in pairs {
        map.entry(name).and_modify(|earlier| earlier.extend([",", &value])).or_insert(value);
    }
    map
}
