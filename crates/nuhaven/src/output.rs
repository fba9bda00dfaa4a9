//! Standard output, and escaping of text that other members control.

use std::io::{self, BufWriter, Stdout, Write};
use std::sync::{LazyLock, Mutex};
use std::{fs::File, os::fd::AsFd, path::Path};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use serde::Serialize;
use unicode_width::UnicodeWidthStr;

/// The default capacity of a pipe.
const STDOUT_BUFFER_SIZE: usize = 64 << 10;

/// The reader of standard output has exited, as `head` does. The command ends successfully.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct StdoutClosed;

/// Like `eprintln!`, which panics if standard error is closed or its disk is full. This drops the line instead.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        let _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($argument)*) + "\n").as_bytes());
    }};
}
pub(crate) use print_diagnostic;

/// Writes `text` and a newline to standard output. The caller escapes untrusted parts of `text`.
pub fn print_text(text: &str) -> Result<()> {
    write_bytes(format!("{text}\n").as_bytes())
}

/// Writes `value` as one JSON line to standard output.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_text(&format_json(value)?)
}

/// Writes `bytes` to standard output and flushes it.
pub fn write_bytes(bytes: &[u8]) -> Result<()> {
    buffer_bytes(bytes).and_then(|()| flush_stdout())
}

/// Appends `bytes` to the buffer of standard output. The caller must call [`flush_stdout`] before it waits.
pub fn buffer_bytes(bytes: &[u8]) -> Result<()> {
    use_stdout(|stdout| stdout.write_all(bytes))
}

pub fn flush_stdout() -> Result<()> {
    use_stdout(BufWriter::flush)
}

fn use_stdout(operation: impl FnOnce(&mut BufWriter<Stdout>) -> io::Result<()>) -> Result<()> {
    static STDOUT: LazyLock<Mutex<BufWriter<Stdout>>> =
        LazyLock::new(|| Mutex::new(BufWriter::with_capacity(STDOUT_BUFFER_SIZE, io::stdout())));
    check_write(operation(&mut STDOUT.lock().expect("no write has panicked")))
}

/// Converts the result of a write to standard output. A broken pipe becomes [`StdoutClosed`].
pub fn check_write(result: io::Result<()>) -> Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

pub fn duplicate_stdout() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// Opens the file or pipe of standard output for non-blocking reads.
pub fn open_stdout_for_reading() -> io::Result<File> {
    Ok(rustix::fs::open("/proc/self/fd/1", OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// Serializes `value` as one line. JSON permits raw C1 and bidirectional controls, so these get `\u` escapes too.
pub fn format_json(value: &impl Serialize) -> Result<String> {
    let line = serde_json::to_string(value)?;
    if line.bytes().fold(0, u8::max) < 0x7f {
        return Ok(line);
    }
    Ok(replace_controls(&line, |character| format!("\\u{:04x}", u32::from(character))))
}

/// Replaces each character that a terminal would interpret, line breaks included, with its Rust escape sequence.
pub fn escape_line(text: &str) -> String {
    replace_controls(text, |character| character.escape_default().to_string())
}

/// Escapes each line of `text` and prefixes all but the first with `indent`, so that none can imitate other output.
pub fn escape_lines(text: &str, indent: &str) -> String {
    text.lines().map(escape_line).collect::<Vec<_>>().join(&format!("\n{indent}"))
}

/// Formats `path` as one shell word.
pub fn quote_path(path: &Path) -> String {
    shell_words::quote(&escape_line(&path.to_string_lossy())).into_owned()
}

/// Escapes all cells and aligns them in columns.
pub fn format_table<const COLUMNS: usize>(rows: impl IntoIterator<Item = [String; COLUMNS]>) -> String {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| escape_line(&cell))).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].width()).max().unwrap_or(0));
    let format_row = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.width()));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Replaces each character that a terminal would interpret with the result of `escape`.
pub fn replace_controls(text: &str, escape: impl Fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_terminal_control(character) {
            escaped.push_str(&escape(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// C0 and C1 controls, line and paragraph separators, and bidirectional embeddings, overrides and isolates.
fn is_terminal_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE_TEXT: &str = "a\u{1b}[2J\u{9b}1m\u{202e}\r\u{7f}\nZürich 東京";

    #[test]
    fn escapes_terminal_controls_and_keeps_other_text() {
        assert_eq!(escape_line(HOSTILE_TEXT), r"a\u{1b}[2J\u{9b}1m\u{202e}\r\u{7f}\nZürich 東京");
        assert_eq!(escape_lines("a\r\nb\u{7}\n", "| "), "a\n| b\\u{7}");
    }

    #[test]
    fn json_has_no_terminal_controls_and_round_trips() {
        let line = format_json(&HOSTILE_TEXT).unwrap();
        assert!(!line.chars().any(is_terminal_control));
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), HOSTILE_TEXT);
    }
}
