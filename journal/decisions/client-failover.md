# How the client decides to resend

> **Overturned in part.** A live subscriber now has [a standby by default](a-standby-by-default.md).

## The problem

The worst result delay through a fault is the top figure, and no on-time reading may be refused. A reading may be offered as little as 1 s before its close,
so a batch that is stuck at a bad node has to reach a good one in about 300 ms. Resending is always safe, but it is not free: if slowness causes resends, an overloaded cluster gets its load twice.

## Options

| signal | verdict |
| --- | --- |
| TCP errors | Kept, but they see only a killed process. A paused node's kernel still acknowledges bytes. |
| A time-out on each batch | Not built. At 300 ms it fires for every batch once the cluster is busy, and any safe value is too slow. |
| Send each batch to two nodes | Not built. It doubles log entries, which are the main cost of ingest. |
| Pings on the data connection | Kept. The node's I/O thread answers them, so they do not queue behind batches. |
| A change of leader, heard from another node | Kept. It is the only sign of a node that the client can reach but its peers cannot. |

Three things follow from trusting pings. The node never stops reading under overload: it skips a frame that does not fit and answers `overloaded`. It sends a pong
unasked while a long frame arrives, since the ping is behind that frame. And the client's clock advances by 25 ms a tick at most, so its own pause is not blamed on the nodes.

Each socket has two blocking threads, and no other thread touches it. That costs threads in a large cluster, but a full socket or a slow name look-up holds up nobody else.

## Measured

Three real servers over the tests' `FakeGateway`, in one JVM on three cores of a busy machine, each behind a `Relay` that can freeze or close. One sender offers 5,000 sends
of 7 readings a second, for 1.5 s, to 3 partitions. The fault strikes the leader after 0.5 s. The figure is the longest time from a send to its verdicts, in each of 5 runs.
The fake saves at once and has no elections, so this is the client's share alone.

| fault | worst, ms | batches a run |
| --- | --- | --- |
| none | 36 to 40 | 150 |
| killed | 34 to 38 | 150 |
| paused | 254 to 258 | 141 |
| answers pings, but has been replaced | 188 to 190 | 159 |
| busy: each batch takes 1 s | 1,911 to 1,914 | 66, none to another node |

A pause costs the 50 ms between pings plus the 200 ms of `silence`. The 7,500 sends became 150 batches, and under load they merge further.

## Subscribers

Reconnecting on a time-out cannot be quick for results: they come once a second, so silence means little, and a new `rows=changes` connection starts with every row.
Results are the same on every node, so `connections(2)` listens to two and takes each line from the first. That needs no detection at all, and costs a second copy of the output.

## Open

A stale copy of a batch can be judged after its resend was. `saved`, `duplicate`, `conflict` and `late` cannot change, but a row that was told `future` could be saved by the stale copy
once the clock has moved on. Closing that gap takes a deadline or an identity for each batch in the partition's log.
