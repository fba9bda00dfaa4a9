//! The receivers of records. A record counts as seen when its receiver has taken it.

use std::os::unix::fs::FileTypeExt;

use anyhow::{Context, Result};
use nuhaven_client::types::StreamLine;

use super::{checkpoint::CheckpointFile, terminal::NoFlushGuard};
use super::{command::run_command, output_file::OutputFile, pipe::Pipe};
use crate::output::{duplicate_stdout, format_json};
use crate::record::{format_record, print_record};

pub enum Consumer {
    /// A terminal, or any output without a checkpoint. Takes a record when it is written.
    Stdout { _guard: Option<NoFlushGuard> },
    /// Takes a record when it is written. Saving the checkpoint syncs the file first.
    File(OutputFile),
    /// Takes a record when the reader has read it.
    Pipe(Pipe),
    /// A shell command, which takes a record when it exits with status 0.
    Command(String),
}

impl Consumer {
    pub fn new(command: Option<String>, checkpoint_file: Option<&CheckpointFile>) -> Result<Self> {
        if let Some(command) = command {
            return Ok(Self::Command(command));
        }
        let Some(checkpoint_file) = checkpoint_file else { return Ok(Self::Stdout { _guard: None }) };
        let stdout = duplicate_stdout()?;
        let file_type = stdout.metadata()?.file_type();
        if file_type.is_char_device() {
            Ok(Self::Stdout { _guard: NoFlushGuard::new().context("cannot set NOFLSH on the terminal")? })
        } else if file_type.is_file() {
            OutputFile::new(stdout).map(Self::File)
        } else {
            let pipe = Pipe::new(stdout, checkpoint_file.duplicate_lock_file()?);
            pipe.map(Self::Pipe).context("cannot use --checkpoint with this standard output")
        }
    }

    /// Returns true when the consumer has taken `record`, or false if it was withdrawn after `cancellation` completed.
    pub async fn send_record(
        &mut self,
        record: &StreamLine,
        json: bool,
        cancellation: impl Future<Output = ()>,
    ) -> Result<bool> {
        match self {
            Self::Stdout { .. } => print_record(record, json).map(|()| true),
            Self::File(file) => file.append_record((format_record(record, json)? + "\n").as_bytes()).map(|()| true),
            Self::Pipe(pipe) => pipe.send_bytes((format_record(record, json)? + "\n").as_bytes(), cancellation).await,
            Self::Command(command) => {
                run_command(command, (format_json(record)? + "\n").as_bytes(), cancellation).await
            }
        }
    }
}
