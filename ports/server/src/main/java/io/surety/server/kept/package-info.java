/** Refused messages whose senders could not be told: keeping them in the cluster, and reading them back. */
package io.surety.server.kept;
