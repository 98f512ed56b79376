package io.surety.postgres;

import static java.util.Map.entry;

import io.surety.postgres.engine.Agreed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws calls of the list's entries, with ordinary values and each type's extremes. */
final class Calls {
    /** By type or family: the SQL for a value, and what goes into it. Times are about Berlin's changes of the clocks. */
    private static final Map<String, List<String>> SAMPLES = Map.ofEntries(
            of("bool", "true;false"),
            of("int2", "0;1;-3;32767;-32768"),
            of("int4", "0;1;2;3;11;-2;2024;2147483647;-2147483648"),
            of("int8", "0;1;12;-7;9223372036854775807;-9223372036854775808"),
            of("sum", "(select sum(%s::int8))", "0;5;-7;9223372036854775807"),
            of("numeric", "(%s)", "0.0;2.5;-0.5;-0.25;1.005;17.;1e-1;1e3;999999999999999.999;0.000000001"),
            of("quotient", "(%s)", "5 / 2.0;-1 / 4.0;0 / -1.0"),
            of("float4", "0;2.5;-0.5;0.1;17;3e38;Infinity;NaN"),
            of("float8", "0;-0;2.5;-0.5;0.3;17;1e308;1e-300;Infinity;-Infinity;NaN"),
            of(
                    "text",
                    ";a;b+; ab,a\\b ;%s;Ab;€😀;12;2.5;t;a\nb;2023-10-29;2023-10-29 02:30:00;2023-03-26T02:30Z;04:00:00 PM"
                            + ";16:00;2023-10-29 BC;1.5 days;1.5 months;2 weeks -3 hours;1 day 02:00:00 ago;-1 02:00;{1,2};[1.50]"),
            of("date", "2023-10-29;2024-02-29;2000-01-31;0001-01-01;9999-12-31;infinity"),
            of("time", "00:00:00;02:30:00;23:10:05.25;23:59:59.999999"),
            of("timetz", "10:00:00+02"),
            of(
                    "timestamp",
                    "2023-10-29 02:30:00;2023-03-26 02:30:00;2000-01-31 23:10:05.25;1969-12-31 23:59:59.999999"
                            + ";9999-12-31 23:59:59;-infinity"),
            of(
                    "timestamptz",
                    "2023-10-29 00:30:00Z;2023-10-29 01:30:00Z;2023-10-28 00:30:00Z;2023-09-29 00:30:00Z"
                            + ";2023-10-30 01:30:00Z;2023-03-25 01:30:00Z;2023-03-27 00:30:00Z;2000-01-31 23:10:05.25Z"
                            + ";1969-12-31 23:59:59.999999Z;infinity"),
            of(
                    "interval",
                    "0 s;1 day;-1 day;1 month;90 minutes;-1 day 2 hours;14 months 1.5 seconds;720 hours;0.006 seconds"),
            of("bytea", ";abc"),
            of("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11;00000000-0000-0000-0000-000000000000"),
            of("bit", "101"),
            of("json", "[];[1,2];[\"a\",[3]]"),
            of("bool[]", "{t,f};{NULL}"),
            of("int[]", "{};{1,2,2};{3,NULL}"),
            of("numeric[]", "array[%s]", "2.5;-0.5, 1.5, null"),
            of("float4[]", "{0.1,2}"),
            of("float8[]", "{2.5,-0};{1e308,NaN,NULL}"),
            of("text[]", "{};{a,\"b c\",\"\"};{12,NULL};{2023-10-29};{\"04:00:00 PM\"}"),
            of("date[]", "{2023-10-29,NULL}"),
            of("time[]", "{02:30:00}"),
            of("timestamp[]", "{\"2023-10-29 02:30:00\"}"),
            of("timestamptz[]", "{\"2023-10-29 00:30:00Z\",NULL}"),
            of("interval[]", "{\"1 month\",\"-1 day\"}"),
            of("json[]", "array['%s'::json]", "[1]"),
            of("matrix", "array[%s]", "array[1, 2], array[3, 4]"),
            of("row", "row(%s)", "1, 'a'::text;1, null::text;2, 'b c'::text"),
            of("row[]", "array[row(%s)]", "1, 'a'::text"),
            of("record", "(select r from (select %s) r)", "1 as a, 2.5::float8 as b"),
            of("record[]", "(select array_agg(r) from (select %s) r)", "1 as a"),
            of("count", "(%s)", "0;1;2;3;11;-1;-2"),
            of("factor", "(%s)", "0;1;-2;7::int8;2.5;0.001;0.3::float8;1 / 3.0"),
            of(
                    "near",
                    "(%s)",
                    "date '2023-10-28';timestamp '2023-10-28 02:30:00';timestamptz '2023-10-28 00:30:00Z'"
                            + ";timestamptz '2023-10-31 01:30:00Z';date '2023-08-31'"),
            of("step", "(interval '%s')", "1 day;-1 day;1 month;36 hours;1 day 1 hour"),
            // The manual lists negative positions as a difference.
            of("position", "(%s)", "0;1;2;3;11"),
            quoted("zone", "UTC;Asia/Tokyo;Europe/Berlin;America/St_Johns;Etc/GMT+3;CET;UTC+3;+03"),
            quoted(
                    "unit",
                    "microseconds;milliseconds;second;minute;hour;day;week;month;quarter;year;decade;century;millennium"),
            quoted(
                    "field",
                    "microseconds;milliseconds;second;minute;hour;day;week;month;quarter;year;decade;century;millennium"
                            + ";dow;isodow;doy;isoyear;epoch;julian;timezone;timezone_hour;timezone_minute"),
            quoted("like", ";%;a%;_b;%\\%%;%a\\\\b%;A_;€_;a_b"),
            quoted(
                    "pattern",
                    ";a;b+;^a;b$;a*;.;\\d+;\\s*;[^0-9];(a)(b?);a|ab;a?(ab)?;a.*?b;.*?,a*;\\w+;\\b;[[:alpha:]]{2};(?i)A;,"),
            quoted("replacement", ";x;[\\1];\\&\\&;\\b"),
            quoted("flags", "g;i;gi;n;gn;c;m;s;p;w;x;q"));

    private final Random random;

    /** @param arguments each gives a value of its type */
    record Call(Calls calls, Agreed.Entry entry, List<String> types, List<String> arguments) {
        String alone() {
            return "select " + with(arguments) + " as v";
        }

        /** With its arguments from the sides of a join, and its value through a GROUP BY and a UNION. */
        String acrossSteps() {
            List<String> columns = IntStream.range(0, arguments.size())
                    .mapToObj(at -> types.get(at).matches("field|flags") ? arguments.get(at) : "x" + at)
                    .toList();
            String sides = IntStream.range(0, arguments.size())
                    .mapToObj(at -> " join (select %s as x%s) t%2$s on true".formatted(arguments.get(at), at))
                    .collect(Collectors.joining());
            return "with u as (select %s as v from (select 1) t%s group by 1 union all %s) select v from u order by 1"
                    .formatted(with(columns), sides, alone());
        }

        String overGroups() {
            // Where terms cancel, what is left of them depends on the order of a float's sums.
            String call = types.contains("factor") ? "round(" + with(columns()) + "::numeric, 8)" : with(columns());
            boolean takesOrder = entry.name().matches("any_value|.*_agg");
            return "select k, " + (takesOrder ? call.replaceFirst("\\)$", " order by n)") : call) + rows()
                    + " group by k order by k";
        }

        String overWindow() {
            List<String> given = IntStream.range(0, types.size())
                    .mapToObj(at -> types.get(at).equals("count") ? arguments.get(at) : "x" + at)
                    .toList();
            return "select " + with(given) + " over (order by " + (entry.name().matches(".*(rank|dist)") ? "k" : "n")
                    + ")" + rows() + " order by n";
        }

        private List<String> columns() {
            return IntStream.range(0, types.size()).mapToObj(at -> "x" + at).toList();
        }

        private String rows() {
            return IntStream.range(0, 6)
                    .mapToObj(row -> "select %s as n, %s as k".formatted(row, (int) Math.sqrt(row))
                            + IntStream.range(0, types.size())
                                    .mapToObj(at -> ", " + calls.valueOf(types.get(at)) + " as x" + at)
                                    .collect(Collectors.joining()))
                    .collect(Collectors.joining(" union all ", " from (", ") t"));
        }

        private String with(List<String> given) {
            String name = entry.name();
            if (name.equals("cast")) {
                return "(" + given.getFirst() + "::" + types.getLast().replaceFirst("^sum", "numeric") + ")";
            } else if (!entry.spelling().isEmpty()) {
                return entry.spelling().formatted(given.toArray());
            } else if (name.matches("greatest|least|nullif|trim")) {
                return name + "(" + String.join(", ", given) + ")";
            } else if (name.matches("\\w+")) {
                return '"' + name + "\"(" + String.join(", ", given) + ")";
            }
            // All comparisons are listed as one.
            String sign = name.equals("=")
                    ? List.of("=", "<", ">=", "is distinct from").get(arguments.hashCode() & 3)
                    : name;
            return "(" + (given.size() == 1 ? sign + " " + given.getFirst() : String.join(" " + sign + " ", given))
                    + ")";
        }
    }

    Calls(Random random) {
        this.random = random;
    }

    private static Map.Entry<String, List<String>> of(String type, String values) {
        return of(type, "('%s'::" + type + ")", values);
    }

    private static Map.Entry<String, List<String>> quoted(String family, String values) {
        return of(family, "'%s'", values);
    }

    private static Map.Entry<String, List<String>> of(String type, String around, String values) {
        return entry(type, Stream.of(values.split(";")).map(around::formatted).toList());
    }

    Call draw(Agreed.Entry entry) {
        List<String> types = new ArrayList<>();
        List<String> choices = List.of();
        for (List<String> place : entry.places()) {
            choices = place.equals(List.of("..."))
                    ? choices
                    : place.stream().flatMap(Calls::typesOf).toList();
            // Most calls take two of one type, or an array and its item.
            String like = types.isEmpty() ? "" : types.getLast();
            boolean same = choices.contains(like) && random.nextBoolean();
            types.add(same ? like : pick(choices));
        }
        return new Call(this, entry, types, types.stream().map(this::valueOf).toList());
    }

    /** Any other type is DuckDB's alone. */
    private static Stream<String> typesOf(String choice) {
        if (SAMPLES.containsKey(choice) || choice.equals("other")) {
            return Stream.of(choice).filter(SAMPLES::containsKey);
        } else if (Agreed.LIST.membersOf(choice).isEmpty()) {
            throw new IllegalStateException("no samples of " + choice);
        }
        return Agreed.LIST.membersOf(choice).stream().flatMap(Calls::typesOf);
    }

    private String valueOf(String type) {
        String value = pick(SAMPLES.getOrDefault(type, List.of()));
        return random.nextInt(12) == 0 && value.startsWith("('") ? "(null::" + type + ")" : value;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
