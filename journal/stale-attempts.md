# A refusal that can lapse

## The problem

A refused reading must never count. Every refusal but one is permanent; `future` lapses as the clock moves. So if a batch is sent
twice, one attempt can be told `future` while the other, stalled in a paused node, is judged later and saves the row. The gateway
already guarded its own resends. The Java client's resends were found by reading the code, not by a failure;
`StreamWriterTest.neverSaysFutureWhileAnEarlierAttemptCouldStillLand` now plays it out, and shows the stalled attempt saving the row.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Resend until the verdict is something else. | A row dated next year holds its partition's lane until the client gives up. Under a manual clock the sender waits for the verdict before it moves the clock, so neither moves. |
| Wait some seconds for the other attempt, then accept `future`. | A pause has no upper bound, so this narrows the gap and leaves it open. |
| Give every attempt a horizon, past which rows are `future` whenever it is judged. | The only one that also covers a person's own resend over HTTP. But the sender does not know the stream's clock, and every protocol and the log's format would change. |
| **Say that the outcome is unknown.** | Chosen. |

The client counts attempts that might still run. If there is another, the sends that hold a `future` row fail as `unavailable`, and
the other sends of the merged batch get their verdicts. MQTT does the same, by disconnecting without an acknowledgement.

An attempt that was turned away as overload does not count, or one device with a wrong clock would fail sends in every busy spell.
That was not quite sound at first: the gateway could lose track of one attempt, retry, and report the retry's overload. It now reports `unavailable` then.

## What is left

A sender that is told "unknown", sends again and is told `future` is in the same position, and no node can know it.
It takes a stall that outlasts the time by which the row was too early. The horizon would close that.
