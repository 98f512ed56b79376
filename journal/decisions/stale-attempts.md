# A refusal that can lapse

## The problem

A refused reading must never count. Every refusal but one is permanent; `future` lapses as the clock moves. So if a batch is sent
twice, one attempt can be told `future` while the other, stalled in a paused node, is judged later and saves the row. The gateway
already guarded its own resends. The Java client's resends were found by reading the code, not by a failure;
`StreamWriterTest.neverSaysFutureWhileAnEarlierAttemptCouldStillLand` now plays it out, and shows the stalled attempt saving the row.

## Options

These were the choices for the client, of which the last was built.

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

## Attempts that are held up inside the cluster

That left a sender over HTTP, who is told "unknown", sends again and is told `future`, while the first attempt sits in a paused
node or on the wire between two. `ClusterTest` holds one up for seconds, and the row was saved after its refusal.

The horizon closes this with no change to any protocol, if the node that takes a batch in sets it: its own view of the stream's clock.
A row past the horizon is not saved. It is not refused either, unless it is past the partition's clock too, because that node's view of a
manual clock can be a moment old. It is handed back, as at a split. The node sends it on with a new horizon, but only within its 2 s, and only
while it has neither lost an attempt nor told the sender "unknown". This costs 8 bytes a batch in the log.

Remembering refused identities would cover every case, and is wrong: a row that is sent again once its time has come must be saved.

`over_rate` never had the gap. A second that has refused a row takes no more, and that is part of the replicated state.

## Attempts that wait at a paused node

A request can also sit unread in a paused node's socket. I had counted on the node having no majority when it wakes, but it regains that within a round trip.
`ClusterTest` hands it the request 0.6 s after pauses of 0.8 and 5 s, and both times the row was saved after its refusal.

| option | why not |
| --- | --- |
| Drop a request whose sender has hung up. | It would also cover a network cut. But a device that posts and closes at once would lose every reading, silently. |
| Set the horizon at the connection's last reply, which no request can predate. | Sound, but fresh rows on a connection that was idle for 10 s would get 503, and so would each first batch after a manual clock has moved. |
| Answer 503 to the first attempt at a row that was once refused. | The set is unbounded, and a second stale attempt gets through. |
| **For 2 s after a stall, take the horizon from before it.** | Chosen. Under a wall clock, a pause shorter than `ahead` costs punctual senders nothing. |

## What is left

An attempt that the network holds up is the same bytes at the same time as a new send, which must be saved, so no node can do more. Nor is a stall of under half a second
allowed for, or a backlog that takes over 2 s to read. A horizon can also be ahead of the partition's clock, by the nodes' skew or while a
manual clock is being moved, and a resend would have to be refused within that moment. The Java client and MQTT still say "unknown" for these.

## The node's own retries

"MQTT still says unknown" above was wrong. Its 10 s of retries each took a new horizon, so a node that was cut off saved a row after the heal, when the device
had long since been told `future` elsewhere. Passing the first horizon down was the obvious cure, but a batch merges many devices' messages and has one horizon,
so one old message would have failed them all. Instead a message notes the node's view of the clocks as it arrives. One that is retried, or
held up for half a second, is given up as unknown if any of its rows was ahead of that.

`late` can be untrue too: past `remember`, a resend cannot see what a lost attempt saved. The gateway, MQTT and the Java client now say unknown then. The gateway
does so only if the stream's clock has moved by about `remember`, or one row from 1970 would fail a batch in every election. The Java client cannot see that clock, so it always does.

## HTTP bodies that wait inside a node

A body that waited for its route, for a parser or for its own earlier rows also took its horizon when it was sent on. `HttpTest` holds one for 0.6 s while the clock moves, and the row was saved.
MQTT's note of the clocks became `Arrival`, and a small request now follows the same rule.

That rule alone is wrong for a large request. I saw this on paper, and did not build it. Millions of rows take over half a second at every attempt, so one row from 2099 would get 503 for ever.
Asking for a resend only for rows whose time has come meanwhile is no cure: a file in the wrong time zone has a row in every second of the next hour. So `HeldUpBatch` goes by the clock:

| clock | a row that may have been ahead on arrival |
| --- | --- |
| wall | If it is past the node's clock at arrival, the node refuses it as `future` itself. If it is only past the clock from before a pause, 503. |
| manual | The node's view may be old, so it never refuses. 503 if the clock has reached the row by now. Otherwise the partition judges it. |

A resend meets neither 503 again, unless the node pauses or the clock is moved again.
