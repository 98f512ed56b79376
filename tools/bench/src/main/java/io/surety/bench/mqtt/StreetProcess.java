package io.surety.bench.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.json.JsonMapper;

/** A {@link Street} in a child process, which ends when this one does. Thread-safe. */
final class StreetProcess implements AutoCloseable {
    private final Process process;
    private final Pipe pipe;
    private final AtomicLong lastId = new AtomicLong();
    private final Map<Long, CompletableFuture<byte[]>> unanswered = new ConcurrentHashMap<>();

    StreetProcess(Street.Plan plan) throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "-Xmn32m",
                        "-Xms256m",
                        "-XX:+UseSerialGC",
                        // Nearly all its time is the kernel's, so better code would not pay for its compiler.
                        "-XX:TieredStopAtLevel=1",
                        // Standard output is the pipe.
                        "-Xlog:disable",
                        "-XX:+DisplayVMOutputToStderr",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Street.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        pipe = new Pipe(process.getInputStream(), process.getOutputStream());
        pipe.write(Pipe.Kind.PLAN, 0, JsonMapper.shared().writeValueAsBytes(plan));
        Thread.ofPlatform().daemon().name("street-replies").start(this::takeReplies);
    }

    CompletableFuture<?> reconnect() {
        return ask(Pipe.Kind.RECONNECT, new byte[0]);
    }

    CompletableFuture<Verdicts> publish(ReadingBatch batch) {
        return ask(Pipe.Kind.PUBLISH, batch.encode()).thenApply(Verdicts::decode);
    }

    @Override
    public void close() {
        process.destroy();
    }

    private CompletableFuture<byte[]> ask(Pipe.Kind kind, byte[] body) {
        long id = lastId.incrementAndGet();
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        unanswered.put(id, answer);
        pipe.write(kind, id, body);
        return answer;
    }

    private void takeReplies() {
        try {
            while (true) {
                Pipe.Letter reply = pipe.read();
                CompletableFuture<byte[]> answer = Objects.requireNonNull(unanswered.remove(reply.id()));
                if (reply.kind() == Pipe.Kind.DONE) {
                    answer.complete(reply.body());
                } else {
                    answer.completeExceptionally(new IOException(new String(reply.body(), UTF_8)));
                }
            }
        } catch (IOException e) {
            IOException ended = new IOException("a process of homes has ended: " + process, e);
            unanswered.values().forEach(answer -> answer.completeExceptionally(ended));
        }
    }
}
