package io.surety.protocol;

/** A named, typed column. */
public record Column(String name, ColumnType type) {}
