# Keeping a flood within the heap

## The problem

Replicas hold the same state, so whatever fills one heap fills two or three at once. The audit showed it twice, with a 1 GB cap.

First, a flood of new keys ended two nodes. Fixed limits in keys and readings were no protection on a small heap. So the limits came to
follow from the heap, and the leader writes them into the log (`Room`), so that all replicas refuse the same rows.

Then about one run in twenty of `audit faults --seconds 480` still lost a node, during the HTTP flood.

## My wrong guess

I blamed the Raft log, whose allowance was for each group and not for the node. I wrote that down without looking at a heap.

Floods alone reproduce it within two minutes: `audit faults --seed 5 --runs 3 --seconds 240 --only overload_http overload_binary kill pause cut`
lost five nodes. Four heap dumps, summed by the field that holds each array, agreed:

| holder | MB of 1,024 |
| --- | --- |
| open seconds: stamps and values | 150 to 250 |
| their indexes, built once a resend is looked up | 50 to 140 |
| each partition's sorter, kept at the size of its largest second | 130 to 150 |
| the unused ends of G1 regions that hold one large array | 170 to 215 |
| Raft logs | 70 to 125 |

The flooded stream was allowed 170 MB, at 16 bytes a reading. A reading really took over 50.

## What changed

- **The true price.** An open reading counts as 48 bytes with one value column.
- **A second may hold a quarter of the room.** Sorting, encoding and searching work on one second at a time, and cost more than the
  readings themselves. Without this limit every reading would have to be priced at about 110 bytes, and Voltline's burst would need a heap of 6 GB.
- **Less waste.** An index has 1.5 slots for each reading, where it had 2 to 4. The sorter gives up large buffers. Caches count rows, and not only seconds.
- **Text keys count** by their length. The count is part of the replicated state's arithmetic, so replicas still agree.
- **Logs share the heap.** They were not the cause, but with 18 groups they were allowed more than all of it.

Refusing by the JVM's measured free heap would need no estimates. It was not built: it sees only the leader, it lags a collection behind, and
it cannot tell one stream's flood from another stream's honest load.

## The check

The audit floods one stream of three. I flooded all three at once, from 72 senders for 40 s, on three nodes with 1 GB:

| flood | most in use after a full collection |
| --- | --- |
| 200,000 readings a request, on 200 keys for each sender | 604 MB |
| new keys in every request, numbers or 240 characters | no full collection was needed |
| as the first, with a median for each key | 765 MB |

No node ended.

## State that ingest cannot limit

The last flood showed a worse case. A median for each key holds every distinct value of its window, so an honest task can outgrow any heap. All
three replicas would end together, and again after each restart, leaving no node to delete the task.

Refusing readings for one task's sake would harm the stream's other tasks. So the operators now say roughly how large they are, and a
node gives them a third of its heap. Past that, those above the mean drop their state and wait. The blocks stay on disk, so the
task yields every slide once there is room. The size of a tree is reckoned from one path to a leaf, whenever a key's log is merged.
