# Dead letters for readings in the future

**Found by** independent tests of the Kafka sink.

## One counted after all

**How it showed.** A reading 20 s ahead became a dead letter. The worker was killed before its next commit, 60 s away, and the replay saved it.

**Cause.** `future` is the one refusal that lapses, and the letter and the offset are two writes.

**Fix** (`61b39921`). Before it writes such a letter, the sink commits the record's own offset, with a note in the metadata that lists the refused records. Whoever reads the partition next sends none of those,
and writes their letters again. The commit also fails for a task that has lost the partition, so that one writes no letter.

Connect neither gives metadata back nor says when a commit is done, so the task takes Connect's consumer from its context by reflection. It must also return the note at each of Connect's own commits, which would wipe it.

The first attempt only asked for a commit right after the letter, which left a gap of a tenth of a second. That is still what happens on a version of Connect without the field. These lost:

| option | why not |
| --- | --- |
| Commit first | A crash then loses the letter, and with it the reading. |
| Read the letters back after a restart | A task is not told Kafka's address or credentials. |
| A consumer of its own, or an interceptor that learns the address | It needs more settings from the user, and a broker takes a running group's commits only from its members. |
| Judge by the record's Kafka timestamp, which a replay repeats | Producers set that. A wrong one, or a manual clock, would have good readings refused. |
| Hold the reading until its time comes | One dated next year would hold its partition's offset for a year. |

**Still open.** An independent test paused a worker for 36 s while it held batches with no verdict. Another took over and wrote letters, and the first then woke and saved 142 of those 846 readings. Killing it instead saved none.
The note stops only later owners. Closing the writer when partitions are lost comes too late, since it resends as it wakes, before Connect has polled.
A fix must keep a task from ever sending a row that was ahead of the stream's clock when it last proved that it owns the partition. That needs the clock in the sink, and was not built.
`aTaskThatHasLostItsPartitionSendsItsRecordsNoMore` is expected to fail.

**Cost.** A commit, and a wait for the letters before it, for each 100 such records. Not measured. A letter that is written after a crash does not name its row.

**Tests.** `BacklogTest.aFutureLetterStaysTrueIfTheWorkerDiesBeforeItsCommit` failed before. `KillsIT` checks that the consumer is reached on a real worker.

## One showed another record's date

The sink sends many records as one batch, and passed on the detail of each row's run. It first added the row's own time to the letter. That went again when
[the cluster's details were mended](future-shows-other-dates.md), for every protocol.
