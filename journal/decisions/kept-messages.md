# Keeping what a PUBACK cannot refuse

## The problem

A PUBACK in MQTT 3.1.1 has no reason code. We had answered with a rejection on a topic, sent before the PUBACK, and told
users to wait for both. That failed twice over:

- `mosquitto_pub` sent 200 CSV messages with no header, got 200 PUBACKs and exited with 0. Nothing was left of them. Paho
  completes a publish before it hands over an earlier message, so even the documented remedy lost 196 to 251 of 300.
- Where we would not acknowledge (a foreign topic, QoS 2, an oversized packet) we disconnected. A client sends that message
  first on its next connection. A device that announces itself on each connect saved 0 of 10 readings.

So every message must be acknowledged, and one that is not saved must first be somewhere safe.

## Where to keep them

Only the last was built. The others were reasoned about, and not measured.

| option | why not |
| --- | --- |
| In the control log | A flood would sit in front of every result's commit, and in each control snapshot. |
| In a hidden stream | Values are numbers and keys are 256 bytes, and every list of streams would need a filter. |
| Files that the receiving node copies to a peer | Needs no order, but it is a second way to replicate, with its own repair, moves and removal. |
| A second group that simply follows the control group's placement | A Raft group needs founders that all agree on. In an upgraded cluster the control group's may be long gone, and "whoever holds it now" can differ between nodes during a move. |
| **A group of its own in the map** | Chosen. Draining, rebuilding and the old-disk guard treat it like any part. |

The group is created by the first refused message, so a cluster that has none pays nothing. Its entry records the version that created it.
Without that, its replicas could not know that they have forgotten nothing, and the guard would keep it from starting while one node is down.

Its state is not in its snapshot, which is in memory and rewritten every few megabytes of log. Full pages are files, and the snapshot names them.
The node that took the messages compresses them, away from the cluster's loops, and the group never looks inside.

## What may block a device

A bounded space that refuses when full blocks whoever needs it. If status messages shared it, a healthy fleet would fill it in
time and then stop. If they were dropped, a device with a mistyped topic would lose everything unseen. So they have a second space, where the oldest
give way. QoS 0 goes there too: its sender was promised nothing, and should not be able to block those who were.

When the first space is full, disconnecting would bring the old fault back, with the refused message first on each connection. The node leaves out that one
PUBACK, answers the rest, and disconnects 10 to 20 s later to get it again. A device whose whole window fills with such messages still waits, until
someone deletes kept ones or the day passes.

At first a group that did not answer was treated the same way. But then a short cut left a gap in the order of PUBACKs, where another node could have helped at once.
It now disconnects as any unknown outcome does, unless the message is only a status.

Netty's decoder cannot go on after a packet that is too large. A handler before it now rewrites such a packet's length, passes on its first
MiB and skips the rest. Our first limit for the decoder was that same MiB, and failed, because the decoder counts the fixed header too.

## A flood

Three nodes with 1 GB heaps, each told that it had two processors, ran Voltline's tasks on 100,000 plugs. 120 connections then kept 32 refused
messages each in flight for 20 s, with seven rows of random numbers in each. One run each, on a machine whose 32 cores had a load of about 30.

| | acknowledged a second | close to decision, median and worst | control commit, median and worst |
| --- | --- | --- | --- |
| before | | 43, 61 ms | 15, 45 ms |
| late readings | 27,000 | 23, 122 ms | 11, 56 ms |
| between | | 25, 49 ms | 9, 24 ms |
| foreign topics | 27,000 | 18, 46 ms | 9, 25 ms |

Every result was exact and on time. The first row is slower, we think, because the JVMs were still compiling. Both floods ran at the limit of 2 MB a second, which is there because
all groups share one write-ahead log. A message took 72 bytes, so the first space holds about 3.7 million. Listing 1.09 million took 9 s.

## Tests that proved nothing

The first simulation test read everything back after power cuts, emptied disks and old disks, and passed 150 seeds. It also passed with the copying of pages taken out,
since a reader fetches a missing page from a peer. It now counts each page's copies after every fault, and fails 5 of 6 seeds without the copying.
It still passes 100 seeds if a snapshot does not wait for its pages to be forced: that needs a power cut between two writes that end in the wrong order.
So `KeptMachineTest` takes one replica alone, with a slow disk and no peer to ask, and cuts its power the moment that a snapshot is ready. It fails without the wait.

## A full space, once more

A device that sends one message at a time is stuck behind one that cannot be kept. Version 3.1.1 leaves two answers. A PUBACK drops a reading that we promise to keep, and none holds the device up. More room only puts the choice off, so its test stays marked.
