/** The operators that run at partitions and value ranges. */
package io.surety.cluster.dataflow;
