package io.surety.cli.ingest;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.text.Chunk;
import io.surety.text.FormulaGuard;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts a load's verdicts, and writes its refused rows as a CSV that can be corrected and loaded. */
public final class Report implements Closeable {
    private static final List<String> OWN_COLUMNS =
            List.of("refused_file", "refused_line", "refused_reason", "refused_detail", Chunk.SET_ASIDE);

    private static final Pattern NUMBER = Pattern.compile("[-+]?[\\d.,]+([eE][-+]?\\d+)?");

    private final List<Column> columns;
    private final List<String> files;
    private final @Nullable CsvWriter refusedRows;
    private final Map<Verdict, Long> counts = new EnumMap<>(Verdict.class);
    private final Map<Verdict, String> firstRefusals = new EnumMap<>(Verdict.class);
    private long skipped;

    public Report(StreamSchema schema, List<String> files, @Nullable Writer refused) {
        this.files = files;
        columns = schema.columns();
        refusedRows = refused == null
                ? null
                : CsvWriter.builder().quoteStrategy(FormulaGuard.QUOTES).build(refused);
        if (refusedRows != null) {
            refusedRows.writeRecord(Stream.concat(schema.columns().stream().map(Column::name), OWN_COLUMNS.stream())
                    .toList());
        }
    }

    void addInvalid(int file, Chunk chunk) throws IOException {
        for (Verdicts.Run run : chunk.invalid()) {
            count(run, file, chunk.lineOfRow()[run.first()]);
            if (refusedRows != null) {
                write(
                        refusedRows,
                        run,
                        file,
                        chunk.lineOfRow()[run.first()],
                        chunk.textOfRow().get(run.first()));
            }
        }
        flush(!chunk.invalid().isEmpty());
    }

    void add(Batch batch, Verdicts verdicts) throws IOException {
        counts.merge(Verdict.SAVED, (long) verdicts.count(Verdict.SAVED), Long::sum);
        for (Verdicts.Run run : verdicts.runs()) {
            count(run, batch.file(run.first()), batch.line(run.first()));
            for (int row = run.first(); refusedRows != null && run.verdict().refused() && row <= run.last(); row++) {
                write(refusedRows, run, batch.file(row), batch.line(row), batch.text(row));
            }
        }
        flush(verdicts.refused() > 0);
    }

    /** Rows that are about to be added as duplicates, though nothing but their own first sending can have saved them. */
    void countAsSaved(int rows) {
        counts.merge(Verdict.SAVED, (long) rows, Long::sum);
        counts.merge(Verdict.DUPLICATE, (long) -rows, Long::sum);
    }

    /** Rows of which nothing says whether they are saved. */
    void addSkipped(int rows) {
        skipped += rows;
    }

    String place(int file, long line) {
        return files.get(file) + " line " + line;
    }

    private void count(Verdicts.Run run, int file, long line) {
        counts.merge(run.verdict(), (long) run.size(), Long::sum);
        if (run.verdict().refused()) {
            firstRefusals.computeIfAbsent(run.verdict(), _ -> place(file, line) + ": " + run.detail());
        }
    }

    private void write(CsvWriter out, Verdicts.Run run, int file, long line, List<String> text) {
        List<String> fields = new ArrayList<>(text);
        fields.addAll(
                text.size() - 1,
                List.of(files.get(file), Long.toString(line), run.verdict().wireName(), run.detail()));
        for (int at = 0; at < fields.size(); at++) {
            boolean isNumber = at < columns.size()
                    && !columns.get(at).type().equals(ColumnType.VARCHAR)
                    && NUMBER.matcher(fields.get(at)).matches();
            fields.set(at, isNumber ? fields.get(at) : FormulaGuard.put(fields.get(at)));
        }
        out.writeRecord(fields);
    }

    private void flush(boolean anyWritten) throws IOException {
        if (refusedRows != null && anyWritten) {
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
        if (skipped > 0) {
            text.append(String.format(Locale.ROOT, "%,d skipped, which an earlier load may have saved%n", skipped));
        }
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
