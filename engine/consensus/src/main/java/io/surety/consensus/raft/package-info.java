/** Raft's rules for votes, log matching, commits and membership. They are model-checked in {@code checks/models/raft.pml}. */
package io.surety.consensus.raft;
