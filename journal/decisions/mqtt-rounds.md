# Devices in ticks and rounds

## The problem

With 45,000 connections at 400,000 readings a second, the release took 5 cores, fell 32 s behind and refused 156,831 on-time readings. The aim is 60,000 homes on 1.5 cores, or 2.0 with TLS.
Each message had its own reader, a dozen futures and a walk along five handlers each way, and woke its thread twice. The attempt in `a769cd5` kept the objects and the walk, and stopped at twice the cost of a throwaway.

## The roofline

A message needs one `read` and one `write`, on a socket that has not been touched for a second. Those take **14 to 16 µs in the kernel** here, nearly all of it cache misses. On loopback 40% of that is
the delivery to the home, which runs inside the node's `write`. So 60,000 messages a second cost 0.9 cores before any Java runs, and the rest of three nodes takes 0.6 or more. The aim is the roofline itself.

## The design

- **Ticks.** A loop that finds 32 sockets ready within 25 ms looks only once a tick from then on. Its tasks still run at once, so an acknowledgement waits for no tick.
- **Rounds.** The messages of one look are parsed into one batch, checked once against the catalog, and handed to the merger together. Each partition answers its own rows, so a slow one holds up no other.
  In its connection a message is one `long`. One that is refused, needs a time or must be retried goes on alone, in the code that was there, from the attempt that its round made. So the rules for sessions, retries and kept messages exist once.
- **Past the pipeline.** After its CONNECT, a device is read into the loop's buffer and acknowledged from another. With TLS, Netty's engine is called directly. Handshakes, full sockets and errors still take the pipeline.
- **One reader for a stream**, which keeps its builders. Mapped JSON is held in reused arrays, where it was Jackson's tree. On 200,000 random documents and mappings it gave the same rows and errors as the old one, once that comparison had found one difference.

A message still allocates: its payload, which a refusal must keep, and what FastCSV or Jackson need to start. Collections fell from 0.19 cores to about 0.05, so more was not worth a second parser.

## What each part gains

The port alone, over a gateway that answers after 10 ms, with 15,000 connections that each send seven rows a second. One run each on a busy machine, without the compiler's threads.

| µs a message | user | kernel |
| --- | --- | --- |
| before | 26.3 | 17.4 |
| **now**, twice | **9.1, 7.0** | **16.2, 15.7** |
| without rounds | 20.1 | 16.3 |
| without ticks | 14.6 | 18.8 |
| through the pipeline | 13.3 | 15.0 |
| every PUBLISH through Netty's decoder | 10.7 | 14.6 |
| with a splitter of our own for plain CSV (`1f14c6ce`) | 8.3 | 15.0 |

With the kernel at the whole budget, the pipeline's 5 µs and the decoder's 2 or 3 were each too much. The decoder's share is the least sure, being near the noise. It still reads every other packet, and any PUBLISH that is split, has properties or looks wrong.
The splitter gained nothing that could be measured, and was a second grammar, so it went.

On real nodes, TLS through the pipeline took 36 µs on the loop against 20 without. Calling the engine took 35 with mapped JSON added, which is about 6 of those. BoringSSL itself is 5.

## What went wrong

- **The first acknowledgements took 83 ms at the median.** A round waited for the tick, then for its partition's last batch, then for the leader's linger. A round now leaves at once, which gave 62.
- **One loop for two cores** halves the batches, but a cold handshake takes 830 µs, only a quarter of it cryptography. A secured node therefore keeps a loop for each core. Netty also compressed the certificate for each client, which was 4% or more.
- **Counting open files** took 0.05 cores. Linux gives the count as the size of `/proc/self/fd`. The metric `process_open_fds` still lists them, so the benchmark's own scraping adds 0.06 cores to the figures below.

| not built | why |
| --- | --- |
| Our own loop on `epoll` | Java's selector and channel are about 5% of the loop, and it would need a twin for other systems. |
| `io_uring` | It gained nothing in the throwaway: the calls are not the cost. |
| One object for a connection | Its remaining misses are about 2 µs. |

## The whole fleet

`surety bench steady --protocol mqtt --node-cores 2 --window 20`, at 400,000 readings a second, for 45 to 55 s from a cold start. `70464337` and `ec29548f` ran alternately on an idle machine, three clusters at a time.
Nothing was refused or wrong in the runs that finished.

| | before | cores | acknowledgement p99, ms |
| --- | --- | --- | --- |
| 45,000 homes on three nodes | none of three runs finished | 2.59, 2.45, 2.62 | 174, 134, 143 |
| the same with TLS | none of three | 3.09, 2.88, 3.14 | 169, 132, 156 |
| 60,000 on five nodes | not run | 4.13, 4.15, 4.09 | 131, 120, 121 |

In one of the old runs saving fell to 21,000 a second. In five a process of homes ended, we think from its backlog. Alone on another machine the old code had kept up once, on 3.86 cores with a p99 of 741 ms.

**So the aims for CPU and for a p99 of 100 ms are missed.** In one run like the first row, 2.57 cores were: the MQTT loops 1.05, of which the kernel 0.71; merging 0.08; the compiler 0.43; the main loops 0.46; the workers 0.35.
Five nodes send 40 batches a second from each to every partition, and their main loops took 0.9. A longer tick would cut that, at the cost of the p99. A run long enough to leave the compiler out was not made.

## Overload

A loop stops reading once it has half of the port's memory in hand. Equal shares would then make every reading late, so the newest go first.

Three nodes and a throwaway sender shared two busy cores, with 12,000 connections that each send their backlog in order. Capacity is what was saved with eight messages in flight on each, about 115,000 a second, and 40,000 before.
These are the second halves of single runs of 16 to 20 s. They count acknowledgements, and no result was checked.

| share of capacity that is saved | offered 3 times | 10 times |
| --- | --- | --- |
| before, which also dropped half the connections | 25% | 1% |
| the newest first, once the room is full (6,000 connections) | 14% | 2% |
| those that are behind always wait, and get 1 MB a tick | 40% | not kept |
| they may fill a quarter of the room | 53%, 61% | 106%, 183% |
| **and meanwhile the others are read every 200 ms** | **105%** | **116%** |

The first try assumed that the room would fill. But the loop's own time ran out first, and the selector then serves every socket in turn, which is the equal share.
The last came from the oddity that ten times the load saved more than three. Devices on time were read a message at a time, at 25 µs each, where a read of many costs about 8 for each.

Those that are behind always get a little, since a slow clock looks the same, and another stream may be what fills the room.

## Through faults

`surety bench faults --faults 7 --protocol mqtt --node-count 5 --node-cores 2 --window 20` pauses each node and kills two, under 60,000 homes with persistent sessions. A home moves on after 1.5 s of silence.
A process may open 20,000 files here, so a node takes 15,900 devices, and four only just hold the fleet. One run each, on a busy machine:

| a home that is turned away | slowest acknowledgement | slowest result | refused | wrong |
| --- | --- | --- | --- | --- |
| waits up to 0.5 s, and tries a node at random | 24 s | 25 s | 322 | 0 |
| tries every node before it waits | 4.6 s | 268 ms | 0 | 0 |

With three of four nodes full, the random choice has a long tail, and its last few homes are too few to hold a second open. That is the benchmark's change, and the manual now advises it.
Up to 16,000 homes moved at each fault, most of them to one node. There is little margin against the lateness of 5 s.

With TLS and mapped JSON the margin is gone. Every handshake is a full one, and no answer was wrong.

| | slowest acknowledgement, s | slowest result | refused though on time |
| --- | --- | --- | --- |
| all 20,000 homes of three nodes reconnect at once (one run) | 4.5 | 111 ms | 0 |
| 60,000 on five nodes, six faults about 4 s apart (three runs, idle machine) | 7.6, 8.5, 9.3 | 6.3, 6.5, 8.5 s | **11,111; 0; 6,892** |

There the median acknowledgement took 3 to 4 s, so each fault struck before the last had been absorbed. We did not find out whether the nodes or the homes' four threads were the limit.
The refusals are probably of stragglers, too few for `outage` to hold their second. Training the AOT cache on handshakes is untried, and 44% of a cold one is Java.
