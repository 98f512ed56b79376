/** The replicated group that keeps refused messages. */
package io.surety.cluster.kept;
