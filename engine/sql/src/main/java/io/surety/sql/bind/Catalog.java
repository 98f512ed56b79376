package io.surety.sql.bind;

import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;

/** What a query can read. */
public interface Catalog {
    /** With the tables. */
    List<StreamDefinition> streams();

    List<String> taskNames();

    /** Throws a {@link Refusal} if the query may not read it. */
    TaskDefinition task(String name);

    /** Plans a part of the query as a task of its own, whose results the rest reads. */
    TaskDefinition innerTask(BoundQuery part);

    /** Told of each join that equates a BIGINT with a DECIMAL. */
    void noteUnlikeKey();
}
