//! No request passes without the secret, and whatever we sign with it passes.
#![no_main]

use http::Request;
use model::{KeyPair, Secret};
use sigv4::{BodyHash, Claim, Signer, SigningKey};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(request) = parse(bytes) else { return };
    let now = "2030-01-01T00:00:00Z".parse().unwrap();
    let (head, body) = request.into_parts();
    let verify = |head: &_| {
        let claim = Claim::parse(head, now)?;
        claim.verify(&SigningKey::derive("secret", claim.scope), BodyHash::of(body))
    };
    assert!(verify(&head).is_err());

    let mut request = Request::from_parts(head, ());
    let key = KeyPair { access_key_id: "KEY".into(), secret_access_key: Secret("secret".into()) };
    Signer::new(&key, "local-1").sign_at(&mut request, body, now);
    assert_eq!(verify(&request.into_parts().0), Ok(()));
});

fn parse(bytes: &[u8]) -> Option<Request<&[u8]>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(length) = head.parse(bytes).ok()? else { return None };
    let request = Request::builder().method(head.method?).uri(head.path?);
    let request = head.headers.iter().fold(request, |request, line| request.header(line.name, line.value));
    request.body(&bytes[length..]).ok()
}
