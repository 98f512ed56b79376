package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.link.Acceptor;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A database and the thread that runs it, which a session has for one query. Both keep native memory between queries,
 * so there are only as many as may run at once.
 */
final class Worker {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(Thread.ofPlatform()
            .name("postgres-query")
            .daemon()
            .stackSize(Acceptor.STACK_BYTES)
            .factory());
    private volatile @Nullable Database database;

    <T> T call(Callable<T> work) throws InterruptedException {
        try {
            return thread.submit(work).get();
        } catch (ExecutionException failure) {
            switch (failure.getCause()) {
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw new IllegalStateException(failure);
            }
        }
    }

    Database database() throws SQLException {
        Database opened = database;
        opened = opened == null ? new Database() : opened;
        database = opened;
        return opened;
    }

    void interrupt() {
        Database opened = database;
        if (opened != null) {
            opened.interrupt();
        }
    }

    /** The next query gets a new database. */
    void discard() throws SQLException {
        Database opened = database;
        database = null;
        if (opened != null) {
            opened.close();
        }
    }
}
