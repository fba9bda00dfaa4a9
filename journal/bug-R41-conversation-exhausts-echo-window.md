# R41: a stranded conversation exhausts its senders' echo windows

**Found by** a tester of the core (model-labelled), on real processes. **It is open.**

**Symptom.** Two senders saved 44 alternating replies, and a roster change revoked the other holders. After the replies had spread, both senders reported `window_exhausted`, also after a restart.
With 3 of 10 members offline, a sender's new update stayed `pending`, while another member's was saved. The next roster version ends it. Nothing is lost.

**Cause**, by reading. Each reply that is signed again abandons an incarnation. The members that hold the stranded links have echoed in it, so they keep it, and each such chain takes 1/16 of the echo window.
After about 16 replies per sender, those members echo nothing more of that sender in this roster version.

**The fix of R37 did not cause it.** Release 0.5.0 also opens an incarnation per reply. The tester's script gives the same results with it, after about 320 s of spreading.

**Why it is open.** No fix was built. Discarding echoed messages sooner changes what an echo guarantees about the payload, and the charge per chain bounds a hostile sender's memory.
Signing a copy only once its links have copies would remove the cause, but needs the durable queue that [R37](bug-R37-stranded-conversation-is-slow.md) describes.

**Test.** `known_issue_r41_stranded_conversation_exhausts_the_echo_window`.
