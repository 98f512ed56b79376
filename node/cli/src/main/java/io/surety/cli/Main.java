package io.surety.cli;

import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point. Exits with 1 when a command fails, and with 2 when its arguments are wrong. */
@Command(
        name = "surety",
        description = "A stream runtime whose queries carry quality contracts.",
        synopsisSubcommandLabel = "COMMAND",
        sortOptions = false,
        scope = ScopeType.INHERIT)
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private Main() {}

    public static void main(String[] arguments) {
        // The class path of a node, and of a local cluster's supervisor, lacks the generator and the benchmarks.
        CommandLine line = switch (arguments.length > 0 ? arguments[0] : "") {
            case "node" -> commandLineOf(NodeCommand.class);
            case "cluster" -> commandLineOf(ClusterCommand.class);
            default -> commandLine();
        };
        System.exit(line.execute(arguments));
    }

    static CommandLine commandLine() {
        return commandLineOf(
                DemoCommand.class,
                ClusterCommand.class,
                NodeCommand.class,
                InitCommand.class,
                TrainCommand.class,
                DrainCommand.class,
                RemoveCommand.class,
                ApplyCommand.class,
                DeleteCommand.class,
                IngestCommand.class,
                ResultsCommand.class,
                StatusCommand.class,
                RecordCommand.class,
                GenerateCommand.class,
                BenchCommand.class,
                BenchNodeCommand.class,
                BenchShardCommand.class,
                BenchMergeCommand.class);
    }

    private static CommandLine commandLineOf(Class<?>... commands) {
        CommandLine line = new CommandLine(new Main());
        for (Class<?> command : commands) {
            line.addSubcommand(command);
        }
        line.getCommandSpec().version("surety " + Main.class.getPackage().getImplementationVersion());
        return line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((failure, command, parsed) -> {
                    command.getErr().println("surety: " + explain(failure));
                    return 1;
                });
    }

    /** Failures that a user can put right get one line. Others are bugs, and keep their stack trace. */
    private static String explain(Exception failure) throws Exception {
        return switch (failure) {
            case NoSuchFileException missing -> "there is no file " + missing.getFile();
            case IOException other ->
                other.getClass() == IOException.class ? String.valueOf(other.getMessage()) : other.toString();
            case SuretyException _, UncheckedIOException _, IllegalArgumentException _, IllegalStateException _ ->
                String.valueOf(failure.getMessage());
            default -> throw failure;
        };
    }
}
