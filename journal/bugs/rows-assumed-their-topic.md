# A source by row assumed what its topic held (B37)

An independent test of the connectors got 5 rows of 100 in a new topic, and false rows after setting the offset and after going back to copied directories.

**Cause.** The offset named a result, and the source took that result's rows to be in whatever topic it had now.

**Fix.** The offset also has the topic, and a digest of that result's rows: a sum of one for each row, so a result costs only its changes. A new topic gets every row. A digest that differs fails the connector, since the rows to delete are unknown. An offset set by hand is refused for the same reason.

**Left.** Offsets from 0.3.0 have neither, and are believed once. A connector that runs on through a return to copies is not checked, so the manual still asks for a restart.

**Tests.** `ByRowTest.aNewTopicGetsEveryRow`, `aResultThatWasComputedAgainAndDiffersIsNotTakenForTheTopic` and `anOffsetCannotBeSetPastResults`.
