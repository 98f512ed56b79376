package io.surety.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes an answer's values, in either format. */
public final class Cells {
    private static final DateTimeFormatter DATE = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR_OF_ERA, 4, 9, SignStyle.NEVER)
            .appendPattern("-MM-dd")
            .toFormatter(Locale.ROOT);
    private static final DateTimeFormatter LOCAL = new DateTimeFormatterBuilder()
            .append(DATE)
            .appendLiteral(' ')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .toFormatter(Locale.ROOT);
    private static final DateTimeFormatter OFFSET =
            new DateTimeFormatterBuilder().appendOffset("+HH:mm:ss", "+00").toFormatter(Locale.ROOT);
    private static final DateTimeFormatter ZONED =
            new DateTimeFormatterBuilder().append(LOCAL).append(OFFSET).toFormatter(Locale.ROOT);
    private static final Pattern INTERVAL = Pattern.compile(
            "(?:(-?\\d+) years? ?)?(?:(-?\\d+) months? ?)?(?:(-?\\d+) days? ?)?(?:(-?)(\\d+):(\\d+):([\\d.]+))?");

    /** DuckDB's driver gives an infinite time as the furthest that it can hold, which is further off than this. */
    private static final int FAR_YEARS = 290_000;

    private Cells() {}

    public static byte[] encode(Object value, PgType type, boolean binary, ZoneId zone) {
        if (!binary) {
            String text = text(value, zone);
            return (type == PgType.INTERVAL ? intervalText(text) : text).getBytes(UTF_8);
        } else if (infinity(value) != 0 && type.bytes > 0) {
            long lowest = Long.MIN_VALUE >> (Long.SIZE - Byte.SIZE * type.bytes);
            return whole(type, infinity(value) < 0 ? lowest : ~lowest);
        }
        return switch (type) {
            case BOOL -> whole(type, value.equals(true) ? 1 : 0);
            case INT2, INT4, INT8, OID -> whole(type, ((Number) value).longValue());
            case FLOAT4 -> whole(type, Float.floatToIntBits(((Number) value).floatValue()));
            case FLOAT8 -> whole(type, Double.doubleToLongBits(((Number) value).doubleValue()));
            case NUMERIC -> Numerics.encode(new BigDecimal(value.toString()));
            case TEXT, VARCHAR -> text(value, zone).getBytes(UTF_8);
            case DATE -> whole(type, ChronoUnit.DAYS.between(PgType.EPOCH.toLocalDate(), (LocalDate) value));
            case TIME -> whole(type, ((LocalTime) value).toNanoOfDay() / 1000);
            case TIMESTAMP -> whole(type, ChronoUnit.MICROS.between(PgType.EPOCH, (LocalDateTime) value));
            case TIMESTAMPTZ ->
                whole(type, ChronoUnit.MICROS.between(PgType.EPOCH.atOffset(ZoneOffset.UTC), (OffsetDateTime) value));
            case INTERVAL -> interval(value.toString());
        };
    }

    /** PostgreSQL marks a positive part after a negative one. */
    public static String intervalText(String text) {
        return text.replace("month", "mon")
                .replaceAll("-1 (year|mon|day)\\b", "$0s")
                .replaceAll("(-\\d+ \\w+ )(?=\\d)", "$1+");
    }

    private static byte[] whole(PgType type, long value) {
        return Arrays.copyOfRange(
                ByteBuffer.allocate(Long.BYTES).putLong(value).array(), Long.BYTES - type.bytes, Long.BYTES);
    }

    private static String text(Object value, ZoneId zone) {
        return switch (value) {
            case Boolean truth -> truth ? "t" : "f";
            case BigDecimal decimal -> decimal.toPlainString();
            case Double _, Float _ -> floatText((Number) value);
            case OffsetDateTime time -> timeText(time.atZoneSameInstant(zone), ZONED);
            case LocalDateTime time -> timeText(time, LOCAL);
            case LocalDate date -> timeText(date, DATE);
            case OffsetTime time -> text(time.toLocalTime(), zone) + OFFSET.format(time);
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
            case Object[] items ->
                Stream.of(items)
                        .map(item -> item == null
                                ? "NULL"
                                : item instanceof Object[] ? text(item, zone) : element(text(item, zone)))
                        .collect(Collectors.joining(",", "{", "}"));
            default -> value.toString();
        };
    }

    private static String element(String text) {
        return text.matches("(?i)(?!null$)[^\\s{},\"\\\\]+")
                ? text
                : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    private static String timeText(Temporal time, DateTimeFormatter format) {
        return switch (infinity(time)) {
            case 1 -> "infinity";
            case -1 -> "-infinity";
            default -> format.format(time) + (time.get(ChronoField.YEAR) < 1 ? " BC" : "");
        };
    }

    /** The sign of an infinite time, or 0. */
    private static int infinity(Object value) {
        return value instanceof Temporal time && time.isSupported(ChronoField.YEAR)
                ? Integer.signum(time.get(ChronoField.YEAR) / FAR_YEARS)
                : 0;
    }

    /** Takes a Double or a Float. */
    public static String floatText(Number number) {
        if (!Double.isFinite(number.doubleValue())) {
            return number.toString();
        } else if (Double.compare(number.doubleValue(), -0.0) == 0) {
            return "-0";
        }
        BigDecimal digits = new BigDecimal(number.toString()).stripTrailingZeros();
        int exponent = digits.precision() - digits.scale() - 1;
        if (exponent >= -4 && exponent < (number instanceof Float ? 6 : 15)) {
            return digits.toPlainString();
        }
        return digits.scaleByPowerOfTen(-exponent).toPlainString() + String.format(Locale.ROOT, "e%+03d", exponent);
    }

    /** DuckDB's driver gives an interval only as text. */
    private static byte[] interval(String text) {
        Matcher parts = INTERVAL.matcher(text);
        if (!parts.matches()) {
            throw SqlState.NOT_SUPPORTED.because("the interval " + text + " can be sent only as text");
        }
        int[] counts = IntStream.of(1, 2, 3)
                .map(group -> Integer.parseInt(Objects.requireNonNullElse(parts.group(group), "0")))
                .toArray();
        Duration time = parts.group(4) == null ? Duration.ZERO : Duration.parse(parts.replaceFirst("$4PT$5H$6M$7S"));
        return ByteBuffer.allocate(PgType.INTERVAL.bytes)
                .putLong(TimeUnit.MICROSECONDS.convert(time))
                .putInt(counts[2])
                .putInt(12 * counts[0] + counts[1])
                .array();
    }
}
