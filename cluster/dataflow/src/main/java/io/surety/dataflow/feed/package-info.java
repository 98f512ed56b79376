/** The dataflow's edges: replicated logs of per-slide values, pulled from any copy. */
package io.surety.dataflow.feed;
