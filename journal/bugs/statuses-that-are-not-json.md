# A status that is not JSON was refused as a stream's message

**Found by** an independent test of mappings.

**How it showed.** Two streams map one topic, one with `when` and one with `csv`. `1,41.5` was saved by the second, and answered `0x99` for the first.
A status such as `Online` was kept in the space that blocks PUBACKs when full, and the read token could see it.

**Cause.** `MessageReader` passed on the parser's failure unless the same stream had another way to read the payload.

**Fix** (`ab68ca4a`). Such a payload fits no `when`, as the docs said. One that starts with `{` or `[` is still refused, since a reading that was cut short must not pass for a status.
That, or an oversized one, may still hold a device's settings. So the read token now sees a payload from a device's own topic only if rows were read from it.

**Cost.** Mending such a payload needs the admin token.

**Tests.** `SharedTopicTest.aPayloadThatIsNotJsonFitsNoCondition` and `KeptMessageTest` failed before.
