# What arrival times still get wrong

These were worked through on paper. None has a fix.

## A lost PUBACK (J16)

A meter sends `1` with id 1, and the node saves it and sends the PUBACK. In one history that is lost, and the meter resends on a new connection. In the other it arrives, the next pulse takes id 1, its first send is lost, and the meter resends on a new connection. The bytes are equal, and the counts must be 1 and 2. Either guess can be silently wrong. Only refusing QoS 1 is not, and the manual allows QoS 1. So it still counts 2. The rate was not reduced.

## A released message that is published again (J17)

Paho and Mosquitto do so after a lost PUBCOMP and a failed reconnection. The node sees PUBLISH, PUBREL, a new connection, and the PUBLISH with DUP. A meter that got the PUBCOMP, and whose next equal pulse was lost on its first send, sends just that. The counts must be 1 and 2, and refusing would break the meter that keeps to the standard.

## An equal reading in the same millisecond (J18)

A resend cannot tell its own saved row from an equal one that came with its own time. A mark on stamped readings would, in a new format of partitions. It would mend only half. If the reading with its own time comes second, it is a `duplicate` with no fault at all, since key and time are its identity. A reading with [other values](resend-after-remember.md) is now told apart.

Asking the partition before the first send leaves the same gap between the question and the send. Giving no whole seconds would spare only devices whose clocks have no fractions. `aResendDoesNotTakeAnEqualReadingForItsOwn` is expected to fail.

## Full spaces for kept messages (J33)

A refused message that cannot be kept must not be acknowledged, and 3.1.1 resends only on a new connection. Staying connected would instead fill the client's window. Shares for each client id would protect the others, but ids cost nothing. So with a bounded disk, a device either waits or loses an acknowledged message, and it waits. `KeptMessagesTest.aDeviceThatSendsOneAtATimeGetsPastAFullSpace` is expected to fail.

## A held-up copy of a `future` row (J20)

This concerns readings with their own times. [Two histories](future-that-counts.md#senders-that-carry-nothing) show that a held-up copy and an honest resend are the same bytes. At QoS 0 neither can be asked for again, and refusing both would turn away a timely reading. `MqttTest.aHeldUpCopyAtQos0OfARowThatWasFutureDoesNotCount` is expected to fail.
