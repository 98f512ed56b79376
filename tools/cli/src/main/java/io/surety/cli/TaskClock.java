package io.surety.cli;

import io.surety.api.ClusterStatus;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** No window of a task that ends past its inputs' clocks can have a result yet. */
final class TaskClock {
    private TaskClock() {}

    /** The slowest of them, in epoch seconds. Empty if the status shows none. */
    static Optional<BigDecimal> of(ClusterStatus status, String task) {
        Set<String> streams = new HashSet<>();
        addStreams(status, task, new HashSet<>(), streams);
        return status.streams().stream()
                .filter(stream -> streams.contains(stream.name()))
                .map(ClusterStatus.StreamStatus::now)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder());
    }

    private static void addStreams(ClusterStatus status, String task, Set<String> seen, Set<String> streams) {
        if (seen.add(task)) {
            status.tasks().stream()
                    .filter(each -> each.name().equals(task))
                    .flatMap(each -> each.inputs().stream())
                    .forEach(input -> {
                        if (input.task() != null) {
                            addStreams(status, input.name(), seen, streams);
                        } else {
                            streams.add(input.name());
                        }
                    });
        }
    }
}
