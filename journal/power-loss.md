# Power loss on fifty hosts

**Question.** Does a federation of 50 machines at MTU 1,500 keep every promise when hosts really lose their unsynced writes, singly, in groups and all at once, and when a site is cut off?
On one machine, a killed process keeps the page cache, and the simulator's disk is a model. Stripes of 50 members also differ from those of the 15 nodes of [earlier runs](promise-check.md). It takes 50 one-core hosts and a client for about five minutes.
