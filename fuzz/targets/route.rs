//! Any URI is refused, or names one of the caller's own functions in a way that reads back the same.
#![no_main]

use frontend::route::{Route, target};
use http::{Method, Request, Uri};
use model::{TenantId, function_arn, is_name};
use sigv4::NormalizedRequest;

const CALLER: TenantId = TenantId(42);
const REGION: &str = "local-1";

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(uri) = Uri::try_from(bytes) else { return };
    for method in [Method::GET, Method::PUT, Method::POST] {
        let head = Request::builder().method(method).uri(&uri).body(()).unwrap().into_parts().0;
        let Ok(request) = NormalizedRequest::new(head) else { return };
        let (Route::Invoke { function } | Route::StreamedInvoke { function }) = Route::of(&request) else {
            continue;
        };
        let Ok(named) = target(function, request.query(), CALLER, REGION) else { continue };
        assert!(named.tenant == CALLER && is_name(&named.function, 64));
        let arn = function_arn(REGION, CALLER, &named.function, named.qualifier.as_ref());
        assert_eq!(target(&arn, "", CALLER, REGION), Ok(named));
    }
});
