/** Whole clusters of real nodes on simulated machines, under faults that a seed chooses. */
package io.surety.simulation;
