# Dead letters made on-time readings late

**Found by** an independent test of the Kafka sink, with no fault and Connect's default `offset.flush.interval.ms` of 60 s. Earlier tests set 1 s, and each of Connect's commits drains the backlog, which hid it.

**How it showed.** At 1,000 records a second, of which one in four was an hour old, 9,172 of 37,500 on-time readings were refused as `late`.

**Cause.** Only the oldest delivery made progress.

- It started its letters only once it was the oldest. So a `put` ended at most one delivery with a letter, and added one, and the backlog grew.
- Only it renewed [the lease](future-dead-letters.md#one-was-saved-by-a-worker-that-woke), and only while it lacked verdicts. While it waited for letters, later batches were held in the client. This part came with `d57febf7`.

**Fix.** `Backlog` has two queues. Every `put` starts the letters of each delivery up to the first that lacks verdicts, and that one renews the lease. Offsets still advance only from the oldest, and a renewal still needs a commit.

## The same with `future` records

The search for the same mistake found it again, before that fix and after it. At 40,000 records a second with one in 100 an hour ahead, under a quarter of the others counted.

**Cause.** Each delivery with such a record asked Connect for a commit, at which the task reads nothing until its whole backlog is finished. Each also took a note of its own, in turn.

**Fix.** The commit is asked for only where no note can be kept. The oldest delivery absorbs those after it whose other letters are written, up to the 100 records of a note, so they act as one larger `put`.
Noting later deliveries' records where they stood was rejected: finishing an earlier one would then put the offset back, behind notes that had been cleared.

**What is left.** A note still holds 100 records, since a broker limits an offset's metadata, and waits for the letters of the one before. Past that rate, the records behind wait in Kafka and turn late.

| records a second | refused | on-time readings that count, before | after |
| --- | --- | --- | --- |
| 1,000 | 1 in 4 `late` | 20,178 of 37,500 | all 26,250 |
| 10,000 | 1 in 50 `late` | | all 343,000 |
| 40,000 | 1 in 10 `late` | | all 1,260,000 |
| 10,000 | 1 in 4 `future` | | all 150,000 |
| 40,000 | 1 in 100 `future` | 183,007 of 990,000 | all 792,000 |
| 40,000 | 1 in 10 `future` | | 243,032 of 720,000 |

These are single runs of 20 to 50 s, with three nodes, the broker, the worker and the producer on four cores of a busy machine.

**Cost.** A crash may repeat more letters, since more are under way at once, and a `future` one is no longer followed by a commit of its own. Flat-out speed was not measured again.

**Tests.** In `BacklogTest`, these failed before: `lettersDoNotWaitForEarlierLetters`, `aLeaseIsRenewedWhileAnEarlierDeliveryWaitsForItsLetters`, `manyDeliveriesShareANote` and `aFutureLetterWithANoteAsksForNoCommit`.
The test that required a commit after a `future` letter now does so for a task that can keep no note.
`aFutureLetterWaitsForEarlierLetters`, `aSharedNotePassesNoUnwrittenLetter` and `aSharedNoteLeavesOutRecordsFromBeforeAPartitionCameBack` guard what a note may pass.
