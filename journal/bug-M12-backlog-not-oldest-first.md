# M12: A backlog was delivered only at its end

A benchmark run showed it (model-labelled).

## How it showed

A wiped node needed 6.5 s for 70 MB that its link carries in 3 s, and delivered even the oldest message after 5 s.

## Cause

Only the older half of a backlog was ordered by age. Each chain asked for a confirmation by itself, at half of its lookahead, although the chains cite each other.
Silent peers kept an equal share of the pull window.

## Fix

The whole backlog is ordered by age, within the [new window](bug-M5-slow-link-collapse.md). The committee confirms the fetched part of all chains together, at most every 400 ms.

## What remains

The original command takes 4.1 s in the simulator. On real processes, three runs on 23 cores that other work shared took 5.1, 6.5 and 12.6 s,
while the p99 at the other nodes was 0.7, 1.8 and 13.3 s. A fourth, on a slightly earlier build, took 12.9 s beside a p99 of 7.8 s. In the best run, the first late messages
dated from 18.8 s of 33 s; why they waited was not traced.

On an idle machine of 32 cores the command passes: 4.35 to 4.39 s with 0.3.0, and 4.38 to 4.44 s with the fix of M19; three runs each, without a violation.
The backlog and the live traffic need about 3.5 s of the link, so the earlier failures came from the other work on those cores.

The open test takes 5.3 s for 4.4 s of payload on 20 Mbit/s, and took 5.7 s with the pulls of 0.3.0. Headers take 5% of the link, and no response can arrive before the third round trip, after the handshake and the
first frames. That leaves about 5.0 s as the lower bound, by calculation. The rest is lost because the first window overflows the link's queue.
None of the changes that were tried for [M5](bug-M5-slow-link-collapse.md#second-attempt) took less than 5.2 s with the test's seed, nor did those of its [third attempt](bug-M5-slow-link-collapse.md#third-attempt).

## Test

`backlog_arrives_near_the_speed_of_a_slow_link_and_oldest_first`. The open part is `known_issue_m12_backlog_that_fits_the_link_in_five_seconds_takes_longer`.

## Cost

The confirmations add at most 1/32 to the fetched bytes. With thousands of chains that makes them rare, and each chain confirms at half of its lookahead.
