package io.surety.kafka;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Puts back the digits of a decimal that passed the transforms as a float. A float has room for several decimals, and is
 * spelt as the shortest: 20000.119 as 20000.12.
 */
final class SentDigits implements RecordText.StandIns {
    private static final Pattern FLOAT = Pattern.compile("-?\\d+\\.\\d+(E-?\\d+)?");

    private final Supplier<@Nullable OwnJson> own;

    /** The record's numbers, by the converter's spelling. Most records need no second reading. */
    private @Nullable Map<String, List<Leaf>> byMade;

    SentDigits(Supplier<@Nullable OwnJson> own) {
        this.own = own;
    }

    @Override
    public @Nullable String of(String field, @Nullable Object value, @Nullable Schema schema) {
        boolean isFloat = value instanceof Float || value instanceof Double;
        if (!isFloat && !(value instanceof String text && FLOAT.matcher(text).matches())) {
            return null;
        }
        String made = String.valueOf(value);
        // A text may be anything, so it is taken for a number that was cast only under that number's name.
        List<Leaf> sources = numbers().getOrDefault(made, List.of()).stream()
                .filter(leaf -> isFloat || leaf.field().equals(field))
                .toList();
        if (sources.stream().allMatch(leaf -> wasSentAs(leaf, made))) {
            return null;
        }
        String sent = Objects.requireNonNull(sources.getFirst().text());
        return sources.stream().allMatch(leaf -> wasSentAs(leaf, sent)) ? sent : Doubt.TEXT;
    }

    private static boolean wasSentAs(Leaf leaf, String number) {
        return new BigDecimal(Objects.requireNonNull(leaf.text())).compareTo(new BigDecimal(number)) == 0;
    }

    private Map<String, List<Leaf>> numbers() {
        if (byMade == null) {
            OwnJson json = own.get();
            byMade = (json == null ? List.<Leaf>of() : json.leaves())
                    .stream()
                            .filter(leaf -> OwnJson.spellingOf(leaf.sent()) != null && leaf.fits())
                            .collect(Collectors.groupingBy(leaf -> String.valueOf(leaf.made())));
        }
        return byMade;
    }
}
