package io.surety.query.plan;

/** The operators that run at every partition. */
public record KeyedPlan(long longestWindowSeconds) {}
