use http::Request;
use http::request::Parts;
use jiff::{Timestamp, ToSpan};
use model::{KeyPair, Secret};
use sigv4::{BodyHash, Claim, NormalizedRequest, Rejection, Signer, SigningKey};

const SECRET: &str = "not-a-real-secret";
const BODY: &[u8] = br#"{"seat":7}"#;
const URL: &str =
    "http://example.test:9001/2015-03-31/functions/pay%3Alive/invocations?b=x%20y%2Fz&Qualifier=%24LATEST&a=";

fn signed_at() -> Timestamp {
    "20270101T032905Z".parse().unwrap()
}

fn signed() -> Parts {
    let request =
        Request::post(URL).header("x-amz-log-type", "Tail").header("x-amz-client-context", "a   b ");
    let mut request = request.body(()).unwrap();
    let key = KeyPair { access_key_id: "AKIDTEST".into(), secret_access_key: Secret(SECRET.into()) };
    Signer::new(&key, "local-1").sign_at(&mut request, BODY, signed_at());
    request.into_parts().0
}

fn check(request: &Parts, secret: &str, body: &[u8]) -> Result<(), Rejection> {
    let request = NormalizedRequest::new(request.clone())?;
    let claim = Claim::parse(&request, signed_at())?;
    claim.verify(&SigningKey::derive(secret, claim.scope), BodyHash::of(body))
}

fn with_authorization(from: &str, to: &str) -> Parts {
    let mut request = signed();
    let header = request.headers["authorization"].to_str().unwrap().replace(from, to);
    request.headers.insert("authorization", header.parse().unwrap());
    request
}

#[test]
fn we_sign_as_botocore_does_and_accept_it() {
    let botocores = "7f79e53a95cfa5751285a32752bf5db28fd918f37ba36a2e7240336f06af46dd";
    assert!(signed().headers["authorization"].to_str().unwrap().ends_with(botocores));
    assert_eq!(check(&signed(), SECRET, BODY), Ok(()));
}

#[test]
fn any_change_to_what_was_signed_is_caught() {
    assert_eq!(check(&signed(), "another secret", BODY), Err(Rejection::Mismatch));
    assert_eq!(check(&signed(), SECRET, br#"{"seat":8}"#), Err(Rejection::Mismatch));
    let changes: [fn(&mut Parts); 5] = [
        |request| request.method = http::Method::DELETE,
        |request| request.uri = URL.replace("pay", "refund").parse().unwrap(),
        |request| request.uri = URL.replace("%24LATEST", "1").parse().unwrap(),
        |request| request.uri = URL.replace("example", "elsewhere").parse().unwrap(),
        |request| _ = request.headers.append("x-amz-log-type", "None".parse().unwrap()),
    ];
    for change in changes {
        let mut request = signed();
        change(&mut request);
        assert_eq!(check(&request, SECRET, BODY), Err(Rejection::Mismatch), "{request:?}");
    }
}

#[test]
fn a_signature_is_good_for_five_minutes_either_way() {
    let request = NormalizedRequest::new(signed()).unwrap();
    let at = |seconds: i64| Claim::parse(&request, signed_at() + seconds.seconds()).err();
    assert_eq!([at(-300), at(300)], [None, None]);
    assert_eq!([at(-301), at(301)], [Some(Rejection::NotYetCurrent), Some(Rejection::Expired)]);
}

#[test]
fn malformed_headers_are_named_as_such() {
    let damage = [
        ("HMAC", "ECDSA"),
        ("host;", ""),
        ("host;", "host;host;"),
        ("/aws4_request", ""),
        ("/2027", "/2026"),
        ("Signature=", "Signature=0"),
    ];
    for (from, to) in damage {
        let rejection = check(&with_authorization(from, to), SECRET, BODY);
        assert!(matches!(rejection, Err(Rejection::Malformed(_))), "{from} as {to}: {rejection:?}");
    }
}
