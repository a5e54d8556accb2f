//! Stops functions that invoke one another in a loop, as Lambda does.
//!
//! Inside a function, AWS's SDKs copy the trace header of the current invoke into every call that they make. So a
//! count of each function's runs in that header follows a chain of invokes, through queued events and SQS too.
//!
//! Every run is counted. Only the owner knows for sure whether a function allows recursion, so it is the one that refuses.

use model::RequestId;

const MAX_RUNS_IN_CHAIN: u32 = 16;
/// Keeps the header within 12 KiB, since a runtime's HTTP client may take as little as 16. A further function takes over the
/// lowest count, as in the Space-Saving algorithm (Metwally and others, 2005). So no count is ever too low, and none is too
/// high before a chain has had more functions than this.
const MAX_FUNCTIONS: usize = 1000;
const KEPT_FIELDS: [&str; 3] = ["Root=", "Parent=", "Sampled="];
const MAX_FIELD_BYTES: usize = 48;

/// One function's invoke of another.
pub struct Hop<'a> {
    pub caller: &'a str,
    pub callee: &'a str,
    pub request_id: RequestId,
}

impl Hop<'_> {
    /// The trace header for the callee, given the one that the caller sent.
    pub fn trace(&self, sent: &str) -> String {
        let mut lineage = Lineage::of(sent);
        if lineage.0.is_empty() {
            lineage.0.push((hash(self.caller), 1));
        }
        lineage.trace(sent, self.callee, self.request_id)
    }
}

/// How often each function has run in a chain, by a hash of its name.
#[derive(Clone, Default)]
pub struct Lineage(Vec<(u32, u32)>);

impl Lineage {
    pub fn of(trace: &str) -> Self {
        let entry = |entry: &str| {
            let (function, count) = entry.split_once(':')?;
            Some((u32::from_str_radix(function, 16).ok()?, count.parse::<u8>().ok()?.into()))
        };
        let field = trace.split(';').find_map(|field| field.strip_prefix("Lineage=")).unwrap_or_default();
        Self(field.split(',').filter_map(entry).take(MAX_FUNCTIONS).collect())
    }

    pub fn runs_of(&self, function: &str) -> u32 {
        let function = hash(function);
        self.0.iter().find(|(it, _)| *it == function).map_or(0, |(_, count)| *count)
    }

    pub fn runs(&self) -> u32 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    /// The header of a new trace, for a run of `function` on messages that this chain has sent.
    pub fn next_run(&self, function: &str, request_id: RequestId) -> String {
        self.clone().trace("", function, request_id)
    }

    fn trace(self, sent: &str, callee: &str, request_id: RequestId) -> String {
        let (mut runs, callee) = (self.0, hash(callee));
        let lowest = (0..runs.len()).min_by_key(|&at| runs[at].1).filter(|_| runs.len() == MAX_FUNCTIONS);
        let at = runs.iter().position(|(function, _)| *function == callee).or(lowest);
        let earlier = at.map_or(0, |at| runs.remove(at).1);
        runs.push((callee, earlier.min(MAX_RUNS_IN_CHAIN) + 1));
        let lineage: Vec<_> =
            runs.iter().map(|(function, count)| format!("{function:08x}:{count}")).collect();

        let field = |name| sent.split(';').find(|field: &&str| field.starts_with(name));
        let kept = KEPT_FIELDS.map(|name| field(name).filter(|field| field.len() <= MAX_FIELD_BYTES));
        let new_root = || format!("Root=1-{:08x}-{:024x}", wire::unix_s(), request_id.0.as_u128() >> 32);
        let root = kept[0].map_or_else(new_root, str::to_owned);
        let others: String = kept[1..].iter().flatten().map(|field| format!(";{field}")).collect();
        format!("{root}{others};Lineage={}", lineage.join(","))
    }
}

/// Whether the run that a [`Hop`] made this header for is one too many. Its count is the last.
pub fn is_in_loop(trace: &str) -> bool {
    let count = trace.rsplit(':').next().and_then(|count| count.parse::<u32>().ok());
    has_lineage(trace) && count > Some(MAX_RUNS_IN_CHAIN)
}

/// A trace header from outside the cluster, without any count of runs. A stranger could otherwise make a function's own
/// invokes look like a loop.
pub fn without_lineage(trace: &str) -> String {
    let kept = trace.split(';').filter(|field| !field.to_ascii_lowercase().contains("lineage="));
    kept.collect::<Vec<_>>().join(";")
}

pub fn has_lineage(trace: &str) -> bool {
    trace.split(';').any(|field| field.starts_with("Lineage="))
}

fn hash(function: &str) -> u32 {
    crc32fast::hash(function.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many runs a chain has, up to two thousand, if it goes round these functions.
    fn runs_in_loop(functions: usize) -> usize {
        let name = |run: usize| format!("f{}", run % functions);
        let mut trace = String::new();
        let is_refused = |run: &usize| {
            let (caller, callee) = (&name(run - 1), &name(*run));
            let hop = Hop { caller, callee, request_id: RequestId::random() };
            assert!(trace.len() <= 512.max(13 * functions));
            trace = hop.trace(&trace);
            is_in_loop(&trace)
        };
        (1..2000).find(is_refused).unwrap_or(2000)
    }

    #[test]
    fn no_function_of_a_loop_runs_more_than_sixteen_times() {
        assert_eq!([1, 2, 24, 100].map(runs_in_loop), [16, 32, 384, 1600]);
    }

    #[test]
    fn a_loop_through_more_functions_than_the_header_holds_is_stopped_too() {
        let counts: Vec<_> = (0..MAX_FUNCTIONS).map(|function| format!("{function:08x}:15")).collect();
        let mut trace = format!("Lineage={}", counts.join(","));
        let is_refused = |run: &usize| {
            let callee = &format!("f{run}");
            let hop = Hop { caller: "", callee, request_id: RequestId::random() };
            assert!(trace.len() <= 12 << 10);
            trace = hop.trace(&trace);
            is_in_loop(&trace)
        };
        assert_eq!((0..2 * MAX_FUNCTIONS).find(is_refused), Some(MAX_FUNCTIONS));
    }
}
