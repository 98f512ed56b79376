package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.link.Acceptor;
import io.surety.postgres.link.RemoteResults;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.FileUtils;

/** Answers the clients that its node has let in, and ends with that node. */
public final class QueryProcess {
    /** The sockets, in the directory that it is given. */
    public static final String RESULTS = "results";

    public static final String SESSIONS = "sessions";
    public static final String READY = "ready";

    private QueryProcess() {}

    public static void main(String[] arguments) throws IOException, SQLException {
        Path directory = Path.of(arguments[0]);
        try {
            new Database().close();
            // DuckDB's library is loaded, and its copy would stay if this process and the node were killed together.
            FileUtils.listFiles(directory.toFile(), new String[] {"so"}, false).forEach(FileUtils::deleteQuietly);
            Sessions sessions = new Sessions(() -> giveUp("a query did not stop when told to"));
            // The node puts a session's pass before anything that its client says.
            Acceptor.start(
                    "postgres-session",
                    Acceptor.bind(directory.resolve(SESSIONS)),
                    (in, out) -> sessions.talk(new RemoteResults(directory.resolve(RESULTS), in.readLong()), in, out));
            Thread.ofPlatform().name("postgres-sockets").daemon().start(() -> watch(directory));
            System.out.println(READY);
            // The pipe closes however the node ends.
            System.in.transferTo(OutputStream.nullOutputStream());
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
        Runtime.getRuntime().halt(0);
    }

    /** A cleaner of temporary files may take the sockets. The node starts another process once this one has ended. */
    private static void watch(Path directory) {
        while (Files.exists(directory.resolve(RESULTS)) && Files.exists(directory.resolve(SESSIONS))) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
        giveUp("its sockets were deleted");
    }

    private static void giveUp(String why) {
        System.out.println(why);
        Runtime.getRuntime().halt(1);
    }
}
