# Commands depended on their first node

**Found by** a tester. With that node frozen, `surety ingest` took 13 s and its rows were `late`. With it cut off, the load failed.

**Cause.** The status was asked of one node after another, with 5 s for each, and twice. Whichever answered was the writer's only seed, though it might not serve.

**Fix.** `ClusterApi` asks the next node after 100 ms, until one can take clients. Commands put that one first, and calls stay with the node that last answered. `Progress.enrol` leaves a silent node after 0.5 s, and a starting Kafka task after 0.1 s.

`read`, `query` and `export` begin their lines at a random node, so they leave out those that the status calls unreachable.

**Test.** `ClusterApiTest.aNodeThatServesIsFoundPastOneThatIsSilentAndOneThatDoesNot`.
