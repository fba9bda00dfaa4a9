# Signed attributes, their index, and urgent updates

An integrator who needed five nearby updates had to download 22 MB, because a node knew only senders, types and times. The target was 50 ms for 100 matches
among 10 million records, at no more than 3% of the message path. [The manual](../docs/attributes.md) has the result.

## Invalid values

| Option | Outcome |
|---|---|
| Refuse a message with an invalid value | Validity would become part of agreement, and a later release could add no value without splitting the network. |
| Show the raw value | Every reader must then validate NaN, control characters and invalid UTF-8. |
| **Treat the value as absent** | Chosen. One decoder serves records, filters, the index and verification, so they cannot disagree. |

A `bbox` is four doubles, so a record repeats the publisher's numbers. Fixed point would save 16 bytes and round real fire maps. Doubles need the exact float parser of `serde_json`, because verification compares them.

## The index

A posting has a term of 48 bits, and all but one of its eight kinds were taken. The last kind would have cost every search a read, because a segment's highest term shows that it has no gaps.
The new terms use the values of the kind `Sender` above 65,535, so old index files stay valid.

- **Subjects.** One term per three bytes holds those bytes below a hash of the preceding ones, so any prefix is one range. Terms per `/` would not serve `fire-2019*`, and one term with a few hash bits per character cannot tell
  `road/12*` from millions of siblings. The first 48 bytes are indexed, which bounds what a hostile sender adds.
- **Areas.** One term is the box, rounded outwards to at most 8 by 8 cells of one of 16 grids. A search reads a band of rows per grid and tests each term's geometry, so a thousand revisions of a fire that is merely close cost no record reads.
- **No area.** Such an update matches every area. A term for that in the log would cost every plain message 22 bytes, so only the index file has it, and only in a segment that has areas.

Measured with `benchmark --attributes --message-count 10000000 --mean-payload-size 64 --batch-size 2000` (306 segments, 10.8 GB) on 32 EPYC cores at a load average of 110 to 150.
The figures are the searching thread's CPU time in ms with a warm page cache, over 15 searches in three alternating rounds. Other work made the wall time up to four times as long.

| Filter | Matches | Reading whole groups | With the page index |
|---|---|---|---|
| Subject | 100 | 10 to 12 | 8 to 12 |
| Subject prefix | 100 | 10 to 16 | 8 to 13 |
| Urgent | 100 | 10 to 16 | 8 to 10 |
| `bbox` | 144 | 34 to 41 | 19 to 29 |
| `near`, sparse area | 125 | 35 to 49 | 18 to 30 |
| `near`, at the densest latitude | 115 | 46 to 59 | 28 to 39 |
| `near` and a quarter of all subjects | 103 | 59 to 92 | 36 to 59 |

We had guessed that reading a directory's whole groups would take 15 ms. With nine terms per entry a group has 18 KB, an area touched about eight, and the kernel's copy led the profile.
The last column adds the first term of each page, a test of columns in integers, and the evaluation of the clause with the fewest pages first. These were not measured apart.
With a cold cache, before the page index, a search took 0.3 to 1.7 s on that machine's shared disk, and one by sender or type 0.2 to 0.4 s.

## Cost

An update without attributes adds no term and no byte. A subject of 12 bytes, a priority and an area add 210 bytes of disk, and this much to the store's 15 to 20 µs of CPU per delivery,
in alternating runs of 100,000 messages of 1 KiB at a load average of 90 to 150:

| Version | Added µs, per pair of runs |
|---|---|
| The terms grow by reallocation, which the profile showed | 4.4, 3.4, 4.9 |
| One allocation | 3.1, 1.6, -1.5, 1.8, 2.0 |

The median is 1.6% of the 115 µs that a whole delivery takes. No whole node was compared, because the machine's load varied by more than that.

## Urgent updates

An urgent update waits for the queued ones that it cites or that have its subject. Moving those forward with it would reorder routine updates, so they keep their position. Only the first urgent update is a candidate,
which keeps urgent ones in order and a pass over the queue constant in time. A reserve of a sixteenth of the outbox replaces a second outbox, which would double the memory bound.

**Passing broke an assumption of the key horizon.** After a disk loss, the timestamp of the first update after a gap bounded the keys inside it. An urgent update in the gap can be newer than that one, and its retry would be a second update.
Giving passed updates the urgent one's timestamp would make a report from hours ago look new. Urgent retries instead use the time at which the gap was recorded.

**Not done: signing late.** A ready node signs at acceptance, so a backlog behind a slow link is `pending` and cannot be passed. Signing only what the send window admits would fix that.
But released clients expect an id and a `seq` with `timeout_ms=0`, and each held update would cost a second sync and a second copy.

## Compression

The node expands downloads itself. With `Content-Encoding: gzip`, a client would expand a hostile payload to 64 MiB without a limit.
The console first was to expand each record on arrival, but 500 hostile records of 1 KiB would take 500 MiB. It expands a row when it becomes visible, and keeps only the preview.
