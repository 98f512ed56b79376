# Cold starts

## The problem

Restarting all nodes made results 10 s late at 400,000 readings a second, against a target of 3 s. A load that met a new cluster at once cost 1.5 s, against 400 ms.

A profile of a trained node's first 12 s after such a restart, on 1.3 busy cores, in CPU-seconds:

| C2 | C1 | the vector warm-up | workers | main loop | start-up | control |
| --- | --- | --- | --- | --- | --- | --- |
| 4.6 | 2.3 | 2.0 | 1.8 | 1.6 | 0.6 | 0.6 |

Half of the start-up was picocli looking over twenty commands. Jackson's first looks at records took 0.7 s of the loops. Loading classes took under 0.1 s, so the cache already does that job.

## What changed

- The vector warm-up waits until the node has caught up and has CPU to spare, or for 15 s.
- `surety node` builds only its own command.
- Training records a node from a restart under load on, with TLS, MQTT, HTTP and the `wild` trace. It used to record a new node and the Java client. On four busy cores it now takes 2 to 2.7 minutes, against 1.3.
- After SIGTERM, the next start keeps the page cache. It [is evicted](../bugs/failed-forces.md) only because a force may have failed unseen. So a node that stops waits for its forces, lets no more begin, and leaves a marker if none failed. No marker means eviction.
- A node with no cache makes one, [below](#a-cache-for-those-who-never-train).

## Measured

`bench events --window 200 --faults 2 --kinds restart_all,kill_all --node-cores 2`, on `wild`, trained, with milestones logged. Four clusters ran side by side on a quiet 32-core machine, so **each row is one run**, and the changes were not timed apart.
Times are seconds from the start of the second in which the nodes were stopped, for SIGTERM and then SIGKILL. Arrival is a run of its own, with `--fill 0`.

| | controller | first partition led | first node serves | worst delay | arrival, ms |
| --- | --- | --- | --- | --- | --- |
| before, `444743d9` | 5.0, 3.7 | 6.3, 4.9 | 13.8, 12.8 | 17.0, 18.2 | 1,041 |
| after, with first replicas loading first | 3.4, 2.5 | 4.2, 3.4 | 9.1, 10.3 | 18.2, 18.2 | 1,387 |
| and both compilers at nice 10 for 3 s | 3.5, 3.4 | 4.1, 4.0 | 11.3, 11.1 | 17.3, 14.0 | 1,066 |
| and both for 10 s | 2.6, 2.2 | 3.1, 2.7 | 8.6, 10.1 | 17.4, 24.7 | 870 |
| and C2 alone for 8 s | 3.5, 2.7 | 4.3, 3.4 | 9.3, 10.3 | 14.0, 15.1 | 1,069 |
| and no cache | 3.6, 4.1 | 5.3, 5.1 | 10.9, 9.5 | 17.0, 14.3 | did not end in 45 s |
| **after, as kept**, beside only one other cluster | 3.3, 3.1 | 4.1, 3.8 | 7.1, 9.0 | 12.6, 12.0 | 673 |
| with C1 alone and first replicas first, beside that one | 3.1, 2.0 | 3.7, 2.5 | 9.1, 5.9 | 12.0, 10.8 | 520 |

With 24,000 homes over MQTT and TLS, four kills in a row cost at worst 16.6 s before and 11.4 s after. No answer was wrong, and no on-time reading was refused.

**Nodes are up 1.5 s sooner and serve 3 to 4 s sooner, but the worst delay shows no gain, and both targets are missed.** In most runs the first new result came 5 s or more after the first node served.
That is the hold: a held second closes a whole `lateness` after its last gain, and the seconds that were open at the stop have gains too. So under `outage` no restart can cost less than the start, the backlog and 5 s.
On `wild`, one parcel in a hundred is 7 to 20 s late. By the code, each that reaches a held second starts its wait again. That would also explain a stall of 18 s after one emptied disk at 4,000 plugs, but it was not traced.
Ending a hold sooner would refuse readings that are saved today, so it needs a fact, such as `senders: declared`.

## What failed, or was left

| option | outcome |
| --- | --- |
| Lower the compilers' priority at the start | No gain beyond the noise, above. The code is in `3c0d277f`. |
| Load first the windows that readers will ask this replica for | The same, and in the same commit. It may show with a full hour, which was not run. |
| Warm up in rounds 200 ms apart | 3.5 CPU-seconds in place of 4.0, but 9.5 s in place of 2.6. **Wrong guess:** that most calls only wait for the compiler. |
| Compile the kernels after a tenth of the calls | 2.8 and 3.6 CPU-seconds. Rare branches might then be missed. Not kept. |
| Keep the Vector API's own methods interpreted | The kernels then never stop boxing. |
| A checkpoint at SIGTERM | Not built. A restart cuts each feed back to its safe mark, which is seconds old, and drops a checkpoint that is past it. So when all nodes stop it would destroy the one that could be used. It needs two generations, and a wait for the mark. |
| A made-up slide through new operators | Not built. C1 alone did best at arrival, so C2's competition for the cores is the likelier cost. |

## A cache for those who never train

A release's cache suits one build of the JDK, and a source tree has none.

| option | why not |
| --- | --- |
| Train before the first start | It adds a minute to an upgrade's stop. |
| The node records itself | It writes only at a clean exit, starts far more slowly meanwhile, and cannot use the vector kernels. |
| A list of classes, dumped later | It has no profiles, and a first run never loads the classes of recovery. |
| **The node runs `surety train` once it has been quiet for ten minutes** | Chosen. |

The trainer has the lowest priority, is the first to be killed for memory, takes none of the node's JVM options, and ends with the node. A lock admits one for each folder. Under a CPU quota priorities protect nothing, so the node only logs a hint.
Two nodes of an unprivileged user, on a read-only installation, began at once: one trained, and the next launch used its cache.
