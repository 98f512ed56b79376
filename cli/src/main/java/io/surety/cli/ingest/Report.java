package io.surety.cli.ingest;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.surety.protocol.Column;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.text.Chunk;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts a load's verdicts, and writes its refused rows as a CSV that can be corrected and loaded. */
public final class Report implements Closeable {
    private static final List<String> OWN_COLUMNS =
            List.of("refused_file", "refused_line", "refused_reason", "refused_detail");

    private final @Nullable CsvWriter refusedRows;
    private final Map<Verdict, Long> counts = new EnumMap<>(Verdict.class);
    private final Map<Verdict, String> firstRefusals = new EnumMap<>(Verdict.class);

    public Report(StreamSchema schema, @Nullable Writer refused) {
        refusedRows = refused == null ? null : CsvWriter.builder().build(refused);
        if (refusedRows != null) {
            refusedRows.writeRecord(Stream.concat(schema.columns().stream().map(Column::name), OWN_COLUMNS.stream())
                    .toList());
        }
    }

    void add(String source, Chunk chunk, Verdicts verdicts) throws IOException {
        counts.merge(Verdict.SAVED, (long) verdicts.count(Verdict.SAVED), Long::sum);
        for (Verdicts.Run run : verdicts.runs()) {
            counts.merge(run.verdict(), (long) run.size(), Long::sum);
            if (!run.verdict().refused()) {
                continue;
            }
            firstRefusals.computeIfAbsent(
                    run.verdict(), _ -> source + " line " + chunk.lineOfRow()[run.first()] + ": " + run.detail());
            for (int row = run.first(); refusedRows != null && row <= run.last(); row++) {
                Stream<String> why = Stream.of(
                        source,
                        Long.toString(chunk.lineOfRow()[row]),
                        run.verdict().wireName(),
                        run.detail());
                refusedRows.writeRecord(
                        Stream.concat(chunk.textOfRow().get(row).stream(), why).toList());
            }
        }
        if (refusedRows != null && verdicts.refused() > 0) {
            refusedRows.flush();
        }
    }

    public long refused() {
        return firstRefusals.keySet().stream().mapToLong(this::count).sum();
    }

    public String summary() {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%,d saved, %,d duplicate, %,d refused%n",
                count(Verdict.SAVED),
                count(Verdict.DUPLICATE),
                refused()));
        firstRefusals.forEach((verdict, first) -> text.append(
                String.format(Locale.ROOT, "  %,d %s, first at %s%n", count(verdict), verdict.wireName(), first)));
        return text.toString();
    }

    @Override
    public void close() throws IOException {
        if (refusedRows != null) {
            refusedRows.close();
        }
    }

    public long count(Verdict verdict) {
        return counts.getOrDefault(verdict, 0L);
    }
}
