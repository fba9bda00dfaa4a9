//! The time table as Markdown.

use std::fmt::{self, Display, Formatter};

use super::{GroupMeans, Progress, Share, TimeTable};
use crate::report::INFINITE;

impl Display for TimeTable {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let limit = &self.limit;
        let [elapsed, limit_ms, transfer, typical, slowest] =
            [self.elapsed_ms, limit.elapsed_ms, limit.transfer_ms, limit.typical_update_ms, limit.slowest_update_ms]
                .map(format_time);
        writeln!(
            formatter,
            "Elapsed {elapsed} ms, limit {limit_ms} ms. The payloads alone fill a link for {transfer} ms."
        )?;
        writeln!(formatter, "An update needs at least {typical} ms, and {slowest} ms from the worst site.")?;

        let phases = self.phases.iter().map(|phase| {
            let Progress { half, p90, last } = phase.ms;
            let cells = [half, p90, last].map(format_time).join(" | ");
            format!("{} | {cells} | {:.1}", phase.name, phase.finished_percent)
        });
        write_table(formatter, "Phase, ms | 50% of nodes | 90% | Last | Finished, %", phases)?;

        let stages = self.stages.iter().map(|stage| {
            let (typical, slowest) = (stage.typical_ms, stage.slowest_ms);
            let cells = [(typical.half, slowest.half), (typical.p90, slowest.p90), (typical.last, slowest.last)]
                .map(|(typical, slowest)| format!("{} / {}", format_time(typical), format_time(slowest)));
            format!("{} | {} | {:.1}", stage.name, cells.join(" | "), stage.finished_percent)
        });
        let title = format!("Path of {} updates, ms: typical / slowest 1%", self.sampled_updates);
        write_table(formatter, &format!("{title} | 50% of nodes | 90% | Last | Finished, %"), stages)?;

        for (title, rows) in [("An update waits for, mean ms", &self.waits), ("Share of the time, %", &self.shares)] {
            let header = format!("{title} | First 90% of nodes | Last 10% | Last node");
            write_table(formatter, &header, rows.iter().filter_map(format_means))?;
        }

        let causes =
            self.last_nodes.last_percent_by_cause.iter().map(|(cause, percent)| format!("{cause} | {percent:.1}"));
        write_table(formatter, "Why the last node was last | Updates, %", causes)?;
        let nodes = self.last_nodes.last_nodes.iter().map(|node| {
            let sum =
                |shares: &[Share]| shares.iter().filter_map(|share| node.percentages.get(share)).sum::<f32>().abs();
            format!(
                "{} | {} | {:.1} | {} | {}, +{:.0} ms | {:.0} | {:.0} | {:.0} | {:.0}",
                node.node,
                node.host_index,
                node.last_percent,
                node.cause,
                node.waits_for,
                node.excess_wait_ms,
                sum(&[Share::EngineUser, Share::EngineKernel]),
                sum(&[Share::EngineRunnable]),
                sum(&[Share::HostStolen]),
                sum(&[Share::UplinkBusy]),
            )
        });
        let header =
            "Node | Host | Last, % | Cause | Waits longer for | Computing, % | Runnable, % | Stolen, % | Uplink, %";
        write_table(formatter, header, nodes)
    }
}

/// Writes nothing if there is no row.
fn write_table(formatter: &mut Formatter<'_>, header: &str, rows: impl Iterator<Item = String>) -> fmt::Result {
    let mut rows = rows.peekable();
    if rows.peek().is_some() {
        writeln!(formatter, "\n| {header} |\n|{}", "---|".repeat(header.split('|').count()))?;
    }
    rows.try_for_each(|row| writeln!(formatter, "| {row} |"))
}

fn format_means(means: &GroupMeans) -> Option<String> {
    let values = [means.first_90_percent, means.last_10_percent, means.last_node];
    let cells = values.map(|value| value.map_or("-".to_owned(), |value| format!("{value:.1}")));
    values.iter().any(Option::is_some).then(|| format!("{} | {}", means.name, cells.join(" | ")))
}

fn format_time(time_ms: f64) -> String {
    if time_ms == INFINITE { "never".to_owned() } else { format!("{time_ms:.0}") }
}
