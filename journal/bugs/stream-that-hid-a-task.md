# A new stream hid a task that was being read

**Found by** an independent test of names, by reading.

**How it showed.** Task `copy` read task `tops`, and a stream `tops` was then created. `copy` kept its plan. But the manifest in force now said that it read the stream, so that it failed or meant something else on another cluster.

**Cause.** A stream comes before a task of its name, and nothing looked at running readers when one was declared.

**Fix.** Such a stream or table is refused, with the reader's name. It may still take the name of a task that nothing reads, and one that exists can still be changed. Putting tasks first would have changed the meaning of every task that is named after its own stream.

**Test.** `NamesTest.aNewStreamMayTakeATasksNameUnlessThatIsRead`.
