//! The ids that this node's pending messages had before it signed them again.

use std::collections::{HashMap, VecDeque};
use std::io;

use nuhaven_proto::types::MessageId;
use parking_lot::Mutex;

use super::directory::Directory;

/// Twice the engine's limit of pending messages.
const MAX_REPLACEMENTS: usize = 32_768;
const FILE_NAME: &str = "replacements";

pub struct Replacements {
    directory: Directory,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    new_ids: HashMap<MessageId, MessageId>,
    /// The keys of `new_ids`, oldest first.
    old_ids: VecDeque<MessageId>,
    is_unsaved: bool,
}

impl Replacements {
    /// Starts empty if the file is unreadable. Outbox ids and idempotency keys do not depend on it.
    pub fn open(directory: Directory) -> Self {
        let pairs: Vec<[String; 2]> = directory.read_file(FILE_NAME).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read the earlier ids of messages that were signed again");
            }
            Vec::new()
        });
        let replacements = Self { directory, state: Mutex::default() };
        replacements.add_pairs(pairs.iter().filter_map(|[old, new]| old.parse().ok().zip(new.parse().ok())));
        replacements.state.lock().is_unsaved = false;
        replacements
    }

    pub fn add_pairs(&self, pairs: impl IntoIterator<Item = (MessageId, MessageId)>) {
        let State { new_ids, old_ids, is_unsaved } = &mut *self.state.lock();
        for (old_id, new_id) in pairs {
            *is_unsaved = true;
            if new_ids.insert(old_id, new_id).is_none() {
                old_ids.push_back(old_id);
            }
        }
        for old_id in old_ids.drain(..old_ids.len().saturating_sub(MAX_REPLACEMENTS)) {
            new_ids.remove(&old_id);
        }
    }

    pub fn find_new_id(&self, old_id: MessageId) -> Option<MessageId> {
        self.state.lock().new_ids.get(&old_id).copied()
    }

    pub fn is_unsaved(&self) -> bool {
        self.state.lock().is_unsaved
    }

    pub fn save_file(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.is_unsaved = false;
        let pairs: Vec<_> = state.old_ids.iter().map(|id| [id.to_string(), state.new_ids[id].to_string()]).collect();
        drop(state);
        self.directory.write_file(FILE_NAME, &pairs)
    }
}
