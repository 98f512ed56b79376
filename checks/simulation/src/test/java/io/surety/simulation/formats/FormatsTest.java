package io.surety.simulation.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Release;
import io.surety.mesh.Messenger;
import io.surety.protocol.ErrorCode;
import io.surety.simulation.StoredFeeds;
import io.surety.simulation.formats.Forms.Form;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Holds every message and stored form against the samples of its level. See docs/internals/levels.md. */
class FormatsTest {
    private static final String UNRELEASED =
            "# Not released. Replace this line at the release, after which the file never changes.";
    private static final String REMEDY = "A change of format needs a level that has not been released:"
            + " see docs/internals/levels.md. Then run checks/upgrade/record";
    private static final Path ARCHIVE = Path.of("target/level.zip");

    private static Forms forms;
    private static SortedMap<String, String> written;

    @BeforeAll
    static void writeEveryForm() throws IOException, ReflectiveOperationException {
        forms = new Forms();
        written = new TreeMap<>(forms.byName.entrySet().parallelStream()
                .collect(Collectors.toMap(Map.Entry::getKey, form -> samplesOf(form.getKey(), form.getValue()))));
        written.putAll(forms.versions);
        written.putAll(StoredFeeds.write(ARCHIVE));
        written.put("order of messages' kinds", Arrays.toString(Messenger.Kind.values()));
        written.put("order of errors", Arrays.toString(ErrorCode.values()));
        if (Boolean.getBoolean("surety.record")) {
            record();
        }
    }

    @Test
    void everyFormIsAsItsLevelRecorded() throws IOException {
        SortedMap<String, String> recorded = recordedAt(Release.LEVEL);
        List<String> changes = new ArrayList<>();
        written.forEach((name, samples) -> {
            if (!samples.equals(recorded.get(name)) && !wasRenamed(name, samples, recorded, written)) {
                changes.add(name + (recorded.containsKey(name) ? " has changed" : " has no sample"));
            }
        });
        recorded.forEach((name, samples) -> {
            if (!written.containsKey(name) && !wasRenamed(name, samples, written, recorded)) {
                changes.add(name + " is gone");
            }
        });

        assertThat(changes).as(REMEDY).isEmpty();
    }

    /** A node must take what its peers of the level before send it, and give them nothing else. */
    @Test
    void theSamplesOfEverySupportedLevelAreReadAndWrittenUnchanged() throws IOException {
        List<String> broken = new ArrayList<>();
        for (int level = Release.OLDEST_LEVEL; level <= Release.LEVEL; level++) {
            for (Map.Entry<String, String> sample : recordedAt(level).entrySet()) {
                Form form = forms.byName.get(sample.getKey());
                if (form == null
                        ? sample.getKey().startsWith("call ")
                        : !Samples.passesThrough(form, sample.getValue())) {
                    broken.add(sample.getKey() + " of level " + level);
                }
            }
        }

        assertThat(broken).as(REMEDY).isEmpty();
    }

    private static String samplesOf(String name, Form form) {
        try {
            return Samples.of(form);
        } catch (Values.Unmade e) {
            throw new AssertionError("no sample of " + name + " can be made, since " + e.getMessage(), e);
        }
    }

    /** The name of a class or a field is no part of its bytes. */
    private static boolean wasRenamed(
            String name, String samples, Map<String, String> there, Map<String, String> here) {
        return name.matches("(codec|type|encoded|version) .*")
                && !there.containsKey(name)
                && there.entrySet().stream()
                        .anyMatch(other -> other.getValue().equals(samples) && !here.containsKey(other.getKey()));
    }

    private static void record() throws IOException {
        Path file = fileOf(Release.LEVEL);
        if (Files.exists(file) && !Files.readAllLines(file).getFirst().equals(UNRELEASED)) {
            throw new IllegalStateException("level " + Release.LEVEL + " has been released; raise Release.LEVEL");
        }
        List<String> lines = new ArrayList<>(List.of(UNRELEASED));
        written.forEach((name, samples) -> lines.add(name + ": " + samples));
        Files.createDirectories(file.getParent());
        Files.write(file, lines);
        Files.copy(
                ARCHIVE,
                Path.of("src/test/stored/level-" + Release.LEVEL + ".zip"),
                StandardCopyOption.REPLACE_EXISTING);
    }

    private static SortedMap<String, String> recordedAt(int level) throws IOException {
        assertThat(fileOf(level)).as(REMEDY).exists();
        SortedMap<String, String> recorded = new TreeMap<>();
        Files.readAllLines(fileOf(level)).stream()
                .skip(1)
                .map(line -> line.split(": ", 2))
                .forEach(parts -> recorded.put(parts[0], parts[1]));
        return recorded;
    }

    private static Path fileOf(int level) {
        return Path.of("src/test/samples/level-" + level + ".txt");
    }
}
