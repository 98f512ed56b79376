/** Finds global ranks, and decides results. */
package io.surety.cluster.root;
