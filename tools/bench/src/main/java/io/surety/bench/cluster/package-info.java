/** Starting, breaking and questioning a cluster from outside, as an operator would. */
package io.surety.bench.cluster;
