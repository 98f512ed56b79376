/** Aggregates of each group's readings over a sliding window. */
package io.surety.operators.keyed.aggregate;
