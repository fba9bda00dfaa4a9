//! The `generate` command, which exports a workload for other systems or for editing.

use std::io::{BufWriter, Write};
use std::process::ExitCode;

use crate::scenario::{Scenario, ScenarioArguments};

/// Prints the scenario's publications as `publish` events of a trace.
pub fn print_trace(arguments: &ScenarioArguments) -> anyhow::Result<ExitCode> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    for (index, publication) in Scenario::new(arguments)?.publications.iter().enumerate() {
        let event = serde_json::json!({
            "at_ms": publication.at.as_micros() as f64 / 1e3,
            "op": "publish",
            "key": format!("m{index}"),
            "node": publication.node,
            "size": publication.size,
            "links": publication.links.iter().map(|link| format!("m{link}")).collect::<Vec<_>>(),
        });
        writeln!(output, "{event}")?;
    }
    output.flush()?;
    Ok(ExitCode::SUCCESS)
}
