//! One page of a list, in any service.

use serde_json::Value;

/// A page ends early once its items take this much as JSON.
const MAX_PAGE_BYTES: usize = 1 << 20;

/// Describes up to `most` of `items`. If any are left, it also returns the last that it took, for the next page to begin after.
pub fn take_page<T>(
    items: impl IntoIterator<Item = T>,
    most: usize,
    describe: impl Fn(&T) -> Value,
) -> (Vec<Value>, Option<T>) {
    let (mut page, mut bytes, mut last) = (Vec::new(), 0, None);
    for item in items {
        if page.len() >= most || bytes >= MAX_PAGE_BYTES {
            return (page, last);
        }
        let described = describe(&item);
        bytes += described.to_string().len();
        page.push(described);
        last = Some(item);
    }
    (page, None)
}
