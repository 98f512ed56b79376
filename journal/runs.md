# Open slides as runs, and key ids at the sender

## The problem

At `7152a46` a reading was decoded by the leader, looked up, encoded again, decoded by three replicas, compared with its key's newest time, copied into arrays of 12 bytes and
sorted at the close. The goal of 10 million readings a CPU-second leaves 33 ns at each replica for everything, and about 8 for the way from the sender to a closed slide.

The roofline, for 2 bytes a reading on a core that moves 13 GB/s:

| stage | least work | ns a reading |
| --- | --- | --- |
| leader | Unpack once, since a value that does not fit must not reach the log. | 1, at one replica of three |
| judging | A few operations on each word of 64 keys, and one copy of 2 bytes. | 0.3 |
| close | Unpack once, into place. | 1 |

## What an open slide is

The plan was an array by key id: a bitmap, planes of values, and a list of extras. It was not built, because on paper it needs three more forms. A fleet that reports once a minute fills a sixtieth of the planes. Held
slides must be packed, and unpacked again for a backlog in any order. And what is spilled or put in a snapshot must be encoded.

**A slide is a bitmap of its keys, and the senders' own packed runs.** A run is up to 2,048 readings of one slide in id order. The same bytes are on the wire, in the log, in the slide, in a snapshot and in a spill.

- A run is new if its bitmap meets none of the slide's. Where it does, each of those keys must be later than its newest reading.
- Values are unpacked once, at the close. A reading's place is the rank of its id in the bitmap, so there is no sort, and an orderly run is unpacked straight into place.
- Shuffled rows are sorted by whoever packs them, once and not at three replicas. Their ids are then a list, and the close scatters them.
- Any other run is judged row by row, and what it saves is packed into a run later. So are new keys, and the release's log entries.

The price is that unpacking is left for the close, about 1.5 ns a reading. Planes would have been read from memory then, which is not free either. That comparison was not measured.

**A key's newest time** decides when its id may be reused, so it has to stay exact for the release's entries to replay. At 8 bytes a key it would have been the largest traffic left. A word of 64 ids now
has one time and a bitmap of the ids that share it. Shuffled rows and millisecond times still write each key's own, and that is most of their extra cost. Noting only the second for a key's first reading
would mend `messy`, but real plugs send twice in a second often enough that it would turn into a search for each. Not built.

## Ids at the sender

| guard against a reused id | why not |
| --- | --- |
| A generation in each id | A load for each reading at each replica, and ids are no longer a bitmap. |
| The count of reuses must be unchanged | Under churn it always changes. |
| Ids last for one leader's term | Ten million keys travel in full just after a fault. |
| **The batch names a slide past which each of its keys has a saved reading** | Chosen. It is [the leader's rule](key-lookup.md#once-at-the-leader), moved to the sender, and one comparison a batch. |

The sender keeps that slide for each key, and raises it when a row is saved. Three cases needed more:

- A row that a split hands to a child is saved, but says nothing of the parent's id. So a reply confirms ids only if this partition gave every verdict, and the ids held to the end.
- A cluster that is made afresh repeats stream and partition numbers. So a key table has a random name, which its first entry gives it.
- A deposed leader may not know that an id has passed on, and would look a late row up under the old key. It checks the key's newest reading against the batch's slide.

All nodes being rolled back to a backup, under a sender that keeps running, is not guarded against.

Without the comparison or the name, `StaleKeyIdsTest` gets other meters' loads. The random scenarios did not notice in 60 seeds, since a sender that heeds the partition's notice hardly ever holds an expired id.
With senders that ignore it and plugs that come back, 1 seed of 60 does.

## Figures

`IngestBenchmark PROFILE 400000`, in ns a reading. The machine's load average was 35 to 60 on 32 cores, and one build's figures varied by two times within minutes. Pairs ran side by side; trust only large differences.
The close, most of which is the block's encoding, is left out.

| at `5ebfe08b` | sender | leader | judging, at each replica | bytes sent |
| --- | --- | --- | --- | --- |
| `moving` | 24 | 4.2 | 1.6 | 2.0 |
| with a `VARCHAR` key | 61 | 4.3 | 1.6 | 2.0 |
| `churn` | 81 | 8.9 | 4.8 | 2.2 |
| `messy`'s times and gaps | 40 | 5.5 | 9.0 | 3.3 |
| shuffled | 127 | 7.4 | 12.5 | 2.8 |
| with keys, as text and the released client come | 14 | 27 | 1.4 | 7.4 |
| the same, shuffled | 21 | 135 | 13.5 | 14 |

[The release](key-lookup.md#once-at-the-leader) had 13 at the leader and 9 at each replica for rows with keys, and 52 and 20 shuffled, on a quieter day. So such rows may cost a leader more than they did: it now also sorts
and packs their values. Shuffled, the lookup's cache misses are most of it, here and at the sender.

| change, alone | before | after |
| --- | --- | --- |
| `d68b1eb5`: the leader logs the sender's bytes, runs are views until they are kept, and a sparse page unpacks in one pass. These were not timed apart. | leader 15, judging 5.9 | 3.6, 1.5 |
| `5b476b43`: a resent run is known by its bytes. Every batch was sent twice. | judging 99 | 3.5 |

**I had taken duplicates for rare.** In the first profiles of real nodes they were the largest part of judging. On starved cores leaders change and pings go unanswered, a twentieth of all rows came twice, and each cost
fifty times a new one. So a fault made the work that prolongs it. A resend that is packed otherwise, or whose slide has closed, still goes row by row.

On three nodes with no tasks, sharing four busy cores with their sender, in single runs of 80 million readings with young JVMs:

| CPU, ns a reading | sender, less the generator | nodes |
| --- | --- | --- |
| the release | 124 | 425 |
| `90f03c67` | 80 | 282 |
| the released client, on those nodes; 48 million | 113 | 290 |

**Ten million plugs**, with Voltline's tasks and 4 GB heaps on the same four cores, flat out for 40 seconds of readings: nothing was refused and no task stopped. The rows were not checked. Of a budget of 2.9 GB, keys and open
readings were charged 0.73 and tasks 1.39, with the hour far from full. A key's price had been 360 bytes, which would have refused all past 4.9 million; it is now 144. A node's profile, of 135 ns a reading:

| snapshots | unpacking at the close | the rest of applying | the binary port | leader | judging | proposing |
| --- | --- | --- | --- | --- | --- | --- |
| 5.5 | 3.1 | 2.9 | 2.7 | 2.6 | 1.9 | 0.7 |

That is 19 ns on those cores, and **the 8 is not shown**. Snapshots lead because the log's allowance is smaller than a large partition's state. Packed keys are now kept from one snapshot to the next, which was a third of
that item in the profile; the gain was not timed. The sender took 118 ns, with its compiler and collector.

## The rules for ids and open seconds

This left the manual when that was shortened, and describes the build at `2007bac9`.

A partition numbers its keys in the order that they first come. The Java client learns these ids, and then sends **runs**: a bitmap of ids and the packed values, about 2 bytes a reading for Voltline.
The leader turns any other sender's rows into runs. The log and the open second keep a run as it came, and its values are unpacked when the second closes.

An id passes to another key only once its own key has been silent for longer than `remember` and every window. A batch names its key table, and a second after which each of its keys has a saved reading.
If the table is another, or ids that old may have passed on, the whole batch is refused and the client sends it again with keys.

An open second is a bitmap of the keys that have a reading, and its runs. Runs move to disk every 8 s while seconds are held, and under a long `lateness` once a partition has 4 million readings older than that.
The bitmap stays on the heap. A resent reading of such a second takes the leader a look at its disk, and a key's second reading in it takes a second log entry.
