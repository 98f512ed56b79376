# What arrival times still get wrong

These were worked through on paper. None has a fix.

## A lost PUBACK (J16)

A meter sends `1` with id 1, and the node saves it and sends the PUBACK. In one history that is lost, and the meter resends on a new connection. In the other it arrives, the next pulse takes id 1, its first send is lost, and the meter resends on a new connection. The bytes are equal, and the counts must be 1 and 2. Either guess can be silently wrong. Only refusing QoS 1 is not, and the manual allows QoS 1. So it still counts 2. The rate was not reduced.

## A released message that is published again (J17)

Paho and Mosquitto do so after a lost PUBCOMP and a failed reconnection. The node sees PUBLISH, PUBREL, a new connection, and the PUBLISH with DUP. A meter that got the PUBCOMP, and whose next equal pulse was lost on its first send, sends just that. The counts must be 1 and 2, and refusing would break the meter that keeps to the standard.

## A resend after `remember` (B61)

The node died after the bind, either before or after the save, and the partition has forgotten which. The refusal says that it may have counted, so it is not silent. A fix is possible: partitions would have to remember such seconds for as long as sessions last. `aResendThatComesAfterRememberIsSaved` is expected to fail.

## An equal reading in the same millisecond (J18)

A resend cannot tell its own saved row from an equal one that came with its own time. A mark on stamped readings would, in a new format of partitions. `aResendDoesNotTakeAnEqualReadingForItsOwn` is expected to fail.

## Full spaces for kept messages (J33)

A refused message that cannot be kept must not be acknowledged, and 3.1.1 resends only on a new connection. Staying connected would instead fill the client's window. Shares for each client id would protect the others, but ids cost nothing. Nothing was built.
