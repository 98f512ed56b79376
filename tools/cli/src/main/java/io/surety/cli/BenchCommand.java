package io.surety.cli;

import io.surety.api.Redundancy;
import io.surety.bench.Benchmark;
import io.surety.bench.ExampleBenchmark;
import io.surety.bench.Examples;
import io.surety.bench.Report;
import io.surety.bench.Scenario;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.bench.cluster.LocalCluster;
import io.surety.bench.events.Events;
import io.surety.bench.events.Grounds;
import io.surety.bench.events.Isolation;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.Results;
import io.surety.workload.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Commits are timed against each other with this command: add options and figures, but change none. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Time a scenario of Voltline's job and check every answer. The figures come last, on one line.")
final class BenchCommand implements Callable<Integer> {
    private static final long READINGS_CHECKED_IN_FULL = 10_000_000_000L;
    private static final int WARM_UP_READINGS = 150_000_000;

    @Parameters(paramLabel = "SCENARIO", description = "One of ${COMPLETION-CANDIDATES}.")
    private Scenario scenario = Scenario.STEADY;

    @Mixin
    private FleetOptions fleet = new FleetOptions();

    @Option(names = "--text-keys", description = "Declare the keys as VARCHAR, and send them as about 30 digits.")
    private boolean textKeys;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description =
                    "Seconds of event time to measure. Default: steady 300, flat-out 1800, burst 240, silence 600, reconnect 60, skew 120, replay 90000, examples 300.")
    private @Nullable Integer seconds;

    @Option(
            names = "--window",
            paramLabel = "SECONDS",
            description = "In place of the hour; the day is 24 times as long. Default: ${DEFAULT-VALUE}.")
    private int windowSeconds = 3600;

    @Option(
            names = "--fill",
            paramLabel = "SECONDS",
            description =
                    "Seconds of history to replay first. Default: the window, and a warm-up for flat-out; none for replay.")
    private @Nullable Integer fill;

    @Option(
            names = "--settle",
            paramLabel = "SECONDS",
            description =
                    "Live seconds before the timing: ${DEFAULT-VALUE} or more. Near capacity, that fills a window sooner than --fill.")
    private int settleSeconds = Benchmark.SETTLE_SECONDS;

    @Option(
            names = "--faults",
            paramLabel = "N",
            description =
                    "Faults, in a live scenario. Default: 24 for faults and events, 63 for pairs, otherwise none.")
    private @Nullable Integer faults;

    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            description = "native, handles (native, with a handle for each plug), http, mqtt or mqtt_json. "
                    + "Default: mqtt for reconnect, handles with text keys or from 2 million plugs, otherwise native.")
    private Settings.@Nullable Protocol protocol;

    @Option(names = "--rows", paramLabel = "MODE", description = "changes (the default) or all.")
    private Results.RowMode rows = Results.RowMode.CHANGES;

    @Option(names = "--subscribers", paramLabel = "N", description = "For each task. Default: ${DEFAULT-VALUE}.")
    private int subscribers = 1;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Nodes that a subscriber listens to at once. Default: the client's own; 3 for pairs.")
    private @Nullable Integer connections;

    @Option(
            names = "--check-homes",
            paramLabel = "N",
            description = "Check the rows of about this many homes. Default: all, up to 10 billion readings.")
    private @Nullable Integer checkedHomes;

    @Option(
            names = "--nodes",
            paramLabel = "URL",
            split = ",",
            description = "Use this running cluster instead of starting one. List every node.")
    private @Nullable List<String> urls;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Option(names = "--tls", description = "Start the nodes with TLS and tokens.")
    private boolean tls;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "Start the nodes with this `surety`, such as another release's. Default: this one.")
    private @Nullable Path launcher;

    @Option(names = "--node-count", paramLabel = "N", description = "Nodes to start. Default: ${DEFAULT-VALUE}.")
    private int nodeCount = 3;

    @Mixin
    private SurviveOption survive = new SurviveOption();

    @Option(names = "--computing", paramLabel = "K", description = "Replicas of a partition that compute: 3, or 2.")
    private @Nullable Integer computing;

    @Option(names = "--node-cores", paramLabel = "N", description = "Pin each node to this many cores of its own.")
    private int nodeCores = 0;

    @Option(names = "--port", paramLabel = "P", description = "The nodes' first port. Default: ${DEFAULT-VALUE}.")
    private int port = 7600;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to make the nodes' directory. Default: ${DEFAULT-VALUE}.")
    private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--tasks", paramLabel = "NAME", split = ",", description = "For examples. Default: every one.")
    private @Nullable List<String> tasks;

    @Option(
            names = "--sizes",
            paramLabel = "PLUGS",
            split = ",",
            defaultValue = "4000,100000",
            description = "For examples, in place of --plugs. Default: ${DEFAULT-VALUE}.")
    private List<Integer> sizes = List.of();

    @Option(
            names = "--stages",
            description = "Also print the nanoseconds that a reading takes in each stage. Needs Linux.")
    private boolean stages;

    @Option(names = "--keep", description = "Leave the nodes' files and logs.")
    private boolean keep;

    @Option(names = "--plot", paramLabel = "FILE", description = "For ramp: where to write its timeline as SVG.")
    private @Nullable Path plot;

    @ArgGroup(validate = false, heading = "For events:%n")
    private @Nullable EventOptions events;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (plot != null && scenario != Scenario.RAMP) {
            throw new IllegalArgumentException("only ramp draws a plot");
        }
        if (textKeys && (scenario == Scenario.RAMP || scenario == Scenario.EXAMPLES)) {
            throw new IllegalArgumentException(scenario + " takes no --text-keys");
        }
        if (launcher != null && urls != null) {
            throw new IllegalArgumentException("--launcher starts nodes, so it takes no --nodes");
        }
        if (scenario == Scenario.EVENTS) {
            return runEvents(Objects.requireNonNullElseGet(events, EventOptions::new));
        }
        if (events != null) {
            throw new IllegalArgumentException("only events takes kinds, zones and their options");
        }
        if (scenario == Scenario.EXAMPLES) {
            return runExamples();
        }
        Report report = run(settings(scenario));
        if (scenario == Scenario.SKEW) {
            report.addControl(run(settings(Scenario.SKEW_FIXED)));
        }
        if (plot != null) {
            Files.writeString(plot, report.plot().orElseThrow());
        }
        System.out.println(report);
        return report.right() ? 0 : 1;
    }

    private int runEvents(EventOptions options) throws IOException, InterruptedException {
        if (urls != null) {
            throw new IllegalArgumentException("events starts a cluster of its own, and takes no --nodes");
        }
        if (Isolation.isWanted()) {
            CommandLine line = Objects.requireNonNull(spec).root().commandLine();
            return Isolation.runAgain(Main.class, line.getParseResult().originalArgs());
        }
        Settings settings = settings(scenario);
        Grounds grounds = options.grounds(nodeCount);
        Events ordeal = options.events(grounds, settings);
        try (Site site = startCluster(at -> grounds.start(surety(), at, port, nodeCores, tls))) {
            Report report = Benchmark.run(settings, site, ordeal, stages, settleSeconds, Progress::logWithTime);
            System.out.println(report);
            return report.right() && "0".equals(report.figures().get("refused_on_time")) ? 0 : 1;
        }
    }

    private int runExamples() throws IOException, InterruptedException {
        if (urls != null || stages) {
            throw new IllegalArgumentException(
                    "examples starts a cluster of its own, and takes no --nodes or --stages");
        }
        List<Examples.Example> examples = tasks == null
                ? Examples.all()
                : tasks.stream().map(Examples::named).toList();
        try (Site site = startCluster()) {
            for (Examples.Example example : examples) {
                for (int size : sizes) {
                    fleet.plugs = size;
                    System.out.println(ExampleBenchmark.run(example, settings(scenario), site));
                }
            }
        }
        return 0;
    }

    private Report run(Settings settings) throws IOException, InterruptedException {
        try (Site site = urls != null ? Site.remote(credentials.api(urls), settings) : startCluster()) {
            return Benchmark.run(settings, site, stages, settleSeconds, Progress::logWithTime);
        }
    }

    private Site startCluster() throws IOException, InterruptedException {
        return startCluster(at -> LocalCluster.start(surety(), at, nodeCount, port, nodeCores, tls));
    }

    private Site startCluster(Site.Starter starter) throws IOException, InterruptedException {
        Redundancy redundancy = survive.forNodes(nodeCount).unless(null, computing);
        if (scenario == Scenario.PAIRS && redundancy.survive() < 2) {
            throw new IllegalArgumentException("pairs needs --node-count 7, or five nodes and --survive 2");
        }
        Site site = Site.local(dir, keep, starter);
        if (!redundancy.equals(Redundancy.usualFor(nodeCount))) {
            SurviveCommand.change(site.api(), redundancy, Progress::logWithTime);
        }
        return site;
    }

    private List<String> surety() throws IOException {
        return launcher == null
                ? ProcessCluster.suretyCommand()
                : List.of(launcher.toAbsolutePath().toString());
    }

    private Settings settings(Scenario played) {
        int faultCount = Objects.requireNonNullElse(faults, scenario.defaultFaults());
        int timedSeconds = Objects.requireNonNullElse(seconds, scenario.defaultSeconds());
        int fillSeconds = Objects.requireNonNullElse(fill, usualFill());
        double readings = fleet.plugs * ((double) fillSeconds + timedSeconds);
        int affordableHomes = (int) Math.ceil(fleet.homes() * Math.min(1, READINGS_CHECKED_IN_FULL / readings));
        Settings.Protocol byClient =
                fleet.plugs >= 2_000_000 || textKeys ? Settings.Protocol.HANDLES : Settings.Protocol.NATIVE;
        Settings.Protocol sentBy = Objects.requireNonNullElse(
                protocol, scenario == Scenario.RECONNECT ? Settings.Protocol.MQTT : byClient);
        return new Settings(
                played,
                seed,
                fleet.profileOr(usualProfile(sentBy)),
                fleet.homes(),
                fleet.plugs,
                windowSeconds,
                fillSeconds,
                timedSeconds,
                faultCount,
                sentBy,
                fleet.batchPlugs,
                rows,
                subscribers,
                Objects.requireNonNullElse(connections, scenario == Scenario.PAIRS ? 3 : 0),
                Objects.requireNonNullElse(checkedHomes, affordableHomes),
                textKeys);
    }

    /** Flat out, the nodes go on past a full window until they have compiled what expires it. */
    private int usualFill() {
        return switch (scenario) {
            case REPLAY -> 0;
            case FLAT_OUT -> windowSeconds + Math.clamp(WARM_UP_READINGS / Math.max(1, fleet.plugs), 30, 600);
            default -> windowSeconds;
        };
    }

    /** Scenarios that make one thing hard leave the rest tidy. */
    private Profile usualProfile(Settings.Protocol sentBy) {
        return switch (scenario) {
            case BURST, SILENCE, RECONNECT, SKEW, SKEW_FIXED, REPLAY, RAMP, EXAMPLES -> Profile.MOVING;
            default -> sentBy.isMqtt() ? Profile.MOVING : Profile.WILD;
        };
    }
}
