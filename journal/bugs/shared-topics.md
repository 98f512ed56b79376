# Streams that shared a topic disturbed each other

**Found by** an independent test of MQTT with several streams on one topic. Neither fault needed a failure.

| how it showed | cause |
| --- | --- |
| While the first of four streams was deleted, the last lost 122 of 6,710 acknowledged readings. | A message went to its streams in turn, and knew the last by counting. The count of those done included the deleted one. |
| With `time: arrival`, a live stream's readings got the manual clock of another, and were `late` or saved in the past. | The stamp was cached for the message, and taken before `when` was tested. It was cleared only after a stream that took the message. |

**Fix.** Both came from one object holding the state of whichever stream had its turn. The [fix for old mappings](stale-mapping.md) had just given each stream its own
`Parcel`, and both went with that. A mapping no longer sees a clock at all.

**Tests.** Both cases of `SharedTopicTest` fail with the released code.
