//! What the cluster has confirmed, and the audit of it. Nothing here looks inside the stores.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io::{Cursor, Write};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use model::KeyPair;
use serde_json::{Value, json};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use crate::api::Refusal;
use crate::clock::{self, micros, now_us};
use crate::session::Lab;

const TIMEOUT_S: f64 = 60.0;
const FUNCTIONS: &str = "/2015-03-31/functions";
/// It logs each event's name, which is the evidence that the event ran.
const POSTBOX: &str = "postbox";
const POSTBOX_LIMIT: &str = "/2017-10-31/functions/postbox/concurrency";
const AUDITS_AT_ONCE: usize = 16;

/// A write is a function with code of its own, and an event, of one name.
pub struct Confirmed<'a> {
    lab: &'a Lab,
    keys: KeyPair,
    /// Confirmed, and not yet audited.
    functions: RefCell<Vec<String>>,
    events: RefCell<BTreeSet<String>>,
    /// Audited once already, but no safer for it.
    earlier_functions: RefCell<Vec<String>>,
    confirmed_events: Cell<usize>,
}

impl<'a> Confirmed<'a> {
    pub async fn open(lab: &'a Lab) -> Result<Self> {
        let tenant = json!({ "name": new_name(), "concurrency": 100 });
        let created =
            lab.cluster.api.call(&lab.cluster.operator, "POST", "/lanternfish/v1/tenants", tenant).await?;
        let (functions, events, earlier_functions, confirmed_events) = Default::default();
        let keys = serde_json::from_value(created)?;
        let confirmed = Self { lab, keys, functions, events, earlier_functions, confirmed_events };
        confirmed.create(POSTBOX, "def handler(event, context): print(event['name'])", 0).await?;
        Ok(confirmed)
    }

    /// Events then wait in the queue until the audit, so that only the stores can have kept them.
    pub async fn hold_events(&self) -> Result<()> {
        let hold = json!({ "ReservedConcurrentExecutions": 0 });
        patiently(async || self.call("PUT", POSTBOX_LIMIT, hold.clone()).await.map(drop)).await
    }

    /// Its code answers with its name. No worker sees it before the audit.
    pub async fn try_function(&self, name: &str, padding: usize) -> Result<()> {
        self.create(name, &format!("def handler(event, context): return '{name}'"), padding).await?;
        self.functions.borrow_mut().push(name.into());
        Ok(())
    }

    pub async fn try_event(&self, name: &str, padding: usize) -> Result<()> {
        let (path, event) = (invocations(POSTBOX), json!({ "name": name, "pad": "x".repeat(padding) }));
        // The payload is sealed, so the event is found on a disk by its trace header.
        let headers = [("x-amz-invocation-type", "Event"), ("x-amzn-trace-id", name)];
        self.lab.cluster.api.call_with(&self.keys, "POST", &path, &headers, event).await?;
        self.events.borrow_mut().insert(name.into());
        self.confirmed_events.update(|count| count + 1);
        Ok(())
    }

    /// Tries until a write is confirmed, and gives its name.
    pub async fn insist(&self) -> Result<String> {
        patiently(async || {
            let name = new_name();
            self.try_function(&name, 0).await?;
            self.try_event(&name, 0).await.map(|()| name)
        })
        .await
    }

    /// Whether one of so many large writes was refused.
    pub async fn until_refused(&self, most: usize) -> bool {
        for name in std::iter::repeat_with(new_name).take(most) {
            if self.try_function(&name, 3000).await.is_err() || self.try_event(&name, 100_000).await.is_err()
            {
                return true;
            }
        }
        false
    }

    /// Reads and writes for a while. Errors are fine now, but not a denial of what was confirmed.
    pub async fn pester(&self, seconds: f64) {
        let Some(last) = self.functions.borrow().last().cloned() else { return };
        let keep_on = async {
            while !self.is_denied(&last).await.unwrap_or(false) {
                let name = new_name();
                let _ = tokio::join!(self.try_function(&name, 0), self.try_event(&name, 0));
                clock::sleep(0.1).await;
            }
            self.lab
                .lose(1, &format!("function {last}, according to an answer before the sound node returned"));
        };
        tokio::select! {
            () = keep_on => {}
            () = clock::sleep(seconds) => {}
        }
    }

    pub async fn audit(&self) -> Result<()> {
        let (new, earlier) = (self.functions.take(), self.earlier_functions.take());
        let check = async |(name, is_new): (String, bool)| {
            let lost = if patiently(async || self.is_denied(&name).await).await? {
                Some("its configuration".to_owned())
            } else if is_new {
                self.run(&name).await.err().map(|error| format!("{error:#}"))
            } else {
                None
            };
            match lost {
                Some(what) => self.lab.lose(1, &format!("function {name}: {what}")),
                None => self.earlier_functions.borrow_mut().push(name),
            }
            anyhow::Ok(())
        };
        let all =
            new.into_iter().map(|name| (name, true)).chain(earlier.into_iter().map(|name| (name, false)));
        stream::iter(all).map(Ok).try_for_each_concurrent(AUDITS_AT_ONCE, check).await?;

        patiently(async || self.call("DELETE", POSTBOX_LIMIT, Value::Null).await).await?;
        // Patience starts afresh whenever another is found, since a long queue takes time to drain.
        while !self.events.borrow().is_empty() {
            if let Err(error) = patiently(async || self.strike_off_events().await).await {
                self.lab.lose(self.events.take().len(), &format!("events that got a 202: {error:#}"));
            }
        }
        Ok(())
    }

    pub fn report(&self) {
        self.lab.report("confirmed_functions", self.earlier_functions.borrow().len() as f64);
        self.lab.report("confirmed_events", self.confirmed_events.get() as f64);
        self.lab.report("lost", self.lab.lost() as f64);
    }

    async fn is_denied(&self, name: &str) -> Result<bool> {
        match self.call("GET", &format!("{FUNCTIONS}/{name}"), Value::Null).await {
            Err(error) if error.downcast_ref().is_some_and(|it: &Refusal| matches!(it.status, 403 | 404)) => {
                Ok(true)
            }
            answer => answer.map(|_| false),
        }
    }

    async fn run(&self, name: &str) -> Result<()> {
        let answer = patiently(async || self.call("POST", &invocations(name), json!({})).await).await?;
        ensure!(answer == name, "it answered {answer}");
        Ok(())
    }

    /// Fails unless the log shows at least one of the awaited events.
    async fn strike_off_events(&self) -> Result<()> {
        let (before, mut query) = (self.events.borrow().len(), String::new());
        loop {
            let page = self
                .call("GET", &format!("/lanternfish/v1/functions/{POSTBOX}/logs{query}"), Value::Null)
                .await?;
            for line in page["lines"].as_array().context("a page of the log has no lines")? {
                self.events.borrow_mut().remove(line["message"].as_str().unwrap_or_default().trim());
            }
            let Some(next) = page["next"].as_str() else { break };
            query = format!("?next={next}");
        }
        ensure!(self.events.borrow().len() < before, "none of them has run");
        Ok(())
    }

    async fn create(&self, name: &str, code: &str, padding: usize) -> Result<Value> {
        let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
        zip.start_file(format!("{name}.py"), SimpleFileOptions::default())?;
        zip.write_all(code.as_bytes())?;
        let function = json!({
            "FunctionName": name,
            "Runtime": "python3.11",
            "Handler": format!("{name}.handler"),
            "Role": "arn:aws:iam::000000000000:role/lab",
            "Timeout": 10,
            "Environment": { "Variables": { "PAD": "x".repeat(padding) } },
            "Code": { "ZipFile": BASE64_STANDARD.encode(zip.finish()?.into_inner()) },
        });
        self.call("POST", FUNCTIONS, function).await
    }

    async fn call(&self, method: &str, path: &str, body: Value) -> Result<Value> {
        self.lab.cluster.api.call(&self.keys, method, path, body).await
    }
}

/// Not from the seed, which a cluster may have seen before.
pub fn new_name() -> String {
    format!("w{:016x}", rand::random::<u64>())
}

fn invocations(function: &str) -> String {
    format!("{FUNCTIONS}/{function}/invocations")
}

/// Repeats an attempt until it works, or gives its last error.
pub async fn patiently<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline_us = now_us() + micros(TIMEOUT_S);
    loop {
        match attempt().await {
            Err(_) if now_us() < deadline_us => clock::sleep(0.1).await,
            outcome => return outcome,
        }
    }
}
