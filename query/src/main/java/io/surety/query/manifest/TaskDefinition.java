package io.surety.query.manifest;

import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;

/** A task as a manifest declares it, with the stream that it reads and its plan. */
public record TaskDefinition(String name, String sql, Contract contract, long retainMs, String stream, QueryPlan plan) {
    /** Whether its fallback saves CPU under overload, by letting its rows be judged against an earlier quantile. */
    public boolean canHoldQuantiles() {
        Contract.Fallback fallback = contract.fallback();
        return fallback != null
                && fallback.rankError() > 0
                && plan.keyed() != null
                && plan.globals().stream().anyMatch(GlobalAggregate::mayBeApproximate);
    }
}
