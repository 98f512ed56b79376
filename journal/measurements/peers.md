# Beside Kafka and Flink

The cost target is four times the peers' readings per server CPU-second. **It is missed: Surety gets 1.5 to 2.8 times theirs**,
depending on whether Flink takes checkpoints. That is by [its later figure](cost.md#against-the-baseline-a-third-time); the peers were not run again, and Surety's figures below are older.

The peers are Kafka 4.4.0 and a hand-tuned Flink 2.3.0 job for the 1-hour outlier query, on Java 17. Their harness came with the starting
design and is not in this repository. Every figure is from a virtual machine with 32 AMD EPYC cores and 125 GB, and 400,000 plugs.

| system | eight cores, used as | settings |
| --- | --- | --- |
| Surety | three nodes of two; two for the generator | `./surety bench flat-out --node-cores 2`, with all of Voltline's tasks |
| Kafka | three brokers of two; two for the producer | `KafkaLoad -Drate=0 -Dpack=1000 -Dbatch=1000000 -Dwarm=2 -Dsecs=3`: 1,000 readings a record, 12 partitions, three replicas, `acks=all`; fsync is `flush.messages=1` |
| Flink | all eight, with its source and sink | `FlinkBench bench home 400000 3600 8`: ParallelGC, huge pages, a heap of 14 or 20 GB; a checkpoint of 6 GB every 10 s, to a memory file system |

## Flat out

Millions of readings per server CPU-second, every run in order. "Alone" is one system after another on the same cores of an idle machine.
"Together" is all at once, beside a Flink failover test, on disjoint cores.

| | alone | together |
| --- | --- | --- |
| Kafka, fsync off | 2.73, 4.09, 5.67 | 2.34, 2.41, 4.51 |
| Kafka, fsync on | 4.67, 4.23, 5.80 | 1.37, 0.10, 3.85 |
| Flink, no checkpoints | 2.38 | 1.28, 1.24, 1.73, 2.14 |
| Flink, checkpoints | 1.06 | 1.05, 1.48 |
| Surety | 1.32 (`bee61ec`, `--window 600 --seconds 900`) | 1.32 (`a4fe2b5`, the whole hour) |

A reading passes through both peers, so their costs add: 1 / (1 / Kafka + 1 / Flink). With Kafka's median alone and fsync on:

| | peers | Surety over peers |
| --- | --- | --- |
| no checkpoints, as the target was formed | 1.58 | 0.84 |
| checkpoints | 0.86 | 1.53 |

Running everything at once was a mistake: it reproduced the starting design's 1.27 for Flink, which nearly doubled on an idle machine.
Kafka's runs are 3 s long and tended to rise from one to the next, so its best may be higher. Its best run makes the first row 1.69.

## At 400,000 readings a second

| | cores | resident, GB |
| --- | --- | --- |
| Kafka, packed, fsync on, three partitions | 0.81 alone, 1.17 together | 2.9 to 3.7, read after the flat-out runs |
| Flink, no checkpoints | 0.43, 0.54 | 14.1, with 6.1 live |
| Flink, checkpoints | 1.65, 1.68 | 14.7 with the smaller heap, 21.2 with the larger |
| both, with checkpoints, at best | 2.5 | 18 |
| Surety (`1c60e48`, `steady --window 300 --seconds 100`) | 1.01, 1.09, 1.07 | 3.3 |

Surety's window was a twelfth of Flink's, so the memory figures do not compare.

## Faults, with short timeouts

Kafka's brokers had `broker.session.timeout.ms=600`, `broker.heartbeat.interval.ms=100`, `replica.lag.time.max.ms=1000`,
`replica.fetch.wait.max.ms=100` and `replica.fetch.backoff.ms=50`. Its controller quorum had fetch and request timeouts of 700 ms, an
election timeout of 300 ms and a backoff of 200 ms. The producer had `request.timeout.ms=600`, `metadata.max.age.ms=200` and a retry backoff
of 20 to 100 ms. Fsync was off. Flink had a heartbeat every 200 ms, `heartbeat.rpc-failure-threshold=1`, a restart delay of 100 ms and a spare worker.

| ms | 2 s pause | kill |
| --- | --- | --- |
| Kafka's slowest acknowledgement; the victim is the active controller | 2,024, 1,254 | 1,327, 963 |
| the victim is another broker | 1,307 | 659 |
| Flink's worst result delay, `heartbeat.timeout=3s` | 1,530, 1,808 | 10,173, 10,692 |
| `heartbeat.timeout=1s` | 13,014 | 10,927, 11,367 |

Kafka ran three trials of each of its four cases; the output of the earlier ones was lost, so its worst may be higher.
Short timeouts cut its kill from the starting design's 9.4 s to about 1 s. They help Flink little: it noticed a kill within a second, and the
rest is restoring 6 GB and replaying. A timeout under 2 s turns a pause into a restart. Each restart repeated 4 to 12 seconds of output.

## What favours whom

- **The peers.** Flink runs one query of Voltline's four, once, with no 24-hour window, where Surety computes at three replicas. Its trace is stationary, with no late,
  missing or repeated readings. Nothing pays for reading Kafka into Flink or for delivering results, and checkpoints cost no disk. Kafka never looks inside a record.
- **Surety.** Flink's CPU time includes its generator. The peers run on an older JVM, and Kafka was not fully warm. Surety's run alone had a shorter window.
