/** A replica's timing, flow control, snapshots and guard, around the Raft core. */
package io.surety.consensus.replica;
