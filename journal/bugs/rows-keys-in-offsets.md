# A source by row failed at a restart, though it had missed nothing (B85, J55)

An independent test of the connectors stopped a source for 12 s over the end of a window that was longer than `retain`. It failed for good. So it did at any restart while its query had failed, or rows had been withheld, for `retain`.

**Cause.** It learnt the topic's keys by reading the last complete result again, and that had expired. During a failure it also wrote nothing, so its offset stood still.

| option | verdict |
| --- | --- |
| Have nodes keep one more result | Mends long windows only. |
| Read the topic back | [Rejected before](../decisions/kafka-rows.md). |
| All keys in every offset | Every key of a large result again each second, for nothing. |
| **Keys in the offset only while no result can stand for them** | Chosen. |

In a hold, the base moves every 10 s and the offset names the withheld keys. In a failure, or with a slide over 10 s, it names all. During a failure the source repeats its last record every 10 s; the offset has that too, for a second restart. A restart still tries the base first, so that its digest is checked and no row is repeated. `GET /v1/tasks/NAME` gained `slide_seconds` for this.

**Cost.** Larger offsets in those cases. After a restart with no base, every row is written once more.

**Very many keys.** An offset is a Kafka record, so at first keys were left out beyond 500 kB, deflated: 130,000 random numbers are too many. `SpreadKeys` now cuts them into the offsets of further source partitions, and the task's own offset has their digest. Each part rides on a repeat of the result's last record, and is written only when the keys change.
Without transactions, a crash can leave parts of two versions. Two alternating sets of parts would narrow that, but not close it. So the task's own offset stays as it was, and parts that do not match the digest are ignored: the restart then needs the base, as before.

**Left.** That restart fails aloud if the base has expired.

**Very many withheld.** At first the base stood still while over 500 kB of keys were withheld, and a restart failed once it had expired. The offset now also names a later base, whose withheld keys are spread in the same way. They are written only when they change, and at most every 10 s. The earlier base stays in the offset, for when a crash has left the parts unmatched.
Spreading all the topic's keys would have needed no new field. But they would be sorted and deflated again for each result with a new row, which could make a large source fall behind. `soDoesOneWithVeryManyWithheld` failed before.

**Tests.** `ByRowTest.aRestartOverTheEndOfALongWindowNeedsNoExpiredResult`, `restartsGoOnAmidAFailureOrAHoldThatOutlastsRetention` and the seeded restarts. `soDoesOneWithVeryManyKeys` gave the restart only the last offset, and now gives it each partition's, as a worker does.
