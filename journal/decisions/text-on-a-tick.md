# Text on a tick, and through a pipe

## The problem

CSV over HTTP took 1.8 cores live, against a target of 0.5. No other way in for text had been timed on both small and large inputs.

## Method

Three untrained nodes shared eight cores with the sender, on a machine whose other cores were busy. The manifest was Voltline's without `outage`, and nobody subscribed.
The four HTTP cases ran in turn on one cluster, for 50, 16, 24 and 12 s, and each one's second half was timed. So **the JVMs were young, and each figure is a single run**. Every row was saved, but results were not checked.
The second column of HTTP figures also has the cheaper Raft messages, which landed in between.

## HTTP

| request | readings a second | cores before | after | acknowledgement p50 / p99 before, ms | after |
| --- | --- | --- | --- | --- | --- |
| CSV, 2,000 rows | 400,000 | 1.46 | 1.30 | 51 / 68 | 37 / 77 |
| NDJSON, 2,000 rows | 400,000 | 1.25 | 1.24 | 51 / 64 | 39 / 87 |
| CSV, 7 rows | 70,000 | 1.72 | 1.33 | 46 / 62 | 31 / 66 |
| CSV, 40,000 rows, which is not merged | 400,000 | 0.57 | 0.63 | 15 / 30 | 19 / 34 |

Parsing is not the cost: the first and last rows parse the same text, and CSV was 5% of the first one's profile. The cost follows batches. Each node sent each partition its next batch when the last was answered,
so 18 lanes drifted apart, each with its own wake-ups, and a request waited both for its lane and for the leader's linger.

| change | why in this form |
| --- | --- |
| While a stream's requests overlap, they are saved on a 40 ms tick of the wall clock (`Crowds`). | All lanes of all nodes then leave together. They are parsed as they come, since parsing at the tick would spread them out again. A lone sender never waits. |
| A crowded leader lingers for at least 2 ms. | Otherwise the first node's batch makes an entry alone, and the others wait a whole linger. A fixed tick at the leader [had lost before](one-tick.md#what-lost). |
| Requests within 2 ms share a question for the route (`Routes`). | A cached route would need a second way to notice a replaced stream. A shared question is still asked after each request came. |

**The target is missed, and at 2,000 rows no gain in CPU is shown.** The median acknowledgement is shorter, and the p99 longer. The three changes were not timed apart.
The compilers took 23% to 29% of those runs, and at 67 requests a second a node's request code stays unoptimised for minutes, so only a long run can settle it.
A request of 7 rows costs about 100 µs, of which a quarter is system calls.

## `surety ingest`

Five million rows, with a profiler attached, took 3.8 s from a CSV or NDJSON file, 5.3 s with `--replay`, and **9.5 s from a pipe**. A hundred rows took 1.7 s.

A pipe sent each row by itself, so that none went late while the writer paused. It now reads chunks as a file does, and its input hands over the finished rows whenever it is about to wait (`Pipe`).
Counting the line ends that have arrived was the first idea, but a blank line or a record of several lines would then make rows wait. The same hand-over at the end keeps the rows before a break, which a pipe cannot give again.

An AOT cache for the command line took the small load from 2.2 to 1.7 s, in one try. That was not worth a second 40 MB cache and its training. A cache that does not suit also makes the JVM write to standard output.

## Short messages

The Kafka sink and MQTT built a reader for each message. `Messages` keeps its row builder, and the last header. Thread CPU time in ns, from the last of three rounds:

| message | a new reader | reused |
| --- | --- | --- |
| CSV, 1 row | 1,573 | 439 |
| CSV, 7 rows | 2,316 | 1,195 |
| NDJSON, 1 row | 1,471 | 541 |
| NDJSON, 7 rows | 3,525 | 3,520; about a quarter less in the other rounds |

A hand-written splitter for plain messages, with the library as its fallback, was written and dropped untimed. It was a second grammar, and the whole fleet's CSV now takes about 0.09 cores to parse.
The sink was not timed against a broker.
