package io.surety.bench.cluster;

import java.io.IOException;

/** The signals that Java cannot send by itself. */
public final class Signals {
    private Signals() {}

    public static void send(ProcessHandle process, String signal) throws IOException, InterruptedException {
        String command = "kill -" + signal + " " + process.pid();
        if (!process.isAlive()
                || new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
            throw new IOException("cannot send " + signal + " to process " + process.pid());
        }
    }
}
