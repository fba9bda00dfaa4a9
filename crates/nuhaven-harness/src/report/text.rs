//! The report as text.

use std::fmt::{self, Display, Formatter};

use super::{CounterMap, INFINITE, Percentiles, Report};

/// A number with three or more significant digits.
struct Figure(Option<f64>);

impl Display for Figure {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            None => formatter.write_str("-"),
            Some(INFINITE) => formatter.write_str("infinite"),
            Some(value @ ..100.0) => write!(formatter, "{value:.2}"),
            Some(value) => write!(formatter, "{value:.0}"),
        }
    }
}

impl Display for Percentiles {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let figures = [("p50", self.p50), ("p99", self.p99), ("p99.9", self.p999), ("max", self.max)];
        write!(formatter, "{} ({} samples)", format_figures(figures), self.count)
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (latencies, budget) = (&self.latencies, self.budget);
        let format_optional = |value: Option<Percentiles>| value.map(|value| value.to_string()).unwrap_or_default();
        let by_second: Vec<_> = latencies.p99_ms_by_second.iter().map(|p99| Figure(*p99).to_string()).collect();
        let goodput: Vec<_> = self.goodput_by_second.iter().map(|goodput| format!("{goodput:.0}")).collect();
        let rows = [
            ("nodes", format!("{} ({} Byzantine, {} checked)", self.nodes, self.byzantine_nodes, self.checked_nodes)),
            ("budget", format!("{} messages/s, {} bytes/s", budget.messages_per_second, budget.bytes_per_second)),
            ("published", latencies.published.to_string()),
            ("delivered everywhere", latencies.delivered_everywhere.to_string()),
            ("latency, ms", latencies.latency_ms.to_string()),
            ("  at satellite nodes", format_optional(latencies.satellite_latency_ms)),
            ("  at returning nodes", format_optional(latencies.returning_latency_ms)),
            ("  p99 by size", format_figures(latencies.p99_ms_by_size.clone())),
            ("  p99 by phase", format_figures(latencies.p99_ms_by_phase.clone())),
            ("  p99 by second", by_second.join(" ")),
            ("  p99, worst second", Figure(latencies.worst_second_p99_ms).to_string()),
            ("  p99, quiet senders", Figure(latencies.quiet_sender_p99_ms).to_string()),
            ("  p99 by node", format_optional(latencies.node_p99_ms)),
            ("  to signed", format_optional(latencies.stage_ms.to_signed)),
            ("  then to first node", format_optional(latencies.stage_ms.to_first_node)),
            ("  then to median node", format_optional(latencies.stage_ms.to_median_node)),
            ("  then to last node", format_optional(latencies.stage_ms.to_last_node)),
            ("  then to client", format_optional(latencies.stage_ms.to_client)),
            ("goodput, messages/s", Figure(self.goodput_per_second).to_string()),
            ("  by second", goodput.join(" ")),
            ("recovery, ms", format_optional(self.recovery_ms)),
            ("start-up, ms", Figure(self.startup_ms).to_string()),
            ("ingress ratio", Figure(self.ingress_ratio).to_string()),
            ("max egress ratio", Figure(self.max_egress_ratio).to_string()),
            ("packets/s per node", Figure(self.packets_per_second).to_string()),
            ("vote bytes/s per node", Figure(self.vote_bytes_per_second).to_string()),
            ("CPU per delivery, us", Figure(self.cpu_us_per_delivery).to_string()),
            ("CPU per node, %", Figure(self.cpu_percent_per_node).to_string()),
            ("max RSS, MB", Figure(self.max_rss_mb).to_string()),
            ("history", format_counters(&self.history_counters)),
            ("engine", format_counters(&self.engine_counters)),
            ("transport", format_counters(&self.transport_counters)),
            ("attacks", format_counters(&self.attack_counters)),
        ];
        let details = self.details.iter().filter(|(_, value)| !value.is_array() && !value.is_null());
        for (name, value) in rows.into_iter().chain(details.map(|(name, value)| (name.as_str(), value.to_string()))) {
            if !value.is_empty() {
                writeln!(formatter, "{name:<22} {value}")?;
            }
        }
        self.time_table.iter().try_for_each(|table| writeln!(formatter, "\n{table}"))?;
        for violation in &self.violations.examples {
            writeln!(formatter, "{:?}: {}", violation.promise, violation.message)?;
        }
        write!(formatter, "{:<22} {}", "violations", self.format_violation_counts())
    }
}

impl Report {
    /// Returns the main figures on one line.
    pub fn format_line(&self) -> String {
        format!(
            "delivered {}/{}, p99 {} ms, CPU {} us, RSS {} MB, violations {}",
            self.latencies.delivered_everywhere,
            self.latencies.published,
            Figure(Some(self.latencies.latency_ms.p99)),
            Figure(self.cpu_us_per_delivery),
            Figure(self.max_rss_mb),
            self.format_violation_counts()
        )
    }

    fn format_violation_counts(&self) -> String {
        if self.violations.is_empty() { "0".to_owned() } else { format!("{:?}", self.violations.counts) }
    }
}

fn format_figures(figures: impl IntoIterator<Item = (&'static str, f64)>) -> String {
    figures.into_iter().map(|(name, value)| format!("{name} {}", Figure(Some(value)))).collect::<Vec<_>>().join(", ")
}

fn format_counters(counters: &CounterMap) -> String {
    let nonzero = counters.0.iter().filter(|(_, count)| **count > 0);
    nonzero.map(|(name, count)| format!("{name} {count}")).collect::<Vec<_>>().join(", ")
}
