package io.surety.query.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.query.graph.Source;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A task as a manifest declares it, with its plan.
 *
 * @param stream the one that the plan reads, which may be derived
 * @param from the first window_end that a manifest asks for, if any. It counts only as the task is made, so none is stored.
 * @param revision from 1. Changed SQL, or a changed alert, needs a higher one.
 */
public record TaskDefinition(
        String name,
        String sql,
        Contract contract,
        long retainMs,
        String stream,
        QueryPlan plan,
        Upstream upstream,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long from,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int revision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AlertDefinition alert) {
    public TaskDefinition {
        // Absent from definitions that were stored without it.
        upstream = Objects.requireNonNullElse(upstream, Upstream.NONE);
        revision = Math.max(1, revision);
    }

    public TaskDefinition(
            String name,
            String sql,
            Contract contract,
            long retainMs,
            String stream,
            QueryPlan plan,
            Upstream upstream) {
        this(name, sql, contract, retainMs, stream, plan, upstream, null, 1, null);
    }

    public TaskDefinition(String name, String sql, Contract contract, long retainMs, String stream, QueryPlan plan) {
        this(name, sql, contract, retainMs, stream, plan, Upstream.NONE);
    }

    /** Whether an upgrade may change its results, so that none may be made or read until then. */
    public boolean awaitsUpgrade() {
        return plan.needsUpgrade();
    }

    /** Whether the first release planned an AVG of it. */
    public boolean hasInexactMeans() {
        return plan.version() == 0 && sql.toUpperCase(Locale.ROOT).contains("AVG");
    }

    /** The users' tasks that its query names. */
    public Set<String> tasksRead() {
        return upstream.vertices().stream()
                .flatMap(vertex -> vertex.inputs().stream())
                .filter(edge -> edge.from().kind() == Source.Kind.TASK)
                .map(edge -> edge.from().name())
                .filter(name -> !Upstream.isInner(name))
                .collect(Collectors.toSet());
    }

    /** The users' streams, tables and tasks that it reads itself, without what those tasks read. */
    public Set<String> inputs() {
        Set<String> reached = reachedIn(Upstream.of(List.of(this)));
        reached.removeIf(Upstream::isInner);
        return reached;
    }

    /** The steps that its own query is made of, without those of the users' tasks that it reads. */
    public Upstream ownSteps() {
        Upstream all = Upstream.of(List.of(this));
        Set<String> own = reachedIn(all);
        return new Upstream(
                all.vertices().stream()
                        .filter(step -> own.contains(step.name()))
                        .toList(),
                all.streams().stream().filter(step -> own.contains(step.name())).toList(),
                all.tasks().stream().filter(step -> own.contains(step.name())).toList());
    }

    private Set<String> reachedIn(Upstream steps) {
        Set<String> seen = new TreeSet<>();
        for (Deque<String> left = new ArrayDeque<>(List.of(stream)); !left.isEmpty(); ) {
            String next = left.remove();
            if (seen.add(next) && Upstream.isInner(next)) {
                left.addAll(steps.inputsOf(next));
            }
        }
        return seen;
    }

    public TaskDefinition withTerms(Contract newContract, long newRetainMs) {
        return new TaskDefinition(name, sql, newContract, newRetainMs, stream, plan, upstream, null, revision, alert);
    }

    public TaskDefinition withFrom(@Nullable Long windowEnd) {
        return new TaskDefinition(name, sql, contract, retainMs, stream, plan, upstream, windowEnd, revision, alert);
    }

    public TaskDefinition withRevision(int number) {
        return new TaskDefinition(name, sql, contract, retainMs, stream, plan, upstream, from, number, alert);
    }

    /** And without the conditions of any alert. */
    public TaskDefinition withoutSql() {
        return new TaskDefinition(name, "", contract, retainMs, stream, plan, upstream, from, revision, null);
    }

    public TaskDefinition named(String other) {
        return new TaskDefinition(other, sql, contract, retainMs, stream, plan, upstream, from, revision, alert);
    }

    public TaskDefinition withPlan(QueryPlan other) {
        return new TaskDefinition(name, sql, contract, retainMs, stream, other, upstream, null, revision, alert);
    }

    /** What it lacks to answer before a slide of its own stream closes, or null. */
    public @Nullable String lackToAnswerEarly(StreamDefinition read) {
        Contract.Fallback fallback = contract.fallback();
        if (contract.rankError() == 0 && (fallback == null || fallback.rankError() == 0)) {
            return "a rank_error";
        }
        if (plan.keyed() != null || !plan.globals().stream().allMatch(GlobalAggregate::mayBeApproximate)) {
            return "a query of global quantiles only";
        }
        return read.maxRate() == 0 ? "a max_rate on the stream" : null;
    }

    /** Whether its fallback saves CPU under overload, by letting its rows be judged against an earlier quantile. */
    public boolean canHoldQuantiles() {
        Contract.Fallback fallback = contract.fallback();
        return fallback != null
                && fallback.rankError() > 0
                && plan.keyed() != null
                && plan.globals().stream().anyMatch(GlobalAggregate::mayBeApproximate);
    }
}
