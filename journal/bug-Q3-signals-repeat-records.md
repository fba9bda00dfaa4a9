# Q3: a signal repeated or reordered a record's effects

**Found by** a tester of the clients and a field test (model-labelled).

| Symptom | Cause | Fix |
|---|---|---|
| After SIGTERM, an `--exec` handler applied "closed" after the next run had applied "reopened". | Only the shell was killed. | The command has its own process group, and the whole group is killed. |
| Ctrl-C killed the handler at once, and its record repeated. | It shared the subscriber's process group. | The same. |
| A busy pipe reader got a record twice, or half of one. | The subscriber exited with uncounted bytes in the pipe. | It reads them back through `/proc/self/fd/1`. If that is impossible, it waits for the reader. |

A separate group would let a handler survive SIGKILL and SIGHUP of the subscriber's group. The group's leader is therefore a shell that
waits for the end of a pipe from the subscriber, and then kills the group. `PR_SET_PDEATHSIG` reaches only the direct child. Passing the
checkpoint's lock to the handler would block the next run for as long as any background process lives.

**Tests.** In `end_to_end/outputs.rs`: `no_process_of_a_command_outlives_the_subscriber`, `interrupt_of_the_process_group_lets_the_command_finish`,
`signal_leaves_no_unread_bytes_in_a_pipe` and `signal_waits_for_the_reader_of_a_unix_socket`.

**Cost.** A second shell per record. A handler cannot read from the terminal. Ending a subscriber whose socket is not read takes a second signal.

## A handler under `timeout` survived

**Found by** a tester of the clients (model-labelled), after the first fix.

**Symptom.** With `--exec 'timeout 60 sh handler.sh'`, SIGTERM and a restart, the effects were closed, open, closed.

**Cause.** `timeout` creates its own process group.

**Fix.** The command has its own session, and the watchdog kills every process group in it until none runs. A subreaper was rejected, because it does not survive SIGKILL
of the subscriber. A process that calls `setsid` still detaches itself.

**Test.** `no_process_group_of_a_command_outlives_the_subscriber`.

**Cost.** A `fork` instead of `posix_spawn` per record, and a scan of `/proc` after a failed or cancelled command. A handler cannot open `/dev/tty`.
