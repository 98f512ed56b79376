# Saving past capacity

## The problem

Ten real nodes that were pushed past capacity [soon saved nothing](../measurements/large-runs.md#past-capacity), and did not recover. A sender that drops nothing and sends its oldest
readings first ends up more than the lateness behind. From then on it gets back to the present only if refusing is much cheaper than saving, and refusing cost about the same.

## Method

`GoodputBenchmark`, in the `bench` tests, is such a sender, with 400,000 plugs. Three nodes shared **one core**, with `-Xmx4g` and Voltline's three exact tasks, without `max_rate`. Results were not checked.
The machine's other 28 cores were busy, and capacity moved between about 1.2 and 4.5 million/s from run to run. So builds were compared side by side, on two cores that swapped at each run.

```sh
java -cp 'target/dist/lib/*' bench/src/test/java/io/surety/bench/GoodputBenchmark.java 127.0.0.1:7401 \
  0.2x40 0.6x15 1.2x10 2x20 3x20 1x15 6x25 1x15
```

Figures are millions saved a second, counted as verdicts arrive, so a stage can inherit the last one's backlog. The worst five seconds are in brackets.

## Before and after

Two million/s is about the released build's capacity here, so the stages are 1, 1.5 and 3 times that.

| offered | 2 | 3 | then 1 | 6 | then 1 |
| --- | --- | --- | --- | --- | --- |
| `017963c` | 1.98 (1.94) | 0.40 (0) | 0 | 0 | 0 |
| | 0.67 (0) | 0.01 (0) | 0 | 0 | 0 |
| | 0.70 (0.42) | 0 | 0 | 0 | 0 |
| `940f54d` | 1.98 (1.94) | 2.99 (2.14) | 1.04 | 2.68 (1.90) | no refusal after 10 s |
| | 1.99 (1.92) | 2.97 (2.37) | 1.07 | 1.66 (0.47) | the same |
| | 2.00 (1.98) | 1.99 (1.53) | 2.15 | 2.16 (0.42) | the same |

The released build's sender ended about 40 s behind. The later build also has cheaper operators, so it held 3 million/s in two runs, and 6 is nearer twice its capacity than three times.

## What changed

1. **Late rows stay out of the log** (`6441062`). A closed slide never changes, so the leader can tell `late` from `duplicate` alone. They had gone through three logs and three judges first.
2. **Large batches are resent sparingly** (`0d7548d`). A leaderless partition had every batch in flight carried to it again every 15 ms, which starved its election.
3. **A resend's keys are picked out of the closed block** (`8f29fb5`), which used to be decoded and indexed whole.
4. **A busy leader keeps the lead** (`5e95c50`).

The first three were not measured apart. With them, saving held on average, but still stopped for seconds at a time. I blamed the growing heap, and a heap that was touched in advance changed nothing. The
nodes' core was partly idle then, and the logs had 21 handovers in seven seconds. A leader hands over when its worker lags its followers'. But clients' batches queue only at the leader, so under overload
whoever leads looks stalled. Each handover has everything in flight sent again, and one waiting partition blocks the sender's whole buffer.

| option | why not |
| --- | --- |
| Never hand over for a slow worker. | Tried once. Smoother at 1.5 times, but a stuck worker would stop its partitions for good. |
| No handover for 10 s after an election. | The same, for those 10 s. |
| **Excuse twice the lag that the worker has come through in the last 5 s, up to 2 s.** | Chosen. A healthy worker that sticks is noticed as soon as before. |

| three pairs, at `a62e685` | without the fourth change | with it |
| --- | --- | --- |
| handovers for a stall, whole run | 68, 90, 109 | 0, 11, 24 |
| saved at 3 million/s offered | 1.22, 1.55, 1.36 | 1.02, 1.71, 1.69 |
| saved at 6 | 1.53, 1.45, 2.01 | 1.71, 1.62, 2.42 |
| the worst five seconds of that | 0, 0.16, 0.32 | 1.07, 1.37, 1.46 |

## Where it still reaches zero

A refusal is not free: the batch is read, decoded and its keys looked up. The one core refused 7 to 12 million/s. Once that much is offered, nothing is left for saving.

Seven runs of `940f54d` offered 4.5 and then 9 million/s. At 4.5 they saved 1.2 to 3.7, which I take as their capacity. At 9, which is 2.5 to 7 times that, they saved 0.3 to 1.0 on average, and **each had ten seconds or more of nothing**.
All were back at the present 10 to 20 s after the load fell. On a quieter machine, an earlier run with only the first three changes saved 3.0 to 4.3 of 9, once its backlog had formed.

| next step | price |
| --- | --- |
| Send the newest batches first. | An earlier send would no longer win its identity, and a backlog within the lateness would take the slow path. |
| Tell `late` without finding keys, when no slide that late holds a reading. | It helps only once saving has stopped. |
| Let the sender drop what is certainly late. | It needs the stream's clock, and cannot tell `late` from `duplicate` or `conflict`. |

None was built. The ten-machine run has not been repeated.

## With the new engine

The target is to save 80% of capacity when three times that is offered, and 50% at ten times. **It is missed.** If a refusal costs a share r of a save, a sender at k times capacity gets (1 - kr) / (1 - r) of it. So the targets need r under 9% and 5%, and each gain in saving makes that harder.

A batch whose rows are all late, and each after its key's newest reading, now gets one run of verdicts with nothing copied. The main loop decodes only the times of a batch that is held up.

One run on a busy machine, with no `outage`. Three nodes shared two cores, and five senders of 600,000 plugs each had six others. Results were not checked, and the old path was not run.

| offered, million/s | saved in each 5 s | refused |
| --- | --- | --- |
| 10 | 5.7, 2.9, 3.3 | up to 8 |
| 20 | 4.1, 3.7, 3.8, 3.0 | up to 18 |
| 60 | 2.1, 1.7, 0.1, 0.4 | up to 60 |
| then 3 | 5.3, 3.0 | none after 10 s |

Capacity was about 5.5 million/s in those young JVMs. So it saved two thirds at 3.6 times, and a fifth at 11 times. A refusal cost about 11 ns: half to decode the batch and find its keys, and half on the way there.
At 60 million/s the nodes used only three quarters of their cores, so the senders may have been too slow to regain the edge of the lateness. Rates past the fleet's size also give each key several readings a second, which are dearer to save.

With `outage` nothing is refused, and the sender just falls behind. Three cold nodes on one shared core were offered 8 million/s. They saved 0.2 to 2 million in every 5 s of the next 80, more as they warmed, and refused none.

Admission was not charged for a reading's close. Sealing already runs in the queue whose wait decides a 429, and to refuse readings for the sake of tasks would turn a delay into a loss.

## Under `outage`

One run at `9ce18279`, on a machine with three times more work than cores. Three cold, untrained nodes shared one core, with Voltline's three exact tasks. Results were not checked.

They were offered 0.2 million a second, and **saved almost nothing for 20 s**, and then caught up. Offered 2 million for 20 s, they saved 0.3 to 1.5 million in each five seconds, rising as they warmed. The sender fell 22 s behind, and was back at the present 35 s after its load would have fallen. No reading was refused. Capacity was not measured apart, so this says only that saving went on and that it recovered unaided. HTTP and MQTT were not run.
