package io.surety.query.graph;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.surety.protocol.StreamSchema;

/** An operator's settings. The names are stored, and never change. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({@JsonSubTypes.Type(value = OperatorSpec.Rekey.class, name = "rekey")})
public interface OperatorSpec {
    /** Copies a stream's readings, with the columns of the same names in another schema. */
    record Rekey(StreamSchema output) implements OperatorSpec {}
}
