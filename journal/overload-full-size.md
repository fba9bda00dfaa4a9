# Overload on shared hosts

## Questions

One machine has no queues between its processes, and runs at most a few hundred of them under load. Two questions therefore need many hosts.

1. **Do the delay estimate and the send windows work when the queues are in the hosts' network?** The scale model answers it: 512 processes on 88 four-core hosts, which
   [held 1,000 updates/s and not 2,000](time-table.md#scale-model-with-coded-stripes). It runs first, so that a defect is found before the full size is paid for.
2. **Do 3,000 processes under the brief's mix deliver every update everywhere at 500/s, and is their goodput at 2,000/s at least 0.8 of the highest such rate?** They
   [collapsed at every rate](time-table.md#full-size-with-coded-stripes) from 100/s. No fewer than 500 four-core hosts run them, and those give a node a third of a core.
3. **Should the intervals grow with the frames' transit delay too?** With the default intervals the full size nearly collapsed, and they did not grow. One machine has no queues in
   its network, so this takes the scale model again, on 60 hosts, which leaves a node as little as at full size.
