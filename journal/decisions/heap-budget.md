# One budget for the heap

## The problem

[The first limits](../bugs/heap-limits.md) gave each part a share of its own. Five faults came from that.

| what happened, at `7152a46` | cause |
| --- | --- |
| A median by a key other than the first ended two nodes of three, and again after a restart. | Only accumulators were counted. Its plan makes each (group, value) a row, and rows were free. |
| A global median of distinct values filled every heap. The dry run had said 8 MB. | Count trees were charged to nothing. |
| With 50 empty streams, Voltline saved 27,000 readings of 400,000. | Half the heap was divided equally among partitions. |
| 200 new keys a second, on 512 MB: 278,580 of 600,000 readings were late within 50 minutes. | A dead key's id was kept for an extra hour, whatever the window. |
| The shares came to 121% of a small heap. | Partitions 1/2, operators 1/3, logs 6/32, ports 1/10 + 1/16 + 1/32. That is arithmetic; I did not make them all peak at once. |

## The design

`HeapBudget` has two kinds of holder, because there are two kinds of memory.

- Readings, logs and requests cannot be dropped. They ask for room first, and are refused.
- Operators' state and subscribers' views can be made again from disk, but cannot refuse their input. They hold claims, and are evicted.

A refused reading is lost once its second closes, and an evicted task is only late. So ingest has guarantees, 55% in all, which cost
nothing until they are used. Past them it takes only what is free, so a flood does not make a task load an hour again.

The budget is 70% of the heap less 64 MiB. The earlier heap dumps had a fifth of the heap in the unused ends of G1's regions, and the young generation takes 128 MB.
I tried no other figure.

**A partition may hold four times what is free.** This is the dynamic threshold of shared-memory switches. It needs no count of partitions and no
notion of "idle", and the hog is always the first to be refused. I thought of shares in proportion to use, and dropped that on paper: once a flood has filled
the pool, an honest partition's share is exactly what it holds, and it cannot grow at all.

The leader decides, and followers must hold what it lets in. Equal shares had made that safe for free. Now a node with under half its room left
tells its partners four times a second. A cluster with room sends nothing, and heaps may differ in size.

**A task's partitions on a node are one claim.** They used to be evicted one by one, each trying again every minute. The survivors then keep the budget full for a task
that makes no results, which would shut out every new subscriber.
A stopped task now starts again only when an eighth more than it held is free, so it does not keep evicting those below it.

**Keys are still priced with their tasks**, but only with the first two. Charging just the key table, some 60 bytes, looked cleaner. But a key costs a task 300 bytes
or more, seconds after it is admitted, so a flood of random keys would always stop the stream's tasks before any key was refused. The old price rose with every task, so 100 tasks
left ingest a hundredth of the keys.

## What I got wrong

Each of these was in my first design, and has a simulated test that failed.

1. **A fixed guarantee is not enough.** A stream held 45% of the budget, from free room, beside a growing median. Each second that closed gave its
   room back, the tree took it, and readings were refused before anything was evicted. Readings now keep one and a half times their recent peak, but never more than they could
   have had, or a flood would ratchet it up.
2. **The same test failed again**, with the readings' charge creeping up by 118 kB a slide. I suspected the accounting, and it was right: each partition had a cache of counts of a
   fixed 2 MB. That cache now shrinks with the free room.
3. **The threshold can reach zero.** A few 429s to a small stream, in the flood below, made me look. A stream with a manual clock never closes its seconds. Restarted on a smaller heap, it held all the room, and a live
   stream beside it lost every reading. So a tenth of the budget is shared equally after all, as a floor.
4. **A stopped median stopped a `COUNT` of the same window.** I first kept an operator without a tree running at the owner, to hand over when the tree had
   loaded. That did nothing, since the root also had one series for both tasks. Totals and ranks are now separate windows, at the root and at the owner, which is also less code.
   It ends another suspected fault: a new median no longer replaces the operator that a running sum reads.

Reading the code showed two more. Room for groups is taken in one step, about 650 bytes a key for each per-key median, so it is now asked for first. And a checkpoint
is copied several times on its way to the disk, so it is skipped unless that much is free.

## Are the charges true?

`HeapChargeTest` drops each kind of state and sees what the collector frees. 20,000 keys, a window of 10 s; the first run, in MB:

| state | charged | measured |
| --- | --- | --- |
| `COUNT` and `AVG` by key | 7.8 | 5.0 |
| `MIN` and `MAX` by key | 11.6 | 8.8 |
| median by key | 19.8 | 17.0 |
| sum by the first key column, and by a later one | 2.0, 5.4 | 1.5, 3.8 |
| median by a later key column: 200,000 groups | 58.9 | 41.4 |
| top five | 5.4 | 5.2 |
| Voltline's outliers | 4.2 | 3.7 |
| count trees, from dense to all distinct | 4.1, 5.7, 4.6 | 4.1, 5.7, 4.5 |
| a partition, all open and all closed | 8.9, 10.6 | 8.6, 10.3 |

The excess is meant: a row table is charged for its rows as objects, which they all become when a base is written. The same test holds the dry run's formula against the charge. It is
0.9 to 2.2 times that, and high where it allows for an hour's growth.

On real processes, three nodes on a busy shared machine:

| run | outcome |
| --- | --- |
| median by a later key, 30,000 readings/s, 1 GB | Stopped at 620 MiB after 85 s, and again after a restart. No reading was refused, and the other task was on time until the restart. |
| median of distinct values, 300,000/s, 512 MB | Stopped after 9 million. Saving went on at the full rate to 51 million. |
| Voltline with 50 empty streams, 2 GB | 400,000 readings in every slide |
| three floods and six greedy tasks, 512 MB | All nodes lived, and the task of priority 10 was never stopped. Live heap was 230 to 327 MB, at most 45 over the charge. The cores were saturated, so that task's stream lost readings too. |
| Voltline flat out, window of 1,500 s, 1 GB | 458 MiB charged of 653, part-way through. Nothing was refused or stopped. |
| 1.2 million plugs a node, as 4 million are on ten; 4 GB, window of 300 s | 833 MiB charged of 2,803, and 674 live. The true hour should add about 250 for wider bands; that is an estimate. |

Not charged, and left to the 30%: each loop's sort buffers, [snapshots on their way](../bugs/snapshots-in-a-full-heap.md), the indexes of feeds, and queues to peers.

## Dead keys

The extra hour let a lagging replica, or one that starts from a checkpoint, use blocks past the floor. What it needs grows with the window, so the hold is now half the longest
keyed window, and an hour at most. Following each replica's true lag would be tighter, but the leader does not know it. With 200 new keys a second, live heap stays near 60 MB, where it rose to 130.

## The disk that did not level

It grew from 8 to 123 MB in 50 minutes, with windows of a minute or two. That is no leak. Feeds are trimmed a file at a time, and a slow one starts a new file every 4,096 slides, which is 68 minutes.
Over 16,000 slides of a manual clock, one node's feeds went up and down between 2.9 and 8.6 MB, with that period. The replication log turned over its own segments during the 50 minutes. I changed nothing.
