package io.surety.postgres.node;

import static io.surety.postgres.node.GatewayResults.await;
import static io.surety.postgres.node.GatewayResults.told;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.api.Gateway;
import io.surety.api.GoneException;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.api.Subscription;
import io.surety.postgres.link.ResultSource;
import io.surety.postgres.link.Slice;
import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A slice of a stream or table, read as over HTTP, and so under the same limits. */
final class SavedRows implements ResultSource.Lines {
    /** Beyond any time that a clock can show. */
    private static final long FAR_MS = 1L << 50;

    private final Gateway gateway;
    private final ResultSource.Task source;
    private final Slice slice;
    private volatile @Nullable Subscription lines;

    SavedRows(Gateway gateway, ResultSource.Task source, Slice slice) {
        this.gateway = gateway;
        this.source = source;
        this.slice = slice;
    }

    /** Its newest is the last closed second. */
    static ResultSource.Task find(Gateway gateway, SqlTable table) {
        PastLines nothing =
                told(() -> await(gateway.read(table.name(), new PastQuery.Readings(FAR_MS, null, List.of()))));
        nothing.lines().close();
        return new ResultSource.Task(
                table.name(),
                table.kind(),
                nothing.streamId(),
                nothing.untilMs() == PastLines.UNSTARTED ? ResultSource.NONE : nothing.untilMs() / 1000 - 1);
    }

    @Override
    public byte[] next() {
        return told(() -> {
            try {
                Subscription begun = lines;
                return begun == null ? begin(Math.max(slice.from(), -FAR_MS / 1000)) : await(begun.next());
            } catch (GoneException gone) {
                throw SqlState.GONE.because("the rows of " + source.name() + " before "
                        + Instant.ofEpochSecond(gone.oldest())
                        + " are no longer retained: ask for later ones. A longer retain keeps more from now on");
            }
        });
    }

    private byte[] begin(long from) {
        long untilMs = (slice.until() + 1) * 1000;
        PastLines past;
        try {
            past = await(gateway.read(
                    source.name(),
                    source.kind() == SqlTable.Kind.TABLE
                            ? new PastQuery.Rows(untilMs - 1, slice.key())
                            : new PastQuery.Readings(from * 1000, untilMs, slice.key())));
        } catch (GoneException gone) {
            if (source.kind() == SqlTable.Kind.STREAM && slice.from() == Slice.OLDEST && gone.oldest() > from) {
                return begin(gone.oldest());
            }
            throw gone;
        }
        lines = past.lines();
        if (past.streamId() != source.id()) {
            throw SqlState.NO_TABLE.because(source.name() + " was deleted, and another now has its name");
        }
        String warning = Stream.concat(
                        Stream.ofNullable(past.gap())
                                .map(gap -> "some of what " + source.name() + " saved" + span(gap.from(), gap.to())
                                        + " was lost, and is missing here"),
                        past.doubts().stream()
                                .map(doubt -> source.name() + " may lack rows, being in doubt (" + doubt.cause() + ")"
                                        + span(doubt.from(), doubt.to())))
                .collect(Collectors.joining("; "));
        return warning.isEmpty() ? await(past.lines().next()) : (WARNING + warning).getBytes(UTF_8);
    }

    private static String span(long from, long to) {
        return " from " + Instant.ofEpochSecond(from) + " to " + Instant.ofEpochSecond(to);
    }

    @Override
    public void close() {
        Optional.ofNullable(lines).ifPresent(Subscription::close);
    }
}
