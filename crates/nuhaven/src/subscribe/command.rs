//! The command of `--exec`.

use std::{io, process::Stdio};

use anyhow::{Context, Result, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

use crate::connection::TOKEN_VARIABLE;

/// Reads a session id, and kills that session when its standard input closes, which happens however this process ends.
/// No system call signals a session. The fields after a process's name are its state, parent, group and session.
const WATCHDOG_SCRIPT: &str = r#"
trap '' HUP INT TERM
exec 2>/dev/null
read -r session_id || exit
read -r line
kill -s KILL -- "-$session_id"
is_running=true
while $is_running; do
    is_running=false
    for file in /proc/[0-9]*/stat; do
        read -r line < "$file" || continue
        set -- ${line##*) }
        [ "$4" = "$session_id" ] && [ "$1" != Z ] && kill -0 "${line%% *}" && kill -s KILL -- "-$3" && is_running=true
    done
done
"#;

/// Returns true if `command` succeeds, or false if it is killed, with all its processes, after `cancellation`.
///
/// It runs in a session of its own, so Ctrl-C at a terminal does not interrupt it. A process group would not contain
/// programs that create their own, such as `timeout`.
pub async fn run_command(command: &str, input: &[u8], cancellation: impl Future<Output = ()>) -> Result<bool> {
    let mut watchdog = spawn_shell(WATCHDOG_SCRIPT, |shell| shell.process_group(0))?;
    let create_session = || rustix::process::setsid().map(drop).map_err(io::Error::from);
    // SAFETY: `create_session` makes one async-signal-safe system call and does not allocate.
    let mut child = spawn_shell(command, |shell| unsafe { shell.pre_exec(create_session) })?;
    let session_line = format!("{}\n", child.id().expect("the command has not been awaited"));
    let watchdog_input = watchdog.stdin.as_mut().expect("stdin is piped");
    watchdog_input.write_all(session_line.as_bytes()).await.context("cannot write to the watchdog of --exec")?;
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

fn spawn_shell(script: &str, configure: impl FnOnce(&mut Command) -> &mut Command) -> Result<Child> {
    let mut command = Command::new("/bin/sh");
    // The command parses payloads of other members, so it gets no credential.
    command.env_remove(TOKEN_VARIABLE);
    configure(command.args(["-c", script]).stdin(Stdio::piped()));
    command.spawn().context("cannot start /bin/sh for --exec")
}

async fn send_input(child: &mut Child, input: &[u8]) -> Result<()> {
    match child.stdin.take().expect("stdin is piped").write_all(input).await {
        // The command need not read its input.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to the --exec command"),
    }
}
