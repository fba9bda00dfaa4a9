# Q18: Ctrl-C at a slow terminal lost records

**Found by** a tester of the clients (model-labelled).

**Symptom.** Two runs with one checkpoint showed 108 of 200 messages.

**Cause.** The terminal discards its queued output at Ctrl-C, and the checkpoint had passed it.

**Fix.** With a checkpoint, a subscriber that starts in the foreground sets `NOFLSH` until it exits. One that starts in the background cannot, and a shell may reset the mode after Ctrl-Z.

**Test.** `interrupt_discards_no_output_of_a_terminal`.

**Cost.** Queued output still appears after Ctrl-C. After SIGKILL the mode stays set.
