/** Benchmark scenarios: each feeds a cluster, measures it and checks every answer. */
package io.surety.bench;
