//! The times that EventBridge's `at`, `rate` and `cron` expressions stand for.

use std::num::NonZeroU32;

use jiff::civil::DateTime;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use model::Timer;

use crate::Cycle;
use crate::cron::Cron;
use crate::tuning::MAX_EXPRESSION_BYTES;

/// All the ticks of one timer, in Unix milliseconds.
pub struct Calendar {
    pattern: Pattern,
    first: u64,
    last: u64,
    /// Its place in the flexible window. It is added to every tick.
    delay: u64,
}

enum Pattern {
    At(u64),
    Rate { origin: u64, period: u64 },
    Cron(Box<Cron>),
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum TimingError {
    #[error("a schedule is written like rate(5 minutes), cron(30 2 * * ? *) or at(2030-06-01T09:00:00)")]
    UnknownForm,
    #[error("a rate is a whole number over 0 and then minutes, hours or days, such as rate(5 minutes)")]
    Rate,
    #[error("at() takes a date and time that exist, such as at(2030-06-01T09:00:00), with no offset")]
    At,
    #[error(
        "cron() takes six fields, and this has {0}: minute, hour, day of month, month, day of week, year"
    )]
    FieldCount(usize),
    #[error("in cron(), either the day of month or the day of week must be ?, and not both")]
    Days,
    #[error("in cron(): {0}")]
    Cron(String),
    #[error("{0:?} is not a time zone; use a name such as Europe/Berlin")]
    Zone(String),
}

impl Calendar {
    pub fn new(timer: &Timer) -> Result<Self, TimingError> {
        let timing = &timer.timing;
        let zone = time_zone(timing.time_zone.as_deref())?;
        let text = Some(timing.expression.trim()).filter(|text| text.len() <= MAX_EXPRESSION_BYTES);
        let pattern = match text.and_then(|text| text.strip_suffix(')')?.split_once('(')) {
            Some(("at", time)) => Pattern::At(parse_at(time, &zone).ok_or(TimingError::At)?),
            Some(("rate", rate)) => Pattern::Rate {
                origin: timing.start_unix_ms.unwrap_or(timer.since_unix_ms),
                period: parse_rate(rate).ok_or(TimingError::Rate)?,
            },
            Some(("cron", fields)) => Pattern::Cron(Cron::parse(fields, zone)?.into()),
            _ => return Err(TimingError::UnknownForm),
        };
        // As in EventBridge, a one-time schedule has no start or end.
        let bound = |time: Option<u64>| time.filter(|_| !matches!(pattern, Pattern::At(_)));
        Ok(Self {
            first: timer.since_unix_ms.max(bound(timing.start_unix_ms).unwrap_or(0)).max(1),
            last: if timing.is_disabled { 0 } else { bound(timing.end_unix_ms).unwrap_or(u64::MAX) },
            delay: timer.id.checked_rem(u64::from(timing.window_minutes.unwrap_or(0)) * 60).unwrap_or(0)
                * 1000,
            pattern,
        })
    }

    pub fn is_one_time(&self) -> bool {
        matches!(self.pattern, Pattern::At(_))
    }

    /// From one of its ticks on. `None` if it ends, goes by months, or loses a tick to daylight saving.
    pub fn cycle(&self, from_unix_ms: u64) -> Option<Cycle> {
        match &self.pattern {
            _ if self.last != u64::MAX => None,
            Pattern::At(_) => None,
            Pattern::Rate { period, .. } => Some(Cycle { from_unix_ms, period_ms: *period, zone: None }),
            Pattern::Cron(cron) => cron.cycle(from_unix_ms),
        }
    }

    /// The time that the expression names, for a tick that is due at `due`.
    pub fn scheduled_time(&self, due: u64) -> u64 {
        due - self.delay
    }

    pub fn next_after(&self, time: u64) -> Option<u64> {
        let after = time.saturating_sub(self.delay).max(self.first - 1);
        let next = match &self.pattern {
            _ if after >= self.last => return None,
            Pattern::At(at) => *at,
            Pattern::Rate { origin, period } => {
                origin + after.checked_sub(*origin).map_or(0, |passed| (passed / period + 1) * period)
            }
            Pattern::Cron(cron) => cron.next_after(after)?,
        };
        (after < next && next <= self.last).then(|| next + self.delay)
    }

    pub fn last_until(&self, time: u64) -> Option<u64> {
        self.last_between(0, time)
    }

    /// By bisection, as there may be very many.
    pub fn last_between(&self, after: u64, time: u64) -> Option<u64> {
        let next_until = |after| self.next_after(after).filter(|next| *next <= time);
        let first = next_until(after)?;
        let Some(second) = next_until(first) else { return Some(first) };
        let (mut latest, mut none_after) = (second, time);
        while latest < none_after {
            let middle = latest.midpoint(none_after);
            match next_until(middle) {
                Some(later) => latest = later,
                None => none_after = middle,
            }
        }
        Some(latest)
    }
}

/// UTC if there is no name.
pub fn time_zone(name: Option<&str>) -> Result<TimeZone, TimingError> {
    let Some(name) = name else { return Ok(TimeZone::UTC) };
    let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown());
    zone.ok_or_else(|| TimingError::Zone(name.into()))
}

/// A time that daylight saving skips is moved on by the length of the gap, since it has no next time.
fn parse_at(text: &str, zone: &TimeZone) -> Option<u64> {
    let time = DateTime::strptime("%Y-%m-%dT%H:%M:%S", text).ok()?;
    zone.to_timestamp(time).ok()?.as_millisecond().try_into().ok()
}

fn parse_rate(text: &str) -> Option<u64> {
    let (count, unit) = text.trim().split_once(' ')?;
    let unit_minutes = match unit.trim() {
        "minute" | "minutes" => 1,
        "hour" | "hours" => 60,
        "day" | "days" => 24 * 60,
        _ => return None,
    };
    Some(u64::from(count.parse::<NonZeroU32>().ok()?.get()) * unit_minutes * 60_000)
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;
    use model::Timing;

    use super::*;

    fn ms(time: &str) -> u64 {
        format!("{time}Z").parse::<Timestamp>().unwrap().as_millisecond() as u64
    }

    fn timer(expression: &str, zone: &str, since: &str) -> Timer {
        let timing =
            Timing { expression: expression.into(), time_zone: Some(zone.into()), ..Timing::default() };
        Timer { timing, since_unix_ms: ms(since), ..Timer::default() }
    }

    /// The first three, in UTC. It also checks that each is found from behind.
    fn ticks(timer: &Timer) -> String {
        let calendar = Calendar::new(timer).unwrap();
        let ticks: Vec<_> = std::iter::successors(calendar.next_after(0), |last| calendar.next_after(*last))
            .take(3)
            .collect();
        for (index, &tick) in ticks.iter().enumerate() {
            assert_eq!(calendar.last_until(tick), Some(tick));
            assert_eq!(calendar.last_until(tick - 1), ticks[..index].last().copied());
        }
        let text = |tick: &u64| {
            Timestamp::from_millisecond(*tick as i64).unwrap().strftime("%m-%d %H:%M").to_string()
        };
        ticks.iter().map(text).collect::<Vec<_>>().join(", ")
    }

    #[test]
    fn expressions_mean_what_they_do_in_eventbridge() {
        // A Friday.
        for (expression, expected) in [
            ("rate(5 minutes)", "01-01 00:00, 01-01 00:05, 01-01 00:10"),
            ("rate(1 day)", "01-01 00:00, 01-02 00:00, 01-03 00:00"),
            ("at(2027-03-04T05:06:00)", "03-04 05:06"),
            ("at(2026-03-04T05:06:00)", ""),
            ("cron(0/25 8-9 * * ? *)", "01-01 08:00, 01-01 08:25, 01-01 08:50"),
            ("cron(0 18 ? * MON-FRI *)", "01-01 18:00, 01-04 18:00, 01-05 18:00"),
            ("cron(0 18 ? * 2-6 *)", "01-01 18:00, 01-04 18:00, 01-05 18:00"),
            ("cron(0 0 ? * 1 *)", "01-03 00:00, 01-10 00:00, 01-17 00:00"),
            ("cron(0 0 ? * L *)", "01-02 00:00, 01-09 00:00, 01-16 00:00"),
            ("cron(0 0 L * ? *)", "01-31 00:00, 02-28 00:00, 03-31 00:00"),
            ("cron(15 10 ? * 6L 2027)", "01-29 10:15, 02-26 10:15, 03-26 10:15"),
            ("cron(0 0 ? * 3#2 *)", "01-12 00:00, 02-09 00:00, 03-09 00:00"),
            ("cron(0 0 3W * ? *)", "01-04 00:00, 02-03 00:00, 03-03 00:00"),
            ("cron(0 22-1 * * ? *)", "01-01 00:00, 01-01 01:00, 01-01 22:00"),
            ("cron(0 0 ? * SAT-MON *)", "01-02 00:00, 01-03 00:00, 01-04 00:00"),
            ("cron(0 0 L-2 * ? *)", "01-29 00:00, 02-26 00:00, 03-29 00:00"),
            ("cron(0 0 L-30 * ? *)", "01-01 00:00, 03-01 00:00, 05-01 00:00"),
            ("cron(0 0 ? 1 1#1 */3)", "01-03 00:00, 01-06 00:00, 01-02 00:00"),
            ("cron(0 0 ? 1 1#1 2028,2030-4999/3)", "01-02 00:00, 01-06 00:00, 01-02 00:00"),
            ("cron(0 0 29 2 ? 2001-4999/2,2002-4999/4,4996)", ""),
            ("cron(0 0 30 FEB ? *)", ""),
            ("cron(0 0 1 1 ? 2026)", ""),
        ] {
            assert_eq!(ticks(&timer(expression, "UTC", "2027-01-01T00:00")), expected, "{expression}");
        }
    }

    #[test]
    fn a_skipped_time_has_no_tick_and_a_repeated_time_has_one() {
        let in_new_york = |expression, since| ticks(&timer(expression, "America/New_York", since));

        let spring = in_new_york("cron(30 2 * * ? *)", "2027-03-13T00:00");
        assert_eq!(spring, "03-13 07:30, 03-15 06:30, 03-16 06:30");
        let autumn = in_new_york("cron(30 1 * * ? *)", "2027-11-06T00:00");
        assert_eq!(autumn, "11-06 05:30, 11-07 05:30, 11-08 06:30");
        let within_the_repeat = in_new_york("cron(30 * * * ? *)", "2027-11-07T06:10");
        assert_eq!(within_the_repeat, "11-07 07:30, 11-07 08:30, 11-07 09:30");
        assert_eq!(in_new_york("at(2027-03-14T02:30:00)", "2027-01-01T00:00"), "03-14 07:30");
    }

    #[test]
    fn a_start_an_end_and_a_window_move_the_ticks() {
        let mut timer = timer("rate(1 hour)", "UTC", "2027-01-01T00:00");
        timer.timing.start_unix_ms = Some(ms("2026-12-31T10:20"));
        timer.timing.end_unix_ms = Some(ms("2027-01-01T01:20"));
        assert_eq!(ticks(&timer), "01-01 00:20, 01-01 01:20");

        (timer.id, timer.timing.window_minutes) = (900 + 180, Some(15));
        assert_eq!(ticks(&timer), "01-01 00:23, 01-01 01:23");

        timer.timing.is_disabled = true;
        assert_eq!(ticks(&timer), "");
    }

    #[test]
    fn a_bad_expression_is_told_why() {
        let error = |expression, zone| Calendar::new(&timer(expression, zone, "2027-01-01T00:00")).err();

        assert_eq!(error("0 2 * * *", "UTC"), Some(TimingError::UnknownForm));
        assert_eq!(error("cron(0 2 * * *)", "UTC"), Some(TimingError::FieldCount(5)));
        assert_eq!(error("cron(0 2 * * * *)", "UTC"), Some(TimingError::Days));
        assert!(matches!(error("cron(61 2 * * ? *)", "UTC"), Some(TimingError::Cron(_))));
        assert!(matches!(error("cron(0/0 2 * * ? *)", "UTC"), Some(TimingError::Cron(_))));
        assert!(matches!(error("cron(0 2 ? * 0 *)", "UTC"), Some(TimingError::Cron(_))));
        assert_eq!(error("rate(0 minutes)", "UTC"), Some(TimingError::Rate));
        assert_eq!(error("rate(30 seconds)", "UTC"), Some(TimingError::Rate));
        assert_eq!(error("at(2027-02-30T00:00:00)", "UTC"), Some(TimingError::At));
        assert_eq!(error("rate(1 day)", "Mars/Olympus"), Some(TimingError::Zone("Mars/Olympus".into())));
    }

    /// A panic would end a control node.
    #[test]
    fn no_mix_of_fields_panics() {
        let parts = [
            "*", "?", "0", "1", "7", "31", "59", "2199", "65536", "L", "W", "#", "-", "/", ",", "é", "+",
            "MON",
        ];
        let mut seed = 1_usize;
        let mut part = || {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            parts[(seed >> 33) % parts.len()]
        };
        for round in 0..6000 {
            let mut fields = ["0", "0", "?", "*", "*", "*"].map(String::from);
            fields[round % 6] = (0..=round / 6 % 4).map(|_| part()).collect();
            if round % 6 == 2 {
                fields[4] = "?".into();
            }
            let timer = timer(&format!("cron({})", fields.join(" ")), "Europe/Berlin", "2027-01-01T00:00");
            let next = Calendar::new(&timer).ok().and_then(|calendar| calendar.next_after(0));
            assert!(next.is_none_or(|next| next >= timer.since_unix_ms));
        }
    }
}
