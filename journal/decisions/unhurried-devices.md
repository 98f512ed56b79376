# Unhurried devices, and room at the warm nodes

60,000 homes at QoS 1 on five two-core nodes, trained, on a quiet 32-core machine. **Every figure is one run, and the targets are missed.** The runs marked † also had [higher thresholds for C2](restarting-every-node.md) and the standby replicas' later replay, which were not kept.

## The benchmark was the first limit

Each process of homes had one thread for 15,000 of them. It was over half busy in a healthy fleet, and full throughout the faults. Real homes have a processor each, so there are now 5,000 to a process. That is no gain of the product's.

## Open files were the second

Under a limit of 20,000, a node took 15,900 devices, and kept 4,100 files idle for itself and for operators. The warm nodes were then full, so a lost node's homes all went to the one that had just started. Its MQTT loops got 0.9 of its two cores, and it held 16,000 sockets for the 8,000 homes that it kept.
Each reserve is now at most 512, or the node's own files again, so a node takes 18,800. The cold node was left with 4,000. The vector warm-up also waits while handshakes queue, which was not timed apart.

`bench faults --faults 7 --protocol mqtt_json --tls --node-count 5 --node-cores 2 --window 20`:

| worst result delay, s | a pause | a kill | a rejoining | slowest acknowledgement |
| --- | --- | --- | --- | --- |
| `a82ebbd6` | 11.3 | 21.9 | 17.9 | 21.6 |
| 5,000 homes to a process, and gathering † | 0.23 | 4.7 | 13.9 | 12.4 |
| and more room, and the later warm-up † | **5.1** | 2.4 | 1.5 | 11.1 |

None was refused. Only the last run checked its answers, and none was wrong. Its pause of 5.1 s was not traced: a fuller node has more homes to lose, and any hold costs a `lateness`.
The cost is that a node full of devices keeps 512 connections for others, not 1,960, and closes devices sooner if its own files grow.

A connection costs roughly 400 µs on a cold node: about a quarter cryptography, and the rest Netty and the kernel, with no hot spot. So a cheaper handshake would gain little, and [resumption cannot help a device that moves](mqtt.md). What is left is to spread devices again after a node returns.

## Gathering

Each loop sent every partition 40 batches a second. Now a message waits for one of ten moments in a second, if its loop is busy, its connection has not sent in the last 0.4 s, and its second is more than 1.1 s from closing.
One hurried row takes its partition's batch along at once. A longer tick for the whole loop was not built: one bridge or one handshake would have had to turn it off for all.

`bench steady --node-count 5 --node-cores 2 --window 20 --settle 35 --seconds 15`, side by side:

| | cores | one node's main loop | its MQTT loops | acknowledgement p50, p99, ms | result p50 |
| --- | --- | --- | --- | --- | --- |
| CSV, before | 3.13 | 0.12 | 0.26 | 59, 81 | 35 |
| after † | 2.74 | 0.09 | 0.26 | 114, 176 | 36 |
| JSON and TLS, before | 4.74 | 0.17 | 0.46 | 65, 106 | 48 |
| after † | 3.95 | 0.10 | 0.48 | 123, 194 | 44 |

So an eighth to a sixth of the CPU goes, and acknowledgements take twice as long. Two small savings in mapped JSON did not show.

**What stands in the way** of 1.5 and 2.0 cores is the port itself, at 22 and 40 µs a message. [One read and one write](mqtt-rounds.md#the-roofline) are about 15 of those, or 0.9 cores for the fleet. With TLS and JSON, a profile gave the two calls 36% of a message, JSON 27%, and TLS records 15%.
