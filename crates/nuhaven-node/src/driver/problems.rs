//! Names the causes of a node's trouble, for its status and its log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuhaven_client::types::NodeProblem;
use nuhaven_net::UnreachableCause;
use nuhaven_proto::engine::{NodeState, Problem, Status};
use nuhaven_proto::roster::{Role, Roster};
use nuhaven_proto::types::MemberId;

use crate::stream::encode::get_member_name;

/// A problem that comes and goes is logged at most this often.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Lists the engine's problems and, if it lacks its quorum, one problem for each cause of unreachable voters.
pub fn list_problems(
    status: &Status,
    roster: &Roster,
    list_unreachable_peers: impl FnOnce() -> Vec<(MemberId, UnreachableCause)>,
) -> Vec<NodeProblem> {
    let lacks_quorum = status.problems.iter().any(|problem| matches!(problem, Problem::NoQuorum { .. }));
    let mut causes = BTreeMap::new();
    let peers = (lacks_quorum || status.state != NodeState::Ready).then(list_unreachable_peers).into_iter().flatten();
    for (member, cause) in peers.filter(|&(member, _)| roster.get_role(member) == Role::Voter) {
        causes.entry(cause.get_kind()).or_insert((0, member, cause)).0 += 1;
    }
    let unreachable = causes.into_iter().map(|(kind, (count, member, cause))| {
        (kind, format!("{count} unreachable, such as {}: {cause}", get_member_name(roster, member)))
    });
    let problems = status.problems.iter().map(|problem| (problem.kind(), problem.to_string())).chain(unreachable);
    problems.map(|(kind, detail)| NodeProblem { kind: kind.to_owned(), detail }).collect()
}

#[derive(Default)]
pub struct ProblemLog {
    kinds: BTreeSet<String>,
    is_throttled: bool,
    next_log_time: Duration,
}

impl ProblemLog {
    pub fn record_changes(&mut self, now: Duration, problems: Vec<NodeProblem>, is_throttled: bool) {
        for NodeProblem { kind, detail } in problems.iter().filter(|problem| self.kinds.insert(problem.kind.clone())) {
            tracing::warn!(kind, detail, "the node has a problem");
        }
        if is_throttled && !std::mem::replace(&mut self.is_throttled, true) {
            tracing::warn!("throttled: the network delivers this node's messages more slowly than its clients publish");
        }
        if now < self.next_log_time {
            return;
        }
        self.next_log_time = now + LOG_INTERVAL;
        for kind in self.kinds.extract_if(.., |kind| problems.iter().all(|problem| problem.kind != *kind)) {
            tracing::info!(kind, "a problem has ended");
        }
        if std::mem::replace(&mut self.is_throttled, is_throttled) && !is_throttled {
            tracing::info!("no longer throttled");
        }
    }
}
