//! The earlier ids of this node's updates that the log does not have: message ids that release 0.2.0 replaced, and the
//! outbox ids of queued retries of updates that release 0.1.0 signed.

use std::{collections::HashMap, io};

use nuhaven_proto::types::MessageId;
use parking_lot::Mutex;

use super::directory::{Directory, add_file_name, is_read_error};

pub const FILE_NAME: &str = "replacements";

pub struct Replacements {
    directory: Directory,
    new_ids: Mutex<HashMap<MessageId, MessageId>>,
}

impl Replacements {
    /// Starts empty if the file is damaged. Idempotency keys do not depend on it.
    pub fn open(directory: Directory) -> io::Result<Self> {
        let pairs: Vec<[String; 2]> = match directory.read_file(FILE_NAME) {
            Ok(pairs) => pairs,
            Err(error) if is_read_error(&error) => return Err(add_file_name(error, FILE_NAME)),
            Err(error) => {
                if error.kind() != io::ErrorKind::NotFound {
                    tracing::warn!(%error, "cannot read the earlier ids of messages that were signed again");
                }
                Vec::new()
            }
        };
        let new_ids = pairs.iter().filter_map(|[old, new]| old.parse().ok().zip(new.parse().ok())).collect();
        Ok(Self { directory, new_ids: Mutex::new(new_ids) })
    }

    /// The pairs are durable when this returns.
    pub fn add_pairs(&self, pairs: Vec<(MessageId, MessageId)>) -> io::Result<()> {
        if pairs.is_empty() {
            return Ok(());
        }
        self.new_ids.lock().extend(pairs);
        let pairs: Vec<_> = self.new_ids.lock().iter().map(|(old, new)| [old.to_string(), new.to_string()]).collect();
        self.directory.write_file(FILE_NAME, |_| pairs)
    }

    pub fn find_new_id(&self, old_id: MessageId) -> Option<MessageId> {
        self.new_ids.lock().get(&old_id).copied()
    }
}
