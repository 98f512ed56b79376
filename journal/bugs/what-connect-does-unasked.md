# The Kafka sink trusted four habits of Connect

**Found by** an independent test against a real broker and worker. The sink's unit tests play Connect as I had imagined it, so they showed none of these. The causes below are from Connect 4.4's source.

## A renamed topic lost records

With a `RegexRouter`, a rebalance while Surety was down left 1,450 of 61,830 records counted, with no dead letters.
A task that throws `RetriableException` leaves its batch with Connect. At a rebalance Connect drops the revoked partitions' records from it, by their *transformed* topic. So the batch survived, came first after the rebalance, and the sink took all before it for finished.

| option | verdict |
| --- | --- |
| Refuse transforms that rename | Bans a common setup, and a task cannot tell what a transform does. |
| Drop records that lie past the consumer's position | Mends this case. But a rename can also make Connect drop records of a partition that stays, and offsets have gaps, so nobody could tell. |
| **Never leave a batch with Connect** | `Intake` keeps it, pauses the partitions, and drops by the original partition. |

It holds the same one poll that Connect held. A wait is now one warning, where it was an error with a stack trace every two seconds.
Connect remembers a task's pause through a rebalance, so `open` must pause or resume each partition again, or one could stay paused for ever.

## A null became its schema's default

The sink read fields with `getWithoutDefault`, but `JsonConverter` has put the default in by then, as transforms do.

| option | verdict |
| --- | --- |
| Demand `replace.null.with.default=false` | A task cannot see its worker's converter, and working sinks would stop at the upgrade. |
| Refuse a value that equals its default | Half of real plug readings are 0, the likeliest default. |
| Compare by reference | Small boxed integers are shared, so a real 0 looks filled in. |
| **Look in the record's own bytes** | `Defaults` does, only for a value that equals its default. |

The value counts if the JSON has one at that place, or if no field of the record needed a default. The second case covers transforms that move fields.
A record that has both a moved value equal to its default and another field that needed one gets a dead letter, which names the setting. The cost is a second parse of such records, which that setting also spares. It was not timed.
Binary formats cannot be checked, and the manual says so.

A second independent test got a null saved as 0 in two more ways:

- `Flatten` has no `replace.null.with.default`, and Connect ignores unknown settings. So a user who did as the letter said turned the check off, while the default was still put in. It now never counts as keeping nulls.
- With the renames `load:percent,watts:load`, the record has a value at `load`, but another one. Comparing the two would still pass when both are 0. The settings name the renames, so such a place now proves nothing, and after `ExtractField` no place does.

Transforms from other makers are believed if they are given the setting.

## Dead letters vanished

A letter had its record's timestamp, so all 20 letters of a month-old history were deleted at the broker's next check.
Reporting a fresh `SinkRecord` is within the API, but Connect then serializes the *transformed* value, and the letter is no longer the record. `LogAppendTime` on the topic needs an administrator, and Connect creates the topic without it.
`Originals` gives Connect a copy of the original with no timestamp, by reflection, and the old time goes in a header. Letters that Connect writes itself, for a converter's failure, are out of reach.

## A deleted topic stalled the rest

At a rebalance Connect commits every partition if the task offers any, and the consumer tries a missing topic for 60 s. Leaving that topic out of the offer therefore changes nothing.
Always committing by ourselves would end Connect's offset metrics. So the task lists the topics at each of Connect's commits, and if one is gone, or the list does not come, commits the rest itself and offers nothing.
Its own commits, which prove ownership, had the same mistake: they now list the topics after a failure, so a deletion costs one second. A topic that is deleted in the milliseconds between the list and Connect's commit can still stall it.

Both remainders were [mended later](connects-own-letters.md).

**Tests.** `SinkIT` has one or more for each, with a real broker and worker. `BacklogTest.aDeletedTopicIsLeftOutOfCommits` covers the task's own commits.
