# A later controller blamed the meters (J27)

**Found by** the work on [misleading causes](misleading-causes.md), which left it open.

**How it showed.** All nodes were killed and restarted. If the controller changed during the hold that followed, its cause said that seconds were short of readings.

**Cause.** A node took its own start for the cluster's only if it took over itself within 10 s.

**Fix.** Any node's takeover in that time counts. The record has them all. It costs a pass over its events for each hold.

**Test.** `TrueLabelsTest.aLaterControllerKnowsWhetherTheWholeClusterWasDown`. Its control restarts one node in a real outage.
