//! No request passes without the secret, and whatever we sign with it passes.
#![no_main]

use http::Request;
use http::header::HOST;
use model::{KeyPair, Secret};
use sigv4::{BodyHash, Claim, Signer, SigningKey};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(request) = fuzz::request(bytes) else { return };
    let now = "2030-01-01T00:00:00Z".parse().unwrap();
    let (head, body) = request.into_parts();
    let verify = |head: &_| {
        let claim = Claim::parse(head, now)?;
        claim.verify(&SigningKey::derive("secret", claim.scope), BodyHash::of(body))
    };
    assert!(verify(&head).is_err());

    let mut request = Request::from_parts(head, ());
    // One that names two hosts never passes.
    if request.uri().host().is_some() {
        request.headers_mut().remove(HOST);
    }
    let key = KeyPair { access_key_id: "KEY".into(), secret_access_key: Secret("secret".into()) };
    Signer::new(&key, "local-1").sign_at(&mut request, body, now);
    assert_eq!(verify(&request.into_parts().0), Ok(()));
});
