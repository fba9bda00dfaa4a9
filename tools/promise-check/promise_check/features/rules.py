"""The rules for filters, urgent updates, batches, receipts and subscribers, and the verdict of all feature rules."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from .filters import is_selected
from .history import MAX_STALENESS_SECONDS, Finding, Gap, History, LogLine, Observation, Update
from .state_rules import check_state

MAX_EXAMPLES_PER_RULE = 10
ACCUSATION_PATTERN = re.compile("alters the record|omits the record")
UNCONFIRMED_WARNING = "that the other nodes do not have"
# The latest incarnation of a sender, and the one before it until the former is stable.
MAX_CHECKPOINT_ENTRIES_PER_SENDER = 2


def check_filters(history: History) -> Iterator[Finding]:
    """A page between two cursors is the matching part of the log, or the last `last` records of that."""
    names = {node.name: node.index for node in history.nodes}
    for page in history.observations["page"]:
        log, end = history.positions[page["before"]]
        start_log, start = history.positions[page["after"]]
        if start_log is not log:
            # A restored backup has repeated one of the two cursors.
            continue
        senders = {names[name] for name in page["filter"].get("sender", names)}
        expected = [
            content.id if isinstance(content, Update) else list(content)
            for content, _, _ in log.lines[start + 1 : end]
            if (is_selected(page["filter"], content) if isinstance(content, Update) else content.sender in senders)
        ]
        expected = expected[-page["last"] :] if page["last"] else expected
        if page["lines"] != expected:
            pair = next(pair for pair in itertools.zip_longest(page["lines"], expected) if pair[0] != pair[1])
            text = f"at {page['time']:.3f} with {page['filter']} and last={page['last']} has {pair[0]} for {pair[1]}"
            yield Finding("filters", f"a page of node {page['node']} {text}")


def is_urgent(update: Update) -> bool:
    return update.attributes.get("priority") == "urgent"


def find_acceptance_time(history: History, update: Update) -> float:
    """Returns infinity after a failure or a disk loss, because a retry may then be a new acceptance."""
    exchanges = history.exchanges[update.key]
    states = [(exchange["end"], *exchange["response"]) for exchange in exchanges if type(exchange["response"]) is dict]
    start = min((exchange["start"] for exchange in exchanges), default=0)
    if any(state == "failed" for _, state in states) or history.has_lost_disk(update.sender, start, update.first_time):
        return math.inf
    return float(min((time for time, _ in states), default=math.inf))


def check_urgent_order(history: History) -> Iterator[Finding]:
    """An urgent update passes no urgent one, and none with its subject. nuhaven-oracle judges all other pairs."""
    # By sender and subject, the latest request of an urgent update so far. The subject None stands for all.
    requests: dict[tuple[int, str | None], tuple[float, str]] = defaultdict(lambda: (0.0, ""))
    for update in sorted(history.updates.values(), key=lambda update: update.origin_seq):
        subjects = [*([None] if is_urgent(update) else []), *filter(None, [update.attributes.get("subject")])]
        for key in ((update.sender, subject) for subject in subjects):
            request_time, urgent_id = requests[key]
            if find_acceptance_time(history, update) < request_time:
                yield Finding("urgent_order", f"{urgent_id} has passed {update.id}, which was accepted before it")
            if is_urgent(update):
                start = min((exchange["start"] for exchange in history.exchanges[update.key]), default=0)
                requests[key] = max(requests[key], (start, update.id))


def may_pass(later: Update, earlier: Update) -> bool:
    subject = later.attributes.get("subject")
    has_same_subject = subject is not None and subject == earlier.attributes.get("subject")
    return is_urgent(later) and not is_urgent(earlier) and not has_same_subject


def check_batches(history: History) -> Iterator[Finding]:
    """nuhaven-oracle judges each line like a single request, so it reports a refused line that is delivered."""
    updates_by_key = {update.key: update for update in history.updates.values()}
    for batch in history.observations["batch"]:
        description = f"the batch of node {batch['node']} at {batch['time']:.3f}"
        # The error code of each line, or None. A batch without an answer has no list.
        if (codes := batch["codes"]) is not None:
            accepted_count = next((index for index, code in enumerate(codes) if code), len(codes))
            if len(codes) != len(batch["keys"]) or set(codes[accepted_count + 1 :]) - {"not_attempted"}:
                yield Finding("batches", f"{description} has {len(batch['keys'])} lines and the answers {codes}")
            elif batch["invalid_index"] is not None and batch["invalid_index"] < accepted_count:
                yield Finding("batches", f"{description} was accepted with the invalid line {batch['invalid_index']}")
        updates = [updates_by_key[key] for key in batch["keys"] if key in updates_by_key]
        for earlier, later in itertools.combinations(updates, 2):
            if later.origin_seq < earlier.origin_seq and not may_pass(later, earlier):
                yield Finding("batches", f"in {description}, {later.id} has passed {earlier.id}")
                break


def check_receipt(history: History, receipt: Observation, lines: dict[int, list[LogLine]]) -> Iterator[Finding]:
    """`lines` has each node's records of the message, and its gaps of that sender."""
    start, end, update = receipt["start"], receipt["end"], history.updates[receipt["id"]]
    description = f"the receipts of {update.id} from node {receipt['node']} at {start:.3f}"
    indexes = {node.name: node.index for node in history.nodes}
    lists = {name: [indexes[member] for member in receipt[name]] for name in ("delivered", "missing", "unreachable")}
    listed = sorted(itertools.chain(*lists.values()))
    is_unaffected = not history.has_fault(receipt["node"], start - MAX_STALENESS_SECONDS, end)
    versions = history.list_roster_versions(start if is_unaffected else 0, end)
    rosters = [history.rosters[version - 1] for version in versions]
    if not any(listed == sorted(roster.members) for roster in rosters):
        yield Finding("receipts", f"{description} list {listed}, which are not the members of its roster")
    for member in lists["delivered"]:
        records = [line for line in lines[member] if line.content is update]
        # A client that was refused its cursor has missed records, and a disk loss may have taken one unread.
        is_observed = len(history.logs[member]) == 1 and not history.has_lost_disk(member, start, math.inf)
        if is_observed and not any(line.delivery_time <= end for line in records):
            yield Finding("receipts", f"{description} say delivered for member {member}, which had not delivered it")
    for member in lists["missing"]:
        read_time = max(
            (line.read_time for line in lines[member] if line.content is update and line.read_time < start), default=0
        )
        may_doubt = history.nodes[member].retention_mib and any(type(line.content) is Gap for line in lines[member])
        if read_time and not may_doubt and not history.has_lost_disk(member, read_time - MAX_STALENESS_SECONDS, end):
            yield Finding("receipts", f"{description} say missing for member {member}, which had delivered it")
    for member in lists["unreachable"] if is_unaffected else []:
        # No observer can open a session to another. In these small federations, each has one with every voter.
        has_path = all(member in roster.members and {member, receipt["node"]} - roster.observers for roster in rosters)
        if has_path and not history.has_fault(member, start - MAX_STALENESS_SECONDS, end):
            yield Finding("receipts_time", f"{description} say unreachable for member {member}, which had no fault")


def check_receipts(history: History) -> Iterator[Finding]:
    requested = {history.updates[receipt["id"]] for receipt in history.observations["receipts"]}
    # By update, or by sender for gaps.
    lines: dict[tuple[int, Update | int], list[LogLine]] = defaultdict(list)
    for node, logs in history.logs.items():
        for line in itertools.chain.from_iterable(log.lines for log in logs):
            if isinstance(line.content, Gap):
                lines[node, line.content.sender].append(line)
            elif line.content in requested:
                lines[node, line.content].append(line)
    for receipt in history.observations["receipts"]:
        update = history.updates[receipt["id"]]
        by_node = {node.index: lines[node.index, update] + lines[node.index, update.sender] for node in history.nodes}
        yield from check_receipt(history, receipt, by_node)


def check_subscriber(history: History, subscriber: Observation) -> Iterator[Finding]:
    """A subscriber gets each matching update once, after its sender's earlier ones and its links, or gets a gap."""
    name = subscriber["name"]
    expected = {update for update in history.updates.values() if is_selected(subscriber["filter"], update)}
    received: set[Update] = set()
    gaps: list[Gap] = []
    last_seqs: dict[int, int] = defaultdict(int)

    def is_outstanding(update: Update | None) -> bool:
        if update is None or update not in expected or update in received:
            return False
        return not any(gap.may_cover(update) for gap in gaps)

    for warning in subscriber["warnings"]:
        # All listed nodes are honest, but one that prunes can have a gap that the others lack.
        if ACCUSATION_PATTERN.search(warning) or UNCONFIRMED_WARNING in warning and not history.is_pruning():
            yield Finding("false_warning", f"{name} printed: {warning}")
    for line in subscriber["lines"]:
        if isinstance(line, list):
            gaps.append(Gap(*line))
            if not history.is_pruning():
                yield Finding("subscribers", f"{name} got {gaps[-1]}, although no node prunes")
            continue
        if (update := history.updates.get(line)) is None or update not in expected:
            yield Finding("subscribers", f"{name} got {line}, which is no delivered update that its filter selects")
            continue
        if update.origin_seq <= last_seqs[update.sender]:
            problem = "twice" if update in received else "after a later update of its sender"
            yield Finding("subscribers", f"{name} got {update.id} {problem}")
        for link in (link for link in update.links if is_outstanding(history.updates.get(link))):
            yield Finding("subscribers", f"{name} got {update.id} before its link {link}")
        received.add(update)
        last_seqs[update.sender] = max(last_seqs[update.sender], update.origin_seq)
    if missing := sorted(filter(is_outstanding, expected), key=lambda update: update.first_time):
        first = f"{missing[0].id} ({missing[0].sender}/{missing[0].origin_seq} at {missing[0].first_time:.3f})"
        yield Finding("subscribers", f"{name} lacks {len(missing)} updates without a gap, first {first}")
    for sender, count in Counter[int](subscriber["checkpoint_senders"]).items():
        if count > MAX_CHECKPOINT_ENTRIES_PER_SENDER:
            yield Finding("checkpoint_size", f"the checkpoint of {name} has {count} entries of member {sender}")


def list_findings(history: History) -> Iterator[Finding]:
    for check_rule in (check_filters, check_state, check_urgent_order, check_batches, check_receipts):
        yield from check_rule(history)
    for subscriber in history.observations["subscriber"]:
        yield from check_subscriber(history, subscriber)
    yield from (Finding(**fields) for fields in history.observations["finding"])


def judge_features(history: History) -> dict[str, Any]:
    """Returns the counts of what was judged, the counts of the findings by rule, and examples of those."""
    observations = history.observations
    counts = Counter(f"{answer['source']}_answers" for answer in observations["state"])
    counts |= {f"{kind}_requests": len(observations[kind]) for kind in ("page", "batch", "receipts", "entry_lookup")}
    counts["state_entries"] = sum(len(answer["ids"]) for answer in observations["state"])
    counts["urgent_updates"] = sum(map(is_urgent, history.updates.values()))
    for subscriber in observations["subscriber"]:
        counts[f"{subscriber['name']}_lines"] = len(subscriber["lines"])
        counts[f"{subscriber['name']}_checkpoint_entries"] = len(subscriber["checkpoint_senders"])
    finding_counts: Counter[str] = Counter()
    examples = []
    for finding in list_findings(history):
        finding_counts[finding.rule] += 1
        if finding_counts[finding.rule] <= MAX_EXAMPLES_PER_RULE:
            examples.append(finding._asdict())
    required = ("state_answers", "follower_answers", "geojson_answers", "atom_answers", "page_requests")
    if unobserved := [name for name in (*required, "batch_requests", "receipts_requests") if not counts[name]]:
        raise ValueError(f"the record has no {', '.join(unobserved)}, so it does not show those features")
    return {"counts": dict(sorted(counts.items())), "finding_counts": dict(finding_counts), "findings": examples}
