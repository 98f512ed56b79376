package io.surety.cluster.services;

import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.List;

/** What is asked of the control nodes' copies of a gather that spans partitions. */
public final class GatherCalls {
    /** Asks for the results past {@code after} to be made. Every partition has its rows up to {@code through}. */
    public record Request(long taskId, long after, long through) {}

    /** How far they have been made, which of them fail, and what an inner task passes on. */
    public record Gathered(long through, List<FailedSlides> failures, List<Summarised> summaries) {}

    public static final Method<Request, Gathered> GATHER = new Method<>(
            "gather",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> out.putVarint(request.taskId)
                            .putSigned(request.after)
                            .putSigned(request.through),
                    in -> new Request(in.getVarint(), in.getSigned(), in.getSigned())),
            new Codec<>(
                    (out, gathered) -> {
                        FailedSlides.LIST.write(out.putSigned(gathered.through), gathered.failures);
                        Summarised.LIST.write(out, gathered.summaries);
                    },
                    in -> new Gathered(in.getSigned(), FailedSlides.LIST.read(in), Summarised.LIST.read(in))));

    private GatherCalls() {}
}
