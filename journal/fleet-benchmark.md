# The true hour from many machines

## The problem

A sharded run was live from its first reading, so the true hour cost an hour of every machine. Its delays carried clock errors of 100 ms, clamped at zero. And the merge made the whole trace again, three times over.

## Filling

A manual clock may pass a second only when every shard has its verdicts.

| option | outcome |
| --- | --- |
| A fixed speed, agreed beforehand | Not built. Too fast refuses readings, and the speed is not known until it is tried. |
| A port at shard 0 | Not built. It needs an address, and security of its own. |
| **A second stream, where a task finds the least progress** | Chosen. A round takes over a second, which the stream's `ahead` covers. |

With 4 million plugs on ten two-core nodes, two senders filled at 4.1 times real time, and four at 6.0 on a later build. With two, the nodes were often 40% idle and the clock was not what the senders waited for.
My first run allowed for 6.5 and had to be abandoned: the start is fixed, since each machine's schedule counts from it.

## Clocks

What closes a slide is cluster time, so that is what a shard measures, at up to 25 nodes in turn, keeping the quickest of three readings. Offsets of 20 to 72 ms were corrected.
The nodes themselves differed by up to 11 ms among six, but 30 ms among ten and 48 among 20, where each sees only some of the others' clocks. That is real delay, and is left in.

## Checking

To check a median, one needs only how many readings are below it and how many equal it, and those add up over shards. Each shard counts its own in one pass, with a window as the difference of two running totals.
So every shard now follows all four tasks, and the merge also checks that all were told the same. For 17.8 billion readings the shards took under two minutes with the rows, and the merge 2 s.

## The sizing rules and their figures

This left the manual when that was shortened, and describes the build at `2007bac9`.

| to size | rule | 40 million plugs, with Voltline's windows |
| --- | --- | --- |
| nodes | Allow a core for each 200,000 readings a second from the Java client. MQTT devices need far more. | 100 of two cores |
| partitions | Give the stream a `max_rate`, and keep the default. | 400 to 500 |
| disk for readings | 3 copies × 2 bytes × the rate × the longest keyed window | 8.6 GB a node |
| disk for counts | 3 copies × a second's counts × the longest global window, on at most 48 nodes. A second takes 90 KB at 400,000 plugs, 250 KB at 4 million and 580 KB at 40 million. | 3.1 GB for each range's replica |
| memory | A node with 1.2 million keys takes about 1.4 GB. A day's global window adds little. | 8 GB a node |
| senders | A reading takes about 130 ns of CPU. | 10 of two cores |
| subscribers | Use one share for each 600,000 rows. | 10 for each task |

Allow 32 GB of disk a node, for logs, retained results, a split's second copy and a lost zone's replicas. The dry run's estimate for counts is far too high at this size.

With 500 partitions, a subscriber that loses all its nodes needs 2 to 5 s to start at another. A live stream of over 24 partitions starts up to 6 s after it is created, so that they are ready for its first result. `apply` returns then.

The Java client splits its readings by partition, and sends each part to that partition's leader up to 33 times a second. A request costs the servers about 65 µs,
however few readings it holds. So 1,000 senders that each have every kind of key would cost over 30 cores with 500 partitions.
