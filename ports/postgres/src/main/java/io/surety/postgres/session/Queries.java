package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.engine.Reading;
import io.surety.postgres.link.ResultSource;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.StreamConstraintsException;

/** Runs one session's queries: each in its turn, and for no longer than it may. */
final class Queries {
    private static final long LOOK_MS = 50;
    /** Looks are counted, so that a process that was paused or starved is not taken for stuck. */
    private static final int STUCK_LOOKS = 600;

    private final Sessions shared;
    private final ResultSource source;
    private final Settings settings;
    private volatile @Nullable Reading current;

    interface Work<T> {
        T in(Database database, Reading reading) throws SQLException;
    }

    Queries(Sessions shared, ResultSource source, Settings settings) {
        this.source = source;
        this.shared = shared;
        this.settings = settings;
    }

    <T> T run(Work<T> work) {
        try (Reading reading = new Reading(source);
                Watch watch = new Watch(reading)) {
            current = reading;
            while (!shared.turns.tryAcquire(LOOK_MS, TimeUnit.MILLISECONDS)) {
                reading.requireGoing();
            }
            Worker worker = shared.idle.pop();
            try {
                watch.follow(worker);
                return worker.call(() -> runAt(worker, reading, work));
            } finally {
                watch.follow(null);
                shared.idle.push(worker);
                shared.turns.release();
            }
        } catch (InterruptedException _) {
            throw SqlState.CANCELLED.because("the query was interrupted");
        } catch (OutOfMemoryError _) {
            throw SqlState.OUT_OF_MEMORY.because("there is no memory for this query: ask for less");
        } catch (StreamConstraintsException _) {
            throw SqlState.TOO_LARGE.because("the query is too complex");
        } catch (DateTimeException | ArithmeticException failure) {
            throw SqlState.BAD_DATA.because("a value cannot be sent: " + failure.getMessage());
        }
    }

    /** Any thread may call it. */
    void cancel() {
        Optional.ofNullable(current)
                .ifPresent(
                        reading -> reading.stop(SqlState.CANCELLED.because("canceling statement due to user request")));
    }

    private <T> T runAt(Worker worker, Reading reading, Work<T> work) throws SQLException {
        // A bug of DuckDB's, a shortage or an interruption may leave it halfway through a change.
        boolean sound = false;
        try {
            Database database = worker.database();
            database.prepareFor(reading, settings.all());
            T done = work.in(database, reading);
            sound = true;
            return done;
        } catch (SQLException | SqlFailure failure) {
            SqlFailure told = failure instanceof SQLException inner ? Database.explain(inner) : (SqlFailure) failure;
            sound = told.state() != SqlState.INTERNAL && told.state() != SqlState.OUT_OF_MEMORY;
            reading.requireGoing();
            throw told;
        } finally {
            if (!sound || reading.isStopped()) {
                worker.discard();
            }
        }
    }

    /** Stops a query at its deadline, and interrupts a stopped one until it ends. */
    private final class Watch implements AutoCloseable {
        private final Reading reading;
        private final long limitMs = settings.timeoutMs();
        private final long startNs = System.nanoTime();
        private final Future<?> looking;
        private int interruptions;
        private @Nullable Worker worker;

        Watch(Reading reading) {
            this.reading = reading;
            looking = shared.timer.scheduleWithFixedDelay(this::look, LOOK_MS, LOOK_MS, TimeUnit.MILLISECONDS);
        }

        synchronized void follow(@Nullable Worker running) {
            worker = running;
        }

        private synchronized void look() {
            if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) >= limitMs) {
                reading.stop(SqlState.CANCELLED.because("canceling statement due to statement timeout of " + limitMs
                        + " ms: ask for a shorter range of time, or for one key"));
            }
            if (worker != null && reading.isStopped()) {
                worker.interrupt();
                if (++interruptions == STUCK_LOOKS) {
                    shared.onStuck.run();
                }
            }
        }

        @Override
        public synchronized void close() {
            looking.cancel(false);
        }
    }
}
