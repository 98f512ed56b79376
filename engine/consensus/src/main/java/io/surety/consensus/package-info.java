/** Replicated state machines: many Raft groups on a node, sharing one write-ahead log. */
package io.surety.consensus;
