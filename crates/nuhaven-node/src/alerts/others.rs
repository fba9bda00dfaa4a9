//! The message id of the newest copy of each alert that another member has published.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use nuhaven_formats::cap::AlertName;
use nuhaven_proto::types::{MemberId, MessageId};

/// Each takes 64 bytes, and the overhead of its containers.
pub const MAX_ALERT_COUNT: usize = 1 << 18;
/// One eviction removes this fraction of a sender's alerts, because finding that sender visits all.
const EVICTION_DIVISOR: usize = 8;

#[derive(Default)]
pub struct OtherAlerts {
    ids: BTreeMap<AlertName, MessageId>,
    /// The names that each member has added, oldest first.
    names_by_sender: BTreeMap<MemberId, VecDeque<AlertName>>,
}

impl OtherAlerts {
    pub fn find_id(&self, name: AlertName) -> Option<MessageId> {
        self.ids.get(&name).copied()
    }

    /// The alert is newer than all that the index has, or else older. The member with the most alerts loses its oldest.
    pub fn insert(&mut self, name: AlertName, sender: MemberId, id: MessageId, is_newer: bool) {
        match self.ids.entry(name) {
            Entry::Occupied(mut entry) if is_newer => _ = entry.insert(id),
            Entry::Occupied(_) => {}
            Entry::Vacant(entry) => {
                entry.insert(id);
                let names = self.names_by_sender.entry(sender).or_default();
                if is_newer { names.push_back(name) } else { names.push_front(name) }
            }
        }
        if self.ids.len() > MAX_ALERT_COUNT
            && let Some(names) = self.names_by_sender.values_mut().max_by_key(|names| names.len())
        {
            names.drain(..names.len().div_ceil(EVICTION_DIVISOR)).for_each(|name| _ = self.ids.remove(&name));
            names.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use nuhaven_formats::cap::AlertId;

    use super::*;

    #[test]
    fn flood_of_one_member_evicts_only_its_own_alerts() {
        let create_name = |index: usize| {
            AlertId { sender: String::new(), identifier: index.to_string(), sent: Default::default() }.compute_name()
        };
        let (mut alerts, id, last_index) = (OtherAlerts::default(), MessageId([1; 32]), MAX_ALERT_COUNT + 10);
        (0..=last_index).for_each(|index| alerts.insert(create_name(index), MemberId((index > 0).into()), id, true));
        assert!(alerts.ids.len() <= MAX_ALERT_COUNT);
        assert_eq!([0, 1, last_index].map(|index| alerts.find_id(create_name(index))), [Some(id), None, Some(id)]);
    }
}
