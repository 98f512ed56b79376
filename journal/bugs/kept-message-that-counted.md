# A message that was kept as refused counted

**Found by** an independent check of a recorded history. 0.3.0 has it too.

**How it showed.** A message with `time: arrival` was `over_rate`, and its connection broke before the PUBREC. It was listed in `/v1/refused`, and its resend counted.

**Cause.** Only the step before the answer settled a message, and that came after the keeping, or never. The resend found its second closed, and got a new time.

| option | why not |
| --- | --- |
| Take that step though the client has gone | A node can still die between the keeping and the step. |
| Settle it before it is kept | After a death in between, the resend would be acknowledged and kept nowhere. |

**Fix.** Before such a message is kept, its session makes its times final. A resend is judged under them, and so is refused and kept again. A connection that has been replaced keeps nothing, and leaves the message to its resend.

**Cost.** One more commit for a refused message that has used the session. It may be listed a second time, as `late`.

**Left.** A message that gave no rows takes no step. If a mapping for it is added before its resend, it is listed and counts.

**Test.** `MqttSessionsTest.aMessageThatWasKeptDoesNotCountWhenItIsSentAgain` failed before.

## Its saved rows were then listed as late

**Found by** an independent test of that fix. A message had a good row and an invalid one, and was resent after `remember`. The good row counted once, but `/v1/refused` called it `late`.

**Cause.** To make the times final, the fix dropped the message's doubts. So no inquest found the good row before its partition forgot it.

**Fix.** The doubts stay. An inquest into a refused message notes the saved rows, and leaves the others their times.

**Cost.** An unanswered refused message holds its readings until its inquest, as others do.

**Test.** `SessionMachineTest.aKeptMessageLearnsWhichRowsAreSavedAndTheOthersKeepTheirTime` failed before.
