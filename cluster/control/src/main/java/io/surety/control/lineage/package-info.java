/** Keeps a data directory out of the cluster unless it is the one that its node last ran on, in this history. */
package io.surety.control.lineage;
