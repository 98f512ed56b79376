/** Runs the replicas that the controller has placed on this node. */
package io.surety.cluster.hosting;
