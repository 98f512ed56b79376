package io.surety.postgres.session;

import io.surety.postgres.link.ResultSource;
import io.surety.postgres.wire.Opening;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** All of a node's sessions, and the limits that they share. It trusts whoever connects. */
public final class Sessions {
    static final int MAX_SESSIONS = 64;
    static final int MAX_QUERIES = 2;
    static final int HELD_MIB = 192;

    final Runnable onStuck;
    final Semaphore turns = new Semaphore(MAX_QUERIES, true);
    /** One for each turn that is free. */
    final Deque<Worker> idle = new ConcurrentLinkedDeque<>(
            Stream.generate(Worker::new).limit(MAX_QUERIES).toList());
    /** For statements, and for answers until they are sent. */
    final Semaphore bytes = new Semaphore(HELD_MIB << 20);

    final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("postgres-timer").daemon().factory());

    private final Semaphore places = new Semaphore(MAX_SESSIONS);
    private final Map<Long, Queries> byKey = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();

    /** {@code onStuck} is run if a query goes on long after it was stopped. */
    public Sessions(Runnable onStuck) {
        this.onStuck = onStuck;
    }

    /** Serves one connection to its end, from all that its client may read. */
    public void talk(ResultSource source, DataInputStream in, OutputStream out) throws IOException {
        try {
            switch (Opening.read(in)) {
                case Opening.Cancel(long key) ->
                    Optional.ofNullable(byKey.get(key)).ifPresent(Queries::cancel);
                case Opening.Startup startup -> run(source, startup, in, out);
                case Opening.Encrypt _ -> throw SqlState.PROTOCOL_VIOLATION.because("encryption is the node's job");
            }
        } catch (SqlFailure failure) {
            out.write(failure.asFatal());
        }
    }

    private void run(ResultSource source, Opening.Startup startup, DataInputStream in, OutputStream out)
            throws IOException {
        Settings settings = new Settings(startup.parameters());
        if (!places.tryAcquire()) {
            throw SqlState.TOO_MANY_CONNECTIONS.because("this node has " + MAX_SESSIONS + " sessions; use another");
        }
        long key = random.nextLong() >>> 1;
        Queries queries = new Queries(this, source, settings);
        try (Session session = new Session(queries, settings, bytes, out)) {
            byKey.put(key, queries);
            List<String> extensions = startup.parameters().keySet().stream()
                    .filter(name -> name.startsWith("_pq_."))
                    .toList();
            if (startup.minorVersion() > 0 || !extensions.isEmpty()) {
                Outgoing offer =
                        new Outgoing('v').int32(Opening.MAJOR_VERSION << 16).int32(extensions.size());
                extensions.forEach(offer::text);
                out.write(offer.toBytes());
            }
            out.write(new Outgoing('R').int32(0).toBytes());
            out.write(
                    new Outgoing('K').int32((int) (key >> 32)).int32((int) key).toBytes());
            session.run(in);
        } finally {
            byKey.remove(key);
            places.release();
        }
    }
}
