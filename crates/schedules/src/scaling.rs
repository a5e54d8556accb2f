//! What a booking's scheduled actions do to provisioned concurrency.

use model::{Booking, ScheduledAction, Timing};

use crate::tuning::{FORECAST_STEPS, MAX_ACTIONS_IN_CYCLE};
use crate::{Calendar, Cycle};

/// Takes one action, and returns what `provisioned` becomes.
pub fn take_action(booking: &mut Booking, action: &ScheduledAction, provisioned: u32) -> u32 {
    // A bound that is not given makes way for the one that is.
    booking.min = action.min.unwrap_or(booking.min.min(action.max.unwrap_or(u32::MAX)));
    booking.max = action.max.unwrap_or(booking.max).max(booking.min);
    match booking.is_declared {
        false => provisioned.clamp(booking.min, booking.max),
        true if booking.min == 0 => booking.standing.take().unwrap_or(provisioned),
        true => booking.min.max(*booking.standing.get_or_insert(provisioned)),
    }
}

/// Takes the actions that have come due, and returns what `provisioned` becomes. One that was due several times is taken once.
pub fn catch_up(booking: &mut Booking, mut provisioned: u32, now: u64) -> u32 {
    let since = booking.through_unix_ms;
    let due = |(calendar, action): (Calendar, _)| Some((calendar.last_between(since, now)?, action));
    let mut due: Vec<_> = calendars(booking).into_iter().filter_map(due).collect();
    due.sort_by_key(|(time, action): &(_, ScheduledAction)| (*time, action.min));
    for (time, action) in due {
        provisioned = take_action(booking, &action, provisioned);
        booking.last_run_unix_ms = Some(time);
    }
    booking.through_unix_ms = since.max(now);
    provisioned
}

/// See [`Booking::forecast`].
pub fn forecast(booking: &Booking, mut provisioned: u32) -> Vec<(u64, u32)> {
    let (calendars, mut future) = (calendars(booking), booking.clone());
    let mut next: Vec<_> = calendars.iter().map(|(it, _)| it.next_after(booking.through_unix_ms)).collect();
    let mut is_taken = vec![false; next.len()];
    let step = |count: usize| {
        // One step too many shows that it is cut off. A frequent action must not hide a later one.
        let due = next
            .iter()
            .enumerate()
            .filter(|(index, _)| count <= FORECAST_STEPS || !is_taken[*index])
            .filter_map(|(index, time)| Some(((*time)?, calendars[index].1.min, index)));
        let (time, _, index) = due.min()?;
        let (calendar, action) = &calendars[index];
        (next[index], is_taken[index]) = (calendar.next_after(time), true);
        provisioned = take_action(&mut future, action, provisioned);
        Some((time, provisioned))
    };
    (0..).map_while(step).collect()
}

/// The time from which a forecast lacks steps, if it is cut off.
pub fn horizon(forecast: &[(u64, u32)]) -> Option<u64> {
    forecast.get(FORECAST_STEPS).map(|(time, _)| *time)
}

/// A booking's forecast, in which its highest recurring level may come again at any time from its [`horizon`] on.
pub fn then_at_peak(booking: &Booking) -> Vec<(u64, u32)> {
    let Some(horizon) = horizon(&booking.forecast) else { return booking.forecast.clone() };
    let (known, later) = booking.forecast.split_at(FORECAST_STEPS);
    let recurs = |it: &&ScheduledAction| {
        let Timing { expression, end_unix_ms, .. } = &it.timer.timing;
        !expression.trim_start().starts_with("at(") && end_unix_ms.is_none_or(|end| end >= horizon)
    };
    let recurring = booking.actions.values().filter(recurs).filter_map(|it| it.min);
    let peak =
        known[FORECAST_STEPS / 2..].iter().map(|(_, level)| *level).chain(recurring).max().unwrap_or(0);
    known.iter().copied().chain(later.iter().map(|&(time, level)| (time, level.max(peak)))).collect()
}

/// That of all its actions, once those that come only once are over.
pub fn cycle(booking: &Booking) -> Option<Cycle> {
    let (mut all, mut last_single) = (None::<Cycle>, 0);
    for (calendar, _) in (booking.actions.len() <= MAX_ACTIONS_IN_CYCLE).then(|| calendars(booking))? {
        match calendar.next_after(booking.through_unix_ms) {
            Some(time) if calendar.is_one_time() => last_single = time.max(last_single),
            Some(time) => {
                let own = calendar.cycle(time)?;
                all = Some(own.with(all.as_ref().unwrap_or(&own))?);
            }
            None => {}
        }
    }
    all.map(|it| Cycle { from_unix_ms: it.from_unix_ms.max(last_single), ..it })
}

fn calendars(booking: &Booking) -> Vec<(Calendar, ScheduledAction)> {
    let actions = booking.actions.values().filter(|_| !booking.is_suspended);
    actions.filter_map(|action| Some((Calendar::new(&action.timer).ok()?, action.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use model::{Destination, Timer};

    use super::*;

    const HOUR: u64 = 3_600_000;

    /// Each action is daily, at an hour.
    fn booking(actions: &[(u32, Option<u32>, Option<u32>)]) -> Booking {
        let action = |&(hour, min, max): &(u32, _, _)| {
            let timing = Timing { expression: format!("cron(0 {hour} * * ? *)"), ..Timing::default() };
            (hour.to_string(), ScheduledAction { timer: Timer { timing, ..Timer::default() }, min, max })
        };
        Booking {
            function: Destination { function: "checkout".into(), qualifier: None },
            min: 0,
            max: 100,
            actions: actions.iter().map(action).collect(),
            is_suspended: false,
            is_declared: false,
            standing: None,
            through_unix_ms: 0,
            forecast: Vec::new(),
            last_run_unix_ms: None,
            last_error: None,
            tags: [].into(),
            created_unix_ms: 0,
        }
    }

    #[test]
    fn only_a_lower_maximum_scales_in() {
        let booking = booking(&[(9, Some(500), None), (12, Some(1), None), (18, None, Some(5))]);

        let steps = forecast(&booking, 2);

        assert_eq!(steps[..4], [(9 * HOUR, 500), (12 * HOUR, 500), (18 * HOUR, 5), (33 * HOUR, 500)]);
    }

    #[test]
    fn a_frequent_action_hides_no_later_one() {
        let mut booking = booking(&[(9, Some(1), None), (12, Some(500), None)]);
        booking.actions.get_mut("12").unwrap().timer.timing.expression = "at(1971-01-01T00:00:00)".into();

        assert_eq!(forecast(&booking, 0).last(), Some(&(365 * 24 * HOUR, 500)));
    }

    #[test]
    fn after_a_stop_the_latest_action_has_the_last_word() {
        let booking = booking(&[(9, Some(50), Some(50)), (18, Some(0), Some(0))]);

        assert_eq!([58, 68].map(|hour| catch_up(&mut booking.clone(), 0, hour * HOUR)), [50, 0]);
    }

    #[test]
    fn a_declared_booking_goes_back_to_what_was_provisioned_before_it() {
        let mut booking =
            Booking { is_declared: true, ..booking(&[(9, Some(50), None), (18, Some(0), None)]) };

        assert_eq!(catch_up(&mut booking, 3, 10 * HOUR), 50);
        assert_eq!(catch_up(&mut booking, 50, 11 * HOUR), 50);
        assert_eq!(catch_up(&mut booking, 50, 19 * HOUR), 3);
    }
}
