//! Standard output as a regular file, in which every record starts on a line of its own.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;

use anyhow::Result;

use crate::output::{check_write, open_stdout_for_reading};

pub struct OutputFile(File);

impl OutputFile {
    /// Terminates a partial last line, which SIGKILL or a power loss can leave. It may be another program's data.
    pub fn new(mut file: File) -> Result<Self> {
        let mut last_byte = *b"\n";
        // A service manager can pass a file that this process has no permission to read.
        if let (Some(offset), Ok(reader)) = (file.metadata()?.len().checked_sub(1), open_stdout_for_reading()) {
            reader.read_at(&mut last_byte, offset)?;
        }
        if last_byte != *b"\n" {
            check_write(file.write_all(b"\n"))?;
        }
        Ok(Self(file))
    }

    /// After a failure, such as a full disk, the file holds no part of `record`.
    pub fn append_record(&mut self, record: &[u8]) -> Result<()> {
        let mut written_size = 0;
        while written_size < record.len() {
            match self.0.write(&record[written_size..]) {
                Ok(size) => written_size += size,
                Err(error) => return check_write(self.remove_suffix(written_size as u64).and(Err(error))),
            }
        }
        Ok(())
    }

    /// Does nothing if another process has appended to the file since the last write.
    fn remove_suffix(&mut self, size: u64) -> io::Result<()> {
        let end_offset = self.0.stream_position()?;
        if size > 0 && self.0.metadata()?.len() == end_offset {
            let start_offset = self.0.seek(SeekFrom::Start(end_offset.saturating_sub(size)))?;
            self.0.set_len(start_offset)?;
        }
        Ok(())
    }
}
