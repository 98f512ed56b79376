# Measurements

## Speed and scale

- [The figures of 0.4.0](the-figures-of-0.4.0.md)
- [The first work on uneven fleets, measured](uneven-fleets-measured.md)
- [What the cures of 0.4.0 cost the main job](what-the-cures-cost.md)
- [A benchmark of uneven fleets](the-uneven-benchmark.md)
- [The final figures](the-final-figures.md)
- [The work on speed, measured](the-speed-work-measured.md)
- [The first slices together](the-first-slices-together.md)
- [The baseline](baseline.md)
- [Beside Kafka and Flink](peers.md)
- [Result delay, healthy and through faults](result-delay.md)
- [CPU and memory](cost.md)
- [What everything after a closed slide costs](operator-cost.md)
- [What a row of text costs](text-cost.md)
- [From a slide's close to its rows, on many machines](close-to-rows.md)
- [Runs on 10 to 100 machines](large-runs.md)
- [A thousand machines](thousand-machines.md)
- [What the fixes cost, and how they were checked](what-the-fixes-cost.md)
- [The dataflow redesign, which is not in the product](the-redesign.md)
- [Runs up to `7152a46`](past-runs.md)
- [Where the time goes](where-the-time-goes.md)
- [Where a reading's time goes, and what that led to](where-a-reading-goes.md)
- [Two hundred nodes, from their first result](two-hundred-nodes.md)
- [Forty million uneven plugs on thirty nodes](forty-million-uneven-plugs.md)
- [A thousand small nodes](a-thousand-small-nodes.md)
- [Four million plugs through the whole series](the-whole-series.md)
- [What the first fixes of 0.4.1 cost](what-the-first-fixes-of-0.4.1-cost.md)

## Checks of the product and its tests

- [A second reader checked the replaced tests](replaced-tests-checked.md)
- [The cures of 0.4.0, tested on real processes](cures-tested.md)
- [Reading the past, and a new hot path, tested from outside](reading-the-past-tested.md)
- [Learned ids, dense seconds and the reused log, tested from outside](the-hot-path-tested.md)
- [Checking 0.3 from outside: upgrades, old bugs, fuzzing and a new user](checking-0.3.md)
- [Reading the code against Netty, Calcite and MQTT](library-reviews.md)
- [What the audit and the simulation could not see](audit-blind-spots.md)
- [A regression that was an audit short of cores](an-audit-short-of-cores.md)
- [Three checks had grown weaker](checks-that-had-weakened.md)
- [Checks of timing that were too loose, and one that was too strict](loose-timing-checks.md)
- [Suspected bugs under load that the simulation did not show](not-shown-under-load.md)
- [A browser test that failed one run in six](browser-test-warning.md)
- [Documents that disagreed](documents-that-disagreed.md)
- [A second reading of the tests that the cures changed](tests-that-the-cures-changed.md)
- [A second reading of the tests that the new engine changed](tests-that-the-new-engine-changed.md)
- [A second reading of the tests that the work on speed changed](tests-that-the-speed-work-changed.md)
- [Retesting the cures, and random graphs on real nodes](retesting-the-cures.md)
- [A test of MQTT's rounds, silent homes and tombstones](rounds-holds-and-tombstones-tested.md)
- [The promises, checked by someone who wrote none of the code](the-promises-checked.md)
- [The promises of 0.4.0, checked](the-promises-of-0.4.0.md)
- [A flaky test, and looking for others](a-flaky-test.md)
- [Notices that nobody heard, and a test of three new mechanisms](notices-that-nobody-heard.md)
- [A second reading of the tests changed since `a82ebbd6`](tests-changed-for-scale-and-upgrades.md)
- [Every old find, run again](every-old-find-again.md)
- [A second reading of what changed since `9966a51a`](tests-changed-for-the-release.md)
- [The scripts for writers and holds, with the fixes](the-writers-scripts-again.md)
- [The first testers of 0.4.1](the-first-testers-of-0.4.1.md)
