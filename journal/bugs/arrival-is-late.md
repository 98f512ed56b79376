# Readings stamped on arrival were refused as late

**Found by** an independent test of MQTT mappings.

**How it showed.** With `lateness: 2s` and a pause of 5 s, 30 of 30 messages were acknowledged as `late`. With `lateness: 0s` and no fault, 19 of 2,000 were.

**Cause.** A node kept a message's first stamp through all its retries, so that none could count twice, and passed on whatever verdict came.

**Fix.** `late` proves that the second has closed without that identity, so no attempt, however held up, can ever count. Those rows alone get the clock again.
There are two exceptions, and both end with no answer, so that the device sends again. One is a `late` past `remember` after an attempt whose reply was lost.
The other is a device that has gone, since it may be sending to another node.

Disconnecting in every case was the simpler fix. But at QoS 0 it loses the reading, and with no lateness it would cut off a device every hundred messages.

A device's messages that waited through one fault would all get the same new millisecond, and all but one would be a `duplicate` or a `conflict`. So a connection's new stamps differ.

A node whose view lacked a manual clock's start used to refuse the message itself. It now sends it with a time before any clock, and the cluster says which is true.

**Cost.** The partition did refuse the first try, so the metrics and the record count it as `late`.

**Tests.** Three cases of `MappedFaultsTest` failed before. The first script now shows 0 of 30, and 0 of 2,000 with no fault.
