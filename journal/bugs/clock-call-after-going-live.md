# A clock's call was refused when it was repeated after going live

**Found by** a reading of [the last fix to tickets](close-that-sealed-twice.md).

**How it showed.** `{"now": T}` with a ticket got 200. The stream went live, and the same request got 409, "follows the wall clock". `seal` and `close` take the same path.

**Cause.** A move leaves no receipt, so each copy is judged by the present state. That fix allowed for a clock that had moved on, but not for one that had been replaced.

**Fix.** A live stream keeps its last manual clock. A call succeeds, and changes nothing, if its ticket is from before the stream went live and that clock is already where the call would take it. The reply shows that clock. Any other call still gets 409.

The move now carries the time in its ticket, and the controller judges both cases. Before, the HTTP server made a second call after a refusal.

**What lost, on paper.** Asking only whether the stream has changed since the ticket. A call that was rightly refused on a live stream would then succeed after any later change.

**Limit.** As before, a ticket has the clocks of 64 streams. With more, take it with `?stream=NAME`.

**Test.** `RepeatedCallsTest.norIsOneWhoseStreamHasGoneLive`, on real nodes, failed before the fix.
