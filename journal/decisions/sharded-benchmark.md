# Sending and checking from many machines

## The problem

One process cannot send 40 million readings a second, nor follow 6 million rows. A shard costs about 130 ns a reading, all told
(1.2 million plugs for 66 s took 11 CPU-seconds, the check included). Shards can agree on nothing but their options.

## Which homes a shard sends

The generator's shards took runs of home numbers, so each had homes in every partition. With 1,000 shards and 500 partitions that is
500,000 requests a second, of under one reading each at Voltline's load, over up to 500,000 connections.

| option | outcome |
| --- | --- |
| Runs of home numbers | Kept in `generate`, and measured below. |
| Equal ranges of the key hash | Chosen. A shard talks to its own partitions' leaders alone. |
| Send whole batches to one node, which splits and merges them | Not built. With as many nodes as senders, the same 500,000 requests pass between nodes. It needs two hops, and each would decode every reading. |
| Hold small batches for longer | Not built. At one reading a partition each second, nothing merges within the time allowed for an acknowledgement. |

Twelve `generate` processes sent Voltline's load to 48 partitions on four nodes, all on eight cores of a machine with a load average of 75 to 100.
The modes alternated on one cluster, 25 s each, after a warm-up that is left out.

| shards by | requests a second, reckoned | server cores |
| --- | --- | --- |
| home number | about 9,800 | 2.42, 2.17 |
| key hash (`--aligned`) | about 800 | 1.80, 1.63 |

So a request costs the servers about 65 µs, even though a leader already merges the requests of 30 ms into one log entry.
Half a million would take over 30 cores, against the one that the readings need. **Nothing in the cluster removes that cost**: a large
deployment has to route keys to its gateways by hash.

The ranges are those of `share=I/N`, which had a second benefit. A shard receives exactly the rows of the homes that it sent, so it
checks them from its own ledger of refusals.

## Checking the global medians

Each shard could have stored a count of every value for every second, to be summed. With 4 million plugs that is some hundred thousand
pairs a second, and was not built. A record holds only the refusals, and the merge makes the trace again. The
check is then the [same code](checking-at-full-scale.md) as on one machine, and a record is a few kilobytes.

## Filling the window

The single benchmark fills under a manual clock, which follows the oldest unanswered batch. No shard knows the others' oldest batch,
so a sharded run is live from the start and its windows are short. The plugs come on gradually, which warms the JVMs, and a long rise doubles as
a search for the rate that a cluster holds.

Short windows understate disk and the time to rebuild a replica. They also keep `fleet_now` from answering early: under about two
minutes, the five open slides are too large a part of its window.
