# A reading on a mistyped topic gave way to statuses

**Found by** a review of [how messages are kept](../decisions/kept-messages.md). Reproduced against a stand-in for the spaces, which showed the one that it was sent to.

**How it showed.** A 3.1.1 message that no stream took was acknowledged, and kept where the oldest give way. A fleet's statuses could push it out well within its day.

**Cause.** The space was chosen by the topic, which is the very thing that is wrong.

**First fix.** The node asks whether any stream could read the payload.

| the payload | is kept |
| --- | --- |
| is a stream's own CSV or JSON, with every column | as that stream's refusals are: for a day, or not acknowledged |
| fits a mapping, apart from the topic | there too while that space is under half full, and otherwise as the next |
| neither | for a day in a third space, unless its kind comes in a flood or that space is full |

Never letting an acknowledged message give way would be simplest. But Shelly's statuses come at QoS 1, and 60,000 plugs would fill any space in hours.
They would then get no PUBACKs, and stop sending their readings. The second row has its limit for that reason: a mapping of bare numbers fits every temperature.

At first the last row gave way with the statuses. Letting the topics that hold the most give way first would not have helped: each device has its own topics, so a fleet's statuses are 60,000 small ones.
And the group keeps compressed batches that it never reads. So the node chooses as a message comes, by its kind: the names in its JSON, or else its topic's last level that is no number.
At first that was the very last level, and an independent test lost `meters/17` to a flood on `status/1000` and up.
A kind that brings over 2 MiB an hour is a flood. Another mark in the first space would have needed no new format, but statuses would then have taken room from readings.

**Cost.** Each acknowledged 3.1.1 status is tried against every stream and mapping. Up to 128 MiB more on three disks, and version 2 of the group's commands and snapshots.
Each space takes a batch every 6 ms, not 4.

**Tests.** In `KeptMessagesTest`, `aReadingOnAMistypedTopicDoesNotGiveWayToStatuses` failed before the first step, and `aReadingForAStreamThatIsNotYetDeclaredDoesNotGiveWay` before the second. A real space was not filled.

## A whole fleet's readings

That left readings that no stream could read and that came in a flood, or found the third space full. They were acknowledged and then pushed out. The specification says that with no room there is no acknowledgement.

**Cause.** The node guessed which messages were statuses. Nothing in a message tells a fleet's statuses from the readings of a stream that is yet to be declared.

**Fix** (`9f5c598b`). The guess is gone. An acknowledged message gives way only if the manifest says that it is no reading: its topic has mappings, and it fits the `when` of none. Any other is kept for a day, or gets no PUBACK.
The third space has [a reserve](kept-space-full.md) too, or one client could stop every device that announces itself as it connects.

The examples' frequent statuses already come on mapped topics, and Shelly's manifest now declares the rest. Letting strays give way only for clients whose other messages are saved would have needed no declaration. But a bridge is one client for a whole fleet, so its readings would be lost as before.

**Cost.** A fleet that sends about two million undeclared statuses a day at QoS 1 fills the space, and its devices are then held up until their topics are declared. Up to 64 MiB more on three disks.
A reading that a mistyped `when` rules out is taken for a status, and stays only while the last space has room.

**Tests.** In `KeptMessagesTest`, `norDoesAWholeFleetsReading` failed before, and `withNoRoomSuchAReadingIsNotAcknowledged` covers a full space.
