# No notice is no evidence while a node is not reading

## The problem

Under `outage`, starved nodes refused readings that had been offered seconds before their close. A second [stays open](held-up-readings.md) while a notice about it is under 2 s old, and a new stream has nothing else to go by.

## The trace

Twenty-four untrained nodes shared six cores of a busy machine, with 140 partitions that survive two losses, and got 30,000 plugs from the Java client. Every notice, close and refusal was logged. Eleven batches were refused, at eight partitions that were followed up:

| partitions | what the leader's node had | cause |
| --- | --- | --- |
| 4 | No notice yet, or none for 3 to 4 s, while the other replicas got one each second. Then several in one millisecond. | Its main loop, where notices arrive, was seconds behind. Its worker was not, and closed the second. |
| 4 | A gap of 2.2 to 2.6 s between notices about a second that was already due | The notices were slow on their way, through a starved node. |

The client had given notice all along. The first guess, from reading the code, was that new leaders close at once. But seven of the eight had led for over 20 s.

## The rule

- A node that has not read a majority's answers to its pings for 600 ms does not know what else lies unread. It closes nothing, and waits 600 ms more for the next round of notices. A healthy node's answers are younger than that, and a node with none could not commit the close anyway.
- A notice about a second that is already due lasts for the stream's `lateness`, between 2 and 12 s. Its readings would keep the second open for that long when they come, so only a sender that never comes pays.
- The Java client tells a second node too, each in turn. A node whose main loop is stuck still answers the client's pings.

| one run each, on the same busy machine | closes with readings | of those, short | batches refused |
| --- | --- | --- | --- |
| before | 2,530 | 12 | 11 |
| after | 2,296 | 0 | 0 |

The three changes were not run apart on real nodes. `SlowNoticesTest` has a case for each of the first two, which fails without its change. The third has no test of its own.
In both runs some partitions gave no verdict within 70 s, so the cluster is still far too slow at this size. Refusals that were reported at 4 million plugs through faults were not traced, and may have another cause.

## What was weighed

These were reasoned, and not built.

| option | why not |
| --- | --- |
| Keep a claim until the sender withdraws it | A lost withdrawal, or a killed sender, holds results until some time-out, and faults are when messages are lost. A sender that wants this can declare its progress. |
| Make every new leader wait for `lateness` | Each failover would cost 5 s, and the trace shows that new leaders were not the cause. |
| Let every notice last for `lateness` | A sender that is one second behind would then delay results. |

The first version counted that wait as a hold. Results over complete seconds then got the cause `outage` after a pause, which `TrueLabelsTest` caught.

A node that is stuck for longer than `lateness`, between a sender and a healthy leader, can still let a second close if no other node hears of it. Only declared progress rules that out.
