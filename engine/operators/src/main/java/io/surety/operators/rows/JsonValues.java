package io.surety.operators.rows;

import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Writes SQL values as JSON. A DECIMAL keeps its scale, and a TIMESTAMP is epoch seconds, as window_end is. */
final class JsonValues {
    private JsonValues() {}

    static void appendNumber(StringBuilder json, long number, ColumnType type) {
        switch (type.kind()) {
            case BIGINT -> json.append(number);
            case DECIMAL -> json.append(BigDecimal.valueOf(number, type.scale()).toPlainString());
            case TIMESTAMP ->
                json.append(BigDecimal.valueOf(number, 3).stripTrailingZeros().toPlainString());
            case DOUBLE -> json.append(Double.longBitsToDouble(number));
            case BOOLEAN -> json.append(number != 0);
            case VARCHAR -> throw new IllegalArgumentException("text is not held in a number");
        }
    }

    static String quote(String text) {
        return Json.MAPPER.writeValueAsString(text);
    }

    static void write(ByteWriter out, String json) {
        write(out, json.getBytes(StandardCharsets.UTF_8));
    }

    static void write(ByteWriter out, byte[] json) {
        out.putRaw(json, 0, json.length);
    }
}
