package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.sql.bind.Relation.Field;
import java.util.List;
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
