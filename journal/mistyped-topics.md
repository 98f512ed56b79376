# A reading on a mistyped topic gave way to statuses

**Found by** a review of [how messages are kept](kept-messages.md). Reproduced against a stand-in for the spaces, which showed the one that it was sent to.

**How it showed.** A 3.1.1 message that no stream took was acknowledged, and kept where the oldest give way. A fleet's statuses could push it out well within its day.

**Cause.** The space was chosen by the topic, which is the very thing that is wrong.

**Fix, in part.** The node asks whether any stream could read the payload.

| the payload | is kept |
| --- | --- |
| is a stream's own CSV or JSON, with every column | as that stream's refusals are: for a day, or not acknowledged |
| fits a mapping, apart from the topic | there too while that space is under half full, and otherwise as a status |
| neither | as a status |

Never letting an acknowledged message give way would be simplest. But Shelly's statuses come at QoS 1, and 60,000 plugs would fill any space in hours.
They would then get no PUBACKs, and stop sending their readings. The second row has its limit for that reason: a mapping of bare numbers fits every temperature.

**Still open:** the second row past its limit, and a reading whose stream or mapping is not yet declared. Version 5 has neither, since the device is told.

**Cost.** Each acknowledged 3.1.1 status is tried against every stream and mapping.

**Tests.** `KeptMessagesTest.aReadingOnAMistypedTopicDoesNotGiveWayToStatuses` failed before. `aReadingForAStreamThatIsNotYetDeclaredDoesNotGiveWay` is expected to fail.
