package io.surety.stages.shared;

import io.surety.dataflow.Quality;
import io.surety.mesh.Method;
import io.surety.platform.Network;

/** What is asked of the control nodes' copies of a gather that spans partitions. */
public final class GatherCalls {
    /** Asks for the results past {@code after} to be made. Every partition has its rows up to {@code through}. */
    public record Request(long taskId, long after, long through) {}

    public static final Method<Request, Quality> GATHER = new Method<>("gather", Network.Lane.URGENT) {};

    private GatherCalls() {}
}
