# Dead letters for readings in the future

**Found by** independent tests of the Kafka sink.

## One counted after all

**How it showed.** A reading 20 s ahead became a dead letter. The worker was killed before its next commit, 60 s away, and the replay saved it.

**Cause.** `future` is the one refusal that lapses, and the letter and the offset are two writes.

**Fix, in part.** The sink asks for a commit as soon as such a letter is written, so the gap is about a tenth of a second. It writes none for a
partition that it has lost, since the next owner will judge the record again.

**Still open:** a worker that dies within that gap, or cannot commit. These were worked through against Connect 4.4's source, and not built.

| option | why not |
| --- | --- |
| Commit first | A crash then loses the letter, and with it the reading. |
| Read the letters back after a restart | A task is not told Kafka's address or credentials. |
| Note the refusal in the offset's metadata, before the letter | This could work. But Connect neither gives metadata back nor says when a commit is done, so it needs Connect's private consumer, by reflection. |
| Judge by the record's Kafka timestamp, which a replay repeats | Producers set that. A wrong one, or a manual clock, would have good readings refused. |
| Hold the reading until its time comes | One dated next year would hold its partition's offset for a year. |

**Cost.** Each commit waits for the batches in flight, so a topic with a steady flow of such readings is read more slowly. Not measured.

**Tests.** `aFutureLetterIsCommittedAtOnce` and `aRecordThatAnotherTaskWillJudgeAgainIsNoFutureLetter` in `BacklogTest` failed before.
`aFutureLetterStaysTrueIfTheWorkerDiesBeforeItsCommit` is expected to fail.

## One showed another record's date

The sink sends many records as one batch, and passed on the detail of each row's run. It first added the row's own time to the letter. That went again when
[the cluster's details were mended](future-shows-other-dates.md), for every protocol.
