package io.surety.control.catalog;

/** The version of the control state that admitted a node's listed process. */
public record JoinEntry(String node, long version) {}
