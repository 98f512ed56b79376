package io.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.client.Past;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "read", description = "Print a stream's saved readings or a table's rows, as JSON lines.")
final class ReadCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The stream or table.")
    String name = "";

    @Mixin
    PastRange range = new PastRange();

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        OutputStream out = new BufferedOutputStream(System.out, 1 << 16);
        try (Past past = range.open(cluster.liveNodes(), name)) {
            for (Optional<String> line = past.next();
                    line.isPresent() && !System.out.checkError();
                    line = past.next()) {
                out.write((line.get() + "\n").getBytes(UTF_8));
            }
        } finally {
            out.flush();
        }
        return 0;
    }
}
