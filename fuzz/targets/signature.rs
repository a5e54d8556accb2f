//! No request passes without the secret, and whatever we sign with it passes.
#![no_main]

use http::Request;
use http::request::Parts;
use model::{KeyPair, Secret};
use sigv4::{BodyHash, Claim, NormalizedRequest, Signer, SigningKey};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(request) = fuzz::request(bytes) else { return };
    let now = "2030-01-01T00:00:00Z".parse().unwrap();
    let (head, body) = request.into_parts();
    let verify = |head: &Parts| {
        let request = NormalizedRequest::new(head.clone())?;
        let claim = Claim::parse(&request, now)?;
        claim.verify(&SigningKey::derive("secret", claim.scope), BodyHash::of(body))
    };
    assert!(verify(&head).is_err());

    // One that names two hosts, or a malformed one, never passes.
    if NormalizedRequest::new(head.clone()).is_err() {
        return;
    }
    let mut request = Request::from_parts(head, ());
    let key = KeyPair { access_key_id: "KEY".into(), secret_access_key: Secret("secret".into()) };
    Signer::new(&key, "local-1").sign_at(&mut request, body, now);
    assert_eq!(verify(&request.into_parts().0), Ok(()));
});
