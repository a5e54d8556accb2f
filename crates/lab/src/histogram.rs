//! Percentiles from the nodes' Prometheus histograms.

/// Each bucket's upper bound, and how many samples were at or below it.
#[derive(Default)]
pub struct Histogram(Vec<(f64, f64)>);

impl Histogram {
    /// Adds the series of this name from one node's metrics page.
    pub fn add(&mut self, page: &str, name: &str) {
        let bucket = |line: &str| {
            let (bound, count) =
                line.strip_prefix(name)?.strip_prefix("_bucket{le=\"")?.split_once("\"} ")?;
            Some((bound.parse::<f64>().ok()?, count.parse::<f64>().ok()?))
        };
        for (index, (bound, count)) in page.lines().filter_map(bucket).enumerate() {
            match self.0.get_mut(index) {
                Some((_, sum)) => *sum += count,
                None => self.0.push((bound, count)),
            }
        }
    }

    pub fn since(mut self, before: &Self) -> Self {
        self.0.iter_mut().zip(&before.0).for_each(|((_, count), (_, earlier))| *count -= earlier);
        self
    }

    /// The upper bound of the bucket that it falls in, so never less than the truth.
    pub fn percentile(&self, percent: f64) -> f64 {
        let rank = self.0.last().map_or(0.0, |(_, all)| all * percent / 100.0);
        self.0.iter().find(|(_, count)| *count > 0.0 && *count >= rank).map_or(f64::NAN, |(bound, _)| *bound)
    }
}

#[test]
fn percentiles_cover_all_nodes_and_only_what_is_new() {
    let of = |counts: &[[u32; 3]]| {
        let mut histogram = Histogram::default();
        for [low, high, all] in counts {
            let page = format!(
                "x_bucket{{le=\"1\"}} {low}\nx_bucket{{le=\"2\"}} {high}\nx_bucket{{le=\"+Inf\"}} {all}"
            );
            histogram.add(&page, "x");
        }
        histogram
    };
    let new = of(&[[50, 50, 60], [48, 50, 50]]).since(&of(&[[0, 0, 10]]));
    assert_eq!((new.percentile(98.0), new.percentile(99.0)), (1.0, 2.0));
}
