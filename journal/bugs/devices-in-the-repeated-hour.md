# MQTT refused local times while the hour repeated

**Found by** an independent test of the ways in which readings come in (B62).

**How it showed.** At 02:30 on the night when Berlin's clocks go back, all of a Tasmota plug's readings were `invalid`, with the name of an option that MQTT lacks.

**Cause.** A message's reader had no clock.

**Fix.** Such a time takes the meaning nearer to the stream's clock, unless the stream could also save the other (`LiveHour`).

Taking whichever is on time was rejected: a backlog of a minute would be `invalid`, and a resend would not be a `duplicate`. Always taking the nearer would misdate a backlog under a long `lateness`.

**Cost.** A message that is an hour old, to within `lateness` and `ahead`, passes for a new one. Its bytes are the same. The Kafka sink still refuses these times, since its records can be of any age.

**Test.** `RowShapesTest.aDevicesLocalTimeIsReadWhileTheHourRepeats` was expected to fail. The first script saves 10 of 10.
