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

The original command takes 4.1 s in the simulator. On real processes it has not passed. Three runs on 23 cores that other work shared took 5.1, 6.5 and 12.6 s,
while the p99 at the other nodes was 0.7, 1.8 and 13.3 s. A fourth, on a slightly earlier build, took 12.9 s beside a p99 of 7.8 s. In the best run, the first late messages
dated from 18.8 s of 33 s; why they waited was not traced. It has not run on an idle machine.

## Test

`backlog_arrives_near_the_speed_of_a_slow_link_and_oldest_first`. The open part is `known_issue_m12_backlog_that_fits_the_link_in_five_seconds_takes_longer`.

## Cost

The confirmations add at most 1/32 to the fetched bytes. With thousands of chains that makes them rare, and each chain confirms at half of its lookahead.
