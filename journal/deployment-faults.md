# Deployment faults: defaults, reloads and limits outside the engine

The faults were found by model testers who ran release 0.6.0 as operators do. Each section is one decision. Options without a figure were argued, not built.

## The size limit and the disk (F10)

**Problem.** `init` wrote `max_size_mib = 20480`. On a file system of 64 MiB, 84 MB of updates ended in `storage_failed`, and nothing was logged before.

| Option | Result |
|---|---|
| Only warn | The default still fails on every small disk. |
| Cap every limit by the file system's capacity | Stable, but too high on a disk that also holds the system. |
| Cap every limit by the free space | The first plan. An operator's 90% of a dedicated disk would be overridden, and the upgrade would prune history that nobody had agreed to lose. It also removes the set-up of the regression case that fills a disk through a stated limit. |
| Cap by the free space alone, at each start | A disk that another program has filled for a day would make a restart prune the log. |
| **0 selects three quarters of own plus free space, and never less than the log holds** | The same 64 MiB got a limit of 48 MiB. After 150 MB of updates the node was `ready`, with 19 MiB free. |

Counting the log's own size keeps the result constant while the log grows. A stated limit applies as written. Files of earlier releases state 20480, so they get only the warning, the problem
`disk_space_low` and the alert until the operator sets 0. The problem starts at a twentieth of the limit. "Free space below the remaining growth" is the earlier sign, but it is true of
every node of a test network on a laptop, so it is an alert and not a problem.

## The token of `publish --config` (F16)

**Problem.** Idempotency keys belong to a token. `--config` took the last token with the most scopes, so appending a token turned a retry into a second update.

Taking the first instead of the last passes that case, and fails when a section is inserted above or a token gains a scope. "The only token that can publish" fails when `admin.token` is added later.
Every rule that reads the other tokens has such an edit. A header that selects the key's owner would let any token probe another's keys.

The command therefore uses one name, `api.cli_publish_token`, by default `admin.token`. Without such a token it refuses an explicit key. It still publishes with a random key, which has no earlier attempt.

## Removed token sections (N8)

**Problem.** A file without `[[api.tokens]]` means the three default tokens. Marker files show that a node has had sections, but releases up to 0.2.0 wrote none.

Dropping the defaults, or refusing every old data directory without a marker, stops valid hand-written configurations at the upgrade; [that was tried](bug-N8-removed-tokens-return.md). That entry's claim
that the file cannot show a removal was wrong for generated files: every release's `init` wrote the same first line, and always wrote sections. Such a file without sections is now refused, also before the
first start and after the loss of both markers. A file without that line and without markers still cannot be told from one that never had sections. It gets a warning that names the accepted tokens.

## Reload (F7)

- Tokens and the certificate reload independently. As one transaction, an expired certificate on disk would block the revocation of a leaked token.
- A token is checked only at the start of a request, and a stream lasts for days. The reload therefore closes the connections of changed tokens. A token keeps its index only if it is unchanged.
- A start accepts an expired certificate, because the node's votes matter to all members and its API only to one. A reload refuses it, because there the old one still works.
- The node cannot know its clients' roots or URL. A failed verification is thus a warning in `config check`, and stops a reload only if the old chain passes it.
- The expiry metric is absent without TLS. It was first infinite there, which Prometheus read correctly, but the sum in the harness overflowed.
- The signal handler is installed before the log opens, which can take long.

## Closed connections (F6, F12)

**Problem.** At most 256 connections may stall, but the kernel kept the send queue of each closed one. Of 800 stalled subscribers, the 544 closed ones held 145 MiB.

`TCP_USER_TIMEOUT` bounds the time and not the number. `SO_LINGER` of 0 on every socket would cut off the end of a normal response. A connection that is closed at a limit is now reset if it has
unacknowledged bytes: the same 800 subscribers leave 0 MiB in closed sockets and 64 MiB in the 256 open ones.

Answering half-closed requests opened the same hole again: the client's FIN ends the connection as soon as the kernel has accepted the response. Such a connection now keeps its permit, and counts as
stalled, until its queue is empty. The other cost of half-closes is that a FIN no longer shows that a client has left. A stream notices that at a write, so within two heartbeats (4 s when measured), and a waiting publish at
its timeout or at the connection limit.

A POST without `Content-Length` or chunks has an empty body by RFC 9112, whatever follows its headers, so it published an empty update. It now gets 411. I expected no correct client to send one, but hyper
omits the header for an empty body: at least 15 API tests failed, and the Rust client now sets it.

## Files on a shared volume (F8)

The reported failure was a `chmod` of a directory that another user id owned. Removing it would have passed the case, but only because the case ran `chmod -R` between the two users: files of mode 600 lock
the next user out. New entries now copy the owner's bits to the group if the directory is group-writable, not sticky, and has the entry's group. A umask would have been shorter, but it is state of the whole
process, and the store is a library.

## Readiness (F22)

`/readyz` reported only the state, and a node that follows is `ready` at any lag. It now applies the subscribers' rule, a lag of at most 5 s, so there is no second threshold. If every node lags, a load balancer
has no healthy target; a subscriber with several nodes then stays with one, and reports the lag.

## Types by content (F2)

The command line now recognizes CAP by its root element and names other `.xml` files `application/xml`, both as the console does. Recognizing GeoJSON in `.json` files was left out: it would
take those files away from existing filters on `application/json`, and the two publishers would differ again.
