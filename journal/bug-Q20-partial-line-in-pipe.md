# Q20: a repeated record was joined to its own fragment

**Found by** a tester of the clients (model-labelled).

**Symptom.** After SIGKILL, the next run appended a record to its first 4,096 bytes in a pipe that outlived both. The line did not parse.

**Cause.** Only a regular file was checked for a partial line.

**Fix.** While a record is partly written, the checkpoint's lock file holds the device and inode numbers of the pipe. A run with the same pipe starts with a newline.
Marking every unclean exit was rejected, because strict readers fail on an empty line.

**Test.** `partial_line_in_a_pipe_is_terminated_after_sigkill`.

**Cost.** Two system calls per record above 4,096 bytes. SIGKILL between one of them and the write yields an empty line.
