package io.surety.fuzz;

import io.surety.backup.BackupSteps;
import io.surety.backup.Cut;
import io.surety.backup.Step;
import io.surety.platform.Crc32c;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** A backup's requests to a running cluster, with a checksum that vouches for the damage. None may halt a node. */
final class StepTarget {
    private static final long BACKUP = 7;

    /** What the cluster allocates counts against each input, and its simulated files grow. */
    private static final int CALLS_PER_CLUSTER = 250;

    private final Decoders decoders = new Decoders(SuretyException.class);
    private Specimen specimen = new Specimen();
    private int calls;

    private StepTarget() {}

    static Target create() {
        StepTarget target = new StepTarget();
        Cut.OfPartition partition = target.cut().partitions().getFirst();
        BackupSteps.Slides slides = new BackupSteps.Slides(
                BACKUP, partition.blocks(), partition.closedThrough() - 2, partition.closedThrough());
        target.add(BackupSteps.PIECE, List.of(new BackupSteps.Piece(BACKUP, partition.capture(), 0)));
        target.add(BackupSteps.SLIDES, List.of(slides));
        target.add(BackupSteps.RENEW, List.of(BACKUP));
        // These have nothing to fetch here, and take the others' requests.
        target.add(BackupSteps.SPILLS, List.of());
        target.add(BackupSteps.PAGE, List.of());
        return target.decoders;
    }

    private Cut cut() {
        return BackupSteps.CUT
                .reply()
                .decode(call(BackupSteps.CUT, BackupSteps.CUT.request().encode(BACKUP)));
    }

    private <Q> void add(Step<Q, ?> step, List<Q> requests) {
        decoders.add(requests.stream().map(step.request()::encode).toList(), request -> call(step, request));
    }

    private byte[] call(Step<?, ?> step, byte[] request) {
        if (++calls % CALLS_PER_CLUSTER == 0) {
            specimen = new Specimen();
            var _ = cut();
        }
        ByteWriter out = new ByteWriter().putByte(Step.VERSION).putRaw(request, 0, request.length);
        byte[] sealed = out.putInt(Crc32c.of(out.toBytes(), 0, out.size())).toBytes();
        try {
            byte[] reply = specimen.simulation.await(specimen.gateway.backupStep(step.name(), sealed));
            return Arrays.copyOfRange(reply, 1, reply.length - Integer.BYTES);
        } finally {
            specimen.simulation.requireNoHalt();
        }
    }
}
