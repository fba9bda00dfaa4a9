# B4: After a restore of all nodes, saved updates spread only after a minute

A tester of release 0.9.0 found it (model-labelled).

## How it showed

The sender had the newest backup, with 8,000 saved updates that the six other backups lacked. Nothing was pruned. The others got about 1,024 of them, and served that as complete with a lag of 0. The rest, and the sender's new update, took 65 to 72 s.

## Cause

Traced in the simulator, with a difference of 500 updates. Times are from the restore:

| Time | Event |
|---|---|
| 2.0 to 2.3 s | The voters end their recovery, and echo the updates that they pull from the sender, in its old term |
| 3.5 s | The sender completes its fence. The voters' promises end the echoes in the old term, after 384 updates |
| 3.6 s | The sender signs its new update. It has carried nothing, so no voter can deliver that update's `prev` |
| 62 s | `check_stall` discards the base and fences again |
| 64 s | The sender carries from the first update that the voters lack |

The stored base says that all updates are stable, which was true before the others were restored. `choose_stable_base` trusts it until a stall, even if the members have not confirmed it, and `finish_prepare` skips the `Accept` for a tip at that base.

The first guess was the echo window, which is also 1,024. But the voters got 384 updates with differences of 500, 2,000 and 8,000, so the count is what they echo before the fence.

## Fix

A sender fences at once, without its stored base, if `commit_threshold` members report that they lack it. Only a current member reports that, and a stable slot has too many honest holders for that count unless disks were lost.
So a restart among members that are merely behind is unchanged. This fence renumbers nothing, and the stall timeout still follows if it does not help.

`feedback_threshold` reports, as for a lost link, were not chosen: liars and a few slow members reach that at any restart.

The first version also applied after a roster change. Stranded conversations then spread after about 3 s instead of 60. But `stranded_conversation_keeps_its_order_across_a_fault_between_two_carriers` then wiped its node before all had caught up with the step,
which breaks precondition 1, although it found no violation. The rule now covers only a base that this process has never confirmed, and the tests of stranded updates still reach the stall.

**What remains.** With fewer reports, or at a sender that has not restarted and so has confirmed its base, the stall timeout applies as before.

## Test

`saved_updates_of_the_newest_backup_spread_before_the_stall_timeout`, with differences of 500, 2,000 and 8,000 updates.
