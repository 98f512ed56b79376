# A PUBREL and a resend passed each other

**Found by** an independent test against the MQTT standards (B2, B30).

**How it showed.** A meter resent its PUBLISH just before its PUBREL. With a gap of a few milliseconds, 61 of 80 acknowledged pulses counted. With none, or with no DUP flag, 40 of 20.

**Cause.** A PUBLISH waited for a check of the streams, while a PUBREL went straight to the session. If the release came first, the resend was new. If it came second, it spared the resend's binding, which swallowed the next equal reading.

**Fix.** A PUBREL waits until every earlier message with its id is answered. Until then the same id, topic and payload are one message, whatever the DUP flag.

**Cost.** Each message at QoS 2 looks through its connection's unanswered ids. Not measured.

**Tests.** `MqttSessionsTest.aReleaseWaitsForTheResendBeforeIt` and `MappedFaultsTest.aNewMessageIsNotTakenForAnOldOne` failed before. The latter had asserted the double count.

`aRandomMeterIsCountedExactly` and `models/mqtt-session.pml` guard the kind. The model holds in 70,341 states, and fails with any of four rules taken out. It was written after the fixes, and covers one id at QoS 2, with no clocks. The code was mended in place, and not rewritten as one machine.
