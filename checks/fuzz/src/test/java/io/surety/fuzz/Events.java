package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.api.KeptBatches;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.text.TextOptions;
import io.surety.text.TextReader;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives a {@link Specimen} the rarer state: a table, joins, a task that reads a task, refused rows and silent homes. */
final class Events {
    static final Manifest MANIFEST =
            ManifestCompiler.compile(Specimen.resource("eventful.yaml"), new Manifest(List.of(), List.of()));
    static final StreamSchema HOMES = schemaOf("homes");
    /** The last two rows have a null, and delete a key. */
    static final String HOMES_CSV = "since,home,feeder,rate\n%d,1,north,0.25\n%<d,2,south,1\n%<d,3,south,\n%<d,4,,\n";

    private static final int WHOLE_SECONDS = 25;
    private static final int SILENT_SECONDS = 10;

    private Events() {}

    /** Ends while the seconds are still held. */
    static void playOn(Specimen specimen) {
        specimen.simulation.await(specimen.gateway.apply(MANIFEST, false));
        KeptBatches.Space space = new KeptBatches.Space(KeptBatches.Shelf.READINGS, 1 << 20);
        for (int turn = 0; turn < WHOLE_SECONDS + SILENT_SECONDS; turn++) {
            specimen.simulation.runFor(1000 - specimen.simulation.nowMs() % 1000);
            long second = specimen.simulation.nowMs() / 1000;
            specimen.send("plugs", plugs(second, turn < WHOLE_SECONDS ? 30 : 24));
            if (turn % 10 == 0) {
                specimen.send("homes", rows(HOMES, HOMES_CSV.formatted(second)));
                specimen.send("plugs", plugs(second + 100, 2));
                specimen.simulation.await(specimen.gateway.kept().keep(space, new byte[9]));
            }
        }
    }

    static ReadingBatch rows(StreamSchema schema, String csv) {
        return TextTarget.read(TextReader.Format.CSV, csv.getBytes(UTF_8), schema, TextOptions.DEFAULTS)
                .readings();
    }

    private static ReadingBatch plugs(long second, int homes) {
        IntFunction<String> line = home -> "%d,%d,%d\n".formatted(second, home, (second + 7L * home) % 50);
        return rows(
                schemaOf("plugs"),
                IntStream.range(0, homes).mapToObj(line).collect(Collectors.joining("", "ts,home,load\n", "")));
    }

    private static StreamSchema schemaOf(String name) {
        return MANIFEST.streams().stream()
                .filter(stream -> stream.name().equals(name))
                .findFirst()
                .orElseThrow()
                .schema();
    }
}
