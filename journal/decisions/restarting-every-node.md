# Restarting every node

**The target of 3 s is missed, and the worst delay shows no gain yet.** Most of it is the hold. What comes before that is bound by two full cores, of which the compilers take two fifths.

## The timeline

`bench events --kinds restart_all,kill_all --faults 2 --node-cores 2` on `a82ebbd6`, trained, with 400,000 plugs of `wild` and the full hour. One run, on a quiet machine beside other clusters. The worst delay was 11.9 s after SIGTERM, and 18.9 s after this SIGKILL:

| seconds from the kill | step | it waits for |
| --- | --- | --- |
| 1.5 | The ports are open | The JVM, picocli, evicting the page cache |
| 2.4 | Peers are in touch | Jackson's first look at the map; reading the log |
| 2.7; 3.4 | A controller; every partition's leader | Joining, opening replicas, the old-disk guard |
| 6.6 | The last batch is acknowledged | Replaying up to 50 s of log, for all six partitions at once |
| 10.6 | Every replica has made rows | Trees and keyed windows, which get 13% of a worker during that replay |
| 12.6 | The first overdue results | **The hold**: a `lateness` after the backlog's last gain |
| 19.8, 24.8 | The later ones | Stragglers, each of which starts that wait again |

A node used 18 CPU-seconds in its first ten: the workers 5.8, C2 4.7, C1 3.0, and the main loop 1.9. The client's back-off is at most a quarter of a second, and is not the cause.
There is a cliff at `lateness`: a backlog that is saved within 5 s of the kill should start no hold.

## What was tried

One run of each, side by side, with a window of 900 s, and SIGKILL and SIGTERM twice in turn. **The runs were cut off before they printed result delays or checked answers**, so these are only the steps. A small run with the changes checked its answers.

| | partitions led in the last two events, s | all serve, s after the start | whole and on time, s |
| --- | --- | --- | --- |
| before | 2.9, 4.4 | 8.4, 7.2, 8.6, 8.0 | 24, 13, 12, 15 |
| snapshots at SIGTERM, and standby replicas replay last | 2.8, 3.9 | 8.2, 6.6, 6.3, 7.0 | 20, 8, 21, 11 |
| and only hotter methods are optimised | 2.4, 3.1 | 7.0, 9.5, 7.9, 6.9 | 25, 11, 12, 8 |

- **Snapshots at SIGTERM: kept.** They are ordinary snapshots, and the node serves meanwhile. Both planned restarts, the second and fourth figures, were on time 2 to 7 s sooner in both runs, but that was not timed apart from the next change.
- **Standby replicas replay in spare time (`9ca9c1c4`): not kept.** Senders and results wait for a third of a node's replicas. After kills it showed no gain beyond the noise. It passed 82 simulation seeds.
- **Higher thresholds for C2 (`4a0ca76b`): not kept.** C2 took 4.1 s of the first eleven, not 5.9, and leaders came half a second sooner. But that run seemed to fill its window about 8 s later, and peak load was not tried.
- **Preparing to read the map on another thread: kept.** It moves about 0.1 CPU-seconds off the main loop. All three rows have it.

Three nodes with one busy core each, restarted with no load, give a guide to the JVM's options. These are seconds until all served, in single runs that differ by up to 3 s:

| | |
| --- | --- |
| as it is | 15.1, 14.9, 15.0 |
| C1 alone | 9.0, 12.5, 11.7 |
| without the cache's profiles | 19.3 |
| C2 under `SCHED_IDLE` | 13.0. **Wrong guess:** that this would equal C1 alone. The workers took 5.2 s, not 3.6. |
| the higher thresholds; with less inlining by C1; and with a larger first heap | 14.9, 14.9; 12.9, 15.7; 14.1, 11.6 |

`-XX:+AOTCompileEagerly` is still untried. Nor were a load that arrives at once, or a restart at 10 million plugs, improved or timed again.

## Next

End a hold on a fact, for a writer that has come back and passed the second. Only then will a quicker replay show in the delay.
