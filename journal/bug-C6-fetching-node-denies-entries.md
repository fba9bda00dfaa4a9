# C6, C7 and C8: a node that fetches, a full disk and a full share

**Found by** testers of the operator's tools, the limits and recorded histories, and by a design review (model-labelled), on real processes.

| Symptom and cause | Fix | Test |
|---|---|---|
| C8: `/readyz` ignored the fetch, so replacing four disks in turn lost all 300 entries | It is 503 `state_incomplete` while a sender is missing | `pruned_entry_is_served_cited_and_cancelled_also_by_its_wiped_sender` |
| C8: after a revocation, a round asked each departed lister for one entry after another, with a timeout of 5 s each | A lister that has timed out leaves the round | `round_ends_after_one_timeout_of_each_silent_lister` |
| C6: a live entry got 404 during the fetch | 503 while a sender is missing | The same |
| C6: a queued cancellation failed with `unknown_link`, because the publisher never asked the state | It looks there, and waits while a fetch may supply the entry. The first fix looked only after all fetches, so a tester made another sender's fetch fail it | `wiped_sender_checks_its_queue_against_its_fetched_entries`, `queued_cancellation_of_a_fetched_entry_does_not_wait_for_the_entries_of_other_senders` |
| C6: links to a fetched entry are unverified, and were not indexed, so it had no `/replies` | All links are indexed. An unverified one matches if it equals the entry's slot and id | `pruned_entry_is_served_cited_and_cancelled_also_by_its_wiped_sender` |
| C6: queries applied the log, and a failed write dropped the table, so a full disk hid even the provisional state | One thread writes. A query wakes it and waits for up to 5 s. A failed block stays in memory, is readable and is written again | `queries_write_nothing_and_read_the_entries_on_a_full_disk` |
| C7: delivered updates counted as current by their own timestamp until the next delivery, so expired entries kept the share full | A projection evaluates every expiry at its own time | `expired_entries_free_the_share_without_a_further_update` |
| C7: compaction ran only in a transaction, so 77 MiB stayed for no entry | It also takes a step every 250 ms | `files_shrink_without_a_further_update` |

**Cost.** A query behind the log takes two more thread switches. With four release builds on 32 cores and 30,000 entries, the median of a query after a publish was 1.8 to 2.1 ms in three runs, against 1.7 to 2.1 ms with release 0.9.0, and the slowest 5.3 ms against 3.5 ms. The store's benchmark took 4.5 to 5.0 µs per update with a subject, against 4.9 to 5.1 µs.
`roster apply` still counts a member that fetches the state as caught up. Segments that release 0.9.0 has indexed still lack the unverified links, so their replies to a fetched entry are not found.
