# A session of 0.3.0 was lost at the next change of token

**Found by** an independent test of upgrades.

**How it showed.** Ten meters were between PUBREC and PUBREL at the upgrade. They resumed with the same token, and only later took another. None then had a session. Five counted 4 pulses for 3, and five that went back to the first token counted 3 for 4.

**Cause.** [A session of 0.3.0](resend-under-a-new-token.md) lies in another group. A connection that found messages in it stayed there for its whole life, where no other token looks. A busy meter never left.

**Fix.** The first connection moves it: it reads the session, has the new group adopt it, ends the original, and only then opens. A move that is cut short is made again, and adopts nothing if the token has a session. This replaces both earlier cases, for empty sessions and for others.

Looking under each of the node's tokens at every CONNECT would cost a commit for each, and miss a revoked one.

**Cost.** Two more commits, once for each such device. The session's expiry starts again.

**Left.** A device's first connection after the upgrade must still have its old token, since the old name is a digest of that.

**Test.** `MqttTokensTest.itPassesToAnotherTokenAfterOneConnection` fails if the connection stays in the old session. In the first script, all ten meters now keep their sessions and count exactly.
