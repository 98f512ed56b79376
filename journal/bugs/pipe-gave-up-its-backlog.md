# A pipe gave up its backlog for one wrong clock, or before its first byte

**Found by** a tester. With one plug of 20 an hour ahead, over half of a backlog was `late`. So were 320 of 400 rows when a restarted collector took 3 s longer to start than `surety ingest`.

**Cause.** `Relay` went by the very last row, whatever its time. It also took the wait for the first byte for quiet.

**Fix.** Rows past `ahead` do not count, and of the last few others the middle time does. The oldest would have let one device with a slow clock hold all results. A sender that was already enrolled declares nothing before its first byte. A new one follows the clock as before, since nothing has been held for it.

**Cost.** Progress may lag by up to a quarter of the `lateness` more. A restarted collector that writes nothing at all holds results until it does. One that writes its header and then pauses still counts as quiet.

**Tests.** `RelayTest.aDeviceWithAWrongClockNeitherGivesUpABacklogNorHoldsIt`, and `aPipeThatIsWaitedForIsNotQuietBeforeItsFirstByte`.
