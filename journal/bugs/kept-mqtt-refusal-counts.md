# An MQTT message that is kept as `future` can count after all

**Found by** a tester, on 0.4.0. **Open.**

An MQTT 3.1.1 device with a persistent session publishes at QoS 2 to a mapped topic, with a time 14 s ahead. The message is refused as `future` and kept, but the connection drops before the PUBREC is prepared. A resend 6 s later is saved. `/v1/refused` still lists it as refused, with no doubt.

**Cause**, by reading. `Binding.refused` only freezes stamped times. `Parcel.enterAndSend` sends rows with their own times again, unless an answer was prepared.

**Suggested fix.** Store the reason with `Refuse`, and answer a resend with `Kept`.

**Test.** `MappedFaultsTest.aMessageThatIsKeptAsFutureDoesNotCountWhenItIsSentAgain`, expected to fail.
