package io.surety.postgres.session;

import io.surety.postgres.engine.SqlText;
import io.surety.postgres.wire.Field;
import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.PgType;
import io.surety.postgres.wire.Request;
import io.surety.postgres.wire.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement that awaits its parameters. */
final class Prepared {
    private final SqlText text;
    private final List<Integer> types;
    private @Nullable List<Field> described;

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
                    List<PgType> inferred = types.contains(0) ? database.parameters(text) : List.of();
                    for (int index = 0; index < inferred.size(); index++) {
                        if (types.get(index) == 0) {
                            types.set(index, inferred.get(index).oid);
                        }
                    }
                    return database.fields(
                            text.bound(types.stream().map(Literals::sample).toList()));
                });
        described = fields;
        Outgoing parameters = new Outgoing('t').int16(types.size());
        types.forEach(parameters::int32);
        return List.of(parameters, Field.describe(fields, Request.Formats.TEXT));
    }

    Portal bind(Request.Bind request) {
        if (request.values().size() != types.size()) {
            throw SqlState.PROTOCOL_VIOLATION.because("the statement has " + types.size() + " parameters, not "
                    + request.values().size());
        }
        List<String> constants = IntStream.range(0, types.size())
                .mapToObj(index -> Literals.of(
                        types.get(index),
                        request.formats().isBinary(index),
                        request.values().get(index)))
                .toList();
        return new Portal(text.bound(constants), request.results(), described);
    }
}
