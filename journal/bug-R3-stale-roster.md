# R3: A returning node trusted its stale roster

Testers of consistency, of the operator's tools and of recorded histories found it (model-labelled).

## How it showed

- Two of five members rotated their keys. A wiped or offline node delivered a false message from the two retired keys, and never the real one.
- A founder whose `roster_file` listed only itself lost its data directory, ran alone, and answered `saved` for updates that nobody got.
- A member that was offline while all others rotated their keys never connected again.

## Cause

Later versions existed only in the log. A node decided on `feedback_threshold` reports of whichever roster it had. The handshake needs both current keys.

## Fix

- `sync/confirmation.rs`: after a start, pause or disconnection, no input of a voter is applied, and no gap recorded, until `commit_threshold` sample members have answered
  with the node's roster or an earlier version. Holding back only deliveries is not enough, because a decision or a ready vote would outlive the stale roster.
- Answers are kept across a new version unless the member's key changes, instead of restarting the count. An answer with a higher version counts once the node
  has that version, so a long history costs no round trip per version.
- `roster_backup.rs`: the latest roster is kept beside the data directory, where the packaged unit may write.
- `introduction.rs`: a rejected handshake names the responder's roster version and key. A session with that key carries only roster transfers.

A first version discarded the inputs while the roster was unconfirmed, and requested them again. That cost another round trip, and failed four simulated tests of timing.
The inputs now wait for up to 2 s, charged to their senders' allowances.

## Tests

`stale_roster.rs` of the simulator (start, pause and partition) and of the end-to-end tests, and `introductions.rs` of the transport.
`node_without_a_quorum_delivers_from_delivery_reports` asserted the unsafe behavior. Its replacement asserts no delivery before the confirmation, and the same delivery
from four members' reports after it.

## Cost

A node that reaches fewer than `commit_threshold` members delivers nothing new, although it could before. After an outage, deliveries wait for one round of probes.
There is one new file, one new roster packet, and 34 more bytes in some rejections.

## A node whose members were all replaced

It accepted no handshake from an unlisted member id, and knew no address of a current member. Those members do try to reach it. While it is not `ready`, its rejection now names its
roster version, and the member answers with an *invitation* that names its own version and key. The node accepts that key for the same restricted session as above.

Any host can send an invitation, so only one is in effect at a time, none is accepted while the node is `ready`, and an initiation with the listed key ends a false one.
The node sends nothing to an unlisted inviter before that has initiated a handshake. One slot for each member id would not help, because a flood can name every id.
The datagram is new in wire version 4. A flood of invitations can keep the node from this way of getting the roster, and `roster_file` still works then.

Tests: `offline_member_returns_after_all_others_were_replaced`, and four more in `introductions.rs`.

## A damaged backup

An unreadable `DATA_DIRECTORY.roster` prevented the start, although the log had the same roster. If the log has a roster, the node now starts and writes the backup again.
With an empty log it still refuses, because `roster_file` may be outdated. Test: `damaged_roster_backup_is_replaced_from_the_log`.

## Limit

A node that hears only from a quorum of retired keys cannot be protected: its view equals that of a federation without the change.
