# Pushing back before parsing

## The problem

Over HTTP and MQTT, saving fell to nothing at 1.5 to 2 times capacity, and large bodies starved another stream. Twenty binary connections that announced frames and sent a byte now and then held the port's whole memory.
[The earlier work](goodput.md) made refusals cheaper. That cannot be enough for text: to save half of capacity at ten times the load, a refusal may cost a twentieth of a save, about 17 ns, and reading a row from the socket costs nearly that.
Nor may a node skip the parsing, since a late row can be a `duplicate`.

## Being unfair on purpose

If every sender gets an equal share of an overloaded node, all fall behind together, and nothing is saved. So each stream has a throttle at each node, and its senders wait there unread.
Those that are on time take turns. Those that have used up half the lateness come after them, the newest readings first, so that some get back to the present instead of all staying near the edge. A stream with `outage` is served fairly, since it waits.

| option | why not |
| --- | --- |
| Answer 429 at once | The body is read and thrown away at each try, and MQTT can say it only by disconnecting. Kept for when the waiting hold too much. |
| Put a sender behind once it gets a `late` | Reasoned only. Seconds close for everyone at once, and a sender at the edge would pass for on time. |
| Decide who is behind only as they arrive | Built first. At 3 times, requests that came on time went late in a queue of seconds, and 51% was saved. They now fall behind as they wait. |
| Send the newest first in the Java client | Not built. Its buffer is under a second of an overload, so the backlog is in the application, and it would change which send wins an identity. |
| Parse on the node's scheduler | Not done. The throttle already bounds what each stream can queue for the parsers. |

An HTTP request's first read is 4 KiB, enough for its first row's time, so thousands can wait. A body that pauses gives up its turn. Memory is taken as bytes come, and a request that has stalled is dropped when another needs the room.

## How much to have in hand

This took four tries.

1. **A fixed 8 MB** (`ad25c16f`). On nodes that shared one core that was over 3 s of work. Calls timed out at 2 s and were sent again, flat out saved nothing for seconds at a time, and the small stream beside it had 24,750 readings refused.
2. **What the cluster finished in the last 200 ms** (`b1e5b033`), with a longer target only once the limit reached its floor. The small stream lost nothing. But cold nodes take over 200 ms with no queue at all, so the limit shrank for no gain.
   15,000 homes that had a p99 of 386 ms under the fixed limit fell 10 s behind.
3. **Raise the target when a shorter queue does not shorten the delay** (`2db595cd`). My first estimate of the delay, the limit over the rate, never saw the excess, because the rate lags. A model with a fixed delay of 250 ms got 5% of what it could carry. It now uses the bytes really in hand.
4. That raised the target at 5% over, and let it back by 2% a period. I suspected that noise kept it high, so it now takes 40% and comes back by 10%. The figures below did not change, so that was not the cause.

## Measured

`surety bench overload --seconds 18`, one run each. The three nodes shared two cores and the senders had about two more, on a machine whose load was 40 to 60 on 32 cores. The compiler took 15 to 20% of the nodes' CPU throughout.
Flat out varied twofold from second to second, so these show a shape and no more.

| | senders | capacity a second | saved at 3 times | at 10 times | the small stream: refused; delayed results |
| --- | --- | --- | --- | --- | --- |
| HTTP, try 2 | 2,000, one request each | 866,000 | 51% | 72% | 0; 1 |
| HTTP, try 3 | 2,000, two each | 1,194,000 | 64% | 12% | 0; 1 |
| HTTP, try 4 | the same | 1,495,000 | 62% | 13% | 0; 1 |
| MQTT, try 3 | 12,000 | 276,000 | 17% | 13% | 14,500; 1 |
| MQTT, try 4, with the steps below | 12,000 | 320,000 | 63% | 69% | 0; 0 |
| Java, try 3, 2 million plugs | 32 | 883,000, spoilt by elections | all, at 2.6 million | 44% | 1,000; 6 |

What holds them back:

- **A sender can outrun its backlog only if its window allows.** At 10 times 1.2 million, each HTTP sender needs three requests a second with two in flight. Once its round trip passes 0.7 s it is lost, whatever the node does. I think that is the 12%, and did not show it.
- **The MQTT loops ran tasks for up to a second without looking at their sockets**, which is Netty's default. Each verdict grants a turn, which is another task, so the loop served everyone who was already waiting and never saw those on time. It now looks every 10 ms.
  In the same step, a rejection stopped being built as a JSON tree, which had been a quarter of the loops' time, and the benchmark's senders stopped polling. The three were not measured apart.
- **With the Java client, leaders change.** One run had 76 elections, most with no resignation before them. Each fails the calls in flight, and saving stops for seconds. Late runs are refused at up to 20 million readings a second, so refusing is not the limit there.

The benchmark's check found 25 readings too few in one MQTT run. A sender's time could step back at a change of pace, and so repeat an identity, which the benchmark counted twice. That was mended from a reading of its code, and the next run found none.

## Partitions that cannot fit

On three cold one-core nodes at 20,000 readings a second, 200 partitions took all the CPU and saved nothing for 15 s, and 500 never kept up. The catalog does not know the nodes' cores, so `apply` allows a stream 48 partitions a node. That limit itself was not run.

## The rules for turns

This left the manual when that was shortened, and describes the build at `2007bac9`.

A node takes as much of each stream's readings at a time as the cluster finishes in about 200 ms, or up to 1 s if it is slow with no queue. Past that, the stream's senders wait their turn on every protocol, unread and unparsed, and other streams' do not.

- Senders take turns, and a small request goes before a large one.
- A sender is behind once its readings have used up half of the `lateness`. It then gets only what the others leave, and a share of one turn in 16, the least behind first.
  So some senders stay at the present and are saved, where otherwise all would be `late`. The rest catch up when the load falls.
- With `outage`, or a manual clock, nobody counts as behind: the stream waits for the backlog.
- If the waiting requests hold too much memory, or one has waited for a minute over HTTP, the last in line get 429.
- A request that stalls on its way in, at under 8 KiB a second, gets 429 when another needs its memory.

A lone sender that sends its oldest readings first, and outruns the cluster, must have all of them refused before it is back at the present. Refusing costs a fraction of saving,
so at many times capacity it saves nothing. Declare `outage` if that can happen. `surety bench overload` measures all this.

A sender that keeps its keys in the same order from second to second is the cheapest to serve.
