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

## The invitation spread a refused version

A tester of the roster fixes (model-labelled) found this regression. `apply` refused version 3, because the members of version 2 had not caught up. The members that version 3 adds
started with it and invited the founder, which had no quorum and so accepted. The revocation that the refusal recommends was then a conflict.

The inviter now decides. It invites if the federation knows its key (see [R11](bug-R11-applied-roster-never-spreads.md)), or if it holds every version and each passes the growth rule with no ready
member, so that `apply` cannot have refused it for its growth. The second case is for a small federation whose quorum needs the returning node.
Test: `member_of_a_refused_version_does_not_spread_it`.

Two other remedies were rejected by reasoning. Accepting invitations only while no listed member answers does not help, since none answers the founder. Checking each step at the
invited node would refuse most real growth, since that node sees no ready member.

Cost: a member that has never been in contact with the federation, and lacks earlier versions, invites nobody. A hostile new member can still offer a version that the authorities have signed,
as any listed member can.

## A damaged backup

An unreadable `DATA_DIRECTORY.roster` prevents the start until the operator replaces it. Starting from the log's roster instead was tried and undone: a tester of the roster fixes (model-labelled)
restored a founder's data directory from the time when it ran alone, and truncated the file. The node was `ready` with version 1, answered `saved` alone, and overwrote the file.
Trusting only a log that is not a restored copy was rejected, because a node cannot detect every restore. Test: `damaged_roster_backup_prevents_the_start_until_it_is_replaced`.

## Limit

A node that hears only from a quorum of retired keys cannot be protected: its view equals that of a federation without the change.
