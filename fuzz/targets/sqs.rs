//! A message reaches its event unchanged, and no filter fails on any message.
#![no_main]

use mappings::Filters;
use mappings::parsers::{Received, Results, parse_sqs};
use serde_json::Value;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = parse_sqs::<Results>(bytes);
    let Ok(Received { messages: Some(messages) }) = parse_sqs(bytes) else { return };
    for message in &messages {
        let event: Value = serde_json::from_str(&serde_json::to_string(message).unwrap()).unwrap();
        assert_eq!(event["body"], message.body);
        // The receipt serves as a tenant's filter.
        if let Ok(filters) = Filters::parse(std::slice::from_ref(&message.receipt_handle)) {
            _ = filters.pass_record(Some(message.body.as_bytes()));
            _ = filters.pass_message(&event.to_string(), &message.body);
        }
    }
});
