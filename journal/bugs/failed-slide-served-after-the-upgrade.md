# A slide that a release had failed has a result after the upgrade

**Found by** an independent test of upgrades, from both releases.

**How it showed.** A task joined `10 / MIN(load)`, which no row used, and one second had a load of 0. The release answered `query_failed` for that slide. After the upgrade it was `exact`, with that global null.

**Cause,** from reading. The stored failure covers only the partitions' operators. A joined global is worked out when a result is read, by today's rules.

**Left so.** The new answer is the right one, and no result that a client got has changed. The changelog had said that only new tasks are affected, and now lists this as a breaking change.
