package io.surety.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A PostgreSQL server of a test's own. */
final class RealPostgres {
    /** PostgreSQL needs an ordinary user. */
    private static final boolean AS_NOBODY = "root".equals(System.getProperty("user.name"));

    private final Path programs;
    private final Path dir;
    private final int port;
    private final String password = UUID.randomUUID().toString();

    RealPostgres(Path programs, Path dir) throws IOException, InterruptedException {
        this.programs = programs;
        this.dir = dir;
        for (Path path : List.of(dir, Files.writeString(dir.resolve("password"), password))) {
            if (AS_NOBODY) {
                Files.setOwner(
                        path,
                        dir.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
            }
        }
        run(
                "initdb",
                "-D",
                "data",
                "-U",
                "reader",
                "-A",
                "scram-sha-256",
                "--pwfile=password",
                "-E",
                "UTF8",
                "--locale=C",
                "--no-sync");
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        run(
                "pg_ctl",
                "start",
                "-D",
                "data",
                "-l",
                "log",
                "-t",
                "300",
                "-o",
                "-F -h 127.0.0.1 -k '' -c jit=off -p " + port);
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?sslmode=disable&prepareThreshold=0",
                "reader",
                password);
    }

    void stop() throws IOException, InterruptedException {
        run("pg_ctl", "stop", "-D", "data", "-m", "immediate");
    }

    private void run(String program, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                AS_NOBODY ? List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups") : List.of());
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(said).isZero();
    }
}
