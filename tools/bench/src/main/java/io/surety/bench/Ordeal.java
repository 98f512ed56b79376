package io.surety.bench;

import io.surety.bench.cluster.LocalCluster;
import java.io.IOException;

/** What a cluster is put through while its results are timed. */
public interface Ordeal {
    void inflict(LocalCluster cluster, Session session, Phases phases, Report report)
            throws IOException, InterruptedException;
}
