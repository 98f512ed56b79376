# A key's readings were dated out of order

**Found by** an independent test of the ways in which readings come in (B27, B28).

**How it showed.** With no fault, `INCREASE` was 7,000,128 for 65. After a kill, up to 9 of 100 homes kept an earlier tariff.

**Cause.** A message took the first millisecond that was free for all its keys, which left gaps for later messages. And one that missed its second got a new time after its successor had been saved.

**Fix.** A time follows every time that its keys have had. On a connection, a message gets no time until the earlier ones of its keys have their verdicts (`KeyOrder`). If one is given up, so are those behind it that will be sent again.

Sending a line of messages in one batch would be faster. But a batch can straddle a second, or be split, and then its first part alone can be late. That was not built.

**Cost.** Two commits in turn for each message of one key, so a queued one skips the 30 ms between batches. One client sent 99 to 193 a second for one key, in four rounds of 300 as three nodes warmed up on four cores. A message that waited can now be dated after another client's later one.

**Tests.** In `MqttSessionsTest`, `aKeysReadingsGetRisingTimesWhateverKeysShareTheirMessages` and `aResendThatMissedItsSecondStaysBeforeTheNextChange` failed before. `SessionMachineTest.whatTheFirstFormatStoredKeepsItsTimes` replays bytes of 0.3.0 by their own rule.
