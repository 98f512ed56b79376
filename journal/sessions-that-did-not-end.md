# A session that its client had ended swallowed a reading

**Found by** an independent test against the MQTT standards (B3).

**How it showed.** After a Clean Session during a pause of two nodes, or a DISCONNECT with an expiry of 0, the session was still present. An equal pulse with an old id was acknowledged and dropped.

**Cause.** A clean client is welcomed after a second even if the sessions are down, and its open was left out once it had gone. With no arrival mapping it was never made. A DISCONNECT's properties were not read.

**Fix.** The node owes the ending, and tries it until it is committed (`OwedEndings`). It carries the time of its CONNECT, so it cannot clean a later connection. A close carries the new expiry.

**Still open.** If that node dies first, or the client resumes elsewhere sooner, the session lives on. Withholding the CONNACK would close that, but would shut out devices with their own times while the sessions are down. `aCleanStartHoldsThoughItsNodeNeverReachesTheSessions` is expected to fail.

**Cost.** Format 2 of the sessions. A node holds up to 131,072 endings, and past that gives no early CONNACK.

**Tests.** In `MqttSessionsTest`, `aCleanStartThatWasAcceptedWithNoMajorityEndsTheSessionLater` and `aDisconnectCanEndTheSession` failed before.
