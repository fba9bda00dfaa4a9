# C4: a partial state counted as complete

**Found by** testers of recorded histories and of the operator's tools (model-labelled), on real processes.

| Symptom and cause | Fix | Test |
|---|---|---|
| With too few holders, a fetch deleted the unproven entries, logged a warning and never asked again | A pass without a proof deletes nothing, marks the sender, and is repeated with a backoff. Answers name it in `Nuhaven-Incomplete` | `partial_fetch_deletes_nothing_and_names_the_sender_until_a_complete_one`, `partial_sender_is_fetched_again`, `sender_whose_entries_every_node_has_lost_is_named_and_blocks_no_other` |
| A partial member's omission counted as a proof, and empty listings made a partial page skip all but the holders' first 256 entries | Only complete listings prove an omission. A partial page ends with an honest holder's listing | `listings_count_only_from_members_that_have_the_range_and_are_not_ahead`, `partial_page_ends_with_the_listings_of_the_holders` |
| After an upgrade from 0.6.0, nodes stayed partial for history without subjects, or at 503 with two of seven offline | Chains of message format 1 mark nothing, and requests start after them | `gap_in_a_chain_of_message_format_1_leaves_the_state_complete` |
| After four of five disks were lost, nobody recorded a gap | A voter's report of an own delivery that nobody confirms names that voter | `sender_whose_updates_only_its_own_node_has_kept_is_named` |
| A file that was cut at a block's end looked intact | Only the last block of a closed file reaches 8 MiB, so a shorter one is damaged. That needs no new format | `damaged_or_deleted_file_makes_the_state_incomplete_and_never_wrong` |
| A later format or a read error deleted all files | Both are errors: 503, the problem `current_state`, and a retry | `file_in_another_format_is_kept`, `read_error_at_a_start_deletes_nothing` |

Since the mark is honest, a timeout is now safe: after 30 s without a proof, a ready node names the sender instead of answering 503 for all. For the own member it takes 60 s, so that the updates which have waited for the share fail first. Exempting it was rejected, because two complete listings that disagree after a restore would block it for good.
A partial sender's later gaps give no 503, so a hostile one can cause that only once.

**Records out of order (C3).** A `late` record, or one below a gap over another chain of carriers, may precede a skipped cancellation. It is not stored, and a fetch decides (`record_that_may_precede_a_skipped_cancellation_revives_no_entry`).
A rebuild's range now ends at the last carrier, which a member that has skipped it knows (`member_that_has_skipped_a_carrier_lists_its_entry_for_a_rebuild`).

**Churn.** A fetch restarted after each share of updated subjects, so a hostile sender could void every round. All fetches now share one limit of 131,072 records (`updates_of_many_subjects_void_no_round_of_the_fetch`).

**Cost.** A sender that is lost for good stays named until it is revoked, and costs one round of listings per 10 minutes. A marked sender's entry that ended inside a later gap can stay. A permanently unreadable sector in a file's metadata now needs the operator.
An entry that two reads find unreadable while the node runs is still dropped, marked and fetched again.
