//! What a cold lease costs the owner and the worker when every seat is taken.

use std::time::Duration;

use model::TenantId;

use crate::rig::Rig;

#[test]
#[ignore = "a measurement: cargo test --release -p lease --test partition cost -- --ignored --nocapture"]
fn of_a_cold_lease_in_a_full_partition() {
    for idle_s in [0, 15, 70] {
        let mut rig = Rig::with_hosts(30, 400, Duration::from_secs(600));
        let sizes = (1..=400).map(|rank| (TenantId(rank), 1 + 2400 / rank as usize));
        let mut functions: Vec<_> =
            sizes.flat_map(|(id, size)| rig.add_tenant(id, 1000).add_functions(id, size)).collect();
        functions.sort_by_key(|id| id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let (resident, cold) = functions.split_at(12_000);
        resident.iter().for_each(|&function| rig.invoke(function));
        rig.wait(Duration::from_secs(idle_s));

        rig.time_spent = Default::default();
        cold[..2000].iter().for_each(|&function| rig.invoke(function));

        let [owner, worker] = rig.time_spent.map(|time| time / 2000);
        println!("idle for {idle_s} s: {owner:?} at the owner, and {worker:?} at the worker");
    }
}
