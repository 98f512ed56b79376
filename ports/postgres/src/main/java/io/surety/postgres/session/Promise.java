package io.surety.postgres.session;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.Field;
import io.surety.postgres.wire.PgType;
import io.surety.postgres.wire.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that a client last heard a statement has. It reads every later answer by them. */
final class Promise {
    private @Nullable List<Field> fields;
    private List<SqlTable> tables = List.of();

    void make(List<Field> told, List<SqlTable> current) {
        fields = told;
        tables = current;
    }

    void require(List<Field> actual, List<SqlTable> current) {
        // While the tasks are the same, a name can differ only by a parameter's value.
        if (fields != null
                && !(tables.equals(current) ? typesOf(fields).equals(typesOf(actual)) : fields.equals(actual))) {
            throw SqlState.STALE_STATEMENT.because("cached plan must not change result type");
        }
    }

    private static List<PgType> typesOf(List<Field> columns) {
        return columns.stream().map(Field::type).toList();
    }
}
