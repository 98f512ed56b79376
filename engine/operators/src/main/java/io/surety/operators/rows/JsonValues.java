package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes SQL values as JSON. A DECIMAL keeps its scale, and a TIMESTAMP is epoch seconds, as window_end is. */
final class JsonValues {
    private JsonValues() {}

    /** The columns from {@code first} on, as an array. */
    static byte[] array(Row row, int first, List<ColumnType> types) {
        StringBuilder json = new StringBuilder().append('[');
        for (int index = 0; index < types.size(); index++) {
            json.append(index == 0 ? "" : ",");
            if (row.isNull(first + index)) {
                json.append("null");
            } else if (types.get(index).kind() == ColumnType.Kind.VARCHAR) {
                json.append(quote(row.text(first + index)));
            } else {
                appendNumber(json, row.number(first + index), types.get(index));
            }
        }
        return json.append(']').toString().getBytes(StandardCharsets.UTF_8);
    }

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
