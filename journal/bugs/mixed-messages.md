# A mixed MQTT message lost its unmapped readings

**Found by** a review of the fix that [chose mappings for each object](mapped-payloads.md).

**How it showed.** A stream has a mapping with `when` on its own topic, `streams/NAME/ndjson`. A message holds one object that fits the mapping, and one in the stream's own format.
Only the first was saved, and the PUBACK was 0x00. Sent alone, the second was saved too.

**Cause.** Mappings were chosen for each object, but `MessageReader` fell back to the stream's own format only for a whole message.

**Fix** (`dee02dbb`). On a stream's own topic, each object or array item that no mapping takes is a row in the stream's own format, and so gets a verdict.
The same mistake dropped JSON on `streams/NAME/csv`, and items that are no objects. Those are now `invalid`.

Writing the leftover objects out for the usual reader was considered. It would have parsed them twice, and half a surrogate pair does not survive the trip.

**Cost.** A status that shares a message with a mapped reading on such a topic is now `invalid`, as it already was alone.

**Tests.** `aMappingOfAStreamsOwnTopicLeavesOtherObjectsToItsOwnFormat` and `whatNeitherCanReadIsRefused` in `SharedTopicTest` failed before.
