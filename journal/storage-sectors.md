# Log format 2: sectors, clocks and full disks

## Problem

All of these were reproduced at 15639e2. Small appends shared a sector with confirmed ones: zeroing the last 4 KiB of a one-node
log lost 20 of 20 saved messages. Correcting a clock that had started in 1970 pruned 21 of 21. An unreadable sector, or old
frames in a torn tail, prevented a start. A failed read during relocation replaced the message with filler. A log of one segment
had no table to delete, and so no way out of a full disk.

## Torn writes

A quiet node syncs four times per message. Only the chosen option was built; the other sizes are calculated.

| Option | Space per 1 KB message | Survives any lost sector |
|---|---|---|
| Pad each block to 4 KiB | 16 KB | No: both metadata copies share it |
| Pad each copy to its own sector | 32 KB | Yes |
| Stay compact, and keep a shadow copy of the last sector | About 2 KB, two writes per sync | Only the last |
| **Padded blocks, with small syncs in a reused journal** | 1.8 KB (measured), one write per sync | Yes |

Messages now precede the metadata in a block, so their log offsets are known while they are still in the journal. A frame's
checksum covers its file's identity, because alignment puts stale frames at plausible offsets. Checkpoints are renamed into place,
so garbage in the newest segment is never taken for a torn write. Start-up used to rewrite the last block in case a sync had
failed, which could itself tear; it now evicts the file from the page cache and reads the disk.

## Clock, relocation, full disk

Counting downtime toward an age needs a trusted wall clock, so age is running time. That errs toward keeping history. Dating a
delivery at the next maintenance pass delayed pruning by a second, and a simulator test with 100 ms of retention then saw no gap.
The wall clock now places a delivery within that one interval.

Retrying a failed read a fixed number of times still loses the message in the end. The file is kept instead, which needs
deletion out of order, and costs one segment per bad sector.

Pruning needs space before it frees any. The reserve follows that need, so idle nodes reserve almost nothing.

## Wrong guesses

- The first version kept "torn means more zero sectors". A torn block with stale bytes was then accepted, and replaced intact
  messages from the journal. Calling every checksum failure torn would lose a confirmed sync to one flipped bit. Frames now have two
  hashes over alternating sampled bytes of each sector: a stale sector changes both, and a bit flip at most one.
- A torn write can complete one copy of the metadata. `storage verify` reported that as damage after ordinary power losses. It now
  ignores one bad copy in the last sync, which a start repairs.

## Limits

The fault tests model sectors in memory. No device that returns `EIO` was used. A repair rewrites a sector, so a power loss during
it can damage a neighboring message, which peers then repair.
