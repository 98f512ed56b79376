# A device that connected again at once lost its QoS 0 readings

**Found by** an independent test of MQTT's reconnects, with no fault.

**How it showed.** A loop of paho's `publish.single` with one client id lost 87 of 1,000 readings, and `publish.multiple` 1,300 of 2,000. Nothing was kept or counted. With no id, none was lost.

**Cause.** The next connection closed the one that it replaced, while that one's packets were still unread.

**Fix.** A replaced connection is told so and gets no more answers, but is read for the 2 s that a busy node already allows. Only its QoS 0 messages are saved. Any other will be sent again, and saving it later could undo its resend's verdict.

**A first attempt** mended the single messages, and still lost half of the others. A channel whose output has been shut is never writable, so the pacing never read from it again. The gentle close of a busy node had the same fault, and so did not drain.

**Cost.** A replaced connection's socket stays for up to 2 s. What a node cannot read by then is still lost, as QoS 0 allows.

**Test.** `MqttTest.aReplacedConnectionIsStillReadForWhatWillNotBeSentAgain` failed before. The paho script now counts every reading.

**Also found, and not mended.** With `time: arrival` at QoS 2, a client that resends on two connections in quick succession had 173 of 1,480 messages counted twice, and none with 100 ms between them.
The middle connection is replaced before its resend is read, so the third cannot tell it from one that freed the packet id. That is the known issue of [a connection in between](arrival-resends.md).

## Two more ways in which the reading stopped

**Found by** an independent test of that fix.

| how it showed | cause | fix |
| --- | --- | --- |
| Every QoS 0 reading behind a PUBREL was lost. | The PUBREL could not be answered, which ended the connection as busy, and that dropped all later packets. So did any message with an unknown outcome. | A busy end stops only the answers. From then on every packet that needs one is passed over. |
| A device that closed its socket while it was owed an answer lost up to 565 of 600. | The failed write closed the channel. | A failed write also stops only the answers, and leaves the 2 s. |

**Cost.** A busy node goes on taking a connection's QoS 0 messages for those 2 s, within its memory budget.

**Tests.** `MqttTest.aReleaseDoesNotEndTheReadingOfAReplacedConnection` and the two after it.
