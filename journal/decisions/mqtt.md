# MQTT with no broker

> **Overturned in part.** Surety now [keeps a message that it cannot refuse](kept-messages.md), and has [sessions and QoS 2](replicated-mqtt-sessions.md) for arrival times.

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

## The whole fleet

The homes now live in child processes of 15,000 each, so 60,000 fit. All runs are `surety bench reconnect --node-count 4 --window 5` for 20 to 40 s, in a
network namespace, on 32 cores that other work kept at a load average of 30 to 180. From the third row of the table on, nodes were told that they had four
processors. Every result of every run was right. Times swing with the other work, so the profiles, which count CPU time, say more than they do.

The first run with TLS took 16 s to reconnect and then never caught up. Its profile showed that we had been wrong twice.

- **The parser that stayed was the largest cost, through the collector.** Opening it took an eighth of the MQTT threads' time, but it
  allocates a stream's buffers for each message of a few hundred bytes. In 20 s, the four nodes' collectors used 79 CPU-seconds and their MQTT
  threads 78. A message is now parsed from a string of its own size. In a later run one node's collector took about 2 CPU-seconds in 10, beside 7 for MQTT.
- **Handshakes were not what the nodes lacked CPU for.** A node's share of the fleet's took 2 to 3 CPU-seconds. The homes' side was dearer: BoringSSL offers
  a post-quantum key exchange by default, and the kernel searched long for free ports on one source address. The benchmark's homes now offer X25519
  and use 250 addresses. That changes the benchmark and not the product, whose nodes still take either exchange.

| change | plain: all back after | refused as late | TLS: all back after | refused as late |
| --- | --- | --- | --- | --- |
| none | 6.9 s | 23,000 | | |
| a thread of its own for accepting | | | 16.4 s | 4,200,000 |
| small buffers, one write for a backlog's acknowledgements, handshakes on their own threads (ae4a032) | 11.3, 3.6 s | 1,900,000; 0 | 24.6, 13.5 s | 5,300,000; 1,400,000 |
| cheaper homes | 3.4 s | 0 | 4.8, 8.1, 10.6 s | 0; 111,000; 614,000 |
| the same, but handshakes on the MQTT threads, each run next to one of the row above | | | 9.4, 21.8 s | 548,000; 8,500,000 |
| `somaxconn` 32,768 in place of 4,096 | 3.8, 3.0 s | 12,000; 0 | 7.4 to 24.6 s in nine runs | 167,000 to 7,200,000 |
| that, with `-Xms2g` and a young generation of 768 MB | | | 13.0, 21.7 s | 918,000; 8,000,000 |

Four later runs, at loads of 60 to 150, took 20.3 s plain and 17.1, 22.5 and 33.2 s with TLS. Three at 20 to 50 took 4.4 s plain, with none refused,
and 6.9 and 7.7 s with TLS, with 41,000 and 122,000. The nodes do not shed late messages
cheaply, so when short of CPU they stay behind for tens of seconds.

On an idle machine, with four cores a node, `5d74b13` took 3.2 s plain, and 8.1 and 8.2 s with TLS. So other work was not the only reason that TLS misses the lateness of 5 s.
Of the 17 runs with TLS on the busy machine, the median took 12.2 s, and only the best, at 4.8 s, refused nothing.

Handshakes on their own threads won all three pairs (a third, with the longer queue, was 13.1 against 16.0 s), though the load differed within each.
The longer accept queue ends the overflows, of which each run had thousands, but did not measurably shorten a reconnection. The larger
heap cut the nodes from about 7 cores to 5 and doubled their memory: with the default, each paused about 360 times, for 6 s in all.
Session resumption was not built: a home that moves to another node would need ticket keys shared between nodes, to save at most the smallest of these costs.

A node that runs out of open files halts at its next data file, and only 100,000 connections were refused. Clients now get a share of the limit. With a
limit of 2,000 and 3,000 connections, a node held 1,828 files and went on serving.

## Back within the lateness

With TLS the fleet took 8 s, against a lateness of 5 s. We expected cryptography to be the cost, and it was not. In a profile of 7,500 homes coming back, a node spent 0.8 of its 6 CPU-seconds in
BoringSSL, records included. On four cores, 15,000 homes came back to one two-core node in 3.5 to 4.1 s whatever we changed, since the homes' own process was the limit. So the variants had to run at full size.

Each ran twice, in this order, with `reconnect --tls --node-count 4 --node-cores 4 --window 5 --seconds 12` on 32 cores. The host was short of CPU during the first round, above all in its first four runs.

| variant, each on top of the last but for the bottom two | all back after, s | refused as late | accept queue overflows |
| --- | --- | --- | --- |
| two MQTT loops and two handshake threads, as before | 10.9, 9.5 | 1,194,000; 367,000 | 6,364; 10,221 |
| four loops | 11.0, 5.2 | 765,000; 0 | 16,428; 0 |
| eight sockets on the port, by `SO_REUSEPORT` | 8.0, 5.0 | 302,000; 0 | 0; 0 |
| handshakes on the loops, no finalizers, epoll | 6.5, 5.3 | 88,000; 771 | 0; 0 |
| that, with `-Xms2g` and a young generation of 768 MB | 5.2, 5.4 | 0; 0 | 0; 0 |
| that, with the default heap, and homes that use only the quick compiler | 7.1, 5.5 | 23,000; 574 | 0; 0 |

Every run with overflows took over 9 s. We had dismissed the longer queue above, from runs on a machine too busy to show it. Eight sockets give the same length with no `sysctl`.
Handshake threads had won their pairs, we now think, only because they were more threads.

| option | why not |
| --- | --- |
| epoll | It saved 8% of a node's CPU in one small pair, but [reads past a pause](../measurements/library-reviews.md#netty-42). |
| Ticket keys shared between nodes | A client offers a ticket only to the host that gave it. And the benchmark's homes were resuming already, which we had not known: they share a cache. |
| Another type of key | A resumed handshake does not use it, and P-256 is what small devices have. |
| The larger heap by default | Pauses in the first 4 s fell from about 1.1 s to 0.3 s, summed over the nodes, but every node would pay in memory. |
| Keeping connections waiting at the limit on files | A device at a full node should be sent on to another. The limit turned away up to 4,400 connections in three of these runs. |

Handshakes on the loops showed no sure gain, and were kept because a pool goes with them. `4720eb7` and `3a2abf0` then ran alternately, on a quiet host:

| | before | after |
| --- | --- | --- |
| all back after, s | 8.4, 7.2, 7.5 | 4.8, 5.3, 5.0 |
| refused as late | 290,000; 56,000; 161,000 | 0; 0; 0 |

There is no margin. In the trials' first 4 s the homes used 46 to 72 CPU-seconds and the nodes 34 to 52, of the machine's 128, so a truer figure needs the homes on other machines.
