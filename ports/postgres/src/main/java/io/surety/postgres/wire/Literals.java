package io.surety.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Turns parameters into SQL constants, so that the planner sees which slides and keys they ask for. */
public final class Literals {
    private static final Pattern ELEMENT = Pattern.compile("\"((?:[^\"\\\\]|\\\\.)*+)\"|[^,\\s][^,]*+", Pattern.DOTALL);
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?(\\d{1,999}+\\.?\\d{0,999}+|\\.\\d{1,999}+)([eE][-+]?\\d{1,4}+)?");

    /** Of a decimal in DuckDB. */
    public static final int MAX_DIGITS = 38;

    private Literals() {}

    public static String quote(String text) {
        if (text.indexOf(0) >= 0) {
            throw SqlState.BAD_VALUE.because("text cannot hold a zero byte");
        }
        return "'" + text.replace("'", "''") + "'";
    }

    /** A parameter of the type with this id. An empty value is NULL. */
    public static String of(int oid, boolean binary, Optional<byte[]> value) {
        Optional<PgType> known = PgType.find(oid);
        PgType type = known.orElse(PgType.TEXT);
        boolean array = oid == type.arrayOid;
        if (value.isEmpty()) {
            return array ? "CAST(NULL AS " + type + "[])" : cast("NULL", type);
        } else if (binary && known.isEmpty()) {
            throw SqlState.NOT_SUPPORTED.because("send parameters of type " + oid + " as text");
        } else if (!array) {
            return constant(binary ? decode(type, value.get()) : new String(value.get(), UTF_8), type);
        }
        List<String> items =
                binary ? items(type, new Incoming(value.get())) : items(type, new String(value.get(), UTF_8));
        return "ARRAY[" + String.join(",", items) + "]";
    }

    /** An array that is written like {a,b}. */
    public static String array(String text) {
        return of(PgType.TEXT.arrayOid, false, Optional.of(text.getBytes(UTF_8)));
    }

    /** Stands for any parameter of a type, where only the types of the answer are wanted. */
    public static String sample(int oid) {
        PgType type = PgType.find(oid).orElse(PgType.TEXT);
        // DuckDB takes whatever is computed from a NULL for an integer.
        String value = constant(
                switch (type) {
                    case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "2000-01-01 00:00:00";
                    case INTERVAL -> "1 second";
                    default -> "1";
                },
                type);
        return oid == type.arrayOid ? "ARRAY[" + value + "]" : value;
    }

    private static String constant(String text, PgType type) {
        return type == PgType.NUMERIC ? numeric(text) : cast(quote(text), type);
    }

    /** A constant with all of these digits. */
    public static String numeric(String text) {
        if (text.strip().matches("(?i)[-+]?inf(inity)?|nan")) {
            // No decimal holds these.
            return cast(quote(text), PgType.FLOAT8);
        } else if (!NUMBER.matcher(text.strip()).matches()) {
            throw SqlState.BAD_DATA.because("a numeric must be a number of ordinary size");
        }
        // A bare 4 would be an integer, and a bare NUMERIC has three places.
        BigDecimal number = new BigDecimal(text.strip());
        int places = Math.max(0, number.scale());
        int digits = Math.max(1, number.precision() - number.scale()) + places;
        return digits > MAX_DIGITS
                ? cast(quote(text), PgType.FLOAT8)
                : "CAST('" + number.toPlainString() + "' AS DECIMAL(" + digits + "," + places + "))";
    }

    /** Text is left to take the type of what it is compared with. */
    private static String cast(String constant, PgType type) {
        return type == PgType.TEXT || type == PgType.VARCHAR ? constant : "CAST(" + constant + " AS " + type + ")";
    }

    private static List<String> items(PgType type, String array) {
        if (!array.startsWith("{") || !array.endsWith("}") || array.startsWith("{{")) {
            throw SqlState.BAD_VALUE.because("an array must be like {1,2}");
        }
        return ELEMENT.matcher(array.substring(1, array.length() - 1))
                .results()
                .map(item -> item.group(1) != null
                        ? constant(item.group(1).replaceAll("(?s)\\\\(.)", "$1"), type)
                        : item.group().strip().equalsIgnoreCase("null")
                                ? "NULL"
                                : constant(item.group().strip(), type))
                .toList();
    }

    private static List<String> items(PgType type, Incoming array) {
        int dimensions = array.int32();
        // Its flags and its items' type.
        array.int64();
        if (dimensions == 0) {
            return List.of();
        } else if (dimensions != 1) {
            throw SqlState.NOT_SUPPORTED.because("an array must have one dimension");
        }
        int count = array.int32();
        // Its first index.
        array.int32();
        List<String> items = new ArrayList<>();
        while (items.size() < count) {
            items.add(of(type.oid, true, array.value()));
        }
        return items;
    }

    private static String decode(PgType type, byte[] bytes) {
        Incoming in = new Incoming(bytes);
        if (type.bytes > 0 && bytes.length != type.bytes) {
            throw SqlState.BAD_VALUE.because("a binary " + type.sqlName + " has " + type.bytes + " bytes");
        }
        if (type == PgType.DATE || type == PgType.TIMESTAMP || type == PgType.TIMESTAMPTZ) {
            BigInteger count = new BigInteger(bytes);
            // The highest and the lowest number stand for the infinities.
            if (count.bitCount() == Byte.SIZE * bytes.length - 1) {
                return count.signum() < 0 ? "-infinity" : "infinity";
            }
        }
        try {
            Object value = switch (type) {
                case BOOL -> in.int8() != 0;
                case INT2 -> in.int16();
                case INT4, OID -> in.int32();
                case INT8 -> in.int64();
                case FLOAT4 -> Float.intBitsToFloat(in.int32());
                case FLOAT8 -> Double.longBitsToDouble(in.int64());
                case NUMERIC -> Numerics.decode(in);
                case TEXT, VARCHAR -> new String(bytes, UTF_8);
                case DATE -> PgType.EPOCH.toLocalDate().plusDays(in.int32());
                case TIME ->
                    DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(in.int64(), ChronoUnit.MICROS));
                case TIMESTAMP, TIMESTAMPTZ ->
                    PgType.EPOCH.plus(in.int64(), ChronoUnit.MICROS).toInstant(ZoneOffset.UTC);
                case INTERVAL -> in.int64() + " microseconds " + in.int32() + " days " + in.int32() + " months";
            };
            return value.toString();
        } catch (DateTimeException _) {
            throw SqlState.BAD_VALUE.because("a time is out of range");
        }
    }
}
