//! EventBridge's `cron` expressions. `croner` reads their fields. The search is ours, since a tenant chooses its cost.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;

use croner::Weekday;
use croner::parser::{CronParser, Seconds, Year};
use jiff::civil::Date;
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{SignedDuration, Timestamp};

use crate::{Cycle, TimingError};

/// EventBridge's. An expression may name others, and is not due in them.
const YEARS: RangeInclusive<i16> = 1970..=2199;
const MONTHS: [&str; 12] =
    ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"];
const WEEKDAYS: [&str; 7] = ["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"];

pub struct Cron {
    /// For the months and days.
    fields: croner::Cron,
    /// In `L-2`, which `croner` lacks.
    days_before_last: Option<i8>,
    years: Vec<i16>,
    hours: Vec<i8>,
    minutes: Vec<i8>,
    zone: TimeZone,
    /// Whether every week from its first on has the same times.
    is_weekly: bool,
}

impl Cron {
    pub fn parse(text: &str, zone: TimeZone) -> Result<Self, TimingError> {
        let fields: Vec<_> = text.split_whitespace().collect();
        let [minute, hour, day, month, weekday, year] = fields[..] else {
            return Err(TimingError::FieldCount(fields.len()));
        };
        if (day == "?") == (weekday == "?") {
            return Err(TimingError::Days);
        }
        // Alone, EventBridge's L is the last day of the week.
        let weekday = if weekday == "L" { "SAT" } else { weekday };
        let days_before_last =
            day.strip_prefix("L-").and_then(|it| it.parse().ok()).filter(|it| (0..=30).contains(it));
        let day = if days_before_last.is_some() { "*" } else { day };
        let (minute, hour, day) =
            (unwrap(minute, 0..=59, &[]), unwrap(hour, 0..=23, &[]), unwrap(day, 1..=31, &[]));
        let (month, weekday) = (unwrap(month, 1..=12, &MONTHS), unwrap(weekday, 1..=7, &WEEKDAYS));
        let parser = CronParser::builder().seconds(Seconds::Required).year(Year::Required);
        let parser = parser.alternative_weekdays(true).sloppy_ranges(true).build();
        let in_year = |year: &str| parser.parse(&format!("0 {minute} {hour} {day} {month} {weekday} {year}"));
        let fields =
            in_year(&YEARS.start().to_string()).map_err(|error| TimingError::Cron(error.to_string()))?;
        let years =
            parse_years(year).ok_or_else(|| TimingError::Cron(format!("{year} is not a list of years")))?;
        Ok(Self {
            is_weekly: days_before_last.is_none()
                && matches!((&*day, &*month), ("*" | "?", "*"))
                && !weekday.contains(['#', 'L', 'l'])
                && years.first().is_some_and(|first| (*first..=*YEARS.end()).eq(years.iter().copied())),
            years,
            hours: (0..24).filter(|it| fields.pattern.hour_match(*it as u32).is_ok_and(|it| it)).collect(),
            minutes: (0..60)
                .filter(|it| fields.pattern.minute_match(*it as u32).is_ok_and(|it| it))
                .collect(),
            fields,
            days_before_last,
            zone,
        })
    }

    /// As in EventBridge, a time of day that daylight saving skips has no tick, and one that it repeats has only the first.
    pub fn next_after(&self, unix_ms: u64) -> Option<u64> {
        let after = Timestamp::from_second((unix_ms / 1000).try_into().ok()?).ok()?;
        let wall = self.zone.to_datetime(after);
        let times_of = |date: Date| {
            self.hours
                .iter()
                .flat_map(move |hour| self.minutes.iter().map(move |minute| date.at(*hour, *minute, 0, 0)))
        };
        self.dates_from(wall.date()).flat_map(times_of).filter(|time| *time > wall).find_map(|time| {
            let ambiguous = self.zone.to_ambiguous_timestamp(time);
            let exists = !matches!(ambiguous.offset(), AmbiguousOffset::Gap { .. });
            exists
                .then(|| ambiguous.earlier().ok())?
                .filter(|time| *time > after)?
                .as_millisecond()
                .try_into()
                .ok()
        })
    }

    /// See [`Calendar::cycle`](crate::Calendar::cycle).
    pub fn cycle(&self, from_unix_ms: u64) -> Option<Cycle> {
        const HOUR_MS: u64 = 3_600_000;
        let from = Timestamp::from_millisecond(from_unix_ms as i64).ok().filter(|_| self.is_weekly)?;
        let changes = Vec::from_iter(self.zone.following(from).take(2).map(|it| it.timestamp()));
        let skips_a_tick = |change: &Timestamp| {
            let [before, after] =
                [*change - SignedDuration::from_secs(1), *change].map(|it| self.zone.to_offset(it));
            before < after
                && self.hours.len() < 24
                && self.hours.contains(&before.to_datetime(*change).hour())
        };
        let week = Vec::from_iter(self.dates_from(self.zone.to_datetime(from).date()).take(8));
        let hours = match (*week.last()? - week[0]).get_days() {
            7 if self.hours.len() == 24 => 1,
            7 => 24,
            _ => 7 * 24,
        };
        let zone = (!changes.is_empty()).then(|| self.zone.clone());
        (!changes.iter().any(skips_a_tick)).then_some(Cycle {
            from_unix_ms,
            period_ms: hours * HOUR_MS,
            zone,
        })
    }

    fn dates_from(&self, from: Date) -> impl Iterator<Item = Date> {
        let pattern = &self.fields.pattern;
        let months = || (1..=12).filter(|it| pattern.month_match(*it as u32).is_ok_and(|it| it));
        let days = move |(year, month)| {
            let first = if (year, month) == (from.year(), from.month()) { from.day() } else { 1 };
            (first..=31).map_while(move |day| Date::new(year, month, day).ok())
        };
        let is_named = |date: &Date| {
            let weekday = Weekday::from_days_from_sunday(date.weekday().to_sunday_zero_offset() as u32);
            self.days_before_last.is_none_or(|days| date.day() + days == date.days_in_month())
                && pattern
                    .day_match(date.year().into(), date.month() as u32, date.day() as u32, weekday)
                    .is_ok_and(|it| it)
        };
        let years = self.years.iter().filter(move |year| **year >= from.year());
        let months = years.flat_map(move |year| months().map(move |month| (*year, month)));
        months.filter(move |it| *it >= (from.year(), from.month())).flat_map(days).filter(is_named)
    }
}

fn parse_years(field: &str) -> Option<Vec<i16>> {
    let parse = |part: &str| {
        let number = |text: &str| text.parse::<i16>().ok().filter(|it| *it > 0);
        let (range, step) = part.split_once('/').map_or((part, None), |(range, step)| (range, Some(step)));
        let (first, last) = match (range.split_once('-'), range, step) {
            (Some((first, last)), ..) => (number(first)?, number(last)?),
            (_, "*" | "?", _) | (_, "", Some(_)) => YEARS.into_inner(),
            (_, first, Some(_)) => (number(first)?, i16::MAX),
            (_, only, None) => (number(only)?, number(only)?),
        };
        (first <= last).then_some((first..=last, step.map_or(Some(1), number)?))
    };
    let parts = field.split(',').map(parse).collect::<Option<Vec<_>>>()?;
    Some(
        YEARS
            .filter(|year| {
                parts.iter().any(|(range, step)| range.contains(year) && (year - range.start()) % step == 0)
            })
            .collect(),
    )
}

/// EventBridge's ranges may wrap around, as `22-2` and `FRI-MON` do. `croner` takes those as lists.
fn unwrap(field: &str, all: RangeInclusive<usize>, names: &[&str]) -> String {
    let number = |text: &str| {
        let named = || Some(names.iter().position(|name| name.eq_ignore_ascii_case(text))? + 1);
        text.parse().ok().or_else(named).filter(|number| all.contains(number))
    };
    let list = |part: &str| {
        let (range, step) = part.split_once('/').unwrap_or((part, "1"));
        let ((first, last), step) = (range.split_once('-')?, step.parse::<NonZeroUsize>().ok()?);
        let (first, last) = (number(first)?, number(last)?);
        let values = (first..=*all.end()).chain(*all.start()..=last).step_by(step.get());
        (first > last).then(|| values.map(|it| it.to_string()).collect::<Vec<_>>().join(","))
    };
    field.split(',').map(|part| list(part).unwrap_or_else(|| part.to_owned())).collect::<Vec<_>>().join(",")
}
