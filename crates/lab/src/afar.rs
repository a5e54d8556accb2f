//! What the lab can see of faults that come from outside, in a cluster on other machines.

use anyhow::{Result, ensure};
use futures::future::join_all;
use model::Role;

use crate::api::Probe;
use crate::clock::{self, SECOND_US, micros, now_us};
use crate::cluster::Node;
use crate::record::Fault;
use crate::session::Lab;

const RETURN_TIMEOUT_S: f64 = 60.0;

impl Lab {
    /// Records the outages of the nodes that `--harm` names, until the invokes that are due by `end_us` have timed out.
    /// Any other node's outage is the platform's own doing, and excuses nothing.
    pub async fn watch_from_afar(&self, end_us: u64, timeout_s: u32) -> Result<()> {
        self.progress.say("The faults must come from outside, to the nodes that --harm names.");
        let end_us = end_us + u64::from(timeout_s + 3) * SECOND_US;
        let frontends = self.cluster.names(&[Role::Frontend])?;
        let watch_one = async |node: Node| {
            let endpoint = frontends.iter().position(|name| *name == node.name).map(|index| index as u16);
            let mut watch = Watch { endpoint, ready_us: now_us(), worst: Probe::Ready };
            while now_us() < end_us || watch.is_cut_off() && now_us() < end_us + micros(RETURN_TIMEOUT_S) {
                let probe = self.cluster.api.probe(&node.ready).await;
                self.record().faults.extend(watch.note(probe, now_us()));
                clock::sleep(0.02).await;
            }
            self.record().faults.extend(watch.end());
        };
        join_all(named_nodes(self.cluster.nodes()?, &self.options.harm)?.into_iter().map(watch_one)).await;
        let outages = self.record().faults.iter().filter(|fault| fault.endpoint.is_some()).count();
        self.report("frontend_outages", outages as f64);
        Ok(())
    }
}

/// Each name is a node's, a machine's or a zone's.
pub(crate) fn named_nodes(mut nodes: Vec<Node>, names: &[String]) -> Result<Vec<Node>> {
    let has =
        |node: &Node, name| [Some(&node.name), Some(&node.machine), node.zone.as_ref()].contains(&Some(name));
    for name in names {
        ensure!(nodes.iter().any(|node| has(node, name)), "the cluster has no node, machine or zone {name}");
    }
    nodes.retain(|node| names.iter().any(|name| has(node, name)));
    Ok(nodes)
}

/// Turns one node's probes into faults.
struct Watch {
    endpoint: Option<u16>,
    ready_us: u64,
    /// Since it was last ready.
    worst: Probe,
}

impl Watch {
    /// Returns the outage that this probe ends.
    fn note(&mut self, probe: Probe, now_us: u64) -> Option<Fault> {
        self.worst = self.worst.max(probe);
        if probe != Probe::Ready {
            return None;
        }
        let outage = (self.worst != Probe::Ready).then(|| Fault {
            // TCP may back off for as long again as the outage lasted.
            during_us: self.ready_us..2 * now_us - self.ready_us,
            endpoint: self.endpoint.filter(|_| self.is_cut_off()),
        });
        (self.ready_us, self.worst) = (now_us, Probe::Ready);
        outage
    }

    /// A front-end that answers its probes owes its clients answers too, even if it is not ready.
    fn is_cut_off(&self) -> bool {
        self.endpoint.is_some() && self.worst == Probe::Silent
    }

    /// A front-end that never returns is excused no answer.
    fn end(self) -> Option<Fault> {
        (self.worst != Probe::Ready).then_some(Fault { during_us: self.ready_us..u64::MAX, endpoint: None })
    }
}

#[test]
fn only_an_outage_is_a_fault_and_only_silence_excuses_answers() {
    use Probe::*;
    let mut watch = Watch { endpoint: Some(1), ready_us: 0, worst: Ready };
    let probes = [Ready, Ready, NotReady, Ready, Ready, Silent, NotReady, Ready, Silent];

    let mut faults: Vec<_> = (0..).zip(probes).filter_map(|(at, probe)| watch.note(probe, at)).collect();
    faults.extend(watch.end());

    let faults: Vec<_> = faults.into_iter().map(|fault| (fault.during_us, fault.endpoint)).collect();
    assert_eq!(faults, [(1..5, None), (4..10, Some(1)), (7..u64::MAX, None)]);
}
