# Roster forks

**Problem.** `roster sign` signed two rosters with one version silently. A node that had accepted one refused every later
version of the other, missed messages and stayed `ready`.

| Rule for ending a fork | Result |
|---|---|
| The lower hash wins, automatically | Rejected. It can undo a revocation with no decision by an authority. |
| The roster of most sample members wins | Rejected. At an even split, Byzantine members give each node another majority. |
| Any higher version whose own chain is valid | Rejected. Retired authority keys could fork at an old version and outrun the real chain. |
| A higher version signed by the node's current authority | Chosen. Those keys can already sign any content, so it adds no power. |

The node takes the higher version first. Its `previous_hash` then contradicts the held version, which counts as missing and is
fetched like any older one. That handles branches of any length with no new packet.

**The same rule is wrong for `roster apply`.** An operator with an outdated file would overwrite a change that every node has, and
would no longer get `conflicting roster`. So a local apply crosses to another branch only after a peer has sent that branch's
signed manifest. The manifest is also why a false digest cannot raise an alarm.

**Signing.** A signer cannot tell whether others completed a draft that it signed, and editing a partly signed draft is routine. So
`sign` warns after a draft and refuses after a fully signed roster.

**What remains.** If both branches add a member, they assign one id twice. Messages delivered under the discarded branch cannot be
verified afterwards. Only a branch that most nodes hold can deliver, so the manual says to continue that one.

## Exact rules

The [manual](../docs/roster.md#forks) has the summary.

A node switches to a branch with a higher version that its current authority has signed, unless that branch gives a message that it has
delivered another sender or key. If the other side has several versions, continue until the number is higher than all of them. You can also apply
the right roster at each node on the wrong side, once that node reports the fork. A node that switches to a branch that was already longer
reports the fork until the next version or its restart, because the changes of its own branch are no longer in force.

A fork of an older version, or one that only retired authority keys have signed, is reported only if `feedback_threshold` members of the node's sample are on another branch. A node whose version is higher than that of its peers reports `key_mismatch`, because they cannot check it.

A rejection may mean that the roster has [forked](../docs/roster.md#forks). Every 250 ms, a node sends its roster's signed header to one peer that has rejected it, taking those peers in turn.
A peer that holds another validly signed roster with that version reports the fork and replies with its own, so both sides have proof without a session. It checks one notice per 250 ms.
Notices are not paced, and are sent in fragments of 480 bytes. They are encrypted with a key derived from the federation id, which keeps out hosts that never had a roster.
