//! Whether a function may be invoked over and over in one chain of invokes. Its tenant's owner enforces it.

use axum::Json;
use axum::routing::get;
use model::Function;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Reply;
use super::named::Named;
use crate::Routes;
use crate::error::Error;
use crate::request::Body;

pub fn routes() -> Routes {
    Routes::new().route("/2024-08-31/functions/{function}/recursion-config", get(read).put(put))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    recursive_loop: String,
}

async fn read(named: Named) -> Reply {
    Ok(describe(&*named.unqualified()?.read().await?))
}

async fn put(named: Named, Body(request): Body<Request>) -> Reply {
    let allows_recursion = match request.recursive_loop.as_str() {
        "Allow" => true,
        "Terminate" => false,
        _ => return Err(Error::malformed("recursiveLoop", "satisfy enum value set: [Allow, Terminate]")),
    };
    let edit = |function: &mut Function| {
        function.allows_recursion = allows_recursion;
        Ok(describe(function))
    };
    named.unqualified()?.edit(edit).await
}

fn describe(function: &Function) -> Json<Value> {
    Json(json!({ "RecursiveLoop": if function.allows_recursion { "Allow" } else { "Terminate" } }))
}
