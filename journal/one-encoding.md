# One encoding between nodes

## The problem

About fifty calls between nodes had an encoding each. Half were JSON, and half were written by hand, field after field, with enum ordinals in them.
Adding a field meant editing a writer and a reader that nothing kept in step, and any such edit meant stopping the whole cluster to upgrade.

## Options

| option | outcome |
| --- | --- |
| Derive a positional codec from each record, by reflection | Not built. It would be the smallest and fastest, but it is hand-written plumbing, and fields could only ever be appended. |
| Protocol Buffers | Not built. Every record would have a generated twin to convert to and from, the plans and the cluster's map among them. |
| JSON for all | Counts, rows and batches are bytes, which would grow by a third. |
| **Smile, through the Jackson that a node already has** | Chosen. Fields and constants go by name, bytes go raw, and a list of records names its fields once. It adds one jar of 100 KB. |

A call is now declared by its name and its two types, and the source is 170 lines shorter. A missing field is an error that names it, unless the field is marked nullable.
The mark is the one that null checking reads, so the two cannot disagree.

Jackson takes milliseconds to study a type. A failover must not wait for that, so each call's reader and writer are made when the call is declared.

Pings and Raft's messages keep their own few bytes, under the envelope's version. They are most of the traffic, and seldom change. Stored formats keep their positional codecs, since their bytes are fixed.

## What it turned up

- The control log, a split's import and the kept messages had borrowed their calls' codecs. A change to a message would have changed a stored format unnoticed. Each now has its own.
- A batch that arrived at its partition's leader, as nearly all do, was encoded and decoded on its way to a thread of the same process. It is now passed as it is.
