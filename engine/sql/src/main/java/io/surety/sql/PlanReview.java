package io.surety.sql;

import io.surety.protocol.ColumnType;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.Replanner;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.Catalog;
import io.surety.sql.bind.Refusal;
import io.surety.sql.lower.PlannedQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a stored plan against this release's plan of the same query. Sound plans may differ in shape, as when a stream has
 * gained a column since, so only the marks of known faults are compared.
 */
public final class PlanReview implements Replanner {
    @Override
    public Replanned replan(String sql, StreamDefinition stream) {
        return ManifestCompiler.replan(sql, stream);
    }

    @Override
    public @Nullable TaskDefinition planAgain(TaskDefinition stored, Manifest current) {
        return ManifestCompiler.planAgain(stored, current);
    }

    @Override
    public @Nullable String faultOf(TaskDefinition stored, Manifest readable) {
        if (Upstream.isInner(stored.name())) {
            return null;
        }
        Afresh catalog = new Afresh(readable);
        TaskDefinition fresh;
        try {
            fresh = catalog.task(stored.name());
        } catch (Refusal refusal) {
            // Without a namesake, a name that has become ambiguous since says nothing against the plan.
            boolean hasNamesake = stored.tasksRead().stream()
                    .anyMatch(read -> catalog.taskNames().stream()
                                    .filter(read::equalsIgnoreCase)
                                    .count()
                            > 1);
            return hasNamesake ? "it reads one of two tasks whose names differ only in case" : null;
        }
        if (!stored.tasksRead().equals(fresh.tasksRead())) {
            return "it reads a task whose name differs in case from the one that its query gives";
        }
        if (!keepersOfRows(stored).equals(keepersOfRows(fresh))) {
            return "it lacks the rows that an unread INTEGRAL keeps";
        }
        return catalog.joinsUnlikeKeys && !divisions(stored).equals(divisions(fresh))
                ? "it divides a join's key as the type of the other side's column"
                : null;
    }

    /** In how many ways aggregates keep rows, for each branch that has any. */
    private static List<Long> keepersOfRows(TaskDefinition task) {
        return plansOf(task)
                .flatMap(PlanReview::keepersOfRows)
                .filter(count -> count > 0)
                .sorted()
                .toList();
    }

    private static Stream<Long> keepersOfRows(QueryPlan plan) {
        return Stream.concat(
                        plan.gather().summaries().stream().map(Gather.Summary::branch),
                        Stream.of(plan.gather().rows()))
                .filter(branch -> branch.feed() != Gather.NO_FEED)
                .map(branch -> {
                    KeyedPlan keyed = Objects.requireNonNull(plan.keyed());
                    return keyed.windows().get(keyed.feeds().get(branch.feed()).window()).aggregates().stream()
                            .filter(aggregate -> aggregate.kind().keepsRows())
                            .map(KeptRows::of)
                            .distinct()
                            .count();
                });
    }

    /** What decides which rows an aggregate keeps. Its value matters only if a reading may have none. */
    private record KeptRows(long gapMs, Measure readings) {
        static KeptRows of(WindowAggregate aggregate) {
            Measure measure = aggregate.measure();
            Expression value = measure.value();
            boolean mayLack = value != null && (value.canBeNull() || value.canFail());
            return new KeptRows(aggregate.gapMs(), mayLack ? measure : new Measure(null, measure.filter()));
        }
    }

    /** The types of its quotients. Nothing else tells a BIGINT from a DECIMAL with no places. */
    private static List<ColumnType.Kind> divisions(TaskDefinition task) {
        Stream<Expression> folded = task.upstream().vertices().stream()
                .flatMap(vertex -> vertex.spec() instanceof OperatorSpec.Combine combine
                        ? combine.arguments().stream()
                        : Stream.empty());
        return Stream.concat(plansOf(task).flatMap(plan -> plan.terms().stream()), folded.flatMap(PlanReview::termsOf))
                .filter(term -> term instanceof Expression.Call call && call.operator() == Operator.DIVIDE)
                .map(term -> term.type().kind())
                .sorted()
                .toList();
    }

    private static Stream<Expression> termsOf(Expression value) {
        return Stream.concat(
                Stream.of(value),
                value instanceof Expression.Call call
                        ? call.operands().stream().flatMap(PlanReview::termsOf)
                        : Stream.empty());
    }

    private static Stream<QueryPlan> plansOf(TaskDefinition task) {
        return Stream.concat(Stream.of(task), task.upstream().tasks().stream()).map(TaskDefinition::plan);
    }

    /** Plans each task anew as it is read. */
    private static final class Afresh implements Catalog {
        private final Manifest stored;
        private final Map<String, @Nullable TaskDefinition> planned = new HashMap<>();
        private boolean joinsUnlikeKeys;

        Afresh(Manifest stored) {
            this.stored = stored;
        }

        @Override
        public List<StreamDefinition> streams() {
            return stored.streams().stream()
                    .filter(stream -> !Upstream.isInner(stream.name()))
                    .toList();
        }

        @Override
        public List<String> taskNames() {
            return stored.tasks().stream()
                    .map(TaskDefinition::name)
                    .filter(name -> !Upstream.isInner(name))
                    .toList();
        }

        @Override
        public TaskDefinition task(String name) {
            if (!planned.containsKey(name)) {
                planned.put(name, null);
                TaskDefinition old = stored.tasks().stream()
                        .filter(task -> task.name().equals(name))
                        .findFirst()
                        .orElseThrow();
                PlannedQuery query = PlannedQuery.of(BoundQuery.of(old.sql(), this));
                planned.put(
                        name,
                        new TaskDefinition(
                                name,
                                old.sql(),
                                old.contract(),
                                old.retainMs(),
                                query.stream(),
                                query.plan(),
                                query.upstream()));
            }
            TaskDefinition task = planned.get(name);
            if (task == null) {
                throw new Refusal(name + " reads itself");
            }
            return task;
        }

        @Override
        public TaskDefinition innerTask(BoundQuery part) {
            // Those under review pass on no globals, which could make two inner tasks of what they share.
            return ManifestCompiler.innerTaskOf(
                    PlannedQuery.of(new BoundQuery(part.result(), part.globals(), List.of())));
        }

        @Override
        public void noteUnlikeKey() {
            joinsUnlikeKeys = true;
        }
    }
}
