# The transport's cost per packet

## Problem

Kernel, transport and encryption took 28.6 µs per delivery, and packets cost far more than bytes. In one profile of `bench-node` with wire version 2 (3,000 members,
2,000 messages/s, MTU 1,500, start-up included), the engine thread had 1,296 samples in the kernel, 475 in the transport and 386 in AES-GCM.
Votes are 4,096 of its kernel packets per second each way, and payloads a few hundred. The transport therefore cannot cut much: the vote interval sets the count.

## Changes, each by itself

CPU times are the best of three alternating runs of `examples/transport_cost.rs` on a heavily shared machine; the worst runs were up to 50% slower.

| Change | Result | Kept |
|---|---|---|
| Wire version 2 as a whole, with receive timestamps | Per 1 KB vote, 2.02 became 2.17 µs to send and 0.90 became 0.99 to receive. Per MB, 456 became 426 and 375 became 418 | yes |
| Votes bypass the queues, scheduler and timers | 2.17 became 1.87 µs to send. The bare socket takes 1.42 | yes |
| No IP fragmentation, which also saves the kernel an IP id | 1.87 became 1.86: no gain | for path MTU discovery |
| Equal datagram sizes, so that parity shares its burst's segmented send | Kernel packets of a stripe for 500 batches, reports included: 916 to 942 became 669 to 686 | yes |
| Default MTU 1,500 instead of 1,280 | 15% fewer payload datagrams, by calculation | yes |

Of those 680 packets, 500 are the batches and about 80 are reports; version 1 sent about 65 reports. Most of the rest are batches above the 65,000 bytes of one send.

## quinn-udp

Version 0.6.3 against our socket, in one process, alternating every round, with 512 peers and 1 KB datagrams. In µs, over four runs:

| | Send | Receive |
|---|---|---|
| Ours | 2.22, 2.23, 2.20, 1.54 | 0.67, 0.68, 0.66, 0.49 |
| quinn-udp | 2.45, 2.46, 2.43, 1.70 | 0.77, 0.78, 0.76, 0.57 |

It makes one system call per destination, and costs 10% more to send and 15% more to receive: about 0.7 µs per delivery at full size. It also disables segmentation offload for all peers
after one route has refused it. We keep `udp.rs`, at the price of about 300 lines and of running only on Linux.
