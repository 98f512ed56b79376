package io.surety.query.manifest;

import java.util.List;

/** Streams and tasks that have been checked and planned. */
public record Manifest(List<StreamDefinition> streams, List<TaskDefinition> tasks) {}
