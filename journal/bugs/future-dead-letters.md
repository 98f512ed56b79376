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

A second look at Connect 4.4 found no public way either. `SinkTaskContext` can ask for a commit, but says neither that it was taken nor what was committed, and the offsets that `preCommit` is given start with no metadata.
A `ConsumerInterceptor` hears of commits, but the user would have to configure it, and it cannot read a note back. So the field stays.

**Cost.** A commit, and a wait for the letters before it, for each 100 such records, which was [measured later](letters-hold-up-readings.md). A letter that is written after a crash does not name its row.

**Tests.** `BacklogTest.aFutureLetterStaysTrueIfTheWorkerDiesBeforeItsCommit` failed before. `KillsIT` checks that the consumer is reached on a real worker.

## One was saved by a worker that woke

**How it showed.** A worker was paused for 36 s while it held batches with no verdict. Another took over and wrote letters, and the first then woke and saved 142 of those 846 readings. Killing it instead saved none.

**Cause.** The note stops only later owners. The writer resends as it wakes, before Connect has polled and found its partitions gone. And it went on sending even after that.

**Fix** (`d57febf7`). To the cluster this is [a send that was held up](future-that-counts.md#a-sighting-of-the-clock), and the same sighting of the clock mends it. The one thing to add is that a woken writer must not take a new sighting by itself.
A `LeasedWriter` uses one only after a commit that began later has succeeded. Nobody had taken over by then, so any successor judges by a later clock. When partitions are revoked, the task abandons its sends, and sends the others' readings again in order.

| option | why not |
| --- | --- |
| Close the writer when partitions are lost | It comes too late, as above. |
| Stop sending once the last commit is a few seconds old | The pause can come between the check and the write. |
| Have the sink refuse rows past its clock by itself | One that was saved under a longer `ahead` would get a letter, and no refusal would be counted. |

**Cost.** A commit a second while records flow. A batch with a row in the future waits for a sighting and a commit. While Kafka takes no commits, records that have been read wait once they are `ahead` past the last one. Not measured.

**Tests.** In `BacklogTest`, `aTaskThatHasLostItsPartitionSendsItsRecordsNoMore` failed before. With it are `itsOtherPartitionsRecordsAreSentAgainInOrder`, `aLeaseIsRenewedOnlyOnceTheBrokerHasTakenACommit` and `StreamWriterTest.aLeasedWriterSendsByTheClockOfItsLastRenewal`.
The independent test, with two real workers, now has 874 letters, of which none counts.

## A commit that proved nothing

**Found by** an independent test of that fix, on workers with `consumer.group.protocol=consumer`. Of 2,087 letters, 1,058 counted. Before the fix it was 7 of 1,381, and under the classic protocol none.

**Cause.** A consumer of the newer protocol that finds itself put out of its group leaves the epoch out of its commits. A broker takes such a commit while the group is empty, as it is when Connect stops the successor because the first worker is back.
So the proof passed, and put the offsets back past the successor's notes. I had seen that case, and judged an empty group too rare. The return of a paused worker brings it about.

**Fix.** A task refuses to start under that protocol, and names the setting. It tells the two apart by the consumer's metrics, since the setting may be the worker's.

Reading the committed offsets before each commit would narrow the gap, but a pause can fall between the two. Trusting a commit only after Connect's next poll would mend the proof, but not the offsets that it had put back. And Connect's own commits have the same fault.

**Test.** `SinkTaskTest.aConsumerWhoseCommitsCanOutliveItsMembershipIsRefused` failed before.

## One showed another record's date

The sink sends many records as one batch, and passed on the detail of each row's run. It first added the row's own time to the letter. That went again when
[the cluster's details were mended](future-shows-other-dates.md), for every protocol.
