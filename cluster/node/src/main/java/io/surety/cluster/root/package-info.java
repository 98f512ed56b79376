/** Decides each task's results, on the controller. */
package io.surety.cluster.root;
