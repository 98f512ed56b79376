package io.surety.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The calls, operators and casts that have been compared with PostgreSQL's, as agreed.txt lists them. */
public final class Agreed {
    private static final Pattern ENTRY = Pattern.compile("(.+?) \\((.*?)\\)(?: as (.+))?");
    private static final Pattern FAMILY = Pattern.compile("(\\S+) := (.+)");
    private static final Pattern ADVICE = Pattern.compile("(.+?) : (.+)");

    public static final Agreed LIST = new Agreed();

    private final Map<String, List<Entry>> entries = new LinkedHashMap<>();
    private final Map<String, List<String>> families = new HashMap<>();
    private final Map<String, String> advice = new HashMap<>();

    /**
     * One name with its types.
     *
     * @param places for each argument, its types or their families. The last is ... if the one before it can be repeated.
     * @param spelling how a query writes it, with %s for each argument. Empty if its name tells.
     */
    public record Entry(String name, List<List<String>> places, String spelling) {}

    private Agreed() {
        try (InputStream file = Objects.requireNonNull(Agreed.class.getResourceAsStream("agreed.txt"))) {
            new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .forEach(this::read);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void read(String line) {
        Matcher family = FAMILY.matcher(line);
        Matcher substitute = ADVICE.matcher(line);
        Matcher entry = ENTRY.matcher(line);
        if (family.matches()) {
            families.put(family.group(1), words(family.group(2)));
        } else if (substitute.matches()) {
            words(substitute.group(1)).forEach(name -> advice.put(name, substitute.group(2)));
        } else if (entry.matches()) {
            List<List<String>> places = Stream.of(entry.group(2).split(", "))
                    .filter(place -> !place.isEmpty())
                    .map(Agreed::words)
                    .toList();
            words(entry.group(1))
                    .forEach(name -> entries.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(new Entry(name, places, Objects.requireNonNullElse(entry.group(3), ""))));
        } else {
            throw new IllegalStateException("agreed.txt: " + line);
        }
    }

    private static List<String> words(String text) {
        return List.of(text.split(" "));
    }

    public List<Entry> entries() {
        return entries.values().stream().flatMap(List::stream).toList();
    }

    /** Those that are listed or left out. Any other name is DuckDB's alone. */
    public Set<String> names() {
        return Set.copyOf(Stream.concat(entries.keySet().stream(), advice.keySet().stream())
                .toList());
    }

    /** Empty for a plain type. */
    public List<String> membersOf(String family) {
        return families.getOrDefault(family, List.of());
    }

    /** Refuses a name that is left out whatever its types. */
    void require(String name) {
        if (advice.containsKey(name) && !entries.containsKey(name)) {
            throw refusal(name, name);
        }
    }

    void require(String name, List<String> types) {
        List<Entry> listed = entries.getOrDefault(name, List.of());
        if (!listed.isEmpty() && listed.stream().noneMatch(entry -> takes(entry.places, types))) {
            throw refusal(name, name + "(" + String.join(", ", types) + ")");
        }
    }

    private boolean takes(List<List<String>> places, List<String> types) {
        boolean repeats = places.contains(List.of("..."));
        int last = places.size() - (repeats ? 2 : 1);
        return (repeats ? types.size() >= last : types.size() == places.size())
                && IntStream.range(0, types.size())
                        .allMatch(at -> isAmong(types.get(at), places.get(Math.min(at, last))));
    }

    private boolean isAmong(String type, List<String> choices) {
        return type.equals("null")
                || choices.stream()
                        .anyMatch(choice -> choice.equals(type)
                                || (!membersOf(choice).isEmpty() && isAmong(type, membersOf(choice))));
    }

    private SqlFailure refusal(String name, String call) {
        List<String> others = entries.getOrDefault(name, List.of()).stream()
                .map(entry -> entry.places.stream()
                        .map(place -> String.join(" or ", place))
                        .toList()
                        .toString())
                .toList();
        return SqlState.NOT_SUPPORTED.because(call + " is not supported: "
                + advice.getOrDefault(name, "cast its arguments to " + String.join(" or ", others)));
    }
}
