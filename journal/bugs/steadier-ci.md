# Causes that could fail CI now and then (J78)

**Found by** a reading of the checks, and by one failed run in which a paused node exited with 129.

| cause | change |
| --- | --- |
| When a shell ends, the kernel sends SIGHUP to each process group that it leaves orphaned with a stopped member. The audit's nodes shared their caller's group, and the audit pauses them. | Each node has its own session. The sandbox still ends them all. |
| Eight fault clusters reserved two or three cores each, where the manual asks for five. The tests reserved seven, and ran on ten. | Five, and ten. The browser and release stages get five too. The cores are reserved and not pinned: pinning would change how the JVMs size themselves, and so the workload. |
| `surety train` ran amid other stages, against a deadline. | It runs first, alone. |
| `RealCluster` and `RowMapTest` drew a new seed in every run. | The seed is 1, unless `surety.test.seed` gives another. Neither was failing. `KillsIT` keeps its new seeds: a second reader objected that it is a fault test. |

No limit, duration or audit seed changed. The price is a longer run.

Still timed against the wall: one test in `LoadingFilesTest`, `doesNotResendToABusyNode`, and two browser tests. They only have more idle cores now. Ports 9500, 9600 and 10500 are still fixed; they lie below the range that the kernel hands out, and no two stages share one.

## Random graphs, with cuts and power loss

`audit.graphs` had holds, tables, joins, webhooks and a restore, but ran on loopback, so it could only kill and pause. The fault audit had cuts and disks, but none of those features. Teaching the fault audit's checker about holds and joins would have written the brute force a second time. So the graphs moved onto the fault audit's nodes, and lost their own code for processes. They now need root.

Seeds 1 to 4 passed on four busy cores, in 298 to 342 s. CI runs 1 and 2, with both compilers. QoS 2 sessions are in neither audit yet.

## A session's ending that came twice

`MqttSessionsTest.aConnectionThatIsOpenedLate…` failed once on a busy machine. A node repeats an ending that it owes after 100 ms, and a session lets the later connection win by the clock. The test's clock stood still, so if the test took that long, the repeat shut out its last connection. With a pause of 300 ms put in, 8 of 12 runs failed. The test now moves the clock before that connection, and then none of 12 did. Its assertions are unchanged.
