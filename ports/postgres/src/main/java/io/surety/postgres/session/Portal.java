package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.engine.SqlText;
import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.Cells;
import io.surety.postgres.wire.Field;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.Request;
import io.surety.postgres.wire.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is ready to run, and then its answer. That is made whole before any of it is sent, so an error never
 * follows some rows, and a slow reader holds no turn.
 */
final class Portal {
    final SqlText text;
    private final Request.Formats formats;
    private final Promise promise;
    /** Linked, so that it shrinks as rows are sent. */
    private final Queue<byte[]> rows = new ConcurrentLinkedQueue<>();

    private List<Field> fields = List.of();
    private List<SqlTable> tables = List.of();
    private List<String> warnings = List.of();
    private boolean answered;

    Portal(SqlText text, Request.Formats formats, Promise promise) {
        this.text = text;
        this.formats = formats;
        this.promise = promise;
    }

    /** Runs it, if it is a query that has not run. */
    void answer(Queries queries, ZoneId zone, IntConsumer charge) {
        if (answered || !Commands.isQuery(text)) {
            return;
        }
        answered = queries.run((database, reading) -> {
            database.run(text, new Database.Rows() {
                @Override
                public void begin(List<Field> actual) {
                    tables = database.tables();
                    fields = actual;
                }

                @Override
                public void add(@Nullable Object[] row) {
                    reading.requireGoing();
                    byte[] message = encode(row, zone);
                    charge.accept(bytesOf(message));
                    rows.add(message);
                }
            });
            warnings = reading.warnings();
            return true;
        });
    }

    /** With its array's header and its place in the queue. */
    private static int bytesOf(byte[] row) {
        return row.length + 32;
    }

    private byte[] encode(@Nullable Object[] row, ZoneId zone) {
        Outgoing message = new Outgoing('D').int16(row.length);
        for (int index = 0; index < row.length; index++) {
            Object value = row[index];
            message.value(
                    value == null
                            ? null
                            : Cells.encode(value, fields.get(index).type(), formats.isBinary(index), zone));
        }
        return message.toBytes();
    }

    Outgoing describe() {
        promise.make(fields, tables);
        return Field.describe(fields, formats);
    }

    /** Sends so many rows, or with 0 all, and returns the message that follows them. */
    Outgoing send(int maxRows, OutputStream out, IntConsumer refund) throws IOException {
        promise.require(fields, tables);
        for (String warning : warnings) {
            out.write(SqlState.WARNING.because(warning).asWarning());
        }
        warnings = List.of();
        int sent = 0;
        for (; !rows.isEmpty() && (maxRows <= 0 || sent < maxRows); sent++) {
            byte[] row = rows.remove();
            out.write(row);
            refund.accept(bytesOf(row));
        }
        return rows.isEmpty() ? new Outgoing('C').text("SELECT " + sent) : new Outgoing('s');
    }
}
