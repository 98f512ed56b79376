package io.surety.sql;

import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.lower.PlannedQuery;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A step that already runs keeps only what its tasks need. This tells whether sharing it would cost a new task retained readings. */
final class SharedHistory {
    private final Manifest running;
    private final PlannedQuery sharing;
    private final List<StreamDefinition> retaining;

    SharedHistory(Manifest running, PlannedQuery sharing, Function<String, StreamDefinition> streams) {
        this.running = running;
        this.sharing = sharing;
        retaining = sharing.upstream().streams().stream()
                .map(derived -> streams.apply(
                        Objects.requireNonNull(derived.derivation()).clock()))
                .filter(stream -> stream.retainMs() > 0)
                .toList();
    }

    boolean exists() {
        return !retaining.isEmpty() && !running.tasks().isEmpty();
    }

    /** @param apart the same query with steps of its own. It still lists those of the tasks that it reads. */
    boolean isLostUnless(PlannedQuery apart, boolean revises) {
        Set<String> shared = stepsOf(sharing.upstream());
        shared.removeAll(stepsOf(apart.upstream()));
        shared.retainAll(stepsOf(Upstream.of(running.tasks())));
        boolean live = retaining.stream().allMatch(StreamDefinition::wallClock);
        if (sharing.plan().calendar() != null && (live || revises)) {
            // It needs the parts of the day or month that has begun.
            return !shared.isEmpty() && !isKept(sharing.stream(), sharing.plan());
        }
        if (!live) {
            // It starts at the oldest reading.
            return !shared.isEmpty();
        }
        // Live, it needs one window. Other steps that pass on readings have that in their names.
        return sharing.upstream().vertices().stream()
                        .anyMatch(vertex -> shared.contains(vertex.name())
                                && vertex.spec() instanceof OperatorSpec.TableJoin join
                                && join.local())
                && !(isKept(sharing.stream(), sharing.plan())
                        && sharing.upstream().tasks().stream().allMatch(inner -> isKept(inner.stream(), inner.plan())));
    }

    private boolean isKept(String stream, QueryPlan plan) {
        return !Upstream.isInner(stream)
                || running.withInner().tasks().stream()
                        .anyMatch(task ->
                                task.stream().equals(stream) && keyedSeconds(task.plan()) >= longestSeconds(plan));
    }

    private static long keyedSeconds(QueryPlan plan) {
        return plan.keyed() == null ? 0 : plan.keyed().longestWindowSeconds();
    }

    private static long longestSeconds(QueryPlan plan) {
        return plan.globals().stream().mapToLong(GlobalAggregate::windowSeconds).reduce(keyedSeconds(plan), Math::max);
    }

    private static Set<String> stepsOf(Upstream upstream) {
        return Stream.concat(
                        upstream.vertices().stream().map(Vertex::name),
                        upstream.tasks().stream().map(TaskDefinition::name))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
