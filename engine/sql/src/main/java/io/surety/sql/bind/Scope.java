package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.sql.bind.Relation.Field;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A FROM clause: its rows, and the names that their columns go by. */
record Scope(Relation relation, List<Table> tables) {
    /** The columns of one item of the clause. */
    record Table(String alias, List<Field> fields) {}

    static Scope of(String alias, Relation relation) {
        return new Scope(relation, List.of(new Table(alias, relation.fields())));
    }

    @Nullable
    Expression find(SqlIdentifier name) {
        List<String> parts = name.names;
        return tables.stream()
                .filter(table -> parts.size() == 1 || table.alias().equalsIgnoreCase(parts.getFirst()))
                .flatMap(table -> table.fields().stream())
                .filter(field -> field.name().equalsIgnoreCase(parts.getLast()))
                .map(Field::value)
                .findFirst()
                .orElse(null);
    }

    /** Other rows under the same names, given what becomes of each column. */
    Scope over(Relation rows, UnaryOperator<Expression> change) {
        return new Scope(
                rows,
                tables.stream()
                        .map(table -> new Table(table.alias, Field.mapped(table.fields, change)))
                        .toList());
    }

    /** Some rows, under the names of this scope and then another. */
    Scope beside(Scope right, Relation rows) {
        return new Scope(
                rows, Stream.concat(tables.stream(), right.tables.stream()).toList());
    }

    /** Whether a column or a condition uses a global aggregate, which belongs to the plan that it was bound in. */
    boolean readsGlobals() {
        return Stream.concat(Stream.of(relation.filter(), relation.guard()), fields().map(Field::value))
                .anyMatch(value -> value != null && value.contains(Expression.Global.class::isInstance));
    }

    Stream<Field> fields() {
        return tables.stream().flatMap(table -> table.fields().stream());
    }

    ExpressionBinder binder(Consumed consumed) {
        return new ExpressionBinder(consumed, this::column);
    }

    private @Nullable Expression column(SqlNode node) {
        return node instanceof SqlIdentifier name ? find(name) : null;
    }
}
