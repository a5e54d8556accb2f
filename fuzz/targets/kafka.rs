//! Whatever a broker answers, records come in order, each once, and each makes valid JSON.
#![no_main]

use std::ops::ControlFlow;

use mappings::parsers::answers::{self, Fetched};
use mappings::parsers::{Reader, RecordFormat, records};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = answers::partitions(&mut Reader(bytes));
    _ = answers::versions(&mut Reader(bytes));
    _ = answers::topic_id(&mut Reader(bytes));
    _ = answers::coordinator(&mut Reader(bytes));
    _ = answers::committed(&mut Reader(bytes));
    _ = answers::commit(&mut Reader(bytes));
    _ = answers::offsets(&mut Reader(bytes));
    _ = answers::epoch_end(&mut Reader(bytes));
    _ = answers::fetched(&mut Reader(bytes)).map(check);
    _ = answers::fetched_by_id(&mut Reader(bytes)).map(check);

    // The fuzzer would never guess a checksum, so the bytes are also taken as the body of a batch.
    let (length, checksum) = ((bytes.len() as u32 + 9).to_be_bytes(), crc32c::crc32c(bytes).to_be_bytes());
    let batch = [&[0; 8][..], &length, &[0, 0, 0, 0, 2], &checksum, bytes].concat();
    check(Fetched { end: 0, aborted: vec![(7, 0)], batches: &batch.repeat(2) });
});

fn check(fetched: Fetched) {
    let (format, mut next, mut last) = (RecordFormat::new("orders", 0), 0, -1);
    _ = records::read(fetched, &mut next, |record| {
        let json: serde_json::Value = serde_json::from_str(&format.json(&record)?).unwrap();
        assert!(json["offset"] == record.offset && record.offset > last);
        last = record.offset;
        Ok(ControlFlow::Continue(()))
    });
    assert!(next > last);
}
