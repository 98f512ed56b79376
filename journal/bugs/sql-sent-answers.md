# Answers that were sent kept their room (B81)

An independent test of the SQL port read three large answers to their ends inside transactions. The fourth session's query was refused for want of room.

**Cause.** An answer's bytes were given back only with its portal, which lives until the transaction ends.

**Fix.** Each row's bytes are given back as it is sent, at the cost of one release of a semaphore for each.

**Test.** `SessionsTest.anAnswerThatWasSentHoldsNoRoom`.
