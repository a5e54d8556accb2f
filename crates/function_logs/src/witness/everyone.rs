//! Tells every function of workers whose own functions are not all known.

use std::collections::{BTreeSet, VecDeque};

use catalog::Mirror;

use super::announce::all_functions;
use super::{Life, Notices, RETURNED};
use crate::batch::Source;
use crate::messages::FunctionLog;
use crate::service::Node;

const LOST: &str = "a worker was lost while no control node heard it. If this function ran there, its last lines may be missing";
/// It may have been stopped in order after the control nodes, so this does not call it lost.
const SILENT: &str = "a worker is out of reach. If this function ran there, its last lines may be missing";
/// The notice of an older one stands, though its workers return.
const MAX_SILENCES: usize = 4;

/// Those that every function has been told of, the latest first.
#[derive(Default)]
pub struct Silences(VecDeque<Silence>);

struct Silence {
    lives: Vec<(Source, u64)>,
    id: [u64; 2],
    told: BTreeSet<FunctionLog>,
    /// Every function that can have had a lease by this time has been told.
    covered_ms: u64,
}

impl Silences {
    /// Workers that were lost together share one notice, as do those that fell silent together.
    pub async fn announce(&mut self, node: &Node, mirror: &Mirror, unlisted: Vec<(Source, Life)>) {
        let (lost, silent): (Vec<_>, Vec<_>) = unlisted.into_iter().partition(|(_, life)| life.is_replaced);
        for (text, lives) in [(LOST, lost), (SILENT, silent)] {
            let Some((source, first)) = lives.first() else { continue };
            let (covered_ms, mut functions) = (wire::unix_ms(), all_functions(mirror));
            functions.retain(|function| !lives.iter().all(|(_, life)| life.recovered.contains(function)));
            let id = [first.id, first.listed_ms.unwrap_or(0)];
            let notices = Notices { text, unix_ms: (node.store.storage.clock)(), id, functions };
            if !notices.store(node, *source).await {
                continue;
            }
            lives.iter().for_each(|(source, life)| node.witness.mark_announced(*source, life));
            if text == SILENT {
                let lives = lives.iter().map(|(source, life)| (*source, life.id)).collect();
                let told = BTreeSet::from_iter(notices.functions);
                self.0.truncate(MAX_SILENCES - 1);
                self.0.push_front(Silence { lives, id, told, covered_ms });
            }
        }
        for mut silence in std::mem::take(&mut self.0) {
            if !silence.follow_up(node, mirror).await {
                self.0.push_back(silence);
            }
        }
    }
}

impl Silence {
    /// Tells new functions while its workers get leases, and all when those are back. Says whether it is over.
    async fn follow_up(&mut self, node: &Node, mirror: &Mirror) -> bool {
        let (mut are_back, mut leased_ms) = (true, 0);
        for (source, id) in &self.lives {
            let news = node.witness.with(*source, *id, |life| (life.is_back, life.leased_ms));
            let (is_back, its_ms) = news.unwrap_or_default();
            (are_back, leased_ms) = (are_back && is_back, leased_ms.max(its_ms));
        }
        let (source, unix_ms, id) = (self.lives[0].0, (node.store.storage.clock)(), self.id);
        if are_back {
            let functions = self.told.iter().cloned().collect();
            return Notices { text: RETURNED, unix_ms, id, functions }.store(node, source).await;
        }
        if leased_ms > self.covered_ms {
            let (covered_ms, mut functions) = (wire::unix_ms(), all_functions(mirror));
            functions.retain(|function| !self.told.contains(function));
            let notices = Notices { text: SILENT, unix_ms, id, functions };
            if notices.store(node, source).await {
                self.told.extend(notices.functions);
                self.covered_ms = covered_ms;
            }
        }
        false
    }
}
