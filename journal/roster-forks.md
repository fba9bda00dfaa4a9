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
