/** Assembles a node. */
package io.surety.cluster;
