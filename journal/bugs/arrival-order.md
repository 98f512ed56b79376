# A key's readings were dated out of order

**Found by** an independent test of the ways in which readings come in (B27, B28).

**How it showed.** With no fault, `INCREASE` was 7,000,128 for 65. After a kill, up to 9 of 100 homes kept an earlier tariff.

**Cause.** A message took the first millisecond that was free for all its keys, which left gaps for later messages. And one that missed its second got a new time after its successor had been saved.

**Fix.** A time follows every time that its keys have had. On a connection, a message gets no time until the earlier ones of its keys have their verdicts (`KeyOrder`). If one is given up, so are those behind it that will be sent again.

Sending a line of messages in one batch would be faster. But a batch can straddle a second, or be split, and then its first part alone can be late. That was not built at first.

**Cost.** Two commits in turn for each message of one key, so a queued one skips the 30 ms between batches. One client sent 99 to 193 a second for one key, in four rounds of 300 as three nodes warmed up on four cores. A message that waited can now be dated after another client's later one.

**Tests.** In `MqttSessionsTest`, `aKeysReadingsGetRisingTimesWhateverKeysShareTheirMessages` and `aResendThatMissedItsSecondStaysBeforeTheNextChange` failed before. `SessionMachineTest.whatTheFirstFormatStoredKeepsItsTimes` replays bytes of 0.3.0 by their own rule.

## That fix dropped readings

**Found by** an independent test of the clients. With no fault, 60 devices sent 60 messages a second each at QoS 0, and 46,102 of 144,000 counted. 0.3.0 counted all. We had recorded the slowness as a cost, and missed that a key's rate had become one over the latency, which rises with load.

**Fix.** Once a message has its time, those that wait behind it with the same keys get theirs in one more commit, and all go in one batch (`Convoy`). The session refuses a follower any time past the first one's second. A key's rows of one second in one batch share their fate, even in a split, so none is saved while an earlier one is late. Each then deals with its verdict in turn, alone.

The bound is the session's to enforce. If the node only left out those of the next second, they would keep their times, and after its death a resend could be saved before the one ahead of it.

| single runs, three nodes | one at a time, on four cores | convoys, on three |
| --- | --- | --- |
| of those 144,000, counted | 46,102 | 144,000 |
| one key's messages a second, at QoS 1 and 2 | 22 to 50, with the cores busy | 233 to 292 |

**Cost.** Messages whose sets of keys differ but overlap still go one at a time, as do resends that already have times. If a reading with its own time has taken the millisecond of one in a convoy, that one is dated after the rest.

**Tests.** `aKeysBacklogSharesABatch` failed before. `aBacklogStaysInOrderThoughItsFirstSecondHasClosed` guards the bound.
