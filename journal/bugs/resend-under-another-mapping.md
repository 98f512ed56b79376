# A resend counted twice after a change of mapping or token

**Found by** an independent test of the ways in which readings come in, and another against the standards (B30).

**Cause.** A message with its own time neither entered the session nor asked it. A session is named by client id and token.

**Fix.** At QoS 2 in a lasting session, a mapped message leaves its own time with the session, and takes any that an earlier send was given. If the sessions are full it goes on without.

**Cost.** Such messages take three commits, are not gathered in rounds, and wait while their group is down.

[A new token](resend-under-a-new-token.md) was mended later.

**Tests.** `MqttSessionsTest.aResendCountsOnceThoughItsMappingHasChanged`.
