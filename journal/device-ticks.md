# Devices, once a tick

## The problem

A device's message cost 66 to 80 µs. A throwaway front end that polled once a tick and allocated nothing took 17, nearly all in the kernel. Waking a thread costs 40 µs or more, and each message woke one twice.

## What was built

- **The MQTT loops poll every 8 ms** once messages keep coming. Netty lets a loop's `runIo` be overridden, so this is a sleep before its own select, and its transport and TLS are untouched.
  A token bucket lets a quiet loop make 32 rounds at once, so a handshake or a lone client waits for nothing.
- **All partitions' batches leave together**, 6 ms before the nodes' own tick. Each partition had its own timer, so each woke the main loop and the network alone.
- **A message stays on its loop.** Its chain of futures on two threads is now one future and plain calls. The stream's reader, topics and route belong to the loop.
- A plain PUBACK is written as its four bytes, past the codec. Netty's decoder stays, as the one MQTT parser: it was 4% of the loops' time.
- Nodes no longer sample buffers for leaks, which was about 2% of the loops' time, and count their open files less often, which fell from 0.061 cores to 0.018 with 15,000 connections.

## Measured

The machine had a load of 40 to 55 on 32 cores, and three nodes and all the homes shared four of them. So only 15,000 homes fitted, and the JVMs were young. One run each of `steady --protocol mqtt --plugs 100000 --window 10`.

| | nodes' cores | of which the MQTT loops | their wake-ups a second | acknowledgement p99 |
| --- | --- | --- | --- | --- |
| before | 2.70 | | | 3.6 s |
| ticks, one reader, one future (`ad25c16f`), with the log's own tick | 2.32 | 0.72 | 1,263 | 386 ms |
| the rest, with homes that nap | 2.26 | 0.67 | 938 | see [pushing back](pushing-back.md#how-much-to-have-in-hand) |

The changes in each row were not measured apart, except for [the reader](csv-scanner.md), which saves about 2 µs of a message.

The port alone, with a gateway that answers after 10 ms, took **41 µs a message** for the whole process, compiler included. The throwaway took 21 beside it at the same moment, and 19 alone.
So the target of about 20 µs is missed by a factor of two. In the profile, 47 to 53% of the loops' time is in `write`, `read` and `epoll_wait`, and no Java method has 3%. Both halves look like cache misses:
a connection is some forty objects, met once a second to read and once more to acknowledge.

| what is left | why it was not done |
| --- | --- |
| One handler in place of five | The walk along the pipeline is about 7%. |
| Netty's epoll transport | 8% in [an earlier trial](mqtt.md#back-within-the-lateness), and it reads past a pause. |
| Our own loop on system calls | It is the only way to the throwaway's figure, and gives up Netty's TLS. |

A wrong guess: that `write` was dear because on loopback it wakes the receiving thread. The benchmark's homes now nap between polls, and its share fell only from 38% to 36%.

CSV over HTTP at 400,000 readings a second went from 2.03 cores to 1.41 on the same four, with others' changes to the core between. The front end's threads took 0.29 of that: 0.12 for HTTP, 0.12 for parsing and 0.05 for merging.
At 67 requests a second for each node, most of the HTTP path is not compiled within such a run.
Flat out, one run of a minute on cores that a simulation also used saved 0.6 million readings for each CPU-second. That is no measure of the target of 3 million, which remains unshown.

With TLS, 3,000 homes rode out four faults with nothing refused. All 60,000 were not run.
