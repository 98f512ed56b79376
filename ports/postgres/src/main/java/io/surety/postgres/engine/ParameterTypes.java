package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.PgType;
import io.surety.postgres.wire.SqlFailure;
import java.sql.ParameterMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Gives parameters that have no type the one that PostgreSQL would. Drivers convert their values to it. */
public final class ParameterTypes {
    private static final Pattern OPERAND =
            Pattern.compile("[-+*/%][ (]*+\\$\\d++(?![ )]*+::)|\\$\\d++(?=[ )]*+[-+*/%])");
    private static final Pattern ARRAY =
            Pattern.compile("\\b(?:any|all|some) ?\\( ?\\$\\d++ ?\\)|\\$\\d++(?= ?(?:::|as )[\\w ]++\\[\\])");

    private final Sandbox sandbox;
    private final SqlText query;
    private final List<Integer> types;

    /** Types are given by their ids, with 0 for none. */
    ParameterTypes(Sandbox sandbox, SqlText query, List<Integer> given) {
        this.sandbox = sandbox;
        this.query = query;
        types = new ArrayList<>(given);
    }

    /** Whether one has no type in a place where text does not take that of its neighbor. */
    public static boolean areNeeded(SqlText query, List<Integer> types) {
        return !untyped(OPERAND, query, types).isEmpty()
                || !untyped(ARRAY, query, types).isEmpty();
    }

    private static Set<Integer> untyped(Pattern place, SqlText query, List<Integer> types) {
        return place.matcher(query.code())
                .results()
                .flatMap(found -> SqlText.PARAMETER.matcher(found.group()).results())
                .map(parameter -> Integer.parseInt(parameter.group(1)) - 1)
                .filter(index -> types.get(index) == 0)
                .collect(Collectors.toSet());
    }

    List<Integer> settle() throws SQLException {
        settleOperands();
        settleOthers();
        return types;
    }

    /** DuckDB cannot tell these. So each is planned as its own name, cast to the narrowest number, to see what it meets. */
    private void settleOperands() throws SQLException {
        Set<Integer> operands = untyped(OPERAND, query, types);
        if (!operands.isEmpty() && !settleAsNumbers(operands)) {
            for (int index : operands) {
                var _ = settleAsNumbers(Set.of(index));
            }
        }
    }

    private boolean settleAsNumbers(Set<Integer> operands) throws SQLException {
        JsonNode plan;
        try {
            plan = sandbox.plans(
                    sandbox.checked(
                            with(query, index -> operands.contains(index) ? "('$" + index + "'::tinyint)" : "NULL")),
                    false);
        } catch (SqlFailure _) {
            // One of them is added to a time, say.
            return false;
        }
        Plans.within(plan)
                .filter(term -> text(term, "name").matches("[-+*/%]+")
                        && term.path("children").size() == 2)
                .forEach(term -> {
                    for (int side = 0; side < 2; side++) {
                        String name = Plans.valueOf(
                                        Plans.bare(term.path("children").path(side)))
                                .stringValue("");
                        int index = name.matches("\\$\\d{1,5}") ? Integer.parseInt(name.substring(1)) : -1;
                        if (operands.contains(index)) {
                            JsonNode other = term.path("children").path(1 - side);
                            PgType met = Plans.pgType(Plans.typeOf(other));
                            // Decimals are divided as doubles.
                            boolean decimal = met == PgType.FLOAT8
                                    && Plans.typeOf(Plans.bare(other)).equals("DECIMAL");
                            boolean scalesInterval = met == PgType.INTERVAL;
                            types.set(
                                    index,
                                    (scalesInterval
                                                    ? PgType.FLOAT8
                                                    : decimal || met == PgType.INT2 ? PgType.NUMERIC : met)
                                            .oid);
                        }
                    }
                });
        return true;
    }

    private void settleOthers() throws SQLException {
        Set<Integer> arrays = untyped(ARRAY, query, types);
        List<Integer> open =
                untyped(SqlText.PARAMETER, query, types).stream().sorted().toList();
        // Compared with one item, in place of any.
        SqlText single = query.replace(ARRAY, place -> place.replaceFirst("^\\w+", ""));
        sandbox.prepared(sandbox.checked(with(single, index -> "$" + (open.indexOf(index) + 1))), statement -> {
            ParameterMetaData known = statement.getParameterMetaData();
            for (int place = 0; place < open.size(); place++) {
                PgType type = typeOf(known, place + 1);
                types.set(open.get(place), arrays.contains(open.get(place)) ? type.arrayOid : type.oid);
            }
            return types;
        });
        types.replaceAll(type -> type == 0 ? PgType.TEXT.oid : type);
    }

    private static PgType typeOf(ParameterMetaData known, int number) {
        try {
            return Plans.pgType(known.getParameterTypeName(number).replace("[]", ""));
        } catch (SQLException | IndexOutOfBoundsException _) {
            // DuckDB could not tell.
            return PgType.TEXT;
        }
    }

    private SqlText with(SqlText text, IntFunction<String> untyped) {
        return text.bound(IntStream.range(0, types.size())
                .mapToObj(index -> types.get(index) == 0 ? untyped.apply(index) : Literals.sample(types.get(index)))
                .toList());
    }
}
