package io.surety.postgres.session;

import io.surety.postgres.engine.Database;
import io.surety.postgres.link.Acceptor;
import io.surety.postgres.link.RemoteResults;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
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
            new Sessions(new RemoteResults(directory.resolve(RESULTS)), QueryProcess::giveUp)
                    .serve(Acceptor.bind(directory.resolve(SESSIONS)));
            System.out.println(READY);
            // The pipe closes however the node ends.
            System.in.transferTo(OutputStream.nullOutputStream());
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
        Runtime.getRuntime().halt(0);
    }

    private static void giveUp() {
        System.out.println("a query did not stop when told to");
        Runtime.getRuntime().halt(1);
    }
}
