package io.surety.cli;

import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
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
            BenchShardCommand.class,
            BenchMergeCommand.class,
        })
public final class Main {
    // From stat(2).
    private static final int FILE_TYPE_BITS = 0xF000;
    private static final int PIPE = 0x1000;
    private static final int SOCKET = 0xC000;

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
        int status = commandLine().execute(arguments);
        // A pipe fails only when its reader has had enough, as `head` does.
        if (System.out.checkError() && !outputIsPipe()) {
            System.err.println("surety: cannot write to standard output, so it is incomplete. Is the disk full?");
            status = 1;
        }
        System.exit(status);
    }

    private static boolean outputIsPipe() {
        try {
            int type = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_BITS;
            return type == PIPE || type == SOCKET;
        } catch (IOException _) {
            return false;
        }
    }

    static CommandLine commandLine() {
        CommandLine line = new CommandLine(new Main());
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
