package io.surety.simulation;

import io.surety.simulation.history.Violation;
import io.surety.simulation.setup.Mode;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs one seed, or a range of seeds on all cores. */
public final class Main {
    private static final int MAX_PRINTED_CHARS = 1_500;

    private Main() {}

    public static void main(String[] words) {
        Mode mode = words.length > 0 ? Mode.of(words[0]) : Mode.ANY_FAULTS;
        String[] args = Arrays.copyOfRange(words, mode == Mode.ANY_FAULTS ? 0 : 1, words.length);
        if (args.length < 1 || args.length > 2 || !Arrays.stream(args).allMatch(arg -> arg.matches("\\d{1,18}"))) {
            System.err.println("usage: checks/simulation/run [--pairs | --silent] FIRST_SEED [LAST_SEED]");
            System.exit(2);
        }
        long first = Long.parseLong(args[0]);
        long last = Long.parseLong(args[args.length - 1]);
        Summary summary = new Summary();
        AtomicLong next = new AtomicLong(first);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
                        Scenario.Outcome outcome = Scenario.run(mode, seed);
                        summary.add(outcome);
                        print(outcome, first == last);
                    }
                });
        System.out.println(summary);
        System.exit(summary.failed().isEmpty() ? 0 : 1);
    }

    private static void print(Scenario.Outcome outcome, boolean inFull) {
        Violation failure = outcome.failure();
        if (inFull) {
            if (failure != null) {
                failure.printStackTrace(System.out);
            }
            System.out.println(outcome.describe() + "\ntrace: " + Long.toHexString(outcome.traceHash()));
        } else if (failure != null) {
            System.out.println(outcome.describe()
                    .lines()
                    .map(line -> line.substring(0, Math.min(line.length(), MAX_PRINTED_CHARS)))
                    .collect(Collectors.joining("\n")));
        }
    }
}
