#!/usr/bin/env python3
"""Disable one safety rule at a time, and require a test that passes without the mutation to fail.

A temporary copy of the sources holds all mutations, each selected by an environment variable, so one build suffices.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[4]
SOURCE_DIRECTORY = Path("crates/nuhaven-proto/src")
MUTATION_DECLARATION = """
static MUTATION: std::sync::LazyLock<String> =
    std::sync::LazyLock::new(|| std::env::var("MUTATION").unwrap_or_default());
"""
FAULTS_TEST = "simulator::oracle::roster_change_restart_and_disk_loss_under_load_keep_every_promise"
STATE_TEST = "simulator::oracle::current_state_outlasts_a_fast_clock_and_a_gap"
SHARE_TEST = "simulator::oracle::honest_sender_stays_complete_while_it_fills_a_changing_share"
OVERFLOW_TEST = "simulator::oracle::overflowing_sender_is_named_and_one_fast_clock_deletes_no_entry"
CEILING_TEST = "store::current_state::sender_above_its_ceiling_is_named_and_loses_no_stored_entry"
DELETION_TEST = "store::current_state::entry_is_deleted_only_at_the_ceiling_and_if_it_has_expired_by_two_clocks"
URGENT_TEST = "simulator::oracle::urgent_update_passes_only_routine_updates_with_other_subjects"
PRUNING_TEST = "simulator::oracle::node_that_returns_after_pruning_has_gaps_only_if_no_member_retains_the_history"


@dataclass(frozen=True)
class Mutation:
    name: str
    file_name: str
    original: str
    """An expression that occurs once in the file, apart from its tests."""
    replacement: str
    test: str
    """The test target and the test's path in it."""
    promise: str = ""
    """The oracle must report a violation of it."""


MUTATIONS = [
    Mutation(
        "no fsync before a vote",
        "durability.rs",
        "batch.number <= self.last_durable",
        "true",
        "simulator::rules::echo_waits_for_prev",
    ),
    Mutation(
        "no feedback rule",
        "broadcast/rules.rs",
        "counts.readies >= thresholds.feedback_threshold",
        "false",
        "simulator::rules::feedback_spreads_ready_despite_evidence_and_another_echo",
    ),
    Mutation(
        "echo threshold one too low",
        "broadcast/rules.rs",
        "thresholds.echo_threshold",
        "thresholds.echo_threshold - 1",
        "simulator::rules::ready_requires_echo_threshold_distinct_echoes",
    ),
    Mutation(
        "ready threshold one too low",
        "broadcast/rules.rs",
        "thresholds.ready_threshold",
        "thresholds.ready_threshold - 1",
        "simulator::rules::commit_requires_ready_threshold_readies",
    ),
    Mutation(
        "commit threshold one too low",
        "broadcast/rules.rs",
        "thresholds.commit_threshold",
        "thresholds.commit_threshold - 1",
        "simulator::rules::decision_by_votes_requires_commit_threshold_commits",
    ),
    Mutation(
        "no wait for links",
        "broadcast/evaluation.rs",
        "(links.is_complete, links.has_mismatch)",
        "(true, links.has_mismatch)",
        "simulator::rules::echo_waits_for_every_link",
    ),
    Mutation(
        "no link id check",
        "broadcast/records.rs",
        "id == update.id",
        "true",
        "simulator::rules::echo_requires_the_delivered_id_of_a_link",
    ),
    Mutation(
        "no echo window",
        "broadcast/admission.rs",
        "self.has_window_room(slot, signing_key)",
        "true",
        "simulator::bounds::full_window_survives_a_restart_and_stops_only_the_echo",
    ),
    Mutation(
        "no id binding",
        "tag.rs",
        "id.0.as_chunks().0",
        "&[[0; 8]; 4][..]",
        "simulator::rules::votes_count_only_for_the_id_that_they_are_bound_to",
    ),
    Mutation(
        "unbound indexes count",
        "votes/binder.rs",
        "branch_bitmap.iter_mut().zip(known_bitmap).for_each(|(bits, known_bits)| *bits |= known_bits)",
        "branch_bitmap.fill(u64::MAX)",
        "binding::index_below_an_unknown_tip_counts_only_once_that_tip_is_bound",
    ),
    Mutation(
        "branches survive a stream restart",
        "votes/binder.rs",
        "table.clear_branches(voter)",
        "",
        "binding::index_does_not_count_for_the_branch_of_an_earlier_stream",
    ),
    Mutation(
        "unlimited attempts to match a tag",
        "votes/binder.rs",
        "vote_table.clear_bit(position, MATCH_PLANE, voter)",
        "",
        "binding::voter_gets_one_attempt_to_match_a_tag",
    ),
    Mutation(
        "follower's threshold one too low",
        "broadcast/rules.rs",
        "quorums.committee_threshold",
        "quorums.committee_threshold - 1",
        "binding::follower_requires_the_committee_threshold_and_the_tag_margin",
    ),
    Mutation(
        "follower's threshold for the whole sample",
        "broadcast/tally.rs",
        "count_common_bits(new_bitmap, samples.committee_bitmap())",
        "count_common_bits(new_bitmap, &samples.current().bitmap)",
        "binding::reports_from_outside_the_committee_require_the_feedback_threshold",
    ),
    Mutation(
        "follower's threshold for the explicit reports of the whole sample",
        "broadcast/tally.rs",
        "new_bits & masks.committee",
        "new_bits & masks.votes",
        "binding::explicit_reports_from_outside_the_committee_require_the_feedback_threshold",
    ),
    Mutation(
        "tag margin one too low",
        "broadcast/tally.rs",
        "self.counters[index].saturating_sub(margin)",
        "self.counters[index].saturating_sub(margin.saturating_sub(1))",
        "binding::tagged_commits_require_the_tag_margin",
    ),
    Mutation(
        "links are not signed",
        "publisher/signing.rs",
        "Content { links, content_type, key_hash: request.key_hash, payload, attributes }",
        "Content { links: Vec::new(), content_type, key_hash: request.key_hash, payload, attributes }",
        FAULTS_TEST,
        "Authenticity",
    ),
    Mutation(
        "every carrier is renumbered",
        "publisher/signing.rs",
        "!(context.can_keep_seq)(origin_slot.seq.roster_version())",
        "true",
        FAULTS_TEST,
        "Consistency",
    ),
    Mutation(
        "a repeated carrier is a record",
        "broadcast/records.rs",
        "matches!(state, UpdateState::Recorded | UpdateState::Unretained)",
        "false",
        "simulator::oracle::carrier_of_a_recorded_update_adds_no_record",
        "NoDuplicates",
    ),
    Mutation(
        "a new chain ignores the sender's history",
        "publisher/signing.rs",
        "(continuation.last_slot.or(self.state.base.slot), self.get_last_update())",
        "(continuation.last_slot, continuation.last_slot.and(self.get_last_update()))",
        FAULTS_TEST,
        "NoReordering",
    ),
    Mutation(
        "saved keys are not looked up",
        "publisher/keys.rs",
        "self.find_saved_key(log, key_hash)",
        "None",
        FAULTS_TEST,
        "Idempotency",
    ),
    Mutation(
        "a pending update is reported as saved",
        "publisher/outbox.rs",
        "self.is_saved",
        "true",
        FAULTS_TEST,
        "Durability",
    ),
    Mutation(
        "pending updates are never carried",
        "publisher/signing.rs",
        "self.get_continuation(context).filter(|continuation| continuation.hold.is_none())",
        "None",
        FAULTS_TEST,
        "Liveness",
    ),
    Mutation(
        "a proof of being current waits for no target",
        "sync/freshness.rs",
        "is_awaited(*target)",
        "false",
        "simulator::freshness::node_that_gets_votes_but_no_payloads_is_not_current",
        "Freshness",
    ),
    Mutation(
        "a proof of being current never expires",
        "sync/freshness.rs",
        "self.get_age(now) <= LAG_TIMEOUT",
        "true",
        "simulator::freshness::host_that_resumes_from_a_suspend_without_a_network_is_not_current",
        "Freshness",
    ),
    Mutation(
        "a checkpoint covers one record too many",
        "../../nuhaven-node/src/stream/seen.rs",
        "self.find_entry(last).map_or(0, |entry| entry.last.end())",
        "self.find_entry(last).map_or(0, |entry| entry.last.end() + 1)",
        FAULTS_TEST,
        "Checkpoints",
    ),
    Mutation(
        "a link into a gap is shown as verified",
        "broadcast/records.rs",
        "u64::from(!is_verified)",
        "0",
        PRUNING_TEST,
        "CausalOrder",
    ),
    Mutation(
        "a gap over carriers names no update",
        "engine/repairing.rs",
        "self.skip_carried_updates(gap.last)",
        "None",
        "regressions::carrier_gaps::uncited_updates_are_named_also_by_members_that_have_only_a_gap",
    ),
    Mutation(
        "a skipped update is a late record",
        "broadcast/records.rs",
        "self.recorded.is_below_carrier_gap(origin.slot)",
        "false",
        "regressions::carrier_gaps::original_that_is_decided_after_an_unnamed_gap_over_its_carrier_is_no_late_record",
    ),
    Mutation(
        "a gap leaves the state complete",
        "../../nuhaven-store/src/current/missing.rs",
        "can_have_subject(last) && !table.is_revoked(last)",
        "false",
        STATE_TEST,
        "CurrentState",
    ),
    Mutation(
        "a sender's clock deletes entries",
        "../../nuhaven-store/src/current/transaction.rs",
        "self.try_make_room(sender, subject_hash, size, expired_micros)",
        "let expired = Vec::from_iter(self.table.get_sender(sender).iter_expired(header.timestamp_micros()));"
        "expired.into_iter().for_each(|(seq, _)| self.apply_change(Change::Remove(sender, seq)));"
        "true",
        STATE_TEST,
        "CurrentState",
    ),
    Mutation(
        "a sender's clock alone deletes entries at the ceiling",
        "../../nuhaven-store/src/current/transaction.rs",
        "header.timestamp_micros().min(notes.delivered_at_micros)",
        "header.timestamp_micros()",
        DELETION_TEST,
    ),
    Mutation(
        "a receiver's clock alone deletes entries at the ceiling",
        "../../nuhaven-store/src/current/transaction.rs",
        "header.timestamp_micros().min(notes.delivered_at_micros)",
        "notes.delivered_at_micros",
        DELETION_TEST,
    ),
    Mutation(
        "an overflow without an expiry names no sender",
        "../../nuhaven-store/src/current/transaction.rs",
        "is_refused && !is_excluded",
        "false",
        CEILING_TEST,
    ),
    Mutation(
        "an overflow names no sender",
        "../../nuhaven-store/src/current/missing.rs",
        "expires_micros > table.absent_until_micros",
        "false",
        OVERFLOW_TEST,
        "CurrentState",
    ),
    Mutation(
        "a sender ignores its share",
        "current_state/own_share.rs",
        "self.compute_sizes(store, member, change).1.has_outgrown(self.size, self.limit)",
        "false",
        SHARE_TEST,
        "CurrentState",
    ),
    Mutation(
        "a lowered share lowers the ceiling",
        "current_state/limit.rs",
        "previous.entry_count.max(share.entry_count)",
        "share.entry_count",
        SHARE_TEST,
        "CurrentState",
    ),
    Mutation(
        "a share is below the minimum",
        "current_state/limit.rs",
        "compute_share(TOTAL_SIZE.entry_count).max(MIN_LIMIT.entry_count)",
        "1",
        STATE_TEST,
        "Liveness",
    ),
    Mutation(
        "listing threshold one too low",
        "current_state/tally.rs",
        "samples.current().thresholds.feedback_threshold.into()",
        "usize::from(samples.current().thresholds.feedback_threshold) - 1",
        STATE_TEST,
        "CurrentState",
    ),
    Mutation(
        "committee's listing threshold one too low",
        "current_state/tally.rs",
        "samples.committee().report_threshold.into()",
        "usize::from(samples.committee().report_threshold) - 1",
        STATE_TEST,
        "CurrentState",
    ),
    Mutation(
        "any omission ends an entry",
        "current_state/tally.rs",
        "Count(covering.0 - listed.0, covering.1 - listed.1).has_honest_voter(samples)",
        "true",
        STATE_TEST,
        "CurrentState",
    ),
    Mutation(
        "an urgent update passes its subject",
        "publisher/outbox.rs",
        "request.attributes.decode().subject.is_some_and(is_queued)",
        "false",
        URGENT_TEST,
        "NoReordering",
    ),
    Mutation(
        "an urgent update passes urgent ones",
        "publisher/outbox.rs",
        "self.queued_urgent.first().copied().filter(may_pass)",
        "self.queued_urgent.iter().copied().rfind(|&number| "
        "self.get(number).request().is_some_and(|request| request.attributes.decode().subject.is_none()))",
        URGENT_TEST,
        "NoReordering",
    ),
    Mutation(
        "a member does not serve what it retains",
        "engine/holdings.rs",
        "id.map_or(Lookup::Delivery(slot), |id| Lookup::Message(MessageRef { slot, id }))",
        "Lookup::Message(MessageRef { slot, id: Default::default() })",
        PRUNING_TEST,
        "Gaps",
    ),
    Mutation(
        "a search takes three deadlines",
        "repair/search.rs",
        "self.is_complete(&self.requests[&search.nonce])",
        "now > 3 * GAP_DEADLINE",
        PRUNING_TEST,
        "TotalityTime",
    ),
    Mutation(
        "a search never ends",
        "repair/search.rs",
        "self.is_complete(&self.requests[&search.nonce])",
        "false",
        PRUNING_TEST,
        "Totality",
    ),
]


def insert_mutation(workspace: Path, mutation: Mutation) -> None:
    path = workspace / SOURCE_DIRECTORY / mutation.file_name
    source, separator, tests = path.read_text().partition("#[cfg(test)]\nmod tests {")
    if (match_count := source.count(mutation.original)) != 1:
        sys.exit(f"{mutation.file_name} has {match_count} matches of {mutation.original!r}, expected 1")
    condition = f'*MUTATION == "{mutation.name}"'
    expression = f"(if {condition} {{ {mutation.replacement} }} else {{ {mutation.original} }})"
    declaration = "" if MUTATION_DECLARATION in source else MUTATION_DECLARATION
    path.write_text(source.replace(mutation.original, expression) + declaration + separator + tests)


def build_tests(workspace: Path) -> dict[str, str]:
    """Return the executable of each test target."""
    for mutation in MUTATIONS:
        insert_mutation(workspace, mutation)
    # The profile setting gives the mutated crates their own artifacts, while the built dependencies are reused.
    command = ["cargo", "test", "--locked", "--no-run", "--workspace", "--message-format", "json-render-diagnostics"]
    command += ["--config", "profile.dev.package.nuhaven-proto.debug=false"]
    command += [f"--test={target}" for target in {mutation.test.split("::")[0] for mutation in MUTATIONS}]
    environment = {"CARGO_TARGET_DIR": str(REPOSITORY / "target"), **os.environ, "CARGO_INCREMENTAL": "0"}
    result = subprocess.run(command, cwd=workspace, env=environment, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{result.stderr}\ncargo exited with status {result.returncode}")
    artifacts = [json.loads(line) for line in result.stdout.splitlines()]
    return {artifact["target"]["name"]: artifact["executable"] for artifact in artifacts if artifact.get("executable")}


def run_test(executables: dict[str, str], mutation: Mutation, mutation_name: str) -> str:
    """Return "ok", "FAILED", "missing" if the test does not exist, or another cause of its failure."""
    target, path = mutation.test.split("::", 1)
    command, environment = [executables[target], "--exact", path], {**os.environ, "MUTATION": mutation_name}
    output = subprocess.run(command, env=environment, capture_output=True, text=True, check=False).stdout
    match = re.search(rf"^test {path} \.\.\. (\w+)$", output, re.MULTILINE)
    if match and match[1] == "FAILED" and mutation.promise:
        violations = re.search(r"^violated: .*$", output, re.MULTILINE)
        if not violations or not re.search(rf"\b{mutation.promise}:", violations[0]):
            return violations[0] if violations else "failed without a violation"
    return match[1] if match else "missing"


def check_mutation(executables: dict[str, str], mutation: Mutation) -> bool:
    results = [run_test(executables, mutation, name) for name in ("", mutation.name)]
    is_caught = results == ["ok", "FAILED"]
    outcome = "caught by" if is_caught else f"NOT CAUGHT, the results without and with it are {results} in"
    print(f"{mutation.name}: {outcome} {mutation.test}", flush=True)
    return is_caught


def main() -> int:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(4) as executor:
        ignore = shutil.ignore_patterns(".git", "target", "node_modules", "corpus")
        # shutil.copy sets new modification times, so cargo never reuses a build of other sources.
        shutil.copytree(REPOSITORY, directory, ignore=ignore, copy_function=shutil.copy, dirs_exist_ok=True)
        executables = build_tests(Path(directory))
        results = list(executor.map(lambda mutation: check_mutation(executables, mutation), MUTATIONS))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
