# A resend under a new token counted twice

**Found by** an independent test against the MQTT standards (B30).

**How it showed.** A meter lost a PUBREC, took up the token that replaced its own, and resent: 2 for 1.

**Cause.** A session was named by client id and token, so that no token could cut off another's client.

| option | why not |
| --- | --- |
| One session for each id and role | Any sender's token could cut off or clean another's. |
| Let another token resume only a closed session | A lost PUBREC usually means a connection that broke unseen, so it would miss the very case. |
| Look under every token that the node knows | A step for each token, and a revoked one is unknown. |

**Fix.** The id and role choose the group, which holds a session for each token. A token's first session begins as a copy of the one that was opened last, unless it starts clean. The original goes on untouched.

The sessions of 0.3.0 lie in other groups. A connection looks there first, stays while that session has messages, and otherwise ends it and takes over its subscriptions.

**Cost.** One more commit for each connection to a secured cluster that has sessions. Two devices that share an id but not a token are now told, once, that a session is present.

**Not covered.** A device that goes back to its old token within a day finds that session as it left it, and an independent test of this fix lost a pulse that way. The same packets come from two devices that share an id, of which the first resends; there the pulse must not count. That case is marked in `MqttTokensTest`. An old connection is not shut out by one with another token. A token that changes at the very upgrade finds no session.

**Tests.** `MqttTokensTest` replaces a test of the names alone. Three of its cases fail without the copy. The first script counts 1.
