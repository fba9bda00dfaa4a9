# Q21: a save replaced the symbolic link to a checkpoint

**Found by** a tester of the clients (model-labelled).

**Symptom.** The target went stale, and the next deployment repeated records.

**Cause.** The atomic rename replaced the link itself.

**Fix.** Links, including dangling ones, are resolved before the lock is taken.

**Test.** `checkpoint_is_saved_in_the_target_of_a_symlink`.

**Cost.** The target's directory must be writable.
