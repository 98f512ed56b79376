package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression. Values are held as {@link ColumnType} describes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Expression.Input.class, name = "input"),
    @JsonSubTypes.Type(value = Expression.Global.class, name = "global"),
    @JsonSubTypes.Type(value = Expression.WindowEnd.class, name = "window_end"),
    @JsonSubTypes.Type(value = Expression.Literal.class, name = "literal"),
    @JsonSubTypes.Type(value = Expression.Constants.class, name = "constants"),
    @JsonSubTypes.Type(value = Expression.LocalPart.class, name = "local_part"),
    @JsonSubTypes.Type(value = Expression.Call.class, name = "call")
})
public sealed interface Expression {
    /** The precision of a computed DECIMAL, which may use all 64 bits. */
    int FULL_PRECISION = 19;

    ColumnType type();

    /** A column: of the stream, by its index in the schema, in an expression over readings; otherwise of a row. */
    record Input(int index, ColumnType type) implements Expression {}

    /** One of {@link QueryPlan#globals}. In a {@link Gather}, the numbers go on through its summaries' columns. */
    record Global(int index, ColumnType type) implements Expression {}

    /** The end of the window. Like a global, it never occurs in an expression over readings. */
    record WindowEnd() implements Expression {
        @Override
        public ColumnType type() {
            return ColumnType.TIMESTAMP;
        }
    }

    /** A constant. It is SQL's NULL if it has neither a number nor a text. */
    record Literal(@Nullable Long number, @Nullable String text, ColumnType type) implements Expression {
        public static final Literal TRUE = of(1, ColumnType.BOOLEAN);

        public static Literal of(long number, ColumnType type) {
            return new Literal(number, null, type);
        }

        public static Literal ofNull(ColumnType type) {
            return new Literal(null, null, type);
        }

        /** As a member of {@link Constants} of another type. Null unless that type holds it exactly, and for SQL's NULL. */
        public @Nullable Literal asConstantOf(ColumnType other) {
            if (other.equals(ColumnType.DOUBLE) || (number == null && text == null)) {
                return null;
            } else if (number == null || !isExact(other) || !isExact(type)) {
                return type.equals(other) ? this : null;
            }
            try {
                return of(
                        BigDecimal.valueOf(number, type.scale())
                                .movePointRight(other.scale())
                                .longValueExact(),
                        other);
            } catch (ArithmeticException _) {
                return null;
            }
        }
    }

    /** The second operand of IN: numbers or texts of the first one's type, in rising order, with no null. */
    record Constants(List<Long> numbers, List<String> texts, ColumnType type) implements Expression {}

    /** The second operand of LOCAL. */
    record LocalPart(Part part, Zone zone) implements Expression {
        /** What is told of a time. */
        public enum Part {
            MINUTE,
            HOUR,
            /** From 1 for Monday to 7. */
            ISODOW,
            DAY,
            MONTH,
            YEAR,
            /** The TIMESTAMP at which its day began. */
            START_OF_DAY,
            START_OF_MONTH
        }

        @Override
        public ColumnType type() {
            return part == Part.START_OF_DAY || part == Part.START_OF_MONTH ? ColumnType.TIMESTAMP : ColumnType.BIGINT;
        }

        public Call of(Expression time) {
            return Call.of(Operator.LOCAL, type(), time, this);
        }

        /** Of an epoch second. */
        public long at(long second) {
            return switch (part) {
                case MINUTE -> zone.timeAt(second).getMinute();
                case HOUR -> zone.timeAt(second).getHour();
                case ISODOW -> zone.timeAt(second).getDayOfWeek().getValue();
                case DAY -> zone.timeAt(second).getDayOfMonth();
                case MONTH -> zone.timeAt(second).getMonthValue();
                case YEAR -> zone.timeAt(second).getYear();
                case START_OF_DAY -> new LocalCalendar(zone, LocalCalendar.Unit.DAY).startThrough(second) * 1000;
                case START_OF_MONTH -> new LocalCalendar(zone, LocalCalendar.Unit.MONTH).startThrough(second) * 1000;
            };
        }
    }

    /** An operator applied to operands whose types it accepts. */
    record Call(Operator operator, List<Expression> operands, ColumnType type) implements Expression {
        public static Call of(Operator operator, ColumnType type, Expression... operands) {
            return new Call(operator, List.of(operands), type);
        }
    }

    /** Whether this expression or any part of it passes the test. */
    default boolean contains(Predicate<Expression> test) {
        return test.test(this)
                || (this instanceof Call call && call.operands().stream().anyMatch(part -> part.contains(test)));
    }

    /** Whether the value depends on the row or reading, and not only on the slide. */
    default boolean readsInput() {
        return contains(Input.class::isInstance);
    }

    /** Whether the value depends on globals or on window_end. */
    default boolean readsSlide() {
        return contains(part -> part instanceof Global || part instanceof WindowEnd);
    }

    /** Whether it is another expression {@link #when} some filter is true. */
    default boolean isOrIsNull(Expression other) {
        return this instanceof Call call && equals(when(call.operands().getFirst(), other));
    }

    /** Whether some input might make it overflow or divide by zero. */
    default boolean canFail() {
        return contains(part -> part instanceof Call call
                && switch (call.operator()) {
                    case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, ABS -> true;
                    case CAST, FLOOR, CEIL -> call.type().kind() != ColumnType.Kind.DOUBLE;
                    default -> false;
                });
    }

    /** For an expression over readings, whose columns are never null as they are held. */
    default boolean canBeNull() {
        return contains(part -> part.equals(Literal.ofNull(part.type()))
                || (part instanceof Call call && call.operator() == Operator.DECODE));
    }

    /** Replaces every part, operands first. */
    default Expression rewrite(UnaryOperator<Expression> rule) {
        if (this instanceof Call(Operator operator, List<Expression> operands, ColumnType type)) {
            return rule.apply(new Call(
                    operator, operands.stream().map(part -> part.rewrite(rule)).toList(), type));
        }
        return rule.apply(this);
    }

    static boolean isExact(ColumnType type) {
        return type.kind() == ColumnType.Kind.BIGINT || type.kind() == ColumnType.Kind.DECIMAL;
    }

    /** The type of a computed number that is held as this type is. */
    static ColumnType widen(ColumnType type) {
        return type.kind() == ColumnType.Kind.DECIMAL ? ColumnType.decimal(FULL_PRECISION, type.scale()) : type;
    }

    /** The value where the filter is true, and null elsewhere. */
    static Expression when(@Nullable Expression filter, Expression value) {
        return filter == null
                ? value
                : Call.of(Operator.CASE, value.type(), filter, value, Literal.ofNull(value.type()));
    }

    /** Both conditions, where an absent one is true. */
    static @Nullable Expression both(@Nullable Expression first, @Nullable Expression second) {
        if (first == null || second == null || first.equals(second)) {
            return first == null ? second : first;
        }
        return Call.of(Operator.AND, ColumnType.BOOLEAN, first, second);
    }
}
