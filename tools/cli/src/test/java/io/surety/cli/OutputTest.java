package io.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OutputTest {
    @Test
    void aNonBlockingPipeGetsEveryByteEvenFromAnInterruptedThread() throws Exception {
        Pipe pipe = Pipe.open();
        byte[] bytes = new byte[4 << 20];
        new Random(1).nextBytes(bytes);
        try (InputStream source = Channels.newInputStream(pipe.source())) {
            FutureTask<byte[]> read = new FutureTask<>(source::readAllBytes);
            Thread.ofPlatform().start(read);
            try (Pipe.SinkChannel sink = pipe.sink()) {
                sink.configureBlocking(false);
                Thread.currentThread().interrupt();
                new Output(sink).write(bytes);
                assertThat(Thread.interrupted()).isTrue();
            }
            assertThat(read.get()).isEqualTo(bytes);
        }
    }

    @Test
    void onlyAReaderThatHasGoneExcusesAFailedWrite() throws IOException {
        Pipe pipe = Pipe.open();
        pipe.source().close();
        assertThat(failToWrite(pipe).loss()).isNull();
        pipe.sink().close();
        assertThat(failToWrite(pipe).loss()).contains("Closed");
    }

    private static Output failToWrite(Pipe pipe) {
        Output output = new Output(pipe.sink());
        PrintStream printer = new PrintStream(output, true, UTF_8);
        printer.println("a row");
        assertThat(printer.checkError()).isTrue();
        return output;
    }
}
