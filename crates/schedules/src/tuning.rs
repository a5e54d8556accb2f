//! This crate's constants.

/// After a stop, every tick that is younger than this is made up for. Of a schedule's older ones, only the latest is.
pub const CATCH_UP_MS: u64 = 3_600_000;
/// EventBridge's, as is the next.
pub const DEFAULT_MAX_AGE_S: u32 = 86_400;
pub const DEFAULT_RETRIES: u32 = 185;
/// How many of a booking's coming actions are checked for room, beside the first time of each.
pub const FORECAST_STEPS: usize = 200;
/// A booking with more is not searched for a cycle, since its neighbours' calls would pay for that.
pub const MAX_ACTIONS_IN_CYCLE: usize = 32;
/// A tenant whose tick has waited for longer gets a checkpoint of its own, so that a takeover repeats no others' ticks.
pub const MAX_CHECKPOINT_LAG_MS: u64 = 2000;
pub const MAX_EXPRESSION_BYTES: usize = 256;

const _: () = assert!(CATCH_UP_MS <= DEFAULT_MAX_AGE_S as u64 * 1000);
