//! Whether the federation has applied a roster version that lists this node's key.

use crate::frontier::Frontier;
use crate::roster::RosterHistory;
use crate::types::MemberId;

pub struct KeyAcceptance {
    member_id: MemberId,
    signing_key: [u8; 32],
    /// Whether a quorum, a voting member or a member with an established key has accepted this node's key since the start.
    is_accepted: bool,
    /// The cached result of [`RosterHistory::has_only_safe_steps`].
    has_only_safe_steps: Option<bool>,
}

impl KeyAcceptance {
    pub fn new(member_id: MemberId, signing_key: [u8; 32]) -> Self {
        Self { member_id, signing_key, is_accepted: false, has_only_safe_steps: None }
    }

    /// Records the answer of a quorum, or of a member that votes.
    pub fn record_acceptance(&mut self) {
        self.is_accepted = true;
    }

    /// A peer without an established key may accept this node's although nobody has applied the version that lists it.
    pub fn record_peer(&mut self, peer: MemberId, rosters: &RosterHistory, frontier: &Frontier) {
        let has_established_key = || {
            let key = get_member_key(rosters, rosters.current_version(), peer);
            key.is_some() && is_established(frontier, |version| get_member_key(rosters, version, peer) == key)
        };
        self.is_accepted = self.is_key_known(rosters, frontier) || has_established_key();
    }

    pub fn handle_new_roster(&mut self) {
        self.has_only_safe_steps = None;
    }

    pub fn is_key_known(&self, rosters: &RosterHistory, frontier: &Frontier) -> bool {
        self.is_accepted || is_established(frontier, |version| self.is_key_listed(rosters, version))
    }

    pub fn is_key_listed(&self, rosters: &RosterHistory, version: u16) -> bool {
        get_member_key(rosters, version, self.member_id) == Some(self.signing_key)
    }

    pub fn has_only_safe_steps(&mut self, rosters: &RosterHistory) -> bool {
        *self.has_only_safe_steps.get_or_insert_with(|| rosters.has_only_safe_steps())
    }
}

/// Returns whether `lists_key` holds for a version that has been in force: version 1, or one with a delivered message.
fn is_established(frontier: &Frontier, lists_key: impl Fn(u16) -> bool) -> bool {
    lists_key(1) || frontier.chains().any(|chain| lists_key(chain.last.seq.roster_version()))
}

fn get_member_key(rosters: &RosterHistory, version: u16, member: MemberId) -> Option<[u8; 32]> {
    Some(rosters.get(version)?.get_active(member)?.keys.signing)
}
