# Which parsers read CSV and NDJSON

## The problem

The target for text is 1.5 million readings for each server CPU-second, or 667 ns a reading. Replication and the queries need about 200 ns of that, and HTTP needs some, which leaves about 350 ns for parsing.
A bad row must be invalid alone, and decimals must be exact.

## Measured

400,000 rows of Voltline's four columns, 55% of loads zero and the rest log-normal with three decimals: 23 bytes a row as CSV and 51 as NDJSON. Each variant fills the same `RowBuilder` from
bytes in memory, in its own JVM (JDK 25, AMD EPYC). The figures are thread CPU time over 21 passes, after 10 to warm up. The machine was busy, hence the spread.
The losers were loops of a few lines in a scratch harness, and were not committed.

| variant | ns a row, median | best |
| --- | --- | --- |
| **FastCSV 4.4, with a callback on its character buffer** | 174 | 135 |
| FastCSV, with records of strings | 299 | 171 |
| Jackson CSV 3.3, streaming | 305 | 243 |
| **Jackson's non-blocking JSON parser, fed a line at a time** | 365 | 290 |
| a new Jackson parser for each line | 665 | 468 |
| the chosen CSV, with ISO 8601 times to the millisecond | 194 | 169 |
| the chosen CSV, then split into 6 partitions and encoded | 196 | 169 |

One blocking JSON parser over the whole body was not tried: after a line with no closing brace it reads on into the next, which must not be affected. The non-blocking parser
stops where its input does, so it is reused until a line is bad.

Through a real socket, with a gateway that answers at once, counting the whole process's CPU in one run:

| request | readings a CPU-second |
| --- | --- |
| 10,000 rows of CSV | 2.6 million |
| 10,000 rows of NDJSON | 1.7 million |
| 7 rows of CSV | 40,000 |

So CSV leaves about 290 ns a reading for the cluster. NDJSON leaves under 80, and will miss the target. Tiny requests cost about 170 µs each, which has not been profiled.

## Parsing was not the cost

In `flat-out --protocol http`, parsing and encoding took 16% of the nodes' CPU. Each request of 2,000 rows became 12 batches, in two rounds,
since its first 1,000 rows were read apart to see whether it was small. Each batch also asked the kernel for the disk's free space, 1.3% in all.
Requests of under 4,096 rows now share batches, and the free space is kept for 50 ms. These were measured only [with other changes](../measurements/cost.md).

## Still not the cost

`flat-out --protocol http` gave 0.69 million readings per CPU-second. A profile of three one-core nodes, 15 s of a run of a minute, put a reading at about 880 ns over all of them:

| | ns | | ns |
| --- | --- | --- | --- |
| partitions and queries | 210 | the JIT compiler, since the run is short | 180 |
| the main loop | 130 | FastCSV and filling the columns | 130 |
| the log and forced writes | 65 | merging and encoding | 60 |
| HTTP | 50 | collection | 30 |

That profile already had chunks sized from their text, and each column's form worked out once. The merger then learnt to find a request's batches once. Together these are `82dcc65`.

| million per CPU-second | before | after |
| --- | --- | --- |
| `--window 300 --seconds 600 --node-cores 2`, three clusters side by side on an idle machine, one turn each | 0.77, 0.78, 0.79 | 0.82, 0.85, 0.85 |
| `--window 150 --seconds 200`, alternately, with nodes and sender crowded on four cores of a busy one | 1.20, 1.41, 1.30 | 1.38, 1.39, 1.47 |

So the gain is about 8%, and the target is missed. The second row looked like success, but it is not the documented method. Both rows save the same 2.2 million a second, so the same work
costs 70% more on the idle machine. Threads that sleep and wake for each message there, and find several waiting when crowded, would explain it. So would a slower processor. Neither was shown.

The run is not flat out for the nodes: 64 requests of 2,000 rows are in flight, and each takes 58 ms. With 256, one run saved 4.6 million a second, at 1.61 million per CPU-second
beside 1.48. That is too little to send a partition two batches at once for, and the benchmark was left as it is. Parsing for nothing would save about a fifth, so a hand-written parser would not reach the target either.

## What is written by hand

- Plain decimals are summed in a `long`, with `BigDecimal` for every other form and as the model in a random test.
- `java.time` parses each distinct second once. The fraction is cut out first, or millisecond times would never hit the cache.

## Choices about meaning

- Times round down, not to nearest: 0.9996 s belongs to the window that holds second 0.
- Keys are never rounded, and `1.23457E+11` is refused. Either would merge two devices silently.
- The separator is not guessed. Semicolons usually come with decimal commas, where `1.234` is a thousand, so the sender is asked to say both.
- FastCSV accepts a quote that never closes by default, which would swallow every later row without a verdict. That is turned off, and fails the text with its line.
  Its option to tolerate text after a closing quote is deprecated, but is the only way to keep that mistake to one row.
