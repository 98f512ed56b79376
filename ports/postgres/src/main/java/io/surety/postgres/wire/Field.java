package io.surety.postgres.wire;

import java.util.List;

/** A column of an answer. */
public record Field(String name, PgType type) {
    /** The message that describes an answer's rows, or says that there are none. */
    public static Outgoing describe(List<Field> fields, Request.Formats formats) {
        if (fields.isEmpty()) {
            return new Outgoing('n');
        }
        Outgoing message = new Outgoing('T').int16(fields.size());
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            message.text(field.name)
                    .int32(0)
                    .int16(0)
                    .int32(field.type.oid)
                    .int16(field.type.bytes)
                    .int32(-1)
                    .int16(formats.isBinary(index) ? 1 : 0);
        }
        return message;
    }
}
