# The record called saved readings `late`

**Found by** an independent check of a recorded history. 0.3.0 has it too.

**How it showed.** A node was killed under 100 messages with `time: arrival`. All were resent and counted, but `/v1/record` had 21 as `late`.

**Cause.** Refusals were counted for each merged batch, below the code that gives a row which missed its second a new time.

Taking the count back was rejected: it is on disk by then, and may have reached the record or a scrape.

**Fix.** The merger marks the rows of such messages, and their refusals are left out. The message counts those that stand, once its last attempt is over.

**Cost.** A bit for each such row. A message that is given up counts no refused rows until its resend.

**Test.** `MqttSessionsTest.aRowThatGetsANewTimeIsNotCountedAsRefused` failed before.
