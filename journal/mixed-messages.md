# A mixed MQTT message loses its unmapped readings

This is not fixed.

**How it shows.** A stream has a mapping with `when` on its own topic, `streams/NAME/ndjson`. A message holds one object that fits the mapping, and one in the stream's own format.
Only the first is saved, and the PUBACK is 0x00. Sent alone, the second is saved too.

**Cause.** Mappings are chosen for each object, but `MessageReader` falls back to the stream's own format only for a whole message, when no mapping has taken any of it.

**Test.** `SharedTopicTest.aMappingOfAStreamsOwnTopicLeavesOtherObjectsToItsOwnFormat` shows it, and is expected to fail.

**Until it is fixed,** send the two kinds in separate messages.
