# MQTT with no broker

## The problem

60,000 homes each send about seven readings a second. A log entry for each message would be 60,000 entries a second, and an
acknowledgement must mean that the readings have their verdicts.

## Decisions

- **Netty's codec, not an embedded broker.** A broker acknowledges when it has a message, not when the cluster has judged it. Identity
  already makes resending safe, so stored sessions and QoS 2 would add state and no guarantee. No broker was built or measured.
- **One batch at a time for each partition, at most every 30 ms**, with the Java client's own merging classes. A slow cluster then gets
  larger batches and not more of them. Small HTTP requests join the same batches but skip the wait, since an HTTP sender often sends
  nothing until it is answered.
- **The node retries for 10 s.** MQTT can say "send it again" only by disconnecting, which would turn each election into a fleet reconnecting.
- **A 3.1.1 client that cannot be told of a wrong topic is disconnected.** A bad payload is acknowledged, or it would be resent for ever.

## Measured

`surety bench reconnect --node-count 4 --window 5`, with the four nodes and all the homes on five cores that other work also used
(load average 74 to 132 on 32 cores). A process could open 20,000 files, which ruled out 60,000 homes. One run each.

| homes | all back after | acknowledgement p50, p99 | refused as late | nodes' cores |
| --- | --- | --- | --- | --- |
| 9,000, with a profiler | 3.4 s | 69 ms, 4.2 s | 0 | 2.8 |
| 18,000 (`--window 20`) | 13.9 s | 11 s, 23 s | 343,000 | 3.8 |
| 18,000 | 25.8 s | 19 s, 38 s | 3,100,000 | 3.4 |

Every result was right in all three; 18,000 homes simply did not fit in the CPU. We expected to have to replace the CSV parser that is
opened for each message. The profile of the first 45 s put that at a fifth of the MQTT threads' time, about the same as writing the
acknowledgements, and all those threads together at a third of the JIT compiler's. So it stayed, and runs this short mostly measure a cold JVM.
