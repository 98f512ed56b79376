/** The only code that knows MicroRaft. */
package io.surety.consensus.raft;
