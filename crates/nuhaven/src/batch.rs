//! `nuhaven batch`.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::mpsc::{Receiver, sync_channel};
use std::{fs::File, path::PathBuf, thread, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use nuhaven_client::types::{
    BatchAnswer, BatchUpdate, MAX_BATCH_LINE_COUNT, MAX_BATCH_SIZE, MessageState, Problem, Receipt,
};
use nuhaven_client::{BatchError, BatchOptions, Error, MAX_EXPANDED_SIZE, generate_idempotency_key};

use crate::connection::NodeArguments;
use crate::output::{buffer_bytes, escape_line, flush_stdout, format_json, print_diagnostic};

/// Exceeds the largest payload in base64 with all other fields.
const MAX_LINE_SIZE: usize = 2 * MAX_EXPANDED_SIZE;
const READ_SIZE: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// JSON Lines with one update each, as for POST /v1/batches. Without it, or with -, standard input is read.
    file: Option<PathBuf>,
    /// Line N gets the key PREFIX/N unless it has one, so repeating the command publishes nothing twice [default: random]
    #[arg(long, value_name = "PREFIX")]
    idempotency_key: Option<String>,
    /// When the command was first run with this prefix, RFC 3339. It then fails if the node may have forgotten a key.
    #[arg(long, value_name = "TIME", requires = "idempotency_key")]
    first_attempt: Option<String>,
    /// Time for retries without progress, and for waiting until the updates of one request are saved.
    #[arg(long, value_name = "MS", default_value_t = 10_000)]
    timeout_ms: u64,
    /// Wait only until the updates are on the node's disk.
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    node: NodeArguments,
}

/// A line number and its update.
type Line = (usize, BatchUpdate);

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let Arguments { file, idempotency_key, first_attempt, timeout_ms, no_wait, node } = arguments;
    let client = node.connect_publisher(true)?;
    let options = BatchOptions { timeout: Duration::from_millis(timeout_ms), wait: !no_wait, queue: false };
    let prefix = idempotency_key.unwrap_or_else(generate_idempotency_key);
    let start_time = first_attempt.clone().unwrap_or_else(|| jiff::Timestamp::now().to_string());
    let retry_advice = format!(
        "to continue without a duplicate, repeat the command with the same line numbers and --idempotency-key {prefix} \
         --first-attempt {start_time}"
    );
    let (mut input, mut unsaved_count) = (Input::open(file)?, 0);
    while let Some(lines) = input.take_lines().map_err(|error| anyhow!("{error:#}; {retry_advice}"))? {
        let (line_numbers, mut updates): (Vec<_>, Vec<_>) = lines.into_iter().unzip();
        for (line_number, update) in line_numbers.iter().zip(&mut updates) {
            update.idempotency_key.get_or_insert_with(|| format!("{prefix}/{line_number}"));
            update.first_attempt = update.first_attempt.take().or_else(|| first_attempt.clone());
        }
        let mut start = 0;
        while start < updates.len() {
            let (receipts, error) = match client.publish_batch(&mut updates[start..], options).await {
                Ok(receipts) => (receipts, None),
                Err(BatchError { receipts, cause }) => (receipts, Some(cause)),
            };
            let mut printed = print_receipts(&line_numbers[start..], &receipts, json);
            start += receipts.len();
            if let Some(error) = error {
                let line_number = line_numbers[start];
                let problem = match &error {
                    Error::OutcomeUnknown { cause, .. } => cause.problem(),
                    error => error.problem(),
                };
                match problem {
                    // An operator has withdrawn the line since an earlier attempt.
                    Some(problem) if problem.code == "deleted" => {
                        printed = printed.and_then(|()| print_deletion(line_number, problem, json))
                    }
                    Some(problem) if problem.permanent => {
                        bail!("line {line_number}: {error}; replace it by an empty line, and {retry_advice}")
                    }
                    _ => bail!("line {line_number}: {error}; {retry_advice}"),
                }
                start += 1;
            }
            // A closed standard output must not end the command successfully before it has published every line.
            printed.map_err(|error| anyhow!("{error:#}; {retry_advice}"))?;
            unsaved_count += receipts.iter().filter(|receipt| receipt.state != MessageState::Saved).count();
        }
    }
    if unsaved_count > 0 && !no_wait {
        print_diagnostic!(
            "warning: {unsaved_count} updates were not saved in time: they are on the node's disk and are sent when the \
             network allows; follow them with `nuhaven outbox`"
        );
    }
    Ok(())
}

fn print_receipts(line_numbers: &[usize], receipts: &[Receipt], json: bool) -> Result<()> {
    for (line_number, receipt) in line_numbers.iter().zip(receipts) {
        for warning in &receipt.warnings {
            print_diagnostic!("warning: line {line_number}: {}", escape_line(warning));
        }
        let text = if json { format_json(receipt)? } else { escape_line(&receipt.id) };
        buffer_bytes((text + "\n").as_bytes())?;
    }
    flush_stdout()
}

/// Prints one line instead of the update's receipt.
fn print_deletion(line_number: usize, problem: &Problem, json: bool) -> Result<()> {
    print_diagnostic!("warning: line {line_number} was deleted from the outbox, and is not published");
    let text = if json { format_json(&BatchAnswer::Refused { error: problem.clone() })? } else { "deleted".to_owned() };
    buffer_bytes((text + "\n").as_bytes())?;
    flush_stdout()
}

/// Reads on another thread, so that a slow pipe's lines are published as they come, and a fast one's fill the requests.
struct Input {
    chunks: Receiver<Result<Vec<Line>>>,
    /// It follows lines that were taken first.
    error: Option<anyhow::Error>,
}

impl Input {
    fn open(path: Option<PathBuf>) -> Result<Self> {
        let source: Box<dyn Read + Send> = match path.filter(|path| path != "-") {
            Some(path) => Box::new(File::open(&path).with_context(|| format!("cannot read {path:?}"))?),
            None => Box::new(io::stdin()),
        };
        let (sender, chunks) = sync_channel(MAX_BATCH_SIZE / READ_SIZE);
        thread::spawn(move || {
            let result = read_chunks(source, |lines| sender.send(Ok(lines)).is_ok());
            result.err().map(|error| sender.send(Err(error)))
        });
        Ok(Self { chunks, error: None })
    }

    /// Waits for the next lines, and returns those that have arrived, up to about one request.
    fn take_lines(&mut self) -> Result<Option<Vec<Line>>> {
        let (mut lines, mut size) = (Vec::new(), 0);
        let mut next = self.error.take().map(Err).or_else(|| self.chunks.recv().ok());
        while let Some(chunk) = next {
            match chunk {
                Ok(chunk) => {
                    size += chunk.iter().map(|(_, update)| update.payload.len()).sum::<usize>();
                    lines.extend(chunk);
                }
                Err(error) if lines.is_empty() => return Err(error),
                Err(error) => self.error = Some(error),
            }
            next = (lines.len() < MAX_BATCH_LINE_COUNT && size < MAX_BATCH_SIZE)
                .then(|| self.chunks.try_recv().ok())
                .flatten();
        }
        Ok((!lines.is_empty()).then_some(lines))
    }
}

/// Passes the lines of each read to `send_lines` until it returns false. The lines before an error are passed too.
fn read_chunks(source: impl Read, mut send_lines: impl FnMut(Vec<Line>) -> bool) -> Result<()> {
    let source = encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source);
    let (mut reader, mut lines) = (BufReader::with_capacity(READ_SIZE, source), Vec::new());
    for line_number in 1.. {
        let mut text = Vec::new();
        let mut read_line = || {
            reader.by_ref().take(MAX_LINE_SIZE as u64 + 1).read_until(b'\n', &mut text)?;
            ensure!(text.len() <= MAX_LINE_SIZE, "it exceeds max_line_size {MAX_LINE_SIZE}");
            let update = (!text.trim_ascii().is_empty()).then(|| BatchUpdate::parse(text.trim_ascii_end()));
            lines.extend(update.transpose().map_err(anyhow::Error::msg)?.map(|update| (line_number, update)));
            Ok(())
        };
        let result = read_line().with_context(|| format!("line {line_number}"));
        let is_last = result.is_err() || text.is_empty();
        let may_block = !reader.buffer().contains(&b'\n');
        let is_closed = (is_last || may_block) && !lines.is_empty() && !send_lines(std::mem::take(&mut lines));
        if is_last || is_closed {
            return result;
        }
    }
    Ok(())
}
