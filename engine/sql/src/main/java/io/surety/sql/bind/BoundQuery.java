package io.surety.sql.bind;

import java.util.List;

/**
 * A query whose names and types are resolved.
 *
 * @param globals what the indexes of its global expressions refer to; some may be unused
 * @param shown the global aggregates that a result names
 */
public record BoundQuery(Relation result, List<GlobalValue> globals, List<Relation.Field> shown) {
    /** Parses, validates and binds a query, or throws a {@link Refusal}. */
    public static BoundQuery of(String sql, Catalog catalog) {
        try {
            return Effort.toBind(() -> new QueryBinder(new ValidatedSql(sql, catalog), catalog).bind());
        } catch (StackOverflowError tooDeep) {
            throw new Refusal("the query is nested too deeply");
        }
    }
}
