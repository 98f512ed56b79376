# A resend after `remember` was late, and might have counted

**Found by** an independent test of the ways in which readings come in (B61).

**How it showed.** A node was killed, and its devices resumed after ten minutes. Of 2,399 messages 123 were refused: 50 never counted, and 73 had.

**Cause.** The session gave the resend its first time, and only the partition knew whether a row was saved under that. Sessions last a day, and partitions remember for minutes.

| option | why not |
| --- | --- |
| Remember a day wherever a mapping has `time: arrival` | One such mapping on a stream of 400,000 readings a second would take over 100 GB. |
| Hold the partitions' floor back while any message is in doubt | One device that never returns costs the same. |
| Have the session save the rows itself, at once | It could save a key's later message and miss the earlier one. |

**Fix.** A lasting session holds an unanswered message's readings. Every 3 s its leader sends those whose second has closed to their partitions (`Inquests`). That saves nothing, and the verdict says which rows are there. It logs the finding: saved rows are duplicates from then on, and the others lose their time, so that the resend gets a new one.

The readings also show whether a resend is read as its first send was. If so, a `conflict` must be with another's reading, and the row takes a new time. It used to be refused. A resend that is refused though its first send may be saved now keeps its packet id. Otherwise a second lost PUBREC made the next resend new, as `aResendThatConflictsWithItsFirstSendKeepsItsId` showed.

**Cost.** The readings pass through the sessions' log, and take their size and 64 bytes of heap until the answer. A missed row adds one to the count of `late` readings. A resend is still `late` if `remember` is under a few seconds, or if the sessions or the partition were down for all of it.

**Tests.** `SessionGroupsTest.theyLearnWhatBecameOfAnUnansweredMessageBeforeItsPartitionsForget`, and in `MqttSessionsTest`, `aResendThatComesAfterRememberCountsOnce` and `aResendIsSavedThoughAnotherValueHasTakenItsTime`. All fail with the fix taken out. The first script counts 2,400 of 2,400.
