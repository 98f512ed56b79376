# Proving a rank error without grants

## The problem

`fleet_now` answers four seconds before its slide closes, within a rank error of 0.001, and `outliers_24h` may fall back
to the same bound when a partition is out. The label must be proven, so the runtime needs a hard limit m on the readings
that it has not seen.

## Where m comes from

The starting design has the controller grant each partition a number of readings for each slide. We take m from
`max_rate` alone: for each incomplete slide, `max_rate` less what was seen. Ingest already enforces that limit with no
controller on its path (journal/decisions/rate-limit.md).

Worked out for Voltline (400,000 a second, `max_rate` 600,000, six partitions), with the bound about m / 2p:

| case | m | bound |
| --- | --- | --- |
| `fleet_now`, open slides ignored | 3,000,000 | 0.00104, just over the contract |
| `fleet_now`, open slides counted | 1,000,000 | 0.00035 |
| one partition out, from `max_rate` | 267,000 a second | the day's 0.001 lasts 260 s |
| one partition out, from grants that run out | about 100,000 for a few slides | lasts indefinitely |

So grants are better in a long outage of one partition, which takes two of its three replicas, and they would also cover a
stream with no `max_rate`. They cost a dependency of every partition on the controller, and a second ledger. They are not
built: such a task waits, and its cause says that there is no `max_rate`. It is not refused when applied, since the contract can be met,
and the fallback does serve [under overload](overload.md), where nothing is missing.

A short or filling window cannot meet a tight bound. At a window of 120 s, `fleet_now`'s is 1,000,000 / (2 × 48 million) = 0.0104, just past
its fallback, so it is delayed. `ContractTest` follows a filling window, and requires each label to be within 2% of m / 2p, and degraded only where that is over the contract.

## How the open slides are counted

1. *Bucket histograms from each partition.* No sort, and 1 KB a slide. But readings in the median's own bucket must count
   as missing, and with 70% of them in one narrow range that more than doubles m.
2. *Count against a few candidate values.* Cheap, but there is no candidate when the window is no longer than the lateness.
3. *Exact counts, pulled by the range owners into an overlay (chosen).* It reuses the code for closed slides and loses nothing.
   The worry was sorting each open slide five times, once for each result that it is open for. But any subset of the saved
   readings gives a valid bound, so a slide is counted again only when it has grown by 1/64, and owners keep what they have.

## When a range has no owner

The last known evidence for the median (readings below it, up to it, and in all) is carried over: at worst every reading
that expired was on the wrong side, and so is every new one. That is the first row of the table doubled, 0.002 for
`fleet_now`, which is within its fallback. It needs no message at all. It also proves the usual real median, a tie at 0 W, exact.

## Deadlines

Degrading too early is allowed by the contract but wasteful. With 1 s between close and ceiling, the fallback starts at
650 ms, after a failover's 300-400 ms. Two rules stop needless degrading: only the oldest undecided result is ever
estimated, so a task that must wait for rows anyway degrades one result and not all; and input that moved in the last 100 ms
is waited for, so a backlog that is draining comes out exact.
