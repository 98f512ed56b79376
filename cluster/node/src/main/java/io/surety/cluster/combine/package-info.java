/** Gathers counts from partitions, through combiners where there are many. */
package io.surety.cluster.combine;
