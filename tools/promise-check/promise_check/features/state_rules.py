"""The rules of docs/current-state.md, for answers of /v1/state, the two feeds, and a follower's copy."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from itertools import accumulate
from operator import attrgetter

from .filters import is_selected
from .history import MAX_LAG_SECONDS, MAX_STALENESS_SECONDS, Finding, History, Log, Observation, Update

# The entries of one sender in an answer, by subject.
Entries = dict[str, Update]


# The roster version is in the top 14 bits of a seq.
VERSION_SHIFT = 50
MAX_CLOCK_ERROR_SECONDS = 1
get_seq: Callable[[Update], int] = attrgetter("origin_seq")


@cache
def list_line_indexes(log: Log) -> dict[int, list[int]]:
    indexes = defaultdict(list)
    for index, line in enumerate(log.lines):
        indexes[line.content.sender].append(index)
    return indexes


def find_prefix_range(log: Log, line_count: int, sender: int) -> tuple[int, float]:
    """Returns the bounds of the last `origin_seq` that the state has of `sender` after `line_count` lines."""
    indexes = list_line_indexes(log).get(sender, [])
    max_seq: float = 0
    for rank in reversed(range(bisect_left(indexes, line_count))):
        if isinstance(content := log.lines[indexes[rank]].content, Update):
            return content.origin_seq, max(max_seq, content.origin_seq)
        # A gap over carriers does not show which updates it covers.
        max_seq = math.inf
    return 0, max_seq


def is_correct(answer: Observation, entry: Update | None, latest: Update | None) -> bool:
    """Compares the entry of a subject with its latest update. One that expires during the request is optional."""
    if latest is None or "cancel" in latest.attributes or not is_selected(answer["filter"], latest):
        return entry is None
    expiry_time = latest.attributes.get("expires", math.inf) / 1e6
    if entry is None:
        return bool(expiry_time <= answer["end"] + answer["clock_error"])
    return entry is latest and bool(expiry_time >= answer["start"] - answer["clock_error"])


class SenderState:
    """The updates of one sender that have a subject, in its order. A revocation has ended those below `first_seq`."""

    def __init__(self, updates: list[Update], first_seq: int, find_deadline: Callable[[Update], float]) -> None:
        self.updates = sorted((update for update in updates if update.origin_seq >= first_seq), key=get_seq)
        # An update is due with any later one of its sender, so these ascend.
        self.deadlines = list(accumulate(map(find_deadline, reversed(self.updates)), min))[::-1]
        self.by_subject: dict[str, list[Update]] = {update.attributes["subject"]: [] for update in updates}
        for update in self.updates:
            self.by_subject[update.attributes["subject"]].append(update)

    def list_differences(self, answer: Observation, actual: Entries, last_seq: int) -> dict[str, str]:
        """Compares `actual` with the state after `last_seq`, and describes each subject that differs."""
        differences = {}
        for subject, updates in self.by_subject.items():
            count = bisect_right(updates, last_seq, key=get_seq)
            latest, entry = updates[count - 1] if count else None, actual.get(subject)
            if not is_correct(answer, entry, latest):
                differences[subject] = f"{entry and entry.id} for {latest and (latest.id, latest.origin_seq)}"
        return differences

    def has_prefix(self, answer: Observation, actual: Entries, min_seq: int, max_seq: float) -> bool:
        """Whether `actual` is the state after some `origin_seq` from `min_seq` to `max_seq`."""
        min_seq = max([min_seq, *map(get_seq, actual.values())])
        subjects = set(self.list_differences(answer, actual, min_seq))
        for update in self.updates[bisect_right(self.updates, min_seq, key=get_seq) :]:
            if not subjects or update.origin_seq > max_seq:
                break
            subject = update.attributes["subject"]
            if is_correct(answer, actual.get(subject), update):
                subjects.discard(subject)
            else:
                subjects.add(subject)
        return not subjects and min_seq <= max_seq

    def is_stale(self, answer: Observation, actual: Entries, known_seq: int) -> bool:
        """`actual` is known to be the state after `known_seq` or later."""
        count = bisect_left(self.deadlines, answer["start"])
        overdue_seq = self.updates[count - 1].origin_seq if count else 0
        return overdue_seq > known_seq and not self.has_prefix(answer, actual, overdue_seq, math.inf)


@cache
def create_state(history: History, sender: int, first_version: int) -> SenderState:
    updates = (update for update in history.updates.values() if update.sender == sender)
    entries = [update for update in updates if "subject" in update.attributes]
    return SenderState(entries, first_version << VERSION_SHIFT, history.find_deadline)


def check_answer(history: History, answer: Observation) -> Iterator[Finding]:
    description = f"the {answer['source']} of node {answer['node']} at {answer['start']:.3f} with {answer['filter']}"
    # An entry expires by its node's clock.
    answer["clock_error"] = min(abs(history.clock_offsets.get(answer["node"], 0)), MAX_CLOCK_ERROR_SECONDS)
    entries = [history.updates.get(message_id) for message_id in answer["ids"]]
    entries_by_sender: dict[int, Entries] = defaultdict(dict)
    for entry in entries:
        if entry is None or "subject" not in entry.attributes:
            yield Finding("state", f"{description} has an entry that is no delivered update with a subject")
            return
        entries_by_sender[entry.sender][entry.attributes["subject"]] = entry
    if sum(map(len, entries_by_sender.values())) < len(entries):
        yield Finding("state", f"{description} has a subject of one sender twice")
    # A follower knows its last line, and a query knows the first line after its end cursor.
    log, line_count = history.positions.get(answer.get("last_cursor") or answer.get("next_cursor", ""), (None, 0))
    line_count += "last_cursor" in answer
    # No line reports a revocation, so a follower may mix all rosters since it has read the state.
    versions = history.list_roster_versions(answer.get("read_time") or answer["start"], answer["end"])
    for sender in range(len(history.nodes)):
        states = {create_state(history, sender, history.find_first_version(sender, version)) for version in versions}
        if len(states) > 1 and "last_cursor" in answer:
            continue
        actual = entries_by_sender[sender]
        min_seq, max_seq = find_prefix_range(log, line_count, sender) if log else (0, math.inf)
        matching_states = [state for state in states if state.has_prefix(answer, actual, min_seq, max_seq)]
        if not matching_states:
            last_seq = min_seq if min_seq == max_seq else max([min_seq, *map(get_seq, actual.values())])
            differences = list(states.pop().list_differences(answer, actual, last_seq).items())
            text = f"has {len(differences)} differences from member {sender} after seq {last_seq}: {differences[:3]}"
            yield Finding("state", f"{description} {text}")
        elif "last_cursor" not in answer and all(state.is_stale(answer, actual, min_seq) for state in matching_states):
            text = f"lacks an update of member {sender} that was stable over {MAX_LAG_SECONDS} s earlier"
            text += f", or first delivered over {MAX_STALENESS_SECONDS} s earlier"
            yield Finding("state_staleness", f"{description} {text}")


def check_state(history: History) -> Iterator[Finding]:
    create_state.cache_clear()
    for answer in history.observations["state"]:
        yield from check_answer(history, answer)
    for lookup in history.observations["entry_lookup"]:
        if lookup["status"] == 404 and lookup["is_listed_afterwards"]:
            yield Finding("state", f"node {lookup['node']} answered 404 for its entry {lookup['id']}")
