package io.surety.sql.bind;

import io.surety.query.manifest.StreamDefinition;
import java.util.List;

/**
 * A query whose names and types are resolved.
 *
 * @param globals what the indexes of its global expressions refer to; some may be unused
 * @param shown the global aggregates that a result names
 */
public record BoundQuery(
        StreamDefinition stream,
        long slideSeconds,
        long offsetSeconds,
        Relation result,
        List<GlobalValue> globals,
        List<Relation.Field> shown) {
    /** Parses, validates and binds a query, or throws a {@link Refusal}. */
    public static BoundQuery of(String sql, List<StreamDefinition> streams) {
        try {
            return new QueryBinder(new ValidatedSql(sql, streams), streams).bind();
        } catch (StackOverflowError tooDeep) {
            throw new Refusal("the query is nested too deeply");
        }
    }
}
