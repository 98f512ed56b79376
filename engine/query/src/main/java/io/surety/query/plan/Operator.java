package io.surety.query.plan;

/**
 * What a {@link Expression.Call} computes. Nulls behave as in SQL. A DOUBLE operand never meets an exact one: the planner
 * casts first.
 */
public enum Operator {
    /** The result has the scale of the finer operand, as for SUBTRACT and REMAINDER. */
    ADD,
    SUBTRACT,
    /** The result's scale is the sum of the operands'. */
    MULTIPLY,
    /**
     * A BIGINT result is truncated; a DECIMAL one is rounded half away from zero. A DOUBLE one may also come of an exact
     * number and a BIGINT.
     */
    DIVIDE,
    REMAINDER,
    ABS,
    /** An exact result has scale 0, as for CEIL. */
    FLOOR,
    CEIL,
    /** Exact operands may differ in scale, as for every comparison. */
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    /** Whether the first operand is one of the second's {@link Expression.Constants}. */
    IN,
    /** False if either operand is, even where the other failed. */
    AND,
    /** True if either operand is, even where the other failed. */
    OR,
    NOT,
    IS_NULL,
    /** Condition, then, otherwise. The branch that is not taken cannot fail it. */
    CASE,
    /** The first operand, or the second where that is null. */
    COALESCE,
    /** The value or null that a stream's column holds in {@link io.surety.protocol.NullCodes}. */
    DECODE,
    /** From a DOUBLE to a BIGINT that sorts as it does, or back. */
    SORTABLE,
    /** What the second operand, an {@link Expression.LocalPart}, asks of a TIMESTAMP. */
    LOCAL,
    /** Between numeric types, rounding half away from zero. */
    CAST
}
