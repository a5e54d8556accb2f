//! When schedules are due, and the events that their ticks become. It reads no clock and does no I/O.

mod calendar;
mod cron;
mod cycle;
pub mod scaling;
mod tick;
mod timetable;
mod tuning;

pub use calendar::{Calendar, TimingError, time_zone};
pub use cycle::Cycle;
pub use tick::{Offer, Tick, rule_arn, sample_input, schedule_arn};
pub use timetable::Timetable;
pub use tuning::{DEFAULT_MAX_AGE_S, DEFAULT_RETRIES, FORECAST_STEPS};
