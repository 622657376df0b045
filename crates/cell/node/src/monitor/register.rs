//! Registering metrics.

use prometheus_client::metrics::family::Family;
use prometheus_client::registry::{Metric, Registry};

/// Registers `metric`, and returns a handle to it.
pub(super) fn series<M: Metric + Clone>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    metric: M,
) -> M {
    registry.register(name, help, metric.clone());
    metric
}

/// Registers a family with one label. The result makes the series for a value of that label.
pub(super) fn family<M>(
    registry: &mut Registry,
    name: &str,
    label: &'static str,
    help: &str,
) -> impl Fn(&'static str) -> M + use<M>
where
    M: Clone + Default,
    Family<[(&'static str, &'static str); 1], M>: Metric,
{
    let family = series(registry, name, help, Family::default());
    move |value| family.get_or_create_owned(&[(label, value)])
}
