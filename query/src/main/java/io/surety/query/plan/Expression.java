package io.surety.query.plan;

/** A scalar expression. */
public interface Expression {}
