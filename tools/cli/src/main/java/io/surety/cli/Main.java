package io.surety.cli;

import io.surety.protocol.SuretyException;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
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
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            InitCommand.class,
            TrainCommand.class,
            SurviveCommand.class,
            UpgradeCommand.class,
            TokenCommand.class,
            DrainCommand.class,
            RemoveCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ConfirmCommand.class,
            ApplyCommand.class,
            DeleteCommand.class,
            IngestCommand.class,
            ResultsCommand.class,
            ReadCommand.class,
            ExportCommand.class,
            QueryCommand.class,
            StatusCommand.class,
            RecordCommand.class,
            GenerateCommand.class,
            BenchCommand.class,
            BenchShardCommand.class,
            BenchMergeCommand.class,
            BenchTimesCommand.class,
        })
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
        boolean isNode = arguments.length > 0 && arguments[0].equals("node");
        Output out = Output.of(FileDescriptor.out);
        System.setOut(new PrintStream(out, true, System.out.charset()));
        // A node's log is written by a thread that is interrupted at the end, which would close the channel.
        if (!isNode) {
            System.setErr(new PrintStream(Output.of(FileDescriptor.err), true, System.err.charset()));
        }
        int status = (isNode ? configured(nodeOnly()) : commandLine()).execute(arguments);
        String loss = out.loss();
        if (loss != null) {
            System.err.println("surety: cannot write to standard output, so it is incomplete: " + loss);
            status = 1;
        }
        System.exit(status);
    }

    static CommandLine commandLine() {
        return configured(new CommandLine(new Main()));
    }

    /** Looking over the other commands would take a tenth of a node's start. */
    private static CommandLine nodeOnly() {
        return new CommandLine(new NodeOnly());
    }

    @Command(name = "surety", sortOptions = false, scope = ScopeType.INHERIT, subcommands = NodeCommand.class)
    static final class NodeOnly {
        @Option(
                names = {"-h", "--help"},
                usageHelp = true,
                scope = ScopeType.INHERIT,
                description = "Show this help.")
        boolean help;
    }

    static String version() {
        return String.valueOf(Main.class.getPackage().getImplementationVersion());
    }

    private static CommandLine configured(CommandLine line) {
        line.getCommandSpec().version("surety " + version());
        return line.registerConverter(Path.class, LocalPaths::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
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
