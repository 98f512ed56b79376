/** Exact order statistics over sliding windows, from per-slide counts that are partitioned by value range. */
package io.surety.operators.counts;
