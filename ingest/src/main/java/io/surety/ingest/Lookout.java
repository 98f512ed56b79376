package io.surety.ingest;

import io.surety.platform.Loop;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A leader's side of seeing past its fence: while slides wait or may have to, it asks its heirs for the {@link Sequel}, and logs it. */
final class Lookout {
    private static final int REST_MS = 200;

    private final Loop loop;
    private final PartitionContext context;
    private final PartitionMachine machine;
    private final Proposer proposer;
    private boolean busy;

    Lookout(Loop loop, PartitionContext context, PartitionMachine machine, Proposer proposer) {
        this.loop = loop;
        this.context = context;
        this.machine = machine;
        this.proposer = proposer;
    }

    /** Call it often, while the replica leads. */
    void look() {
        long nowMs = context.clockMs();
        if (busy
                || !machine.needsSequel()
                || StreamSchema.slideOf(nowMs) <= machine.tenure().through()) {
            return;
        }
        List<CompletableFuture<Sequel>> asked = context.askHeirs(machine.questionForHeirs());
        List<Sequel> answers = new ArrayList<>();
        busy = !asked.isEmpty();
        for (CompletableFuture<Sequel> answer : asked) {
            loop.when(answer, sequel -> gather(answers, sequel, asked.size(), nowMs), failure -> {
                if (!(failure instanceof SuretyException)) {
                    throw new IllegalStateException("a question to a child met a defect", failure);
                }
                // The others' readings can still show that there is no silence.
                gather(answers, Sequel.UNKNOWN, asked.size(), nowMs);
            });
        }
    }

    private void gather(List<Sequel> answers, Sequel answer, int expected, long askedAtMs) {
        answers.add(answer);
        if (answers.size() == expected) {
            Sequel sum = answers.stream().reduce(Sequel::plus).orElseThrow();
            proposer.hurry(new Command.Foresee(askedAtMs, sum), _ -> rest(), _ -> rest());
        }
    }

    private void rest() {
        loop.schedule(REST_MS, () -> busy = false);
    }
}
