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

## Going back to a token

The claim above was too wide. A second device with the same id does not release a message that it never sent, so the two histories differ.

**Fix.** Each message now records the turn of the connection that carried it, which orders it across tokens with no clock. A release also frees the same id and content in the client's other sessions, from their next connection on, unless a later turn carried it. A session that is taken up again copies what later turns left unreleased.

| option | why not |
| --- | --- |
| Replace the session with a copy of the last, at every change of token | Two sleeping meters with one id and their own tokens would overwrite each other's messages. 0.3.0 counts them exactly. |
| Copy every message that the session lacks | A released one comes back from the other session, and swallows the next equal reading. |
| Order them by the group's age | A late close moves a session's time on, and steps in one commit share it. |

**Cost.** A number for each unreleased message. A holder of an ingest token who knows a device's id can release a message while that device is away, and its resend then counts twice. That token could send the same reading anyway.

**Left.** A device leaves a PUBREC unreleased, starts clean with another token, and returns to the first with an equal pulse. That is byte for byte a second device that starts clean, followed by the first one's resend. The counts must be 2 and 1. We keep 1, or any token could clean another's session. `aNewPulseCountsAfterACleanStartWithAnotherToken` is marked.

**Tests.** In `MqttTokensTest`, both cases of going back failed before, and so did the meter that takes any of three tokens at each connection. `twoMetersThatShareAnIdButNotATokenAreEachCountedExactly` guards the other side.

## Going back after the old session has expired

**Found by** an independent test of that fix. A meter with an expiry of 20 s used a second token for 25 s, lost a PUBREC, and went back to the first. It was told of no session, and its pulse counted twice.

**Cause.** An expired session stays for at least two minutes, as a fence. It took on the later messages, but its own expiry decided whether it was resumed.

**Fix.** A session that cannot be resumed is replaced by a copy of the last, as it would be once it had been swept away. The copy has a later turn, so the fence holds.

**Test.** `SessionMachineTest.aSessionGoesBackToATokenWhoseOwnHasExpired` failed before. It also caught the first form of the fix still charging for the replaced session.

## Open: a message that is held up past the change

The same test cut meters at random. Those that reconnected at once with another token counted a few percent too much, and those that waited 0.4 s were exact. The old connection's PUBLISH is bound in its own session after the copy was made, so the resend gets a second time.

Neither option was built.

| option | why not |
| --- | --- |
| Shut out the old connection | Any token could cut off another's client, which `noOtherTokenCutsOffOrCleansASession` forbids. |
| At each bind, look for an equal message in the client's other sessions | It misses a PUBLISH that is held up past its resend's release. Two meters that share an id would swallow each other's equal pulses. |

The group takes the same steps if a second device with that id connects and each sends an equal pulse, and then both must count. `SessionMachineTest.aMessageThatIsHeldUpPastAChangeOfTokenGetsOneTime` is marked.
