# MQTT messages were read by an old mapping

**Found by** an independent test that paused a node, changed a mapping, and then published to that node.

**How it showed.** 11 of 60 messages were acknowledged with volts in place of watts. With a second stream added on the topic, 10 of 14 never reached it.

**Cause.** A node matched a message against its own catalog, and checked that this was current only before saying that no stream took it. The check before each verdict
asked only whether the stream still existed. It could not have helped anyway, since the wrong value is saved by then.

Each retry also read the message afresh, on purpose, to follow a change. But if the first attempt had been saved, and the new mapping gave another key or time,
one message became two readings.

**Fix.** Every message waits for proof that the catalog is current, from a check that began after it came. Each stream then reads it once, and retries send those same rows.
Only if a stream is deleted meanwhile does the node look again, for streams that it has not served.

The old check was shared by the messages of 10 ms, which every message would now have waited. One check now runs at a time, and those that come meanwhile share the next.
They are told from a list, since a `CompletableFuture` runs its dependents last first, and would have reversed a device's messages.

**Cost.** A few more hand-overs between threads for each message. Not measured.

**Tests.** The first three cases of `MappedFaultsTest` failed before. The first script now shows 0 of 60, and 0 of 90 with a second stream.
