//! A machine so slow that starts queue for longer than invokes can wait.

use futures::future::OptionFuture;

use super::*;

#[tokio::test]
async fn an_invoke_takes_an_idle_sandbox_from_another_seat_rather_than_wait() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        let _stuck = rig.worker.backend.init_ends.acquire().await;

        assert_eq!(rig.invoke(1, 1).await, first);
        // The stuck start is now in the first seat, which the owner takes for a warm one.
        assert_eq!(rig.invoke(0, 1).await, first);
        assert_eq!(rig.worker.backend.starts.get(), 2);
    })
    .await;
}

#[tokio::test]
async fn but_never_one_of_another_version() {
    with_admitted_worker(async |rig| {
        rig.invoke(0, 1).await;
        let _stuck = rig.worker.backend.turn_comes.acquire().await;

        let reply = rig.worker.begin(rig.lease(1, 2, Duration::ZERO, BRIEF)).await;

        assert!(matches!(reply, Reply::Refused(..)), "{reply:?}");
    })
    .await;
}

#[tokio::test]
async fn a_queued_start_is_dropped_when_its_invoke_is_served_by_another_sandbox() {
    with_admitted_worker(async |rig| {
        rig.invoke(0, 1).await;
        let _stuck = rig.worker.backend.turn_comes.acquire().await;

        tokio::join!(rig.worker.begin(rig.lease(0, 1, BRIEF, AMPLE)), rig.invoke(1, 1));

        assert_eq!((rig.holds(0), rig.holds(1)), (None, Some(VersionId(1))));
    })
    .await;
}

#[tokio::test]
async fn a_guess_that_is_still_queued_is_given_up() {
    with_admitted_worker(async |rig| {
        let _stuck = rig.worker.backend.turn_comes.acquire().await;

        rig.order(Order::Prepare { seat: 0, serial: Serial(1), version: Arc::default() });

        let is_empty = News::Free { seat: 0, serial: Serial(1), holds: None };
        until(|| rig.heard.borrow().iter().any(|message| message.news == is_empty)).await;
    })
    .await;
}

// In these two the worker's waits pass in no time, as nothing else is going on.

#[tokio::test(start_paused = true)]
async fn a_queued_invoke_is_sent_elsewhere_while_it_still_has_time() {
    with_admitted_worker(async |rig| {
        let _stuck = rig.worker.backend.turn_comes.acquire().await;

        let reply = timeout(AMPLE / 4, rig.worker.begin(rig.lease(0, 1, Duration::ZERO, AMPLE / 2))).await;

        assert_eq!(reply, Ok(Reply::Refused(0, Refusal::NoRoom)));
        assert_eq!(rig.holds(0), None);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_start_that_has_had_its_turn_outlasts_its_invoke() {
    with_admitted_worker(async |rig| {
        let _slow = rig.worker.backend.building_ends.acquire().await;

        let reply = rig.worker.begin(rig.lease(0, 1, Duration::ZERO, AMPLE / 2)).await;

        assert_eq!(reply, Reply::Refused(0, Refusal::NoRoom));
        assert_eq!(rig.holds(0), Some(VersionId(1)));
    })
    .await;
}

#[tokio::test]
async fn a_start_that_never_has_its_turn_spares_the_sandbox_in_its_way() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        let _stuck = rig.worker.backend.turn_comes.acquire().await;

        let reply = rig.worker.begin(rig.lease(0, 2, Duration::ZERO, BRIEF)).await;

        assert!(matches!(reply, Reply::Refused(..)), "{reply:?}");
        assert_eq!(rig.holds(0), Some(VersionId(1)));
        assert_eq!(rig.invoke(0, 1).await, first);
    })
    .await;
}

#[tokio::test]
async fn a_spared_sandbox_goes_to_the_seat_whose_sandbox_served_the_invoke() {
    // That seat is idle, or its run ends while the invoke waits.
    for is_running in [false, true] {
        with_admitted_worker(async |rig| {
            let (spared, wanted) = (rig.invoke(0, 1).await, rig.invoke(1, 2).await);
            let _stuck = rig.worker.backend.turn_comes.acquire().await;

            let run = is_running.then(|| spawn_local(rig.worker.begin(rig.lease(1, 2, BRIEF, AMPLE))));
            assert_eq!(rig.invoke(0, 2).await, wanted);
            OptionFuture::from(run).await;

            assert_eq!((rig.holds(0), rig.holds(1)), (Some(VersionId(2)), Some(VersionId(1))));
            assert_eq!((rig.invoke(1, 1).await, rig.invoke(0, 2).await), (spared, wanted));
        })
        .await;
    }
}
