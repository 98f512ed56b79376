# The slide log

## The problem

Blocks, per-slide counts and row changes all need the same store: an immutable value for each slide, appended at the
head, read again an hour or a day later, trimmed from the tail, and repaired from a peer. Its users pull in different
directions:

- A day of value counts is 9 GB in 86,400 values (the starting design), and a node must serve 10 s after a restart.
- A replay appends tens of thousands of 30-byte values at once, and an idle log one empty second at a time.
- Some readers want a few bytes from the middle of a value of megabytes.
- Once the blocks are gone the counts cannot be recomputed, so damage should cost as little as possible.

The format is in [docs/storage-formats.md](../../docs/internals/storage-formats.md).

## Method

One run each, on 3 cores of a shared AMD EPYC virtual machine with a load average of 8, on ext4. The large log had
86,400 values of 26,000 bytes (2.25 GB) in segments of 8 MiB. That is a quarter of the real log and of the real segment
size, so it has about the real number of files (268) and the same index. "Cold" is after `POSIX_FADV_DONTNEED` on every
file; the hypervisor may still have cached them. Each opening was the first in a fresh JVM.

## Opening: footers against scanning

| | time to open |
| --- | --- |
| footers, warm | 143 ms |
| footers, cold | 309 ms |
| scanning every record, cold (the same files with their footers broken) | 5,068 ms |

A scan grows with the bytes, so at 9 GB it would take about 20 s, twice the whole allowance. Footers grow with the files.
The scan stays as the path for the few segments that have no footer.

The obvious order, writing the footer and then forcing the file, is wrong. Power loss can keep the footer's sector and
drop an earlier one. No wrong byte would be served, since reads are checked, but the log would report a torn slide as held
and durable, and another replica could drop its input on the strength of that. So the footer is written after the force
completes. It never needs forcing itself, and a file that has one never needs forcing again. A file found without one is
forced by the first `force()`, because a killed process may have left it only in the page cache.

## Checksums for each 4 KiB

| 100 bytes from a 4 MiB value, cached | |
| --- | --- |
| reading and checking the chunk around them | 3 µs |
| reading and checking the whole value, as one checksum would require | 1,000 µs |

The chunks cost 0.1% of disk. Their checksums lie between them, so a part is one read, at the price of one copy when a
whole value is read. A table of checksums after the value would save the copy and cost a second read. That was not built:
appending, with its copy, checksums and system calls, took 1.5 ns of CPU a byte, and blocks are about 1.2 bytes a reading
(the starting design).

## Small values

One record for each value keeps a single code path. A batch is still one write and one read.

| | first time | fourth time |
| --- | --- | --- |
| appending 90,000 values of 30 bytes, in 22 files | 92 ms | 31 ms |
| reading them back | 36 ms | 5 ms |
| appending one empty second | 7 µs | 3 µs |

Packing many small values under one checksum would save about 8 of each one's 43 bytes. It was not built.

## How much damage costs

Dropping a whole segment at the first bad checksum would be simpler. But a small log is a single segment, so one flipped
byte at each of three replicas would lose all of it. So a bad value makes a hole of one slide, and its repair goes into
another file. That needs a rule for overlaps: the newer file wins, and so a repair is never appended to a file older than
the damage, even if that file happens to end at the right slide.

## What is still weak

- Two more weak points have [since been mended](../bugs/copies-that-were-not-safe.md): a bad header, and damage that a restart forgot.
- Scrubbing reads through the page cache, so it does not see damage under a cached page.

The model test runs 120 random appends, reads, trims, kills, power losses and byte flips for each seed. It passed 4,000
seeds (`-Dseeds=4000`); 300 run by default.
