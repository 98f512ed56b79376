package io.surety.query.manifest;

import io.surety.query.plan.QueryPlan;

/** A task as a manifest declares it, with the stream that it reads and its plan. */
public record TaskDefinition(
        String name, String sql, Contract contract, long retainMs, String stream, QueryPlan plan) {}
