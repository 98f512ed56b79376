# A node that woke saved messages again, and dropped others

**Found by** an independent test of the ways in which readings come in (B29, B60).

**How it showed.** Messages that had been delivered elsewhere during a pause counted again: 81 for 41. Of 460 readings at QoS 0, 120 counted.

**Cause.** The last open to be committed was taken for the last connection, and an expired session shut out older ones for only two minutes. The check for silence ran before the sockets were read.

**Fix.** An open carries the span of cluster time in which its CONNECT came, and yields to a connection that may be later. A message that may have waited two minutes gets no time. Ordering by clocks had been rejected as a guess, but here a wrong refusal only makes the client connect again. A socket is read before it is called silent, and for 2 s afterwards.

The first try took that empty read for a sign of life, so no keep-alive ever ran out. `MqttFleetTest` caught it.

**Not explained.** One run of the first script then counted 459 of the 460 readings at QoS 0, on overloaded cores, and kept none.

**Cost.** For 2 s after a stall, a persistent client that has only just connected cannot connect again at that node. A stall of under half a second, or a delay in the network, is not seen.

**Tests.** In `MqttSessionsTest`, `aConnectThatWaitedOutAPauseYieldsToALaterOne`, `aMessageThatWaitedUntilItsSessionWasForgottenIsNotSaved` and `aClientThatSeemsSilentIsStillRead` failed before.

## The last message

A message that was in hand when the node paused woke with its 10 s used up, so its first failed attempt was its last. It was then only counted as a failed request. That fits the 459, though that run left no trace to prove it.

**Fix.** At QoS 0, no wait counts for more than 2.5 s of the 10 (`TimeTried`). A message that is given up all the same is kept, as `unavailable`, before its device is disconnected.

Trying for ever was rejected: one dead partition would fill the node's room for messages, and a device would stay with a node that is cut off. Such a node cannot keep a message either, and one that has no memory for it only counts it.

**Cost.** A device at QoS 0 may be disconnected some seconds later.

**Tests.** `aMessageAtQos0IsTriedAgainAfterAPauseLongerThanItsPatience` and `aMessageAtQos0ThatIsGivenUpIsKept` failed before. The first script counted 460 of 460.
