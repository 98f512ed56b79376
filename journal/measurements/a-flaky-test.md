# A flaky test, and looking for others

## The problem

`.ci/run` passed twice on one commit's code, and then failed: `MqttTest.mergesManyConnectionsIntoFewBatches` saw 13 batches where it allows 12.

The test holds back every verdict, has 200 clients publish, frees the verdicts and counts the batches. It allows four for each partition, and one more for each 200 ms, after which a held batch is overtaken.
But it freed the verdicts when the clients had *written*, not when the node had *read*. A node that was still reading then sent a batch every 30 ms, as it should.
[Rounds](../decisions/mqtt-rounds.md) had since added a second way past the bound: 32 messages that a loop reads at one look leave at once. Both causes were read from the code. The failure was not reproduced.

| option | |
| --- | --- |
| Allow a batch for each 30 ms | True, but a slow run would then pass with hardly any merging. |
| Make large rounds wait in their lane | It would change the product to suit a test. Those messages have waited in their sockets already. |
| Hold the node's loops until all have written | Each loop sends its own round, and their number depends on the machine. |
| **Publish 25 at a time, and ping each client to learn that it has been read** | Kept, with the same bound and assertions. A second reader agreed. It no longer tries one burst of 200. |

## Looking for others

Running CI again on an idle machine had shown nothing, so the tests that use real time were run in bad conditions. Up to four JVMs shared two cores, each sized for 2 or 10, with classes and methods in random order.
Most were stopped about every 0.6 s, for up to 100, 350 or 500 ms.

| module | whole runs | failures |
| --- | --- | --- |
| server | 27 | 0 |
| client, kafka | 15 each | 0 |
| cli, bench, platform-host | 10 each | 0 |
| postgres | 5 | 0 |

Reading found two more, which only a stall of over a second would fail: `MqttFleetTest`'s keep-alive, and the start of `outage.test.js`. Both were given room, with their assertions kept.

The system tests and the audits were not run this way. They start real clusters and check real delays, so a starved machine [can still fail them](an-audit-short-of-cores.md).

## A failure that came from outside

A later run failed `no_node_halts`: a node in a 70 s pause had exited with 129, which is SIGHUP. It died in the very second in which the shell that had put `.ci/run` in the background ended.
The kernel sends SIGHUP and SIGCONT to a process group that is orphaned while a member is stopped, and a small trial showed that happening. Why `nohup` protected every process but this one was not found. Run CI in the foreground, or under `setsid`.

The burst came back later (J77). The first batch now blocks the merger's own thread until all 200 have been read, so every round is in its queue before a second batch can leave, however the loops cut them. The bound is the same. The test of 25 at a time stays, as `mergesWhatComesWhileABatchIsOut`.
