# Where the time goes

**Question.** With 3,000 real processes at 2,000 updates/s under the brief's mix, are the machines busy, is it the tail, or do they wait for each other?
One machine cannot answer it: 3,000 processes need about 600 cores. The scale model has shallower trees, fewer senders and a sixth of the hosts, so it has less of a tail.
