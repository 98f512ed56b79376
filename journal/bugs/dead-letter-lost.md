# A dead letter that was too large was dropped

**Found by** an independent test of the Kafka sink, with a record of 1,048,398 bytes. Kafka's defaults take that, but not with a dead letter's headers added.

**How it showed.** The offset was committed, the task was `RUNNING`, and the record was in neither the stream nor the dead-letter topic.

**Cause.** We knew that Connect does not wait for a report that fails at once, and so the sink waited for each report's future itself. That guard was written from
reading Connect, and never provoked. One layer down, Connect drops the futures that are already done, failed ones too, and returns a fresh success. Our unit test
gave the sink a failed future, which the real reporter never does.

**Fix.** With a dead-letter topic, a future that is done on return proves nothing. A real write takes a round trip, so the sink reports again, and after ten
tries fails the task with the offset and the settings to raise. Checking the size would have missed a denied topic, which fails the same way.

| option | why not |
| --- | --- |
| Go on, and hold only the offset back | The task would look healthy while retention deletes the record. |
| Cut the record up | A dead letter is promised whole, and a struct has no place to cut. |

**Cost.** A write that does finish before its call returns is made twice. Until the limit is raised, readings behind the record wait, and may turn late.
A record that a converter cannot read never reaches the sink, and Connect does not wait for its letter. That seemed beyond a plugin, until the sink [stood between Connect and its reporters](connects-own-letters.md). Once it [wrapped its converters](../decisions/sink-wraps-its-converters.md), more refusals went that way. So `ConnectsLetters` now keeps those letters' outcomes: no offset is committed until they are written, and one that fails stops the task. `SinkIT.noRecordIsPassedWhoseConverterRefusedItWithNoLetter` has it on a real worker.

**Tests.** Two cases in `BacklogTest` failed before. On a real worker the offset now stays before the record.
