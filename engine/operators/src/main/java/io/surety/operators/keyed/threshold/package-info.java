/** Decides whether each group's quantile is above a moving threshold, without keeping the group's readings on the heap. */
package io.surety.operators.keyed.threshold;
