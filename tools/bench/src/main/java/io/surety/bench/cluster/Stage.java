package io.surety.bench.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a node spends CPU on. A stage is known by how the names of its packages, or of the JVM's own threads, begin. */
public enum Stage {
    JUDGING("io.surety.ingest."),
    BLOCKS("io.surety.storage.block."),
    COUNTS("io.surety.operators.counts.", "io.surety.cluster.range.", "io.surety.cluster.combine."),
    KEYED("io.surety.operators.keyed."),
    LOG("io.surety.consensus.store."),
    RAFT("io.surety.consensus."),
    CALLS("io.surety.mesh.", "io.surety.cluster.gateway.", "io.surety.server.", "io.netty."),
    RESULTS("io.surety.cluster.results.", "io.surety.cluster.root."),
    CONTROL("io.surety.control."),
    OTHER("io.surety.cluster.", "io.surety.dataflow.load."),
    COLLECTOR("GC Thread", "G1 ", "VM Thread"),
    COMPILER("C1 Compiler", "C2 Compiler"),
    PROFILER("JFR ");

    /** The stage of the first name that has one, so that shared code counts for its caller. */
    static Optional<Stage> of(Stream<String> names) {
        return names.flatMap(name -> Arrays.stream(values())
                        .filter(stage -> stage.prefixes.stream().anyMatch(name::startsWith)))
                .findFirst();
    }

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> prefixes;

    Stage(String... prefixes) {
        this.prefixes = List.of(prefixes);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
