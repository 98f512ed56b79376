package io.surety.dataflow.host;

import io.surety.protocol.HashRange;

/**
 * One part of a vertex.
 *
 * @param ownerId of the task, counts or vertex that a failure is reported for
 * @param work for people, such as "the groups of TASK"
 * @param first it has no output up to this slide
 */
public record Job(long ownerId, String work, HashRange keys, long first) {}
