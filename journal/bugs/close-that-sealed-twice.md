# A ticketed `close` acted twice

**Found by** an independent test of tickets. `{"close": T}` sealed a minute. A daily task was added, and a late copy of the call then sealed 6,340 more seconds, so the next hour's readings were all `late`. 0.3.0 does the same.
Two other repeats reported a success as a refusal: `{"now": T}` got 409 once the clock had moved on, and an `apply` got 400 once its stream was gone.

**Cause.** All three were worked out from the present state before anything looked at the ticket. A clock's move also leaves no receipt, on the ground that a second copy has nothing to do.

**Fix.**

- `close` leaves out the tasks that were created after its ticket, so no copy seals more than another.
- A ticket carries the streams' clocks. A time that was not past then is answered as if it had come before whatever overtook it.
- An `apply` that is refused looks for its receipt. That lists only what changed, so this reply lacks the `unchanged` entries.

**Not built.** A receipt for each move of a clock. A replay makes hundreds, which would expire everyone else's tickets, and change the map each time.

**Test.** Three cases of `RepeatedCallsTest` failed before the fix.
