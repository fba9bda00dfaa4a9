//! The command of `--exec`.

use std::{io, process::Stdio};

use anyhow::{Context, Result, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

/// Kills its process group when its standard input closes, which happens however this process ends.
/// It ignores the signals that the command or a terminal can send to that group.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM TTIN TTOU; read -r line; kill -s KILL 0";

/// Returns true if `command` succeeds, or false if it is killed, with all its processes, after `cancellation`.
///
/// It runs in a process group of its own, so Ctrl-C at a terminal does not interrupt it.
pub async fn run_command(command: &str, input: &[u8], cancellation: impl Future<Output = ()>) -> Result<bool> {
    let mut watchdog = spawn_shell(WATCHDOG_SCRIPT, 0)?;
    let mut child = spawn_shell(command, watchdog.id().expect("the watchdog has not been awaited") as i32)?;
    let (status, is_cancelled) = tokio::select! {
        biased;
        status = async { send_input(&mut child, input).await?; anyhow::Ok(child.wait().await?) } => (status?, false),
        () = cancellation => {
            // `wait` closes the watchdog's standard input.
            watchdog.wait().await?;
            (child.wait().await?, true)
        }
    };
    if !is_cancelled && status.success() {
        // A successful command may leave processes in the background.
        watchdog.start_kill()?;
    }
    watchdog.wait().await?;
    ensure!(
        status.success() || is_cancelled,
        "the --exec command failed ({status}); with --checkpoint, the next run repeats its record"
    );
    Ok(status.success())
}

/// A `process_group_id` of 0 creates a new process group.
fn spawn_shell(script: &str, process_group_id: i32) -> Result<Child> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).stdin(Stdio::piped()).process_group(process_group_id);
    command.spawn().context("cannot start /bin/sh for --exec")
}

async fn send_input(child: &mut Child, input: &[u8]) -> Result<()> {
    match child.stdin.take().expect("stdin is piped").write_all(input).await {
        // The command need not read its input.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to the --exec command"),
    }
}
