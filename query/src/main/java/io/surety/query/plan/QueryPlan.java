package io.surety.query.plan;

import io.surety.protocol.Column;
import io.surety.query.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A planned query, as plain data that survives {@link Json}. It has a result at every multiple of {@code slideSeconds}.
 *
 * @param keyed null if the rows follow from the globals alone
 */
public record QueryPlan(
        long slideSeconds,
        List<GlobalAggregate> globals,
        @Nullable KeyedPlan keyed,
        List<Column> columns) {}
