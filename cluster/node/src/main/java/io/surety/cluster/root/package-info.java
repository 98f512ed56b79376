/** Finds global ranks, and decides and labels results. */
package io.surety.cluster.root;
