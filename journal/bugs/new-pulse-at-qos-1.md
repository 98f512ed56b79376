# A new reading at QoS 1 was taken for a resend

**Found by** an independent test of the clients.

**How it showed.** A meter makes a new Paho client at each wake, so its packet id is always 1. Once it left before its PUBACK. Its next equal pulse was acknowledged and did not count, for 10 meters of 10.

**Cause.** In a resumed session, an equal packet with an unanswered id was a resend even with no DUP flag. That is the standard's rule only at QoS 2.

**Fix.** At QoS 1, a message with no DUP flag is new.

**Cost.** A library that resends at QoS 1 without the flag doubles more messages. The manual allows that at QoS 1, and it allows no loss.

**Test.** `MqttSessionsTest.atQos1AnEqualReadingWithNoDupFlagIsNew` failed before. The first script counts 10 of 10.
