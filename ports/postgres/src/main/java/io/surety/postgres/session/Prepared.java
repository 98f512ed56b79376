package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.engine.ParameterTypes;
import io.surety.postgres.engine.SqlText;
import io.surety.postgres.wire.Field;
import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.Request;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A statement that awaits its parameters. */
final class Prepared {
    private final SqlText text;
    private final List<Integer> types;
    private final Promise promise = new Promise();

    Prepared(SqlText text, List<Integer> given) {
        this.text = text;
        types = new ArrayList<>(given);
        types.addAll(Collections.nCopies(Math.max(0, text.parameterCount() - given.size()), 0));
    }

    /** Settles the parameters' types, and gives the messages for them and for the columns. */
    List<Outgoing> describe(Queries queries) {
        List<Field> fields = !Commands.isQuery(text)
                ? List.of()
                : queries.run((database, _) -> {
                    settleTypes(database);
                    List<Field> columns = database.fields(
                            text.bound(types.stream().map(Literals::sample).toList()));
                    promise.make(columns, database.tables());
                    return columns;
                });
        Outgoing parameters = new Outgoing('t').int16(types.size());
        types.forEach(parameters::int32);
        return List.of(parameters, Field.describe(fields, Request.Formats.TEXT));
    }

    private void settleTypes(Database database) throws SQLException {
        if (types.contains(0)) {
            Collections.copy(types, database.parameters(text, types));
        }
    }

    Portal bind(Request.Bind request, Queries queries) {
        if (request.values().size() != types.size()) {
            throw SqlState.PROTOCOL_VIOLATION.because("the statement has " + types.size() + " parameters, not "
                    + request.values().size());
        }
        if (Commands.isQuery(text) && ParameterTypes.areNeeded(text, types)) {
            var _ = queries.run((database, _) -> {
                settleTypes(database);
                return types;
            });
        }
        List<String> constants = IntStream.range(0, types.size())
                .mapToObj(index -> Literals.of(
                        types.get(index),
                        request.formats().isBinary(index),
                        request.values().get(index)))
                .toList();
        return new Portal(text.bound(constants), request.results(), promise);
    }
}
