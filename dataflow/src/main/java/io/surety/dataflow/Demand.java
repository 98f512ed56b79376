package io.surety.dataflow;

import io.surety.dataflow.load.Precedence;

/**
 * Who needs an operator, and how much.
 *
 * @param tasks their names, for people
 * @param precedence that of its live work, from the highest priority and the nearest ceiling among them
 */
public record Demand(String tasks, Precedence precedence) {}
