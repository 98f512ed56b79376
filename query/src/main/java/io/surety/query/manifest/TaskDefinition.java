package io.surety.query.manifest;

import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.PlanUpgrade;
import io.surety.query.plan.QueryPlan;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A task as a manifest declares it, with the stream that it reads and its plan. */
public record TaskDefinition(String name, String sql, Contract contract, long retainMs, String stream, QueryPlan plan) {
    /** Whether an upgrade will change its results, so that none may be made or read until then. */
    public boolean awaitsUpgrade() {
        return plan.needsUpgrade() && sql.toUpperCase(Locale.ROOT).contains("AVG");
    }

    /** With its stored plan in today's version. {@code decidedThrough} is null if it has not started. */
    public TaskDefinition upgraded(@Nullable Long decidedThrough) {
        return withPlan(
                awaitsUpgrade() ? PlanUpgrade.withExactMeans(plan, decidedThrough) : PlanUpgrade.unchanged(plan));
    }

    public TaskDefinition withPlan(QueryPlan other) {
        return new TaskDefinition(name, sql, contract, retainMs, stream, other);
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
