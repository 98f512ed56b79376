package io.surety.cli;

import io.surety.client.ClusterApi;
import io.surety.client.Past;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that say which part of the past a command reads. */
final class PastRange {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Time.class,
            description = "The start, in epoch seconds or ISO 8601 with an offset. Without it, a table gives its rows,"
                    + " and with it, its changes.")
    @Nullable
    Instant from;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Time.class,
            description =
                    "The end: exclusive for readings, and inclusive for results. Default: as far as there is data that cannot change.")
    @Nullable
    Instant until;

    @Option(names = "--as-of", paramLabel = "TIME", converter = Time.class, description = "A table as it was then.")
    @Nullable
    Instant asOf;

    @Option(
            names = "--key",
            paramLabel = "VALUE",
            split = ",",
            description = "Only the rows whose keys start with these values. Write a comma inside one as %%2C.")
    List<String> key = List.of();

    static final class Time implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.matches("-?[0-9]{1,12}(\\.[0-9]{1,3})?")
                        ? Instant.ofEpochMilli(
                                new BigDecimal(text).movePointRight(3).longValueExact())
                        : OffsetDateTime.parse(text).toInstant();
            } catch (DateTimeException _) {
                throw new TypeConversionException(
                        "'" + text + "' is neither epoch seconds nor a time such as 2027-01-31T14:00:00+01:00");
            }
        }
    }

    String[] keyValues() {
        return key.stream().map(value -> value.replaceAll("%2[Cc]", ",")).toArray(String[]::new);
    }

    /** Starts to read a stream or table, and tells the user of any gap or doubt. */
    Past open(ClusterApi api, String name) throws InterruptedException {
        if (from == null ? until != null : asOf != null) {
            throw new IllegalArgumentException("give --from and --until for readings, or --as-of for a table's rows");
        }
        Past.Builder builder = Past.of(api.urls(), api.credentials(), name).key(keyValues());
        Past past;
        if (from == null) {
            past = asOf == null ? builder.rows() : builder.rows(asOf);
        } else {
            past = until == null ? builder.readings(from) : builder.readings(from, until);
        }
        past.gap()
                .ifPresent(gap -> System.err.println("Warning: some of what " + name + " saved from " + gap.from()
                        + " to " + gap.to() + " was lost, and is missing here."));
        past.doubts()
                .ifPresent(doubts ->
                        System.err.println("Warning: " + name + " may lack some rows, being in doubt: " + doubts));
        return past;
    }
}
