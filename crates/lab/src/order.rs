//! The orders that buyers send to the real checkouts (`handlers/checkout`), and the check of what became of them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sigv4::{BodyHash, Claim, NormalizedRequest, SigningKey};

/// The made-up key with which a checkout signs its DynamoDB requests, as variables of its environment.
pub const ACCESS_KEY_ID: (&str, &str) = ("ORDERS_ACCESS_KEY_ID", "LABORDERS");
pub const SECRET_ACCESS_KEY: (&str, &str) = ("ORDERS_SECRET_ACCESS_KEY", "not-a-real-secret");

#[derive(Serialize)]
pub struct Order {
    id: String,
    email: String,
    seats: Vec<Seat>,
}

#[derive(Serialize)]
struct Seat {
    row: char,
    number: u64,
    price_cents: u64,
}

/// What a checkout adds to the usual evidence.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct CheckoutAnswer {
    purchase: Option<Purchase>,
    /// The CPU time of the handler's process when the handler was called, and when it returned.
    pub cpu_before_us: u64,
    pub cpu_after_us: u64,
}

#[derive(Deserialize)]
struct Purchase {
    /// The body of the request to the payment provider.
    charge: Value,
    saved: SignedRequest,
}

#[derive(Deserialize)]
struct SignedRequest {
    url: String,
    headers: BTreeMap<String, String>,
    body: String,
}

impl Order {
    /// One to four seats. No two tokens give the same order.
    pub fn new(token: u64) -> Self {
        let seat = |index| Seat {
            row: (b'A' + (token % 26) as u8).into(),
            number: token % 40 + index + 1,
            price_cents: 2500 + (token + index) % 97 * 100,
        };
        Self {
            id: format!("order-{token}"),
            email: format!("Buyer.{token}@Example.com"),
            seats: (0..=token % 4).map(seat).collect(),
        }
    }

    /// Adds this order to a JSON object that has at least one field.
    pub fn add_to(&self, object: &mut Vec<u8>) {
        object.pop();
        object.extend_from_slice(b",\"order\":");
        serde_json::to_writer(&mut *object, self).expect("an order is plain data");
        object.push(b'}');
    }

    /// Checks that the checkout charged the right total, and signed a request that saves this very order.
    pub fn verify(&self, answer: &CheckoutAnswer) -> Result<()> {
        let Purchase { charge, saved } = answer.purchase.as_ref().context("there is no purchase")?;
        let cents: u64 = self.seats.iter().map(|seat| seat.price_cents).sum();
        ensure!(*charge == json!({ "order": self.id, "cents": cents }), "the charge is wrong");
        let item = json!({
            "id": { "S": self.id },
            "email": { "S": self.email.to_lowercase() },
            "cents": { "N": cents.to_string() },
        });
        ensure!(serde_json::from_str::<Value>(&saved.body)?["Item"] == item, "the saved item is wrong");
        saved.verify_signature()
    }
}

impl SignedRequest {
    fn verify_signature(&self) -> Result<()> {
        let request = http::Request::post(&self.url);
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let request = NormalizedRequest::new(request.body(())?.into_parts().0)?;
        // The signature is checked as of its own time, because the handler's clock may differ from the lab's.
        let date = request.headers().get("x-amz-date").context("the request has no date")?;
        let signed_at = DateTime::strptime("%Y%m%dT%H%M%SZ", date)?.to_zoned(TimeZone::UTC)?;
        let claim = Claim::parse(&request, signed_at.timestamp())?;
        ensure!(claim.service == "dynamodb", "the request is signed for {}", claim.service);
        let key = SigningKey::derive(SECRET_ACCESS_KEY.1, claim.scope);
        Ok(claim.verify(&key, BodyHash::of(self.body.as_bytes()))?)
    }
}

#[test]
fn a_wrong_total_item_or_signature_is_noticed() {
    let verify = |token, text: &str| Order::new(token).verify(&serde_json::from_str(text).unwrap());
    let answer = include_str!("../handlers/checkout/python/sample-answer.json");
    verify(4, answer).unwrap();

    assert!(verify(8, answer).is_err());
    assert!(verify(4, "{}").is_err());
    for (right, wrong) in [(": 2900", ": 2800"), ("buyer.4", "Buyer.4"), ("PutItem", "GetItem")] {
        assert!(verify(4, &answer.replace(right, wrong)).is_err(), "{wrong}");
    }
}
