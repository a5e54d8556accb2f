//! Two requests that verify under one signature mean the same. `fuzz/` checks this with guided inputs.

mod alterations;

#[test]
fn two_requests_that_verify_under_one_signature_mean_the_same() {
    let verified = (0..50_000).filter(|seed| {
        let mut choices = [0; 48];
        fastrand::Rng::with_seed(*seed).fill(&mut choices);
        alterations::check(&choices)
    });
    assert!(verified.count() > 2000, "too few altered requests verified for the test to prove anything");
}
