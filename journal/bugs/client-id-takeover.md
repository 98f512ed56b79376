# One token could take another's client id

**Found by** a review of the MQTT port's code.

**How it showed.** A client with any token that may ingest could connect with another's id, and so disconnect it, as often as it liked.

**Cause.** Connections were named by client id, and whether the token was read-only. That had mended the same fault for the read token alone.

**Fix.** They are named by client id and the token's hash. So are the messages that a node remembers for resends. Devices that share a token can still replace each other,
as MQTT requires: the node cannot tell them apart.

**Cost.** After a device changes its token, its old connection stays until its keep-alive ends.

**Test.** `AccessTest.noTokenCanTakeThePlaceOfASenderThatHasAnother` failed before.
