//! An update is no entry if a later roster version revokes its sender, even if another one reinstates it. The rule depends
//! only on the rosters, so a node that has missed both versions agrees with the others.

use std::collections::BTreeMap;

use nuhaven_proto::roster::RosterHistory;
use nuhaven_proto::types::{MemberId, Seq, Slot};

use super::missing::get_recorded_end;
use super::table::{Change, SenderTable, Status};
use super::transaction::Transaction;

/// Returns the highest held version that revokes each member. It takes time linear in the size of all versions.
pub fn list_revoking_versions(rosters: &RosterHistory) -> BTreeMap<MemberId, u16> {
    let revocations = rosters.iter().map(|signed| signed.roster()).flat_map(|roster| {
        let members = roster.members.iter().zip(0..).filter(|(member, _)| member.is_revoked);
        members.map(|(_, index)| (MemberId(index), roster.version))
    });
    revocations.fold(BTreeMap::new(), |mut versions, (member, version)| {
        versions.insert(member, version);
        versions
    })
}

impl SenderTable {
    pub fn is_revoked(&self, seq: Seq) -> bool {
        seq.roster_version() <= self.revoking_version
    }

    /// Returns whether a roster version that this node has yet to fetch may end an entry. A reinstatement needs a new key.
    pub fn may_have_revoked_entry(&self, sender: MemberId, rosters: &RosterHistory) -> bool {
        let Some((missing_version, oldest)) = rosters.find_missing_version().zip(self.entries.iter_range(..).next())
        else {
            return false;
        };
        let current_key = rosters.current().roster().get_active(sender).map(|member| member.keys.signing);
        oldest.seq.roster_version() < missing_version
            && rosters.get_signing_key(Slot { sender, seq: oldest.seq }) != current_key
    }
}

impl Transaction<'_> {
    /// `versions` is the result of [`list_revoking_versions`].
    pub fn apply_revocations(&mut self, mut versions: BTreeMap<MemberId, u16>) {
        self.table.senders.keys().for_each(|&sender| _ = versions.entry(sender).or_default());
        for (sender, version) in versions {
            let previous_version = self.table.get_sender(sender).revoking_version;
            if version == previous_version {
                continue;
            }
            self.apply_change(Change::Revocation(sender, version));
            let table = self.table.get_sender(sender);
            let seqs = table.entries.iter_range(..).map(|entry| entry.seq);
            let revoked_seqs = Vec::from_iter(seqs.take_while(|&seq| table.is_revoked(seq)));
            let [last_missing, last_partial] = [table.status.last_missing, table.status.last_partial]
                .map(|last| last.filter(|&seq| !table.is_revoked(seq)));
            if table.absent_until_micros > 0 && table.is_revoked(get_recorded_end(self.reader, sender)) {
                self.apply_change(Change::from_absence(sender, 0));
            }
            revoked_seqs.into_iter().for_each(|seq| self.apply_change(Change::Remove(sender, seq)));
            self.set_status(sender, Status { last_missing, last_partial });
            self.restart_fetch(sender);
            self.outdate_followers();
            self.table.remove_from_overlay([sender]);
            // The node has left the branch of the roster that had the revocation.
            if version < previous_version {
                self.mark_missing(Slot { sender, seq: get_recorded_end(self.reader, sender) });
            }
        }
    }
}
