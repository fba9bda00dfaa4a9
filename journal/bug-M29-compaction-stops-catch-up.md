# M29: A catch-up that waited 5 s once could stop for good

A tester of recorded histories found it (model-labelled).

## How it showed

A node fetched 100,000 updates of a sender that had restarted ten times, and was paused for 8 s. It stayed `recovering` with 41,156 deliveries, although it held all the
rest. A downlink of 100 Mbit/s had the same effect without a pause. Only a restart ended it.

## Cause

Above 16,384 undelivered messages, a chain that is idle for 5 s has its headers freed. The rules then read the header of every decided message again, also in later chains that
could not be delivered yet. A sender has 64 lookups at a time, and its newest chain took them. The next compaction freed those headers before all were read, so the
oldest chain never got a lookup.

## Fix

The header of a decided message is read only for a chain's head, together with those of the next 63 messages. A chain that waits keeps the header of its head, so it reads nothing.

Rejected: never freeing the headers of decided messages. Those that were freed before their decision would still be read newest chain first, and delay every delivery until then.

## Test

`compacted_later_chain_takes_no_lookups_from_the_chain_that_it_waits_for`, which delivered 1 of 17,000 messages without the fix.

On real processes with four restarts, the tester's case now ends `ready` with all 100,000; one run.

## Cost

A damaged message in a backlog is found when delivery comes near it, and is fetched again only then.
