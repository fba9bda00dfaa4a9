# M12: A backlog was delivered only at its end

A benchmark run showed it (model-labelled).

## How it showed

A wiped node needed 6.5 s for 70 MB that its link carries in 3 s, and delivered even the oldest message after 5 s.

## Cause

Only the older half of a backlog was ordered by age. Each chain asked for a confirmation by itself, at half of its lookahead, although the chains cite each other.
Silent peers kept an equal share of the pull window.

## Fix

The whole backlog is ordered by age, within the [new window](bug-M5-slow-link-collapse.md). The committee confirms the fetched part of all chains together, at most every 400 ms.

## Test

`backlog_arrives_near_the_speed_of_a_slow_link_and_oldest_first`.

## Cost

The confirmations add at most 1/32 to the fetched bytes. With thousands of chains that makes them rare, and each chain confirms at half of its lookahead.
